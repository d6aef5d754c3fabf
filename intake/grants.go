package intake

import (
	"container/list"
	"sync"
	"sync/atomic"
)

const (
	// leastPortion is several whole pieces, so that a turn is worth its round trip.
	leastPortion = 512 << 10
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
	drawn     int64     // held by claims, or offered to them
	claimants int64     // the claims that hold or want something
	waiting   list.List // of *claim, first come first served
}

// A claim is one session's account with the pool. The pool's lock guards it.
type claim struct {
	wake func() // has the session come and collect an offer; it must not wait

	held    int64
	wanted  int64
	offered int64         // set aside for it, and not yet collected
	place   *list.Element // in the queue, or nil
}

func (c *claim) active() bool { return c.held > 0 || c.wanted > 0 }

// settle notes what a session still holds, and how much more it could use. It returns how much more
// the session holds from now on.
func (g *grants) settle(c *claim, held, wanted int64) (more int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.record(c, held, wanted)
	if c.place == nil && c.offered == 0 && g.need(c) > 0 {
		c.place = g.waiting.PushBack(c)
	}
	g.serve(c)

	more = min(c.offered, wanted)
	g.drawn -= c.offered
	c.offered = 0
	g.record(c, held+more, wanted-more)
	return more
}

// record brings a claim, and the totals, up to date.
func (g *grants) record(c *claim, held, wanted int64) {
	if c.active() {
		g.claimants--
	}
	g.drawn += held - c.held
	c.held = held
	c.wanted = wanted
	if c.active() {
		g.claimants++
	}
	if wanted == 0 {
		g.dequeue(c)
	}
}

func (g *grants) dequeue(c *claim) {
	if c.place != nil {
		g.waiting.Remove(c.place)
		c.place = nil
	}
}

// portion returns the most that one session may be given now.
func (g *grants) portion() int64 {
	equal := g.pool / max(g.claimants, mostPortionShare)
	return min(max(equal, leastPortion), g.pool)
}

// need returns how much a claim should be given next.
func (g *grants) need(c *claim) int64 {
	lacking := g.portion() - c.held
	if c.wanted <= lacking {
		return c.wanted
	}
	if lacking < g.portion()/2 {
		return 0 // it has enough to go on with, and a turn should not go on a crumb
	}
	return lacking
}

// serve makes offers to those that wait, in order, for as long as the pool lasts. It wakes each of
// them but present, which is about to look anyway.
func (g *grants) serve(present *claim) {
	for g.waiting.Len() > 0 {
		c := g.waiting.Front().Value.(*claim)
		need, free := g.need(c), g.pool-g.drawn
		if free < min(need, leastPortion) {
			break
		}
		g.dequeue(c)
		c.offered = min(need, free)
		g.drawn += c.offered
		if c != present {
			c.wake()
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
