package session

import (
	"time"

	"example.org/wick/internal/network/pace"
)

const (
	// At so long a queue on its own link a source slows down, and at the second it pauses its upload.
	// Messages wait in that queue too.
	slowingLag = 300 * time.Millisecond
	pausingLag = 600 * time.Millisecond
	// clearFor is how long a level must go with no such queue before the next is tried.
	clearFor = time.Second
	// lagMemory is how many times its own length it takes to forget a lag.
	lagMemory = 10
)

// An uplink is how fast the source's own link lets it send. The intake's counts would take seconds
// to show that, and a slow link would by then have a queue of many. The gateway's echoes show it at once.
//
// A link that lies between two rates is kept full by taking turns at them.
type uplink struct {
	lag      time.Duration // see [Source.SetLag]
	recent   time.Duration // the longest lag of late, which the intake's counts will yet show
	queued   bool          // the lag was too long at the last look
	ceiling  pace.Level
	clear    time.Duration // for how long the source has sent at the ceiling since the last queue
	lookedAt time.Time
}

// limit returns the highest level allowed now, for a source that is at level.
func (u *uplink) limit(now time.Time, level, top pace.Level) pace.Level {
	wasQueued := u.queued
	u.queued = u.lag > slowingLag
	if u.queued && !wasQueued && level >= uploading {
		u.ceiling = max(level-1, uploading)
	}
	if u.queued {
		u.clear = 0
	} else if level == u.ceiling {
		u.clear += now.Sub(u.lookedAt)
	}
	u.recent = max(u.lag, u.recent-now.Sub(u.lookedAt)/lagMemory)
	u.lookedAt = now
	if u.lag > pausingLag {
		return racing
	}
	if u.clear > clearFor {
		u.ceiling = min(u.ceiling+1, top)
		u.clear = 0
	}
	return u.ceiling
}

// SetLag says how long packets now wait on their way to a gateway.
func (s *Source) SetLag(lag time.Duration) { s.uplink.lag = lag }
