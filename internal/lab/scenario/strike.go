package scenario

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"time"
)

// A Strike is a fault with its targets drawn.
type Strike struct {
	Fault
	Nodes []string // a source is named by its session
	// Undecided means that Nodes are only candidates, since who leads a cell is known only as the run goes.
	// So it is of a fault on a leader, and of any that might meet its target. See Decide.
	Undecided bool `json:",omitempty"`
	Number    int  `json:",omitempty"` // of an undecided strike, among those
}

// Undo is when the strike is undone, or Never.
func (s *Strike) Undo() time.Duration {
	if s.For == 0 {
		return Never
	}
	return s.At + s.For
}

// Decide picks an undecided strike's targets. It takes the undecided strikes before it, each with the
// targets that it got, and the nodes that lead now.
func (s *Strike) Decide(earlier []Strike, leaders []string) []string {
	nodes := slices.DeleteFunc(slices.Clone(s.Nodes), func(name string) bool {
		faulty := slices.ContainsFunc(earlier, func(e Strike) bool { return e.Undo() > s.At && slices.Contains(e.Nodes, name) })
		return faulty || s.Target == Leader && !slices.Contains(leaders, name)
	})
	if s.Target == Site {
		return nodes
	}
	return nodes[:min(len(nodes), s.Count)]
}

func (d *drawer) strike(rng *rand.Rand, f Fault) {
	s := Strike{Fault: f, Nodes: d.candidates(rng, f)}
	if f.Target == Source {
		s.Count = d.s.District.Part(f.Count)
	}
	s.Nodes = slices.DeleteFunc(s.Nodes, func(name string) bool { return d.faulty[name] > f.At })
	s.Undecided = f.Target == Leader || slices.ContainsFunc(s.Nodes, func(name string) bool { return d.perhapsFaulty[name] > f.At })
	until := d.faulty
	switch {
	case s.Undecided:
		s.Number = d.undecided
		d.undecided++
		until = d.perhapsFaulty
	case f.Target != Site:
		s.Nodes = slices.Clone(s.Nodes[:min(len(s.Nodes), s.Count)])
	}
	for _, name := range s.Nodes {
		until[name] = max(until[name], s.Undo())
	}
	d.plan.Strikes = append(d.plan.Strikes, s)
}

// candidates lists what a fault might strike, in the order in which it would.
func (d *drawer) candidates(rng *rand.Rand, f Fault) []string {
	if f.Target == Site {
		return d.drawSites(rng, f)
	}
	names := d.s.Network.Nodes(f.Target)
	rng.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	if f.Target == Source {
		for _, session := range d.openAt(rng, f.At) {
			names = append(names, SessionName(session))
		}
	}
	return names
}

// drawSites picks a fault's sites among those that are not lost already, and returns their nodes.
func (d *drawer) drawSites(rng *rand.Rand, f Fault) (names []string) {
	wanted := f.Count
	for _, site := range rng.Perm(d.s.Network.Sites) {
		name := Site + "-" + strconv.Itoa(site)
		if wanted > 0 && d.faulty[name] <= f.At {
			wanted--
			d.faulty[name] = (&Strike{Fault: f}).Undo()
			names = append(names, d.s.Network.SiteNodes(site)...)
		}
	}
	return names
}
