package health

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// A node is judged by how long its commits take beside the others', whatever the cause. If it is the odd one out, it is
// sick. If most nodes' commits are slow, the cell is full, and to move shards would only add to the load.
const (
	// slowCommit is where commits begin to show in a reply's wait. A node is odd if its own also take slowTimes as long as most nodes'.
	slowCommit = 200 * time.Millisecond
	// A commit waits for up to commitSyncs syncs, which are no sign of load.
	commitSyncs = 4
	// Times are medians of the last medianTicks, and a node is sick once it has been odd for oddAfter.
	medianTicks = 20
	freshTicks  = 5
	oddAfter    = 2 * time.Second
	// A late tick also stands for those that it has missed, up to mostMissed. So many pauses count, and one does not.
	mostMissed = 4
	// Some node is the last to work off a backlog that all had. It gets as long as the cell was full, up to mostDrain.
	mostDrain = 10 * time.Second
	// What a node waited as the leader counts for ledMemory, or for a calmShare'th of that while most commits are quick.
	ledMemory = 2 * time.Minute
	calmShare = 8

	// A node with no shards may commit quickly though it could carry none. So it is also sick until its waits for a processor
	// are within levelTimes of the others'. They may never have been, so after mostDoubt of quick commits it tries again.
	levelTimes = 2
	mostDoubt  = mostRest / 2
	// A quota with periods of 10 ms has an idle process wait for just a few.
	leastIdleWait = 2 * time.Millisecond
	// Under load, less than leastWait shows no shortage of processors.
	leastWait = 10 * time.Millisecond
)

// A median follows a time that is taken at each tick.
type median struct {
	recent [medianTicks]time.Duration // the latest first
	fresh  time.Duration              // the median of the last freshTicks
	// told is what the others go by. It rises within freshTicks, so that the first node to feel a surge is not taken for the only one.
	told time.Duration
}

func (m *median) add(took time.Duration, ticks int) time.Duration {
	copy(m.recent[ticks:], m.recent[:])
	for i := range ticks {
		m.recent[i] = took
	}
	value := middle(m.recent[:])
	m.fresh = middle(m.recent[:freshTicks])
	m.told = max(value, m.fresh)
	return value
}

func middle(times []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(times))[len(times)/2]
}

type commits struct {
	took, wait median

	draining int  // ticks: see mostDrain
	spared   bool // most nodes' commits are quick
	// A leader that is short of processors slows every node's commits alike. Only its waits tell it from the others.
	holdsUp spell
	led     int // ticks for which the medians still have times from its lead
	ledWait ledWait
	odd     spell
	doubted int              // ticks of that spell at which its commits were quick
	seen    [2]time.Duration // its own commits and most nodes', as of the last tick at which it was odd
}

// A ledWait is how long a node waited for a processor when it last held the cell up. In a full cell any leader waits
// longest, since it has the most to do. So a leader is compared with what the others waited as leaders.
type ledWait struct {
	wait time.Duration
	left int // ticks
}

func (l *ledWait) tick(c *commits) {
	l.left--
	if c.spared {
		l.left -= calmShare - 1
	}
	switch {
	case c.odd.on: // the trouble was its own
		*l = ledWait{}
	case c.holdsUp.on:
		*l = ledWait{max(l.wait, c.wait.told), ticks(ledMemory)}
	case l.left <= 0:
		*l = ledWait{}
	}
}

// tick takes the time of the node's own sync, and whether that is far longer than the others'.
func (c *commits) tick(signs Signs, ps *peers, disk time.Duration, slowDisk bool) {
	weight := 1 + min(ticks(signs.Wait), mostMissed)
	wait := c.wait.add(signs.Wait, weight)
	usualWait := ps.usual(wait, func(v Vitals) time.Duration { return v.UsualWait })
	starved := wait >= max(leastWait, levelTimes*usualWait)

	commit := max(signs.Commit-ps.farthest(), 0)
	if slowDisk && !starved {
		commit = 0 // it withdraws for that, and can still pass packets on
	}
	took := c.took.add(commit, weight)
	usual := ps.usual(took, func(v Vitals) time.Duration { return v.Commit })
	usualSync := ps.usual(disk, func(v Vitals) time.Duration { return v.Delay })
	slow := slowCommit + commitSyncs*usualSync
	leadersWait := ps.usual(wait, func(v Vitals) time.Duration { return max(v.UsualWait, v.LedWait) })
	quick := took < max(slowCommit, slowTimes*usual)
	if !c.odd.on {
		c.doubted = 0
	} else if quick {
		c.doubted += weight
	}
	level := quick && (wait < max(leastIdleWait, levelTimes*usualWait) || c.doubted >= ticks(mostDoubt))
	c.spared = usual < min(slow, never)

	c.led = max(c.led-weight, 0)
	if signs.Leading {
		c.led = medianTicks
	}

	// What has only just ended begins no trouble.
	took = min(took, c.took.fresh)
	wait = min(wait, c.wait.fresh)
	holdsUp := c.led > 0 && took >= slow && wait >= slowTimes*leadersWait && commitTurns*wait >= took

	patience := oddAfter
	switch {
	case c.holdsUp.on: // if the others are quick once it has passed the lead on, the cell was never full
		c.draining = 0
		patience = resignAfter
	case c.spared:
		c.draining = max(c.draining-1, 0)
	default:
		c.draining = min(c.draining+1, ticks(mostDrain))
	}

	// A node that almost copes has slow commits only in bursts, but its waits for a processor are long throughout.
	bar := slowCommit
	if wait >= max(leastWait, slowTimes*usualWait) {
		bar /= 2
	}
	odd := c.spared && c.draining == 0 && took >= max(bar, slowTimes*usual)
	if odd {
		c.seen = [2]time.Duration{took, usual}
	}
	for range weight {
		c.holdsUp.tick(holdsUp, resignAfter)
		c.odd.tick(odd || c.odd.on && !level, patience)
		c.ledWait.tick(c)
	}
}

func (c *commits) troubles() []Trouble {
	if !c.odd.on {
		return nil
	}
	const why = "it is far slower than the other nodes (a commit took %.2f s, and theirs %.2f): see what else uses its processors or its link, or limits them"
	return []Trouble{{Kind: Stalled, Why: fmt.Sprintf(why, c.seen[0].Seconds(), c.seen[1].Seconds())}}
}

// never is longer than any time that is measured, and can still be multiplied.
const never = time.Duration(math.MaxInt64 / 100)

// usual returns the time that a majority keeps within. A node that does not answer, or has withdrawn for being slow, is not among them.
func (ps *peers) usual(own time.Duration, of func(Vitals) time.Duration) time.Duration {
	all := []time.Duration{own}
	for _, p := range ps.all {
		heard := p.answered > 0 && max(p.answered, p.called) > ticks(CallTimeout/2) // or one that has just died would pass for quick
		if heard && p.tells() && !p.vitals.Troubles.has(Stalled) && !p.vitals.Troubles.has(SlowDisk) {
			all = append(all, of(p.vitals))
		} else {
			all = append(all, never)
		}
	}
	slices.Sort(all)
	return all[ps.majority()-1]
}

// farthest returns the most that distance can add to this node's commits, beyond what it adds to the leader's.
func (ps *peers) farthest() (trip time.Duration) {
	for _, p := range ps.all {
		if len(p.trips) > 0 {
			trip = max(trip, slices.Min(p.trips))
		}
	}
	return trip
}

// Spared reports whether most nodes' commits are quick. If this node's are slow, that is then its own trouble, and the cell is not full.
func (m *Machine) Spared() bool { return m.commits.spared && len(m.peers.all) > 1 }

// Burdened reports whether another node would serve a shard worse than this one does. So a node that comes back is
// given shards only for as long as it shows that it can carry them.
func (m *Machine) Burdened(address string) bool {
	p := m.peers.at(address)
	return p != nil && p.tells() && p.vitals.Commit > max(slowCommit/2, m.commits.took.told)
}
