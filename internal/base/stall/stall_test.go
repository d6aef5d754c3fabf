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

func TestACallThatHangsIsAbandonedAndKeepsItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answers := make(chan struct{})
		began := 0
		call := func(queue string, answer chan struct{}) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := stall.Blocking(ctx, queue, func() (int, error) {
				began++
				<-answer
				return 0, nil
			})
			synctest.Wait()
			return err
		}
		for range 3 {
			if err := call("hung", answers); !errors.Is(err, context.DeadlineExceeded) || began != 1 {
				t.Errorf("%d calls have begun, and the last gives %v", began, err)
			}
		}
		atOnce := make(chan struct{})
		close(atOnce)
		other := call("other", atOnce)
		close(answers)
		if err := errors.Join(other, call("hung", answers)); err != nil {
			t.Error(err)
		}
	})
}
