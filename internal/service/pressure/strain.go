package pressure

// A node notices overload by timing empty commits. They wait for all that a reply waits for: the
// processor, the node's other commits, the disks and the other nodes. It answers in three steps.
//
//	slow         one commit is. The node reads fewer of the strangers' packets.
//	strained     commits have been slow for a second or two. The node takes fewer hellos and fewer
//	             documents at a time, and tells nobody. A surge, a takeover or a flood ends here.
//	overloaded   most nodes' have stayed slow for half a minute even so. Only a few newcomers are let in (door.go).

import (
	"math/bits"
	"time"
)

const (
	// TimingEvery is how often a commit is to be timed.
	TimingEvery = 250 * time.Millisecond
	// A commit is slow if it takes slowCommit more than twice the quickest of late, which is what
	// distance and disks cost with no load. A reply waits for about two commits, and has a second to spare.
	slowCommit = 200 * time.Millisecond
	// The quickest is forgotten so slowly that it grows by 150 ms in ten minutes.
	quickMemory = 4000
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
	// The strangers' pace, in cost a second, is halved by every slow timing, or each attack would have
	// seconds in which to hold replies up. The least is about 200 messages, and the most no limit.
	leastPace = 1 << 20
	mostPace  = 16 << 20
	paceStep  = leastPace / 16
	paceDepth = 2 * time.Second
)

type strain struct {
	strained, overloaded bool
	pace                 int64
	strangers            purse
	hellos               float64 // that may yet be opened

	slow     uint8 // a bit for each of the last eight timings
	quickest time.Duration
	debt     time.Duration
}

// Time takes how long an empty commit took, or zero if there was none. settling says that shards are being loaded.
func (m *Machine) Time(wait time.Duration, settling bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	s := &m.strain
	elapsed := min(max(wait, TimingEvery), longestTiming)
	s.quickest = quickestOf(s.quickest, wait, elapsed/quickMemory)
	s.slow <<= 1
	if wait > slowCommit+2*s.quickest {
		s.slow |= 1
		s.pace = max(s.pace/2, leastPace)
	} else {
		s.pace = min(s.pace+paceStep, mostPace)
	}
	s.strained = bits.OnesCount8(s.slow) >= strainedTimings
	m.uploads.time(m.wholePool(), wait, elapsed, m.measured.Sync, s.strained)

	// Slowness counts toward overload only once the milder cure, holding documents back, has been
	// tried, and not while a takeover explains it.
	switch {
	case !s.strained || m.measured.Spared || m.house.seated < leastOverload:
		s.debt = max(s.debt-elapsed, 0)
	case m.grants.drawn <= 2*leastPool && !settling:
		s.debt = min(s.debt+elapsed, overloadedAt)
	}
	s.overloaded = s.debt >= overloadedAt || s.overloaded && s.debt > recoveredAt
}

func (s *strain) refill(elapsed time.Duration) {
	s.strangers.refill(elapsed, paceDepth, float64(s.pace), s.pace < mostPace)
	s.hellos = min(s.hellos+strainedHellos*elapsed.Seconds(), strainedHellos)
}

// overdue reports whether a commit that has waited so long is held up by a queue.
func (s *strain) overdue(measured Measurement) bool {
	return measured.Unsaved > jamAfter+unqueued(s.quickest, measured.Sync)
}

// unqueued returns how much of a commit's time distance and disks explain.
func unqueued(quickest, sync time.Duration) time.Duration { return max(2*quickest, jamSyncs*sync) }

// quickestOf returns the quickest commit of late, once some of it is forgotten and another has been timed.
func quickestOf(quickest, wait, forgotten time.Duration) time.Duration {
	if wait == 0 {
		return quickest + forgotten
	}
	return min(quickest+forgotten, wait)
}

// paced reports whether strain may cost a session its packets. The door sees to openings, and the pool to uploads.
func (m *Machine) paced(a *Account) bool {
	opening := m.fresh(a) && a.tab < firstWords/2
	return a.status.Standing.rationed() && !opening && a.loan.held < leastPortion/4
}

// Hears reports whether a packet is to be read. Its session's account is nil if it is a hello for none that is in memory.
func (m *Machine) Hears(a *Account) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	s := &m.strain
	switch {
	case a != nil:
		return !s.strangers.short || !m.paced(a) || s.strangers.spare(a) > 0
	case !s.strained:
		return true
	case s.hellos < 1:
		return false
	}
	s.hellos--
	return true
}
