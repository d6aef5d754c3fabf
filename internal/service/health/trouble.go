// Package health decides what is wrong with a node of a cell, and what follows from that. It has no clock,
// goroutine or I/O. Every check that an operator can make reports its [Verdict].
//
// There is one rule: a node gives up its shards and the lead while it has a trouble that another node is spared.
// A trouble that they all share moves nothing.
//
//	trouble.go  the kinds of trouble, and what each check makes of them
//	machine.go  compare this node with the others, and keep it from flapping
//	peers.go    what the calls between the nodes show
//	commits.go  tell a node that is the odd one out from a cell that is full
//	delay.go    tell a slow disk from a busy machine
package health

import (
	"slices"
	"time"
)

// A Kind is a class of trouble. A later kind is graver. The numbers travel between nodes, so a change takes new methods.
type Kind uint8

const (
	Shared    Kind = iota // no other node would do better, as with a full spool
	NoPath                // nothing passes the mix network
	Unreached             // the last layer cannot reach it
	Link                  // it and a node that runs cannot call each other both ways

	StaleView // it hears no majority of the authorities
	DiskShort // its disk has little room
	Service   // something that the application needs fails there, such as its archive
	SlowDisk  // its disk is far slower than most nodes'
	Stalled   // its commits take far longer than most nodes'
	Mute      // it cannot call most nodes
	DiskFull
	NoRelays // it cannot reach the first layer
	Keys     // its certificate has run out, or is revoked
	Deaf     // most nodes cannot call it

	Unsaved  // it commits nothing, so the others take its shards without being asked
	Starting // it serves no shard yet

	kinds
)

// traits are what follows from each kind.
var traits = [kinds]struct {
	// patience is for how long another node must be spared it, before this one withdraws. Nodes notice the start and the
	// end of a trouble that they share at different moments. With none, a node never withdraws for it.
	patience time.Duration
	// stops says that it serves no source.
	stops bool
	// fragile says that the cell could not count on it, if another node were restarted.
	fragile bool
	// curable says that a restart with new files may be the cure, so one is allowed even once it has withdrawn.
	curable bool
}{
	NoPath:    {stops: true},
	Link:      {fragile: true},
	StaleView: {patience: 4 * time.Second},
	DiskShort: {patience: 4 * time.Second},
	Service:   {patience: 20 * time.Second, curable: true},
	SlowDisk:  {patience: TickEvery, fragile: true}, // the machine has already waited, before it reports one of its own kinds
	Stalled:   {patience: TickEvery, fragile: true},
	Mute:      {patience: TickEvery, fragile: true},
	DiskFull:  {patience: 4 * time.Second, stops: true},
	NoRelays:  {patience: 4 * time.Second, stops: true},
	Keys:      {patience: 4 * time.Second, stops: true, curable: true},
	Deaf:      {patience: TickEvery, fragile: true},
	Unsaved:   {stops: true, fragile: true},
	Starting:  {stops: true},
}

// A Set has a bit for each of some kinds.
type Set uint32

func (k Kind) set() Set { return 1 << k }

func (s Set) has(k Kind) bool { return s&k.set() != 0 }

// burden leaves out the kinds that say nothing of how well a node would serve shards. Of two burdens, the greater
// number has the gravest trouble that the two do not share.
func (s Set) burden() Set { return s &^ (StaleView.set() - 1) }

// handicap is burden, for the lead. A leader needs its link to every node.
func (s Set) handicap() Set { return s.burden() | s&Link.set() }

// A Trouble is one thing that is wrong.
type Trouble struct {
	Kind Kind
	Why  string // for an operator, with what to do about it
	// Withdrawn says that the node has given up its shards for it.
	Withdrawn bool
}

// Serves reports whether the node still serves sources.
func (t Trouble) Serves() bool { return !t.Withdrawn && t.Kind < kinds && !traits[t.Kind].stops }

func (t Trouble) String() string {
	switch {
	case t.Withdrawn:
		return "gave up its shards, since " + t.Why
	case !t.Serves():
		return "serves no source, since " + t.Why
	}
	return t.Why
}

// A Verdict is all that is wrong with a node, the gravest first. The node is well if there is nothing.
type Verdict []Trouble

// Withdrawn returns the trouble for which the node has given up its shards, if it still has that.
// A load balancer should then send editors to another.
func (v Verdict) Withdrawn() (Trouble, bool) {
	at := slices.IndexFunc(v, func(t Trouble) bool { return t.Withdrawn })
	if at < 0 {
		return Trouble{}, false
	}
	return v[at], true
}

// AgainstServing returns those of the troubles that keep the node from its sources.
func (v Verdict) AgainstServing() Verdict {
	return slices.DeleteFunc(slices.Clone(v), func(t Trouble) bool { return t.Serves() && t.Kind != Unreached })
}

// AgainstRestart returns those of the troubles that make it unsafe to restart a node of the cell.
func (v Verdict) AgainstRestart() Verdict {
	return slices.DeleteFunc(slices.Clone(v), func(t Trouble) bool {
		bars := t.Kind >= kinds || traits[t.Kind].fragile || t.Withdrawn && !traits[t.Kind].curable
		return !bars
	})
}
