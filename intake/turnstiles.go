package intake

// Whatever comes from outside passes a turnstile before it costs much. So a node that is short of processor time
// still commits, and shows the others that it lives.

import "example.org/wick/internal/base/turnstile"

type turnstiles struct {
	passes  *turnstile.Turnstile // for packets and timers
	answers *turnstile.Turnstile // for calls, at their session's owner
	asks    *turnstile.Turnstile // for calls, where they are made
	loads   *turnstile.Turnstile // of sessions that nobody waits for
	hellos  *turnstile.Turnstile
}

// newTurnstiles favours the work that has come furthest.
func newTurnstiles() turnstiles {
	return turnstiles{passes: turnstile.New(16), answers: turnstile.New(8), asks: turnstile.New(4), loads: turnstile.New(2), hellos: turnstile.New(1)}
}

func (t turnstiles) waiting() int64 {
	return int64(t.passes.Waiting() + t.answers.Waiting() + t.asks.Waiting())
}
