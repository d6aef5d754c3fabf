package stall_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick/internal/base/stall"
)

func TestWorkEndsOnlyOnceItHasStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		err := stall.Do(t.Context(), 2*time.Second, func(ctx context.Context) error {
			inner := stall.Notify(ctx, func() {})
			for range 10 {
				time.Sleep(time.Second)
				stall.Progress(inner)
			}
			<-ctx.Done()
			return ctx.Err()
		})
		if took := time.Since(began); took != 12*time.Second || !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("it ends after %v, with %v", took, err)
		}
	})
}
