package agent

import (
	"encoding/binary"
	"log/slog"
	"slices"
	"sync"
	"time"

	"example.org/wick/internal/network/directory"
)

const (
	// clockSlack is how far a machine's clock may be from the authorities' and still be
	// believed. It covers the time that their readings take to arrive.
	clockSlack = time.Second
	// readingLasts is how long an authority's reading counts: as long as a silent link to it does.
	readingLasts = 3 * KeepaliveEvery
	// clockWrong is an error that is worth an operator's attention.
	clockWrong = 5 * time.Second
)

// A Clock tells the network's time, so that no one machine's clock, this one's
// included, can expire a key or delete anything.
//
// Each authority reads its own clock into its heartbeats. The network's time is this machine's,
// moved just as far as a majority of those readings demands. Between heartbeats, and while there is
// no majority, it runs on by the monotonic clock, which does not jump when the time of day is set.
//
// Its methods take this machine's time. It is safe for concurrent use.
type Clock struct {
	Log     *slog.Logger // is told when this machine's clock goes wrong, and when it is put right
	network *directory.Network

	mu       sync.Mutex
	readings []reading // the latest of each authority
	agreed   reading   // zero until a majority has been heard
	disputed bool      // at the latest heartbeat that made a majority
	wrong    bool
}

// A reading is a time of day, and the instant on this machine at which it was true.
type reading struct {
	said time.Time
	at   time.Time
}

func (r reading) carriedTo(now time.Time) time.Time { return r.said.Add(now.Sub(r.at)) }

func (r reading) freshAt(now time.Time) bool { return !r.at.IsZero() && now.Sub(r.at) < readingLasts }

// NewClock returns a Clock that follows this machine's until a majority has been heard.
func NewClock(n *directory.Network) *Clock {
	return &Clock{Log: slog.New(slog.DiscardHandler), network: n, readings: make([]reading, len(n.Authorities))}
}

// Hear takes the time that an authority has just said it is.
func (c *Clock) Hear(now time.Time, authority int, said time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.readings[authority] = reading{said: timeOfDay(said), at: now}
	times := c.fresh(now)
	majority := c.network.Majority()
	if len(times) < majority {
		return
	}
	// A majority says that it is no earlier than one time, and a majority that it is no
	// later than another. Of three readings, both are the middle one.
	slices.SortFunc(times, time.Time.Compare)
	earliest := times[len(times)-majority].Add(-clockSlack)
	latest := times[majority-1].Add(clockSlack)

	agreed := timeOfDay(now)
	if agreed.Before(earliest) {
		agreed = earliest
	} else if agreed.After(latest) {
		agreed = latest
	}
	c.agreed = reading{said: agreed, at: now}

	ahead := timeOfDay(now).Sub(agreed)
	wasWrong := c.wrong
	c.wrong = ahead.Abs() > clockWrong
	if c.wrong && !wasWrong {
		c.Log.Warn("this machine's clock is wrong, so the node goes by the authorities'; set it with NTP", "ahead_by", ahead.Round(time.Second).String())
	} else if wasWrong && !c.wrong {
		c.Log.Info("this machine's clock is right again")
	}

	// A sole authority is one machine's word against another's, so this one's counts too.
	c.disputed = latest.Sub(earliest) >= clockWrong || majority == 1 && c.wrong
}

// lose notes that the link to an authority has broken.
func (c *Clock) lose(authority int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.readings[authority] = reading{}
}

// fresh returns the present time by each authority that has been heard of late.
func (c *Clock) fresh(now time.Time) (times []time.Time) {
	for _, r := range c.readings {
		if r.freshAt(now) {
			times = append(times, r.carriedTo(now))
		}
	}
	return times
}

// At returns the network's time. It is a time of day, and can step: do not time things by it.
func (c *Clock) At(now time.Time) time.Time {
	ahead, _ := c.Error(now)
	return timeOfDay(now).Add(-ahead)
}

// Error returns how far this machine's clock is ahead of the network's. That is not
// known, and is given as zero, until a majority of the authorities has been heard.
func (c *Clock) Error(now time.Time) (ahead time.Duration, known bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.agreed.at.IsZero() {
		return 0, false
	}
	return timeOfDay(now).Sub(c.agreed.carriedTo(now)), true
}

// Agreed returns the network's time, and whether a majority of the authorities is heard to agree on it.
func (c *Clock) Agreed(now time.Time) (t time.Time, agreed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.agreed.at.IsZero() {
		return timeOfDay(now), false
	}
	return c.agreed.carriedTo(now), !c.disputed && c.agreed.freshAt(now)
}

// All returns this machine's time, and then that of each authority that has been heard of late.
func (c *Clock) All(now time.Time) []time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return append([]time.Time{timeOfDay(now)}, c.fresh(now)...)
}

// HearsMajority reports whether most of the authorities have been heard in the last few seconds.
func (c *Clock) HearsMajority(now time.Time) bool {
	return c.Unheard(now) <= len(c.readings)-c.network.Majority()
}

// HeardMajoritySince reports whether most of the authorities have been heard after an instant, on links that still stand.
func (c *Clock) HeardMajoritySince(then time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	heard := 0
	for _, r := range c.readings {
		if r.at.After(then) {
			heard++
		}
	}
	return heard >= c.network.Majority()
}

// Unheard returns how many authorities have not been heard in the last few seconds.
func (c *Clock) Unheard(now time.Time) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.readings) - len(c.fresh(now))
}

// heard returns the seats of those that have.
func (c *Clock) heard(now time.Time) (seats []int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for seat, r := range c.readings {
		if r.freshAt(now) {
			seats = append(seats, seat)
		}
	}
	return seats
}

// timeOfDay drops t's monotonic reading, so that it is compared by the wall clock.
func timeOfDay(t time.Time) time.Time { return t.Round(0) }

// Heartbeat returns the body of an authority's heartbeat: what its own clock reads.
func Heartbeat(now time.Time) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(now.UnixMicro()))
}
