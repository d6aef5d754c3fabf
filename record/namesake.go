package main

// An editor is removed, and another is invited under that name. The second must inherit nothing.

import (
	"math/rand/v2"
	"net/url"
)

const namesake = "gus"

// succeed keeps a conversation to the administrator and the first namesake, and then has the second try it at every desk.
func (w *world) succeed(r *rand.Rand, p *person) {
	p.launch()
	p.visit(1)
	p.settled.Store(true)
	if !p.began.Load() {
		return
	}
	b := &beat{w: w, r: r, p: p}
	e := b.event("")
	e.Who = staff[0]
	// The record says what the list must be once the first has gone, and nobody reads it before then.
	if !b.file(w.desks, e, "editors", []string{staff[0], namesake}, staff[0]) {
		return
	}
	b.file(w.desks, e, "assignee", namesake, "")
	tokens.Store("the first "+namesake, signInOf(namesake))
	removal := Event{Op: "dismiss", Who: staff[0], Arg: "the first " + namesake}
	within(200, func() bool {
		done := insist(r, w.desks, removal, "POST", "/people", url.Values{"remove": {namesake}})
		return done.Status != 202 && !done.open()
	})
	if !within(90, func() bool { return w.hire(namesake) == nil }) {
		return
	}
	for range 20 {
		n := pick(r, w.desks)
		e.Who = namesake
		read(e, n)
		list(Event{Who: namesake}, n, pick(r, []string{"", "mine"}), "")
		probe := Event{Op: "probe", Who: removal.Arg}
		ask(&probe, n, "GET", "/api/conversations", nil, nil)
		note(probe)
		if within(2, calm) {
			return
		}
	}
}
