package intake

// When every seat is taken, a hello waits a few seconds for one. Its node says so in an entry that
// all nodes read, and each of them aborts the sessions that have the weakest claim (standing.go).
// The hello is refused only if that has freed nothing.

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"time"

	"example.org/wick/internal/driver"
	"example.org/wick/internal/session"
	"example.org/wick/internal/store"
)

const (
	// makeWayEvery is how often a node says that seats are wanted, and looks whether they are.
	makeWayEvery = 500 * time.Millisecond
	// For idleFirst only Idle sessions make way for a hello, so that no node gives up a conversation
	// while another has an Idle session to spare. It waits for seatWait in all.
	idleFirst = 3 * makeWayEvery
	seatWait  = 8 * makeWayEvery
	// An Idle session has the longer of these to begin: some ten round trips.
	idleGrace      = 30 * time.Second
	idleGraceHolds = 60
	// maxIdleOut bounds the writes of one turn.
	maxIdleOut = 500
	// returnWork is the price of a seat that a Stranger is still using. It takes about a second.
	// Anyone can claim to be returning, so the claim must not be free.
	returnWork = 23

	// unread stands for a revision of the shortage that is not known.
	unread = -1

	reasonMadeWay = "the service was full, and the seat was needed"
)

// A shortage is how many hellos wait for a seat.
type shortage struct {
	All       int
	Pressing  int // those that have waited for idleFirst
	Returning int // those among the pressing that are returning, and have paid returnWork
}

func (s *shortage) count(now time.Time, o opening) {
	s.All++
	if now.Sub(o.asked) < idleFirst {
		return
	}
	s.Pressing++
	if o.mayDisplace() {
		s.Returning++
	}
}

// makeWay runs until ctx ends. Whatever fails in one turn is tried again in the next.
func (n *Node) makeWay(ctx context.Context) {
	seen := int64(unread)
	for tick := time.Tick(makeWayEvery); ; {
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
		entry, err := n.store.Get(ctx, shortageKey)
		if err != nil {
			continue
		}
		// A new revision of the entry means that some node has hellos waiting. If there is none, say how many
		// wait here.
		news := seen != unread && entry.Revision != seen
		seen = entry.Revision
		var short shortage
		if news && json.Unmarshal(entry.Value, &short) == nil {
			leavers := n.vacate(time.Now(), short)
			if len(leavers) > 0 {
				// What was said while their seats were coming free must not cost further sessions.
				n.awaitSeats(ctx, leavers)
				seen = n.shortageRevision(ctx)
			}
			continue
		}
		short = n.seats.shortage()
		if short.All > 0 {
			said, _ := json.Marshal(short) // numbers always encode
			n.store.Swap(ctx, store.Change{Key: shortageKey, Value: said}, entry.Revision)
		}
	}
}

func (n *Node) shortageRevision(ctx context.Context) int64 {
	entry, err := n.store.Get(ctx, shortageKey)
	if err != nil {
		return unread
	}
	return entry.Revision
}

// awaitSeats returns once the leavers' ends are saved, or cannot be, and the ledger has counted that.
func (n *Node) awaitSeats(ctx context.Context, leavers []leaver) {
	for _, l := range leavers {
		l.driver.Await(ctx, l.pass.Saved)
	}
	select {
	case <-n.seats.nextTurn():
	case <-ctx.Done():
	}
}

// A leaver is a session that has been aborted to make way, with the pass that is to save that.
type leaver struct {
	driver *driver.Session
	pass   driver.Pass
}

// A candidate is a session that could make way, with the claim that it was judged by.
type candidate struct {
	*resident
	claim *claim
}

// vacate aborts the sessions of this node that are to make way.
func (n *Node) vacate(now time.Time, short shortage) (leavers []leaver) {
	var all []candidate
	for sh := range n.owned() {
		for _, r := range sh.all() {
			if c := r.claim.Load(); c != nil && c.standing != Firm {
				all = append(all, candidate{r, c})
			}
		}
	}
	grace := max(idleGrace, idleGraceHolds*n.port.View().Hold())
	for _, c := range chooseLeavers(all, now, grace, short) {
		pass, left := c.leave()
		if left {
			leavers = append(leavers, leaver{c.driver, pass})
		}
	}
	return leavers
}

// chooseLeavers returns the sessions that are to make way.
func chooseLeavers(all []candidate, now time.Time, grace time.Duration, short shortage) []candidate {
	var idle, silent, strangers []candidate
	for _, c := range all {
		switch {
		case now.Sub(c.claim.since) < grace:
		case c.claim.standing == Idle:
			idle = append(idle, c)
		case now.Sub(c.claim.heard) >= quietAwayAfter:
			silent = append(silent, c)
		case c.claim.standing == Stranger:
			strangers = append(strangers, c)
		}
	}
	// Idle sessions have nothing to lose, so they all go, and leave room for a crowd.
	leavers := idle[:min(len(idle), maxIdleOut)]
	if len(idle) >= short.Pressing {
		return leavers
	}

	slices.SortFunc(silent, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.claim.standing, b.claim.standing), a.claim.heard.Compare(b.claim.heard))
	})
	leavers = append(leavers, silent[:min(len(silent), short.Pressing-len(idle))]...)

	// The newest go first, so that whoever takes seats this way soon takes only its own.
	slices.SortFunc(strangers, func(a, b candidate) int { return b.claim.since.Compare(a.claim.since) })
	stillReturning := max(short.Returning-len(leavers), 0)
	return append(leavers, strangers[:min(len(strangers), stillReturning)]...)
}

// leave aborts the session, unless its standing has changed since it was chosen.
func (c candidate) leave() (pass driver.Pass, left bool) {
	n := c.shard.node
	c.driver.Try(func(tx *driver.Tx) error {
		if c.resident.claim.Load().standing != c.claim.standing || c.machine.Cause() != session.Running {
			return nil
		}
		tx.Abort(reasonMadeWay)
		pass = tx.Pass()
		left = true
		n.metrics.displaced.Add(1)
		if c.claim.standing == Idle {
			n.door.remember(c.work) // it was an opening that went nowhere
		}
		return nil
	})
	return pass, left
}

// hasStrangers reports whether some session of this node's could make way for a returning source.
func (n *Node) hasStrangers() bool { return n.door.standings[Stranger].Load() > 0 }
