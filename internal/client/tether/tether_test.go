package tether

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// firstLinks cuts both links of many sources at once, and returns how long after an outage each had one again, in order.
func firstLinks(t *testing.T, outage time.Duration, talking bool) (waits []time.Duration) {
	const sources = 1000
	ctx, cancel := context.WithCancel(t.Context())
	cut := time.Now().Add(time.Minute)
	back := cut.Add(outage)
	var mu sync.Mutex
	var links sync.WaitGroup
	for range sources {
		r := new(Redials)
		r.Heard(cut.Add(-time.Second), talking)
		linked := sync.OnceFunc(func() {
			mu.Lock()
			defer mu.Unlock()
			waits = append(waits, time.Since(back))
		})
		connect := func(context.Context) (serve func()) {
			switch now := time.Now(); {
			case now.Before(cut):
				return func() { time.Sleep(time.Until(cut)) }
			case now.Before(back):
				return nil
			}
			linked()
			return func() { <-ctx.Done() }
		}
		for range 2 {
			links.Go(func() { r.Keep(ctx, connect, func() {}) })
		}
	}
	time.Sleep(time.Until(back) + 2*promptRedial)
	cancel()
	links.Wait()
	if len(waits) != sources {
		t.Fatalf("%d sources came back", len(waits))
	}
	slices.Sort(waits)
	return waits
}

func TestACrowdReturnsEvenlyHoweverLongItsGatewaysWereAway(t *testing.T) {
	for outage := 2 * time.Second; outage < 10*time.Second; outage += 1500 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			waits := firstLinks(t, outage, false)
			for i, wait := range waits[len(waits)/2:] {
				if took := wait - waits[i]; took < promptRedial/3 {
					t.Fatalf("after %v, half of the sources dialled within %v", outage, took)
				}
			}
			if last := slices.Max(waits); last > promptRedial {
				t.Errorf("after %v, the last took %v", outage, last)
			}
		})
	}
}

func TestAConversationReturnsAheadOfTheCrowd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if last := slices.Max(firstLinks(t, 5*time.Second, true)); last > talkingRedial*3/2 {
			t.Errorf("the last took %v", last)
		}
	})
}
