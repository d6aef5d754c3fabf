package turnstile

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestWorkThatHasBegunEndsLongBeforeABacklogDoes(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const backlog = 20_000
	const steps = 20
	gate := New(8)
	var all sync.WaitGroup
	var begun, ended, most atomic.Int64
	all.Add(backlog)
	for range backlog {
		gate.Start(func() {
			go func() {
				defer all.Done()
				most.Store(max(most.Load(), begun.Add(1)-ended.Load()))
				for range steps {
					runtime.Gosched()
				}
				ended.Add(1)
			}()
		})
	}
	all.Wait()
	if most.Load() > backlog/10 {
		t.Errorf("%d were under way at once", most.Load())
	}
}

// shut returns a turnstile at which all wait until the test turns it.
func shut() *Turnstile { return &Turnstile{width: 2} }

func TestThoseWhoWaitPassInOrder(t *testing.T) {
	gate := shut()
	var order []int
	for i := range 5 {
		gate.Start(func() { order = append(order, i) })
	}
	gate.turn()
	if !slices.Equal(order, []int{0, 1, 2, 3, 4}) || gate.Waiting() != 0 {
		t.Errorf("they passed as %v", order)
	}
}

func TestNothingIsBegunForACallerWhoseTimeIsMostlyGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := shut()
		outcomes := map[time.Duration]error{5 * time.Second: context.DeadlineExceeded, 15 * time.Second: context.DeadlineExceeded, 25 * time.Second: nil}
		var callers sync.WaitGroup
		for patience, want := range outcomes {
			callers.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				if err := gate.Wait(ctx); err != want {
					t.Errorf("with %v to spend, a wait of 10 s gives %v", patience, err)
				}
			})
		}
		time.Sleep(10 * time.Second)
		gate.turn()
		callers.Wait()
	})
}

func TestWorkThatSleepsKeepsItsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const (
			width   = 4
			places  = 100
			backlog = 1000
		)
		gate := NewWithPlaces(width, places)
		var begun atomic.Int64
		for range backlog {
			gate.Start(func() {
				gate.Occupy()
				begun.Add(1)
				time.AfterFunc(time.Second, gate.Vacate)
			})
		}
		synctest.Wait()
		if n := begun.Load(); n < places || n > places+2*width {
			t.Errorf("%d have begun", n)
		}
		time.Sleep(backlog / places * time.Second)
		if n := begun.Load(); n != backlog {
			t.Errorf("in the end %d have begun", n)
		}
	})
}
