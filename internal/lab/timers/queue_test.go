package timers

import (
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick/internal/base/when"
)

func TestQueuedTimersFireOnceAndOnTime(t *testing.T) {
	const beat = 50 * time.Millisecond
	const distant = time.Second
	synctest.Test(t, func(t *testing.T) {
		q := NewQueue(beat, distant)
		go q.Run(t.Context(), func(late time.Duration) {
			if late != 0 {
				t.Errorf("a timer was %v late in an idle process", late)
			}
		})
		var mu sync.Mutex
		due := make([]time.Time, 50) // zero unless set
		timers := make([]when.Timer, len(due))
		for i := range timers {
			timers[i] = q.AfterFunc(time.Hour, func() {
				mu.Lock()
				defer mu.Unlock()
				if !time.Now().Equal(due[i]) {
					t.Errorf("timer %d fired at %v, want %v", i, time.Now(), due[i])
				}
				due[i] = time.Time{}
			})
			timers[i].Stop()
		}
		r := rand.New(rand.NewPCG(1, 2))
		for range 5000 {
			time.Sleep(time.Duration(r.Int64N(int64(beat))))
			synctest.Wait()
			mu.Lock()
			i := r.IntN(len(timers))
			want := !due[i].IsZero()
			var wasSet bool
			if d := time.Duration(r.Int64N(int64(2 * distant))); r.IntN(5) == 0 {
				due[i] = time.Time{}
				wasSet = timers[i].Stop()
			} else {
				due[i] = time.Now().Add(d)
				if d >= distant {
					due[i] = when.OnBeat(due[i], beat)
				}
				wasSet = timers[i].Reset(d)
			}
			mu.Unlock()
			if wasSet != want {
				t.Fatalf("timer %d says that it was set: %v, want %v", i, wasSet, want)
			}
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		for i := range due {
			if !due[i].IsZero() {
				t.Errorf("timer %d never fired", i)
			}
		}
	})
}

func TestTimersThatBlockHoldUpNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewQueue(time.Second, time.Second)
		go q.Run(t.Context(), func(time.Duration) {})
		var started sync.WaitGroup
		for range 10 * idleWorkers {
			started.Add(1)
			q.AfterFunc(time.Minute, func() {
				started.Done()
				<-t.Context().Done()
			})
		}
		started.Wait() // synctest fails a test that deadlocks
	})
}
