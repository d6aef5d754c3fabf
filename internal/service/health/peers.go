package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// CallTimeout is how long one way between two nodes may carry no call, and still count as working.
	CallTimeout = 3 * time.Second
	// cutAfter is how much longer that must last to be trouble. After an outage, the ways come back one by one.
	cutAfter = 3 * time.Second
)

// A peer is what a node knows of another. One that is down, or cut off altogether, is no trouble of this node's.
type peer struct {
	address  string
	vitals   Vitals
	answered int // ticks for which its last answer still counts
	called   int // and its last call
	// untold says that it answers, and has no vitals to give: it is starting.
	untold bool
	broken spell
	trips  []time.Duration // of the latest calls to it
}

func (p *peer) runs() bool { return p.answered > 0 || p.called > 0 }

func (p *peer) tells() bool { return p.runs() && !p.untold }

type peers struct {
	all        []*peer // in the order of their addresses
	mute, deaf spell
}

// Called takes the vitals with which another node has called this one.
func (m *Machine) Called(v Vitals) {
	if p := m.peers.at(v.Address); p != nil {
		p.vitals = v
		p.untold = false
		p.called = ticks(CallTimeout)
	}
}

// Answered takes those with which it has answered a call.
func (m *Machine) Answered(v Vitals) {
	if p := m.peers.at(v.Address); p != nil {
		p.vitals = v
		p.untold = false
		p.answered = ticks(CallTimeout)
	}
}

// Declined notes that a node has answered with no vitals. It makes no calls either, and is not missed for that.
func (m *Machine) Declined(address string) {
	if p := m.peers.at(address); p != nil {
		p.untold = true
		p.answered = ticks(CallTimeout)
		p.called = ticks(CallTimeout)
	}
}

func (ps *peers) at(address string) *peer {
	for _, p := range ps.all {
		if p.address == address {
			return p
		}
	}
	return nil
}

func (ps *peers) tick(addresses []string) {
	var all []*peer
	for _, address := range slices.Sorted(slices.Values(addresses)) {
		p := ps.at(address)
		if p == nil {
			p = &peer{address: address}
		}
		p.answered = max(p.answered-1, 0)
		p.called = max(p.called-1, 0)
		all = append(all, p)
	}
	ps.all = all
	for _, p := range all {
		whole := p.answered > 0 && p.called > 0
		p.broken.tick(!whole && (p.runs() || ps.witnessed(p.address)), cutAfter)
	}
	ps.mute.tick(ps.lacks(func(p *peer) bool { return p.answered > 0 }), cutAfter)
	ps.deaf.tick(ps.lacks(func(p *peer) bool { return p.called > 0 }), cutAfter)
}

// witnessed reports whether another node knows the one at address to be running.
func (ps *peers) witnessed(address string) bool {
	return slices.ContainsFunc(ps.all, func(p *peer) bool { return p.tells() && slices.Contains(p.vitals.Hears, address) })
}

// lacks reports whether one way leads to no majority, though it should lead to more nodes than it does.
func (ps *peers) lacks(works func(*peer) bool) bool {
	working := len(ps.where(works))
	return working+1 < ps.majority() && working < len(ps.running())
}

func (ps *peers) majority() int { return (len(ps.all)+1)/2 + 1 }

// where returns the addresses of some peers, in order.
func (ps *peers) where(holds func(*peer) bool) (addresses []string) {
	for _, p := range ps.all {
		if holds(p) {
			addresses = append(addresses, p.address)
		}
	}
	return addresses
}

func (ps *peers) running() []string { return ps.where((*peer).runs) }

// anyRunning reports whether something holds of the troubles of any node that runs.
func (ps *peers) anyRunning(holds func(Set) bool) bool {
	return slices.ContainsFunc(ps.all, func(p *peer) bool { return p.tells() && holds(p.vitals.Troubles) })
}

func (ps *peers) vitals() (all []Vitals) {
	for _, p := range ps.all {
		if p.tells() {
			all = append(all, p.vitals)
		}
	}
	return all
}

// best returns the vitals of the node that is fittest to lead.
func (ps *peers) best() (best Vitals, found bool) {
	all := ps.vitals()
	if len(all) == 0 {
		return Vitals{}, false
	}
	return slices.MinFunc(all, func(a, b Vitals) int {
		return cmp.Or(cmp.Compare(a.Troubles.handicap(), b.Troubles.handicap()), cmp.Compare(a.Delay+a.UsualWait, b.Delay+b.UsualWait))
	}), true
}

func (ps *peers) troubles() (troubles []Trouble) {
	if ps.deaf.on {
		troubles = append(troubles, Trouble{Kind: Deaf, Why: "the other nodes cannot call it: let them reach its cluster port"})
	}
	if ps.mute.on {
		troubles = append(troubles, Trouble{Kind: Mute, Why: "it cannot call the other nodes: let it reach their cluster ports"})
	}
	if broken := ps.where(func(p *peer) bool { return p.broken.on }); len(broken) > 0 {
		why := fmt.Sprintf("calls do not pass both ways between it and %s, though that runs: check the firewalls, and the network between them", strings.Join(broken, " or "))
		troubles = append(troubles, Trouble{Kind: Link, Why: why})
	}
	return troubles
}
