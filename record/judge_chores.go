package main

// The judge of the chores.

import (
	"math"
	"slices"
	"strings"
)

// workedOn reports whether an editor had surely done some kind of work on a stranger's conversation by a time.
// The other sources' may be spam, or be begun afresh.
func (f *file) workedOn(by float64, more ...string) bool {
	work := append([]string{"write", "assignee", "editors"}, more...)
	return strings.HasPrefix(f.name, "c") && slices.ContainsFunc(f.events, func(e *Event) bool {
		return e.Kind == "editor" && e.good() && e.T < by && slices.Contains(work, e.Op)
	})
}

// spared reports whether a purge, or "delete all", must spare a conversation.
func (f *file) spared(by *Event) bool {
	return f.workedOn(by.T0) || by.Op == "purge" && f.workedOn(by.T0, "label", "mark read")
}

// noteClearances adds a wipe for each purge or "delete all" that may have set a conversation aside, or deleted an empty one.
func (c *court) noteClearances(f *file) {
	for _, e := range c.events {
		if (e.Op == "purge" || e.Op == "delete all" && e.Src == f.name) && (e.good() || e.open()) && !f.spared(e) {
			f.wipes = append(f.wipes, wipe{from: e.T0, until: until(e), keeps: -1})
			f.cleared = append(f.cleared, e)
		}
	}
}

// troubled reports whether any desk had a fault in a time.
func (c *court) troubled(from, to float64) bool {
	return slices.ContainsFunc(c.faults(), func(e *Event) bool { return strings.Contains(e.Node, "desk") && e.T0 < to && e.T > from })
}

func (c *court) chores() {
	first := map[string]*Event{} // by a code, an invitation or a reminder's key
	var reminder string
	for _, e := range c.events {
		switch {
		case e.Kind == "stranger":
			c.hold(!e.good(), "P58 a stranger was served with no sign-in", e, e.Arg)
		case e.Op == "sign in" && e.Who == besieged:
			c.hold(e.good() || e.open(), "P60 guesses from another address locked an editor out", e, e.Status, e.Err)
		case e.Op == "sign in" && e.good() && e.Status != 202:
			inCell := e.Node[:5] + e.Toks[0]
			c.hold(first[inCell] == nil, "P58 a code or an invitation worked twice in one cell", e, e.Toks)
			other := first[e.Toks[0]]
			c.hold(other == nil || c.troubled(other.T0-moment, e.T), "P58 a code or an invitation worked twice, with no fault", e, e.Toks)
			first[inCell] = e
			first[e.Toks[0]] = e
		case e.Kind == "reminder":
			other := first[e.Toks[0]]
			c.hold(other == nil || c.troubled(other.T-moment, e.T), "P63 a reminder went out twice, with no fault", e, e.Toks)
			c.hold(!strings.Contains(e.Arg, marker) && (reminder == "" || reminder == e.Arg), "P63 reminders differ, or tell of a tip", e, e.Arg)
			first[e.Toks[0]] = e
			reminder = e.Arg
		case e.Kind == "markup":
			c.hold(e.Op == "escaped", "P64 a page has a stranger's markup as it was sent", e)
		}
	}
	purged := slices.ContainsFunc(c.events, func(e *Event) bool { return e.Op == "purge" })
	for _, f := range c.files {
		// Work that came too late to spare a conversation has brought it back.
		broughtBack := f.workedOn(math.Inf(1)) && len(f.wipes) == len(f.cleared)
		spared := f.workedOn(math.Inf(1), "label", "mark read") && len(f.wipes) == 0
		if purged && c.inspected && (spared || broughtBack) {
			c.hold(c.threads[f.id] != nil && !c.threads[f.id].Aside, "P61 a conversation that an editor had worked on was cleared away", &Event{Src: f.name})
		}
	}
}
