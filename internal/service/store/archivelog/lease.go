package archivelog

import (
	"slices"
	"time"
)

const (
	// LeaseFor outlasts the gap between two beats, and an election.
	LeaseFor = 3 * BeatEvery
	// Outwait is how long a recovery sees the log stand still, or its claim stand, before its last reading.
	// A lease may run from a beat that was never stored, so it is a beat longer, with slack.
	Outwait = LeaseFor + BeatEvery + BeatEvery/2
	// OutwaitStall is for a forced recovery of a cell that may still run. A stall is either a break, or over in time
	// for the cell to meet the claim within this. model/stalls_test.go searches that.
	OutwaitStall = 10 * time.Second
	// WordLasts is how long a recovery waits before it claims, once the authorities have shown the cell to be quiet. So an operator's
	// word that none has begun stays good for that long, which outlasts a cell's start beside an archive that hangs.
	WordLasts = 30 * time.Second
	// ShortBreak is too short for that wait, though a node takes 6 s to notice a silence.
	ShortBreak = WordLasts - 10*time.Second
)

// A Lease lets a node confirm writes that some archive lacks. It holds if every archive has shown no claim in the last
// [LeaseFor]. It also holds if every archive has, and the cell has heard most authorities without a break ever since.
//
// A recovery ends both: it leaves a claim, and then has the authorities prove a break. So one claim is enough, whatever
// becomes of the other archives. model/lease_test.go and model/witness_test.go search this.
//
// The methods take heardSince, which is when this node began to hear most authorities without a break, or zero if it does not now.
type Lease struct {
	Until    time.Time // it holds until then, whoever is heard
	Cleared  time.Time // every archive has shown no claim since then, or a cleared node or an operator has answered for them
	Last     time.Time // when it was last seen to be cleared
	Archived int64     // every archive has the writes before this revision, so those need no lease
}

// A Grant is what one node lends to another.
type Grant struct {
	Left     time.Duration
	Cleared  bool  `json:",omitzero"`
	Archived int64 `json:",omitzero"`
}

// Renew takes, for every archive, when the put began of the last beat that it confirmed.
func (l *Lease) Renew(stored ...time.Time) {
	oldest := slices.MinFunc(stored, time.Time.Compare)
	l.Until = later(l.Until, oldest.Add(LeaseFor))
}

// Clear takes the time as of which no recovery had replaced the cell.
func (l *Lease) Clear(asOf time.Time) { l.Cleared = later(l.Cleared, asOf) }

// Listed takes, for every archive, when its last listing began that has shown no claim. After a [ShortBreak] one is enough,
// since only a forced recovery can have come.
func (l *Lease) Listed(heardSince time.Time, began ...time.Time) {
	if !heardSince.IsZero() && Between(l.Last, heardSince) < ShortBreak {
		l.Clear(slices.MaxFunc(began, time.Time.Compare))
	}
	l.Clear(slices.MinFunc(began, time.Time.Compare))
}

// Note keeps [Lease.Last]. The less often it is called, the longer a break seems.
func (l *Lease) Note(now, heardSince time.Time) {
	if l.IsCleared(heardSince) {
		l.Last = now
	}
}

// Between goes by the time of day too, since the monotonic clock stands still while a machine is suspended.
func Between(from, to time.Time) time.Duration {
	return max(to.Sub(from), to.Round(0).Sub(from.Round(0)))
}

// WordCovers reports whether an operator's word, of some age, may clear a stretch of hearing that has lasted so long.
func WordCovers(age, lasted time.Duration) bool { return age-lasted < WordLasts }

// IsCleared reports whether the authorities' word is enough.
func (l Lease) IsCleared(heardSince time.Time) bool {
	return !heardSince.IsZero() && !l.Cleared.Before(heardSince)
}

// Holds reports whether a write that was saved at a revision may be confirmed.
func (l Lease) Holds(revision int64, now, heardSince time.Time) bool {
	return revision < l.Archived || l.left(now) > 0 || l.IsCleared(heardSince)
}

// left goes by the time of day too, since the monotonic clock stands still while a machine is suspended.
func (l Lease) left(now time.Time) time.Duration {
	return max(min(l.Until.Sub(now), l.Until.Round(0).Sub(now.Round(0))), 0)
}

// Lend gives a full term only on the authorities' word, so that no two nodes can keep each other going.
func (l Lease) Lend(now, heardSince time.Time) Grant {
	g := Grant{Left: l.left(now), Cleared: l.IsCleared(heardSince), Archived: l.Archived}
	if g.Cleared {
		g.Left = LeaseFor
	}
	return g
}

// Take takes a grant, with the time at which it was asked for.
func (l *Lease) Take(g Grant, asked time.Time) {
	l.Until = later(l.Until, asked.Add(g.Left))
	l.Archived = max(l.Archived, g.Archived)
	if g.Cleared {
		l.Clear(asked)
	}
}

func later(t, u time.Time) time.Time {
	if u.After(t) {
		return u
	}
	return t
}
