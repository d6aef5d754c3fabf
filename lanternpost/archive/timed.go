package archive

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"time"

	"example.org/wick/internal/base/stall"
)

// A timed archive gives up on any one answer that stalls.
type timed struct{ Archive }

func (a timed) Put(ctx context.Context, name string, n int, part []byte) error {
	return stall.Do(ctx, requestTimeout, func(ctx context.Context) error { return a.Archive.Put(ctx, name, n, part) })
}

func (a timed) Get(ctx context.Context, name string, n int) (part []byte, err error) {
	err = stall.Do(ctx, requestTimeout, func(ctx context.Context) (err error) {
		part, err = a.Archive.Get(ctx, name, n)
		return err
	})
	return part, err
}

func (a timed) Delete(ctx context.Context, name string) error {
	return stall.Do(ctx, requestTimeout, func(ctx context.Context) error { return a.Archive.Delete(ctx, name) })
}

func (a timed) Numbers(ctx context.Context, name string) (numbers []int, err error) {
	err = stall.Do(ctx, requestTimeout, func(ctx context.Context) (err error) {
		numbers, err = a.Archive.Numbers(ctx, name)
		return err
	})
	return numbers, err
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
