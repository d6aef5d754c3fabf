package main

// Machines that half work, and a site that is lost. These faults are long, and come one at a time, so that the judge
// knows what must go on working meanwhile.

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
)

const (
	sickFor = 80 // seconds
	sites   = 3
)

// An ailment makes a desk half work, and returns its cure.
type ailment struct {
	op string
	do func(*storm, *node) (undo func())
}

var ailments = []ailment{
	{"no calls in", func(s *storm, n *node) func() { return rule("", "to "+n.ip+" ipproto tcp dport 4800") }},
	{"no calls out", func(s *storm, n *node) func() { return rule("", "from "+n.ip+" ipproto tcp dport 4800") }},
	{"no bucket", func(s *storm, n *node) func() { return rule(n.name, "ipproto tcp dport 9000") }},
	{"no first layer", func(s *storm, n *node) func() { return machines.cut([]*node{n}, s.role("relay:1")) }},
	{"stutter", func(_ *storm, n *node) func() { return stutter(n) }},
}

// rule drops the packets that a selector of `ip rule` matches, at a machine or else at the router.
func rule(machine, selector string) (mend func()) {
	var namespace []string
	if machine != "" {
		namespace = []string{"-n", machine}
	}
	ip("rule add "+selector+" blackhole pref 30000\n", namespace...)
	return func() { ip("rule del "+selector+" blackhole pref 30000\n", namespace...) }
}

// stutter lets a program run for a twentieth of the time.
func stutter(n *node) (mend func()) {
	stop := make(chan struct{})
	go func() {
		for {
			n.signal(syscall.SIGSTOP)
			sleep(0.95)
			n.signal(syscall.SIGCONT)
			select {
			case <-stop:
				return
			default:
				sleep(0.05)
			}
		}
	}()
	return func() { stop <- struct{}{} }
}

// sicken gives desks three of the ailments in turn, and then stops all that passes the layers.
func (s *storm) sicken(r *rand.Rand) {
	for _, i := range r.Perm(len(ailments))[:3] {
		n := pick(r, s.desks)
		s.bear(Event{Op: ailments[i].op, Node: n.name}, func() func() { return ailments[i].do(s, n) })
	}
	s.bear(Event{Op: noPassage}, func() func() { return machines.cut(s.role("relay:1"), s.role("relay:2")) })
}

// bear keeps a fault for long, and has the operator look at every desk meanwhile.
func (s *storm) bear(e Event, do func() (undo func())) {
	within(90, s.well)
	undo := do()
	e.Kind = "fault"
	e.Arg = lasting
	e.T0 = now()
	for ; now() < e.T0+sickFor; sleep(5) {
		each(s.desks, func(n *node) { status(n) })
	}
	note(e)
	undo()
}

// siteOf spreads each kind of machine over the sites.
func (w *world) siteOf(n *node) int {
	kind, _, _ := strings.Cut(n.role, ":")
	return slices.Index(w.role(kind), n) % sites
}

func (w *world) site(i int) []*node {
	return w.those(func(n *node) bool { return w.siteOf(n) == i })
}

// siteList is the table of hosts.toml that names the sites.
func (w *world) siteList() string {
	text := "[sites]\n"
	for i := range sites {
		text += fmt.Sprintf("site%d = %s\n", i, hostList(w.site(i)))
	}
	return text
}

// loseSites has one site cut off, and then another destroyed. That comes back with an empty desk, once a survivor has been restarted.
func (s *storm) loseSites(r *rand.Rand) {
	order := r.Perm(sites)
	dark := s.site(order[0])
	s.bear(Event{Op: "site cut off", Node: names(dark)}, func() func() { return machines.cut(dark, slices.Concat(s.nodes, s.homes)) })
	burnt := s.site(order[1])
	s.bear(Event{Op: "site lost", Node: names(burnt)}, func() func() {
		mend := machines.cut(burnt, slices.Concat(s.nodes, s.homes))
		s.stop(syscall.SIGKILL, burnt...)
		return func() {
			s.restartASurvivor(r, s.site(order[2]))
			for _, n := range burnt {
				if n.role == "desk" {
					must(os.RemoveAll(n.spool()))
				}
			}
			mend()
			each(burnt, s.start)
		}
	})
}

// restartASurvivor stops one of the two desks that are left, and copies its disk. Then it kills it, and puts that copy back.
// The other has every write, so each time the cell must serve again without the third.
func (s *storm) restartASurvivor(r *rand.Rand, site []*node) {
	n := site[slices.IndexFunc(site, func(n *node) bool { return n.role == "desk" })]
	old := n.spool() + ".old"
	restart := func(op string, signal syscall.Signal, from, to string) {
		s.hit(op, []*node{n}, 2*r.Float64(), func() func() {
			s.stop(signal, n)
			must(os.RemoveAll(to))
			sh(s.dir, "cp", "-a", "--sparse=always", from, to)
			return func() { s.start(n) }
		})
		if !within(60, func() bool { return ask(&Event{}, n, "GET", "/readyz", nil, nil) }) {
			mark("stuck", "with a site lost, a second desk did not serve within a minute of its "+op)
		}
		sleep(15)
	}
	restart("copy", syscall.SIGTERM, n.spool(), old)
	restart("roll back", syscall.SIGKILL, old, n.spool())
}
