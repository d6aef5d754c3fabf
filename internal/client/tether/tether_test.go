package tether

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// Both gateways of each of a crowd's sources are away for 5 s.
func TestACrowdComesBackOverTheWholePause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sources = 2000
		ctx, cancel := context.WithCancel(t.Context())
		back := time.Now().Add(5 * time.Second)
		var linked atomic.Int64
		var wg sync.WaitGroup
		for range sources {
			r := NewRedials()
			first := sync.OnceFunc(func() { linked.Add(1) })
			connect := func(context.Context) func() {
				if time.Now().Before(back) {
					return nil
				}
				first()
				return func() { <-ctx.Done() }
			}
			for range 2 {
				wg.Go(func() { r.Keep(ctx, connect, func() {}) })
			}
		}
		time.Sleep(time.Until(back) + promptRedial/2)
		if early := linked.Load(); early > sources*6/10 {
			t.Errorf("%d of %d are back in half of the pause", early, sources)
		}
		time.Sleep(promptRedial)
		if all := linked.Load(); all != sources {
			t.Errorf("only %d of %d are back after the longest pause", all, sources)
		}
		cancel()
		wg.Wait()
	})
}
