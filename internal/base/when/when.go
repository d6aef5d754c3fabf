// Package when compares deadlines, of which the zero time means never, fits timeouts to a network, and times chores.
package when

import (
	"context"
	"time"
)

// Earliest returns the first of the deadlines, or zero if there is none.
func Earliest(deadlines ...time.Time) (first time.Time) {
	for _, t := range deadlines {
		if first.IsZero() || !t.IsZero() && t.Before(first) {
			first = t
		}
	}
	return first
}

// Latest returns the later of two times.
func Latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// Due reports whether there is a deadline, and it has come.
func Due(deadline, now time.Time) bool { return !deadline.IsZero() && !now.Before(deadline) }

// Beat returns a channel that delivers at the next multiple of period by the time of day. Chores
// that are timed so fall together, and to wake a process costs more than any of them.
func Beat(period time.Duration) <-chan time.Time {
	return time.After(time.Until(OnBeat(time.Now(), period)))
}

// OnBeat returns the first such multiple after t.
func OnBeat(t time.Time, period time.Duration) time.Time {
	return t.Add(period - time.Duration(t.UnixNano())%period)
}

// Sleep waits for d, or until ctx ends.
func Sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}

// usualHold is the longest mean hold at a relay that the fixed timeouts were chosen for.
const usualHold = 500 * time.Millisecond

// Stretch adapts a timeout that stands for some number of round trips to a network's
// mean hold. It never shortens one, since short holds leave the other delays as they are.
func Stretch(timeout, hold time.Duration) time.Duration {
	return max(timeout, time.Duration(float64(timeout)*float64(hold)/float64(usualHold)))
}
