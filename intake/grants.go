package intake

import (
	"container/list"
	"sync"
	"sync/atomic"
)

const (
	// leastPortion makes a turn worth its round trip, and bounds how many upload at once. With more,
	// they only crowd each other out of the network. journal/room.md has the figures.
	leastPortion = 1 << 20
	// One session is given at most one part in so many of the pool, which leaves some for a newcomer.
	mostPortionShare = 4
)

// grants shares a pool of memory among the sessions that have bulk bytes to receive. A session draws
// on it to open its windows, and pays it back as the bytes come in order, since they then go to the
// spool. While there is enough, each gets all that it wants. After that they get equal portions, and
// when those would be too small, they take turns.
type grants struct {
	scarce atomic.Bool // sessions wait, or soon will

	mu        sync.Mutex
	pool      int64
	drawn     int64     // held by borrowers, or offered to them
	borrowers int64     // the borrowers that hold or want something
	waiting   list.List // of *borrower, first come first served
}

// A borrower is one session's account with the pool. The pool's lock guards it.
type borrower struct {
	wake func() // has the session come and collect an offer; it must not wait

	held    int64
	wanted  int64
	offered int64         // set aside for it, and not yet collected
	place   *list.Element // in the queue, or nil
}

func (b *borrower) active() bool { return b.held > 0 || b.wanted > 0 }

// settle notes what a session still holds, and how much more it could use. It returns how much more
// the session holds from now on.
func (g *grants) settle(b *borrower, held, wanted int64) (more int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.record(b, held, wanted)
	if b.place == nil && b.offered == 0 && g.need(b) > 0 {
		b.place = g.waiting.PushBack(b)
	}
	g.serve(b)

	more = min(b.offered, wanted)
	g.drawn -= b.offered
	b.offered = 0
	g.record(b, held+more, wanted-more)
	return more
}

// record brings a borrower, and the totals, up to date.
func (g *grants) record(b *borrower, held, wanted int64) {
	if b.active() {
		g.borrowers--
	}
	g.drawn += held - b.held
	b.held = held
	b.wanted = wanted
	if b.active() {
		g.borrowers++
	}
	if wanted == 0 {
		g.dequeue(b)
	}
}

func (g *grants) dequeue(b *borrower) {
	if b.place != nil {
		g.waiting.Remove(b.place)
		b.place = nil
	}
}

// portion returns the most that one session may be given now.
func (g *grants) portion() int64 {
	equal := g.pool / max(g.borrowers, mostPortionShare)
	useful := max(equal, leastPortion)
	return min(useful, g.pool)
}

// need returns how much a borrower should be given next.
func (g *grants) need(b *borrower) int64 {
	lacking := g.portion() - b.held
	if b.wanted <= lacking {
		return b.wanted
	}
	if lacking < g.portion()/2 {
		return 0 // it still holds over half a portion, and a small top-up would waste its turn
	}
	return lacking
}

// serve makes offers to those that wait, in order, for as long as the pool lasts. It wakes each of
// them but present, which is about to look anyway.
func (g *grants) serve(present *borrower) {
	for g.waiting.Len() > 0 {
		b := g.waiting.Front().Value.(*borrower)
		need := g.need(b)
		free := g.pool - g.drawn
		if free < min(need, leastPortion) {
			break
		}
		g.dequeue(b)
		b.offered = min(need, free)
		g.drawn += b.offered
		if b != present {
			b.wake()
		}
	}
	g.scarce.Store(g.waiting.Len() > 0 || g.drawn > g.pool*3/4)
}

// resize sets the size of the pool. If that is less than is drawn, the rest comes back as it is used.
func (g *grants) resize(pool int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.pool = pool
	g.serve(nil)
}

// standing reports whether any session waits, and what a fair portion is.
func (g *grants) standing() (contended bool, portion int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.waiting.Len() > 0, g.portion()
}

func (g *grants) granted() int64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.drawn
}
