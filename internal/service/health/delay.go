package health

import (
	"fmt"
	"slices"
	"time"
)

// A slow disk is found sooner than commits could show it, and even at the leader, by the time of its own syncs.
const (
	// It is slow if it adds leastSlow, and slowTimes as much as a majority needs. A reply waits for about six syncs.
	leastSlow = 75 * time.Millisecond
	slowTimes = 4
	// That is trouble once it has lasted for slowSyncs of its syncs, but for no less than leastSlowAfter and no more than
	// slowAfter. So a compaction, or the writing of a large file, may hold up a few syncs for long, or all for a second.
	slowSyncs      = 5
	leastSlowAfter = time.Second + TickEvery
	slowAfter      = 2 * time.Second

	// A process that waits leastBehind for a processor at stalls of its last stallTicks is behind. The ticks between may
	// be on time, since they fall in the moments in which it does run. The longest such wait is forgotten by one part in
	// waitMemory at each tick, or by half in 7 s.
	leastBehind = 100 * time.Millisecond
	stalls      = 3
	stallTicks  = 12
	waitMemory  = 50
	// One that takes longestBacklog or more to apply what is committed, though it gets on, counts as having waited for a backlogShare'th of that time.
	longestBacklog = time.Second
	backlogShare   = 4
	// commitTurns is how often a commit may wait for a processor, with a margin.
	commitTurns = 30

	// A disk that takes tooSlow for tooSlowAfter is trouble even if no other is quicker: saving a reply then takes seconds.
	tooSlow      = 250 * time.Millisecond
	tooSlowAfter = 10 * time.Second
)

type delay struct {
	waits  [stallTicks]time.Duration // the latest first
	lately time.Duration             // see waitMemory
	own    time.Duration

	backlog backlog

	seen time.Duration // as of the last tick at which it was slow

	slower   spell
	patience time.Duration // of that spell, as of the last tick at which it held
	// The second is there so that this trouble ends sooner than it began.
	tooSlow, tooSlowLately spell
}

// tick reports whether the node's disk is slower than the others' at this moment.
func (d *delay) tick(signs Signs, others []Vitals, majority int) (slower bool) {
	copy(d.waits[1:], d.waits[:])
	d.waits[0] = signs.Wait
	stall := slices.Sorted(slices.Values(d.waits[:]))[stallTicks-stalls]
	// A sync seems to last until its thread has a processor again.
	usualWait := slices.Sorted(slices.Values(d.waits[:3]))[1]
	if stall >= leastBehind {
		usualWait = max(usualWait, stall)
	}
	d.lately = max(usualWait, d.lately-d.lately/waitMemory)
	d.backlog.tick(signs)
	d.lately = max(d.lately, d.backlog.lag/backlogShare)
	queued := 2 * usualWait
	if stall >= leastBehind {
		queued = slowTimes * d.lately
	}
	disk := max(signs.Sync-queued, 0)
	d.own = disk

	all := []time.Duration{d.own}
	for _, v := range others {
		all = append(all, v.Delay)
	}
	slices.Sort(all)
	slower = len(all) >= majority && d.own >= leastSlow && d.own >= slowTimes*all[majority-1]
	if slower || disk >= tooSlow {
		d.seen = d.own
	}
	if slower {
		d.patience = min(slowSyncs*d.own, slowAfter)
	}
	d.slower.tick(slower, max(d.patience, leastSlowAfter))
	d.tooSlow.tick(disk >= tooSlow, tooSlowAfter)
	d.tooSlowLately.tick(disk >= tooSlow, slowAfter)
	return slower
}

// A backlog times one committed entry after another until it is applied.
type backlog struct {
	entry, applied uint64
	waited         int           // ticks
	lag            time.Duration // zero unless that is long, and the node gets on
}

func (b *backlog) tick(signs Signs) {
	b.waited++
	b.lag = 0
	if b.waited >= ticks(longestBacklog) && signs.Applied > b.applied {
		b.lag = min(time.Duration(b.waited)*TickEvery, backlogShare*longestBacklog)
	}
	b.applied = signs.Applied
	if signs.Applied >= b.entry {
		b.entry = signs.Committed
		b.waited = 0
	}
}

func (d *delay) troubles() []Trouble {
	seconds := d.seen.Seconds()
	slowDisk := fmt.Sprintf("its disk takes %.2f s for each sync: see what else uses it, or replace it", seconds)
	switch {
	case d.slower.on:
		return []Trouble{{Kind: SlowDisk, Why: slowDisk}}
	case d.tooSlow.on && d.tooSlowLately.on:
		return []Trouble{{Kind: Shared, Why: slowDisk}}
	}
	return nil
}
