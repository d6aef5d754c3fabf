package intake

// Whatever comes from outside passes a turnstile before it costs much. So a node that is short of processor time
// still commits, and shows the others that it lives.

import (
	"runtime"

	"example.org/wick/internal/base/turnstile"
)

// A pass sleeps until its commit is saved. So many may be under way for each processor, which is what one can begin in a quarter
// of a second, and leastPasses in all, for slow disks. While commits are slower, a session's packets wait, and then share a pass.
const (
	passesEach  = 512
	leastPasses = 2048
)

type turnstiles struct {
	passes  *turnstile.Turnstile // for packets and timers
	answers *turnstile.Turnstile // for calls, at their session's owner
	asks    *turnstile.Turnstile // for calls, where they are made
	loads   *turnstile.Turnstile // of sessions that nobody waits for
	hellos  *turnstile.Turnstile
}

// newTurnstiles favours the work that has come furthest.
func newTurnstiles() turnstiles {
	passes := turnstile.NewWithPlaces(16, max(passesEach*runtime.NumCPU(), leastPasses))
	return turnstiles{passes: passes, answers: turnstile.New(8), asks: turnstile.New(4), loads: turnstile.New(2), hellos: turnstile.New(1)}
}

// startPass finds a pass a goroutine, and has it take a place meanwhile.
func (n *Node) startPass(pass func()) {
	n.turnstiles.passes.Occupy()
	n.crew.Go(func() {
		defer n.turnstiles.passes.Vacate()
		pass()
	})
}

func (t turnstiles) waiting() int64 {
	return int64(t.passes.Waiting() + t.answers.Waiting() + t.asks.Waiting())
}
