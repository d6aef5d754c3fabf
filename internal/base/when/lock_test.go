package when

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestAWriterWaitsForEarlierReadersAndKeepsOutLaterOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lock RWMutex
		var all sync.WaitGroup
		began := time.Now()
		entered := make([]time.Duration, 4)
		for i, writes := range []bool{false, false, true, false} {
			enter := lock.RLock
			leave := lock.RUnlock
			if writes {
				enter = lock.Lock
				leave = lock.Unlock
			}
			all.Go(func() {
				enter()
				defer leave()
				entered[i] = time.Since(began)
				time.Sleep(time.Second)
			})
			synctest.Wait()
		}
		all.Wait()
		if want := []time.Duration{0, 0, time.Second, 2 * time.Second}; !slices.Equal(entered, want) {
			t.Errorf("they entered at %v, and not %v", entered, want)
		}
	})
}
