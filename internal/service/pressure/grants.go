package pressure

// Sessions that have bulk bytes to receive share a pool of memory. A session draws on it to open its
// windows, and pays it back as the bytes come in order, since they then go to the spool. While there
// is enough, each gets all that it wants. After that they get equal portions, and when those would be
// too small, they take turns: the Known first, and then those that have just come in.

import (
	"container/list"
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/protocol/stream"
)

const (
	// leastPortion makes a turn worth its round trip, and bounds how many upload at once. With more,
	// they only crowd each other out of the network. journal/room.md has the figures.
	leastPortion = 1 << 20
	// One session is given at most one part in so many of the pool, which leaves some for a newcomer.
	mostPortionShare = 4
	// AwayAfter is how long a source may be silent, or slow, before the room that it has is given up.
	AwayAfter = 30 * time.Second
	// leastUse is what a session must receive in that time to keep its grant while others wait. It is two
	// packets, where the slowest pacing sends fifty.
	leastUse = 6 << 10
)

// A rank is a queue for the pool.
type rank uint8

const (
	rankKnown rank = iota
	rankFresh
	rankRest
	ranks
)

type grants struct {
	pool       int64
	least      int64 // portion
	paused     bool  // nothing more is offered
	drawn      int64 // held by sessions, or offered to them
	knownDrawn int64
	borrowers  int64            // the sessions that hold or want something
	heldBack   int              // those that have bytes to come, and hold nothing
	queues     [ranks]list.List // of *Account, first come first served
}

// A loan is one session's account with the pool.
type loan struct {
	stake
	place    *list.Element // in its queue, or nil
	reviewAt time.Time     // when its use of what it holds is next judged
	reviewed int64         // what it had taken at the last review
}

// A stake is the part of a loan that counts in the pool's totals.
type stake struct {
	rank         rank
	held, wanted int64
	offered      int64 // set aside for it, and not yet collected
	heldBack     bool
}

// A Grant is what a session is to do with its bulk windows.
type Grant struct {
	More   int64     // open them by so much
	Revoke bool      // close them
	Due    time.Time // and ask again by then, unless this is zero
}

// Draw takes what a session holds and wants. With the zero Demand, it gives all back.
func (m *Machine) Draw(now time.Time, a *Account, d stream.Demand) Grant {
	m.mu.Lock()
	defer m.mu.Unlock()
	g := &m.grants
	l := &a.loan
	held := int64(d.Granted)
	wanted := int64(d.Wanted)
	due := when.Due(l.reviewAt, now)
	wasted := due && g.contended() && (d.Taken-l.reviewed < leastUse || held > 2*g.portion())
	wasted = wasted || m.uploads.narrow() && held > 2*g.portion() // it would jam the links again before its review
	if d.Backlog == 0 || wasted {
		g.record(l, stake{})
		g.serve(a)
		l.reviewAt = time.Time{}
		if wasted {
			return Grant{Revoke: true, Due: now} // it goes to the back of its queue
		}
		return Grant{}
	}

	ration, rationed := m.rationOf(a)
	if rationed {
		wanted = min(wanted, max(ration/2, 0)) // the rest is for chat
	}
	rank := l.rank
	if held == 0 && l.offered == 0 && l.place == nil {
		rank = m.rankOf(a)
	}
	g.record(l, stake{rank: rank, held: held, wanted: wanted, offered: l.offered})
	if l.place == nil && l.offered == 0 && g.need(l) > 0 {
		l.place = g.queues[rank].PushBack(a)
	}
	g.serve(a)
	more := min(l.offered, wanted)
	g.record(l, stake{rank: rank, held: held + more, wanted: wanted - more, heldBack: held+more == 0 && !rationed})
	if rationed {
		m.charge(a, more) // now, so that one that is never used keeps none of the ration
	}

	if l.held == 0 {
		l.reviewAt = time.Time{}
	} else if due || l.reviewAt.IsZero() {
		l.reviewAt = now.Add(m.stretch(AwayAfter))
		l.reviewed = d.Taken
	}
	return Grant{More: more, Due: l.reviewAt}
}

func (m *Machine) rankOf(a *Account) rank {
	switch {
	case a.status.Standing == Known:
		return rankKnown
	case a.status.Standing == Stranger && m.fresh(a):
		return rankFresh
	}
	return rankRest
}

// record brings a loan, and the totals, up to date.
func (g *grants) record(l *loan, s stake) {
	if l.place != nil && s.wanted == 0 {
		g.queues[l.rank].Remove(l.place)
		l.place = nil
	}
	g.count(l, -1)
	l.stake = s
	g.count(l, 1)
}

// count adds a loan to the totals, or takes it off.
func (g *grants) count(l *loan, sign int64) {
	g.drawn += sign * (l.held + l.offered)
	if l.rank == rankKnown {
		g.knownDrawn += sign * (l.held + l.offered)
	}
	if l.held > 0 || l.wanted > 0 {
		g.borrowers += sign
	}
	if l.heldBack {
		g.heldBack += int(sign)
	}
}

func (g *grants) contended() bool {
	return g.queues[rankKnown].Len()+g.queues[rankFresh].Len()+g.queues[rankRest].Len() > 0
}

// scarce reports that sessions wait, or soon will.
func (g *grants) scarce() bool { return g.contended() || g.drawn > g.pool*3/4 }

// portion returns the most that one session may be given now.
func (g *grants) portion() int64 {
	equal := g.pool / max(g.borrowers, mostPortionShare)
	return min(max(equal, g.least), g.pool)
}

// need returns how much a session should be given next.
func (g *grants) need(l *loan) int64 {
	lacking := g.portion() - l.held
	if l.wanted <= lacking {
		return l.wanted
	}
	if lacking < g.portion()/2 {
		return 0 // it still holds over half a portion, and a small top-up would waste its turn
	}
	return lacking
}

// serve makes offers to those that wait, in order, for as long as the pool lasts. It wakes each of
// them but present, which is about to look anyway.
func (g *grants) serve(present *Account) {
	if g.paused {
		return
	}
	for rank := range ranks {
		for queue := &g.queues[rank]; queue.Len() > 0; {
			a := queue.Front().Value.(*Account)
			need := g.need(&a.loan)
			free := g.pool - g.drawn
			if rank == rankKnown {
				free = max(free, g.pool/reserveShare-g.knownDrawn)
			}
			if free < min(need, g.least) {
				return
			}
			queue.Remove(a.loan.place)
			a.loan.place = nil
			g.record(&a.loan, stake{rank, a.loan.held, a.loan.wanted, min(need, free), a.loan.heldBack})
			if a != present {
				a.Session.Wake()
			}
		}
	}
}
