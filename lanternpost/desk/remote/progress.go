package remote

import (
	"context"
	"errors"
	"io"
	"time"
)

// stride is how much of an answer must come within a call's limit, so that a desk which only trickles is still left.
const stride = 8 << 10

var errStalled = errors.New("it took too long")

// A watchdog ends a call that makes no progress within its limit. A long answer on a slow link may take far longer in all.
type watchdog struct {
	timer *time.Timer // nil if there is no limit
	limit time.Duration
	body  io.Reader
	since int // bytes, since the timer was set
}

// watched returns a context that the watchdog ends. A limit of zero is none.
func watched(ctx context.Context, limit time.Duration) (_ context.Context, _ *watchdog, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	w := &watchdog{limit: limit + slack}
	if limit == 0 {
		return ctx, w, func() { cancel(nil) }
	}
	w.timer = time.AfterFunc(w.limit, func() { cancel(errStalled) })
	return ctx, w, func() {
		w.timer.Stop()
		cancel(nil)
	}
}

// Read reads the answer's body.
func (w *watchdog) Read(p []byte) (int, error) {
	n, err := w.body.Read(p)
	w.since += n
	if w.timer != nil && w.since >= stride {
		w.since = 0
		w.timer.Reset(w.limit)
	}
	return n, err
}
