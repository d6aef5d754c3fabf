package archive

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"time"
)

// A timed archive gives up on any one answer that stalls.
type timed struct{ Archive }

func (a timed) Put(ctx context.Context, name string, n int, part []byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return a.Archive.Put(ctx, name, n, part)
}

func (a timed) Get(ctx context.Context, name string, n int) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return a.Archive.Get(ctx, name, n)
}

func (a timed) Delete(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return a.Archive.Delete(ctx, name)
}

func (a timed) Numbers(ctx context.Context, name string) ([]int, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return a.Archive.Numbers(ctx, name)
}

func (a timed) Parts(ctx context.Context) iter.Seq2[Part, error] {
	return func(yield func(Part, error) bool) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		stalled := time.AfterFunc(requestTimeout, func() { cancel(errors.New("the list of its parts has stalled")) })
		defer stalled.Stop()
		for part, err := range a.Archive.Parts(ctx) {
			stalled.Stop()
			if !yield(part, cmp.Or(context.Cause(ctx), err)) {
				return
			}
			stalled.Reset(requestTimeout)
		}
	}
}
