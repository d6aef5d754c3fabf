// Package stall times a transfer by its progress. A limit on the whole would fail, at every try, whatever shares a narrow link.
//
// It promises that work is given up only after it has reported no progress for all of its patience.
package stall

import (
	"context"
	"errors"
	"fmt"
	"time"
)

type listenerKey struct{}

// Notify returns a context under which [Progress] calls moved, and then whatever ctx had it call.
func Notify(ctx context.Context, moved func()) context.Context {
	return context.WithValue(ctx, listenerKey{}, func() {
		moved()
		Progress(ctx)
	})
}

// Progress says that the work under ctx has moved. It never waits.
func Progress(ctx context.Context) {
	if moved, ok := ctx.Value(listenerKey{}).(func()); ok {
		moved()
	}
}

// Do runs work, and ends its context if that stalls. The error is then a [context.DeadlineExceeded].
func Do(ctx context.Context, patience time.Duration, work func(context.Context) error) error {
	stalled := fmt.Errorf("nothing has moved for %v: %w", patience, context.DeadlineExceeded)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(patience, func() { cancel(stalled) })
	defer timer.Stop()
	err := work(Notify(ctx, func() { timer.Reset(patience) }))
	if errors.Is(err, context.Canceled) && context.Cause(ctx) == stalled {
		return fmt.Errorf("%w (%v)", stalled, err)
	}
	return err
}
