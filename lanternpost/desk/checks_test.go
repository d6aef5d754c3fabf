package desk

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick/lanternpost/desk/screens"
)

func TestRequestsShareSlowChecksAndNoneOutlivesItsTrust(t *testing.T) {
	for seed, takes := range []time.Duration{trustFor / 100, 7 * trustFor / 10, 3 * trustFor} {
		synctest.Test(t, func(t *testing.T) {
			const seconds = 30
			voided := time.Now().Add(seconds*time.Second + time.Duration(rand.New(rand.NewPCG(1, uint64(seed))).Int64N(int64(trustFor))))
			var made atomic.Int64
			cs := &checks{ask: func(context.Context, string, *check) error {
				defer time.Sleep(takes) // the answer is as old as it can be
				if time.Now().After(voided) {
					return screens.ErrSignedOut
				}
				made.Add(1)
				return nil
			}}
			cs.current(t.Context(), "ada")
			var all sync.WaitGroup
			for time.Since(voided) < 3*trustFor {
				all.Go(func() {
					asked := time.Now()
					_, err := cs.current(t.Context(), "ada")
					if err == nil && asked.Sub(voided) >= trustFor || err != nil && asked.Before(voided) {
						t.Errorf("with checks of %v, a request %v after the login's end gave %v", takes, asked.Sub(voided), err)
					}
					underWay := asked.Before(voided) && voided.Sub(asked) < 5*time.Second
					if waited := time.Since(asked); underWay && waited > max(takes-trustFor+2*slowCheck, 0) {
						t.Errorf("with checks of %v, a request waited %v", takes, waited)
					}
				})
				time.Sleep(7 * time.Millisecond)
			}
			all.Wait()
			if most := int64((seconds + 2) * time.Second / slowCheck); made.Load() > most {
				t.Errorf("%d checks of %v were made", made.Load(), takes)
			}
			time.Sleep(keepRenewingFor + takes)
		})
	}
}
