package session

import (
	"time"
)

// A link passes so many packets a second, in order. Several worlds may share one.
type link struct {
	rate  float64
	depth time.Duration // of its queue
	free  time.Time
	lags  []lagged
}

type lagged struct{ in, out time.Time }

// pass returns how long a packet that comes now waits, and false if the queue is full.
func (l *link) pass(now time.Time) (time.Duration, bool) {
	if l == nil {
		return 0, true
	}
	if l.free.Sub(now) > l.depth {
		return 0, false
	}
	l.free = latest(l.free, now).Add(time.Duration(float64(time.Second) / l.rate))
	return l.free.Sub(now), true
}

// lag returns what a port's echoes would show: the age of the oldest packet not known to be through.
func (l *link) lag(now time.Time) time.Duration {
	const echo = 60 * time.Millisecond
	if l == nil {
		return 0
	}
	for len(l.lags) > 0 && l.lags[0].out.Add(echo).Before(now) {
		l.lags = l.lags[1:]
	}
	if len(l.lags) == 0 {
		return 0
	}
	return max(now.Sub(l.lags[0].in)-echo, 0)
}

// depart does the port's work for one slot. Cover matters only where it takes up room.
func (w *world) depart(message []byte) {
	wait, taken := w.uplink.pass(w.now)
	if w.uplink != nil && taken {
		w.uplink.lags = append(w.uplink.lags, lagged{w.now, w.now.Add(wait)})
	}
	w.source.SetLag(w.uplink.lag(w.now))
	if message == nil && (w.bottleneck == nil || !w.source.connected()) {
		return
	}
	path := w.forwardPath()
	if message != nil {
		w.source.Departed(Departure{Number: w.source.LastNumber(), At: w.now, Holds: path.Holds()})
	}
	if !taken || w.filter != nil && !w.filter(false) {
		return
	}
	path[gatewayTier].Hold = wait
	w.carry(path, func(duplicate bool) { w.squeeze(message, duplicate) })
}

// squeeze takes a packet through the bottleneck, to the intake.
func (w *world) squeeze(message []byte, duplicate bool) {
	wait, taken := w.bottleneck.pass(w.now)
	switch {
	case !taken || message == nil:
	case wait == 0:
		w.reachIntake(message, duplicate)
	default:
		w.after(wait, func() { w.reachIntake(message, duplicate) })
	}
}
