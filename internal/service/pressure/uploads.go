package pressure

// Uploads take only what the cell has left after chat. Each of their bytes leaves the leader for every other node and every
// archive, so on narrow links a few would hold all commits up. The pool of grants is their window, as in TCP:
//
//	strained  it shrinks, but only to leastPool, since processors may be what is short.
//	jammed    a commit has waited a second, and most of what the node saves is uploads. Nothing is granted until
//	          that ends, and then the pool is what came in one second: about half as much as was under way.
//	calm      it grows.

import (
	"math"
	"time"
)

const (
	// Each strained timing takes a quarter off the pool, down to leastPool. Each calm one gives it a leastPool more.
	leastPool = 4 * leastPortion

	// A node is jammed if a commit has waited jamAfter longer than distance and disks explain.
	jamAfter = time.Second
	// A commit can wait for eight syncs, and its wait is counted from when the one before it began.
	jamSyncs = 16
	// A jam leaves narrowestPool at least: some ten packets.
	narrowestPool = 32 << 10
	// Below leastPool a link may be the limit, and a grant takes seconds to show its effect. So the pool grows by
	// only one part in narrowGrowth for each TimingEvery, and doubles in five seconds.
	narrowGrowth = 32
	// It stands still while commits queue. A delay that outlasts that may be none of its making, so it forgets the
	// quickest commit by a second in narrowMemory. If uploads were the cause after all, the next jam shows it.
	narrowMemory = 200
	// intakeMemory is the time over which the bytes that a node saves are averaged.
	intakeMemory = 4 * time.Second
)

type uploads struct {
	withheld int64 // of the whole pool
	narrowed int64 // the pool, if a jam has left less than leastPool; otherwise zero
	jammed   bool
	quickest time.Duration // see narrowMemory

	bulk, all float64 // bytes that were taken within about intakeMemory
}

// Take counts bulk bytes that have arrived.
func (m *Machine) Take(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.uploads.bulk += float64(bytes)
}

func (u *uploads) narrow() bool { return u.narrowed > 0 }

// pool returns how much of the whole pool may be used, once any jam is over.
func (u *uploads) pool(whole int64) int64 {
	if u.narrow() {
		return min(whole, u.narrowed)
	}
	return max(whole-u.withheld, min(whole, leastPool))
}

// leastPortion lets a few share even a narrow pool, since one source may be too slow to use it.
func (u *uploads) leastPortion(pool int64) int64 {
	if u.narrow() {
		return pool / mostPortionShare
	}
	return leastPortion
}

func (u *uploads) resize(whole, pool int64) {
	u.withheld = max(whole-pool, 0)
	u.narrowed = 0
	if pool < min(whole, leastPool) {
		u.narrowed = pool
	}
}

// time takes one timing, which stands for elapsed, and what the disk takes for a sync.
func (u *uploads) time(whole int64, wait, elapsed, sync time.Duration, strained bool) {
	u.quickest = quickestOf(u.quickest, wait, elapsed/narrowMemory)
	pool := u.pool(whole)
	switch {
	case u.jammed, u.narrow() && wait > slowCommit+unqueued(u.quickest, sync):
	case u.narrow():
		u.resize(whole, pool+pool*int64(elapsed)/int64(narrowGrowth*TimingEvery))
	case strained:
		u.resize(whole, max(pool*3/4, leastPool))
	default:
		u.resize(whole, pool+leastPool)
	}
}

// measure takes whether a commit has waited for jamAfter.
func (u *uploads) measure(whole int64, elapsed time.Duration, overdue bool) {
	kept := math.Exp(-elapsed.Seconds() / intakeMemory.Seconds())
	u.bulk *= kept
	u.all *= kept
	jammed := overdue && u.bulk > max(u.all/2, narrowestPool)
	if jammed && !u.jammed {
		perSecond := int64(u.bulk / intakeMemory.Seconds())
		u.resize(whole, max(min(perSecond, u.pool(whole)/2), narrowestPool))
	}
	u.jammed = jammed
}
