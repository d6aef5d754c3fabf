package intake

// A node notices overload by timing empty commits. They wait for all that a reply waits for: the
// processor, the node's other commits, the disks and the other nodes. It answers in two steps.
//
//	strained     commits have been slow for a second or two. The node takes fewer hellos and fewer
//	             documents at a time, and tells nobody. A surge, a takeover or a flood ends here.
//	overloaded   they have stayed slow for half a minute even so. Newcomers are told that the line is full.
//
// Quiet sessions give no warning of the surge that they may bring, so there is also a limit on
// their number: see capacity.go.

import (
	"context"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	timingEvery = 250 * time.Millisecond
	// A commit is slow if it takes slowCommit more than twice the quickest of late, which is what
	// distance and disks cost with no load. A reply waits for about two commits, and has a second to spare.
	slowCommit  = 200 * time.Millisecond
	quickMemory = 10 * time.Minute
	// A node is strained while strainedTimings of its last eight were slow.
	strainedTimings = 4

	// Time under strain adds to a debt, and time without it pays the debt off. The node is overloaded
	// from when the debt reaches overloadedAt until it is down to recoveredAt.
	overloadedAt = 30 * time.Second
	recoveredAt  = 20 * time.Second
	// longestTiming is the most that one timing adds. One that takes longer met an outage, and not a queue.
	longestTiming = 2 * time.Second
	// With fewer sessions than leastOverload, it is not they who make the cluster slow.
	leastOverload = 1000

	// strainedHellos a second are opened under strain, for about a twentieth of one core. The rest
	// are dropped unread, and their sources send them again.
	strainedHellos = 100
	// Each strained timing takes a quarter off the pool of grants, down to leastPool. Each calm one
	// gives it a leastPool more.
	leastPool = 4 * leastPortion
)

// A timing is how long one empty commit took, with what the node knew when it ended.
type timing struct {
	wait      time.Duration // for the commit; zero if there was none
	settling  bool          // shards are being loaded
	sessions  int           // in the whole cluster
	granted   int64         // bulk bytes that are still to come
	wholePool int64         // that the memory budget allows for grants
}

// A strain is a node's judgement of its own load.
type strain struct {
	strained   atomic.Bool
	overloaded atomic.Bool
	withheld   atomic.Int64 // of the pool of grants
	hellos     *rate.Limiter

	mu       sync.Mutex
	slow     uint8            // a bit for each of the last eight timings
	quickest [2]time.Duration // in this quickMemory, and in the one before; zero if there was none
	age      time.Duration    // of this quickMemory
	debt     time.Duration
}

// note takes a timing.
func (s *strain) note(p timing) {
	s.mu.Lock()
	defer s.mu.Unlock()
	sinceLastTiming := max(p.wait, timingEvery)
	elapsed := min(sinceLastTiming, longestTiming)
	s.slow <<= 1
	if p.wait > slowCommit+2*s.quickestAfter(p.wait, elapsed) {
		s.slow |= 1
	}
	strained := bits.OnesCount8(s.slow) >= strainedTimings
	s.strained.Store(strained)

	pool := s.pool(p.wholePool)
	if strained {
		pool = max(pool*3/4, leastPool)
	} else {
		pool += leastPool
	}
	s.withheld.Store(max(p.wholePool-pool, 0))

	// Slowness counts toward refusing newcomers only once the milder cure, holding documents back, has been
	// tried, and not while a takeover explains it.
	documentsHeldBack := p.granted <= 2*leastPool
	switch {
	case !strained || p.sessions < leastOverload:
		s.debt = max(s.debt-elapsed, 0)
	case documentsHeldBack && !p.settling:
		s.debt = min(s.debt+elapsed, overloadedAt)
	}
	if s.debt >= overloadedAt {
		s.overloaded.Store(true)
	} else if s.debt <= recoveredAt {
		s.overloaded.Store(false)
	}
}

// quickestAfter returns the shortest recent wait, this one included.
func (s *strain) quickestAfter(wait, elapsed time.Duration) time.Duration {
	s.age += elapsed
	if s.age >= quickMemory {
		s.age = 0
		s.quickest = [2]time.Duration{0, s.quickest[0]}
	}
	if s.quickest[0] == 0 || wait > 0 && wait < s.quickest[0] {
		s.quickest[0] = wait
	}
	if s.quickest[1] == 0 {
		return s.quickest[0]
	}
	return min(s.quickest[0], s.quickest[1])
}

// pool returns how much of the whole pool of grants may be used now.
func (s *strain) pool(whole int64) int64 {
	least := min(whole, leastPool) // strain slows uploads, and never stops them
	return max(whole-s.withheld.Load(), least)
}

// takesHello reports whether a hello for a session that is not in memory is to be opened.
func (s *strain) takesHello() bool { return !s.strained.Load() || s.hellos.Allow() }

// watchStrain times commits until ctx ends.
func (n *Node) watchStrain(ctx context.Context) {
	for tick := time.Tick(timingEvery); ; {
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
		was := n.strain.overloaded.Load()
		n.strain.note(n.timeCommit(ctx))
		switch is := n.strain.overloaded.Load(); {
		case is && !was:
			n.log.Warn("overloaded, so newcomers are told that the line is full", "sessions", n.admission.seated.Load())
		case was && !is:
			n.log.Info("no longer overloaded")
		}
	}
}

func (n *Node) timeCommit(ctx context.Context) timing {
	var p timing
	var some *shard
	for sh := range n.owned() {
		some = sh
		p.settling = p.settling || !sh.loaded()
	}
	// A node with no shard has no load, and a commit that fails met a takeover. Neither is slow.
	began := time.Now()
	if some != nil && some.commit(ctx, nil) == nil {
		p.wait = time.Since(began)
	}
	p.sessions = int(n.admission.seated.Load())
	p.granted = n.grants.granted()
	p.wholePool = n.wholePool()
	return p
}
