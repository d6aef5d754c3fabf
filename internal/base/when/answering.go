package when

import (
	"context"
	"errors"
	"sync"
	"time"
)

// pingTurns is how often a ping may wait for one of the caller's processors, with a margin.
const pingTurns = 30

// ErrSilent means that a process has stopped answering.
var ErrSilent = errors.New("it has stopped answering")

// WhileAnswering runs work, which may take any time, and ends it with [ErrSilent] once no ping has succeeded for
// so long. The kernel of a frozen process keeps its connections alive, so nothing else would. A caller that is
// itself short of processors waits longer, since the delay may be its own.
func WhileAnswering(ctx context.Context, patience time.Duration, ping, work func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var pinging sync.WaitGroup
	defer pinging.Wait()
	defer cancel(nil)
	w := &watch{patience: patience, answered: time.Now()}
	pinging.Go(func() {
		for pause(ctx, w.every()) {
			asking, done := context.WithTimeout(ctx, w.limit()/2)
			if ping(asking) == nil {
				w.hear(time.Now())
			}
			done()
		}
	})
	pinging.Go(func() {
		for due := time.Now().Add(w.every()); pause(ctx, time.Until(due)); due = time.Now().Add(w.every()) {
			if w.silent(time.Now(), time.Since(due)) {
				cancel(ErrSilent)
			}
		}
	})
	err := work(ctx)
	if err != nil && context.Cause(ctx) == ErrSilent {
		return ErrSilent
	}
	return err
}

// pause reports whether ctx has lasted for so long.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// A watch is one process's patience with another.
type watch struct {
	patience time.Duration

	mu       sync.Mutex
	answered time.Time
	late     time.Duration // the longest that the watcher has waited for a processor; it fades by a tenth at each look
}

func (w *watch) every() time.Duration { return w.patience / 10 }

func (w *watch) limit() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.patience + pingTurns*w.late
}

func (w *watch) hear(now time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.answered = now
}

// silent takes one look, which came so late.
func (w *watch) silent(now time.Time, late time.Duration) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.late = max(late, w.late-w.late/10)
	return now.Sub(w.answered) >= w.patience+pingTurns*w.late
}
