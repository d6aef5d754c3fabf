package limiter

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const (
	target   = 800 * time.Millisecond
	patience = 20 * time.Second
)

// A server has one processor, which also pays for refusals. It serves requests whose askers have gone, and
// gets slower as more are under way. So without a limiter an overload feeds itself.
type server struct {
	*Limiter
	began   time.Time
	cost    time.Duration
	delay   time.Duration // that takes no processor
	clients sync.WaitGroup

	mu        sync.Mutex
	random    *rand.Rand
	busyUntil time.Time
	inside    int
	refusals  int
	answers   []time.Duration // when each came
	waits     map[string][]time.Duration
}

func newServer(seed uint64, capacity int) *server {
	return &server{
		Limiter: New(func() time.Duration { return target }), began: time.Now(), cost: time.Second / time.Duration(capacity),
		delay: 100 * time.Millisecond, random: rand.New(rand.NewPCG(seed, 1)), waits: map[string][]time.Duration{},
	}
}

func (s *server) locked(fn func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	fn()
}

// spend returns when that much work will be done. It needs the lock.
func (s *server) spend(work time.Duration) time.Time {
	if s.busyUntil.Before(time.Now()) {
		s.busyUntil = time.Now()
	}
	s.busyUntil = s.busyUntil.Add(work)
	return s.busyUntil
}

func (s *server) serve(ctx context.Context) error {
	var done time.Time
	s.locked(func() {
		s.inside++
		done = s.spend(s.cost + s.cost*time.Duration(s.inside)/5000)
	})
	defer s.locked(func() { s.inside-- })
	select {
	case <-time.After(time.Until(done) + s.delay):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// deliver tries as an editor's program does, but gives up after ten minutes.
func (s *server) deliver(t *testing.T, kind string, key Key, size int) {
	for meant := time.Now(); time.Since(meant) < 10*time.Minute; {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		served := false
		after, err := s.Do(ctx, key, size, func() error {
			served = true
			return s.serve(ctx)
		})
		cancel()
		if after > 0 && (served || after < LeastRetry || after > MostRetry) {
			t.Errorf("a request is to be made again in %v, and has been served: %v", after, served)
		}
		pause := LeastRetry
		s.locked(func() {
			if after > 0 {
				s.refusals++
				s.spend(s.cost / 30)
				pause = after + time.Duration(s.random.Int64N(int64(after/2)))
			} else if err == nil {
				s.answers = append(s.answers, time.Since(s.began))
				s.waits[kind] = append(s.waits[kind], time.Since(meant))
			}
		})
		if after == 0 && err == nil {
			return
		}
		time.Sleep(pause)
	}
	if !t.Failed() {
		t.Errorf("a %s request never got through", kind)
	}
}

// offer makes so many requests a second, each for a new key.
func (s *server) offer(t *testing.T, kind string, size int, rate float64, length time.Duration) {
	for end := time.Now().Add(length); time.Now().Before(end); {
		var key Key
		var gap time.Duration
		s.locked(func() {
			gap = time.Duration(s.random.ExpFloat64() / rate * float64(time.Second))
			for i := range key {
				key[i] = byte(s.random.Uint32())
			}
		})
		s.clients.Go(func() { s.deliver(t, kind, key, size) })
		time.Sleep(gap)
	}
}

func (s *server) p99(kind string) time.Duration {
	waits := slices.Sorted(slices.Values(s.waits[kind]))
	return waits[len(waits)*99/100]
}

func TestWhateverTheOverloadItRecoversOnceThatEnds(t *testing.T) {
	for seed := range uint64(12) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 2))
			capacity := 40 + random.IntN(160)
			times := 2 + random.Float64()*6
			length := time.Duration((30 + 50*random.Float64()) / times * float64(time.Second))
			s := newServer(seed, capacity)
			s.offer(t, "calm", 200, float64(capacity)/10, 5*time.Second)

			var light sync.WaitGroup
			light.Go(func() { s.offer(t, "light", 200, float64(capacity)/10, length) })
			s.offer(t, "heavy", 4000, times*float64(capacity), length)
			light.Wait()
			s.clients.Wait()

			if t.Failed() {
				return
			}
			count := len(s.waits["heavy"]) + len(s.waits["light"])
			least := time.Duration(count) * s.cost
			if most := s.answers[len(s.answers)*95/100] - 5*time.Second; most > least*95/85 {
				t.Errorf("seed %d: nearly all took %v, where all could take %v", seed, most, least)
			}
			if took := time.Since(s.began) - 5*time.Second; took > least*100/85+10*time.Second {
				t.Errorf("seed %d: all took %v, where they could take %v", seed, took, least)
			}
			if p99 := s.p99("light"); p99 > 5*time.Second {
				t.Errorf("seed %d: light requests waited %v", seed, p99)
			}

			s.refusals = 0
			s.offer(t, "afterwards", 4000, float64(capacity)*0.6, 10*time.Second)
			s.clients.Wait()
			if p99 := s.p99("afterwards"); s.refusals > 0 || p99 > target {
				t.Errorf("seed %d: afterwards %d were refused, and requests waited %v", seed, s.refusals, p99)
			}
			if s.underWay != 0 || s.Waiting() != 0 {
				t.Errorf("seed %d: %d places are still taken, and %d wait", seed, s.underWay, s.Waiting())
			}
		})
	}
}

func TestABurstThatTheServerCanCarryIsNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newServer(0, 5000)
		s.offer(t, "burst", 500, 100_000, 20*time.Millisecond)
		s.offer(t, "surge", 500, 3000, 2*time.Second)
		s.clients.Wait()
		if s.refusals > 0 || s.p99("burst") > target {
			t.Errorf("%d were refused, and the burst waited %v", s.refusals, s.p99("burst"))
		}
	})
}

func TestAnOutageRefusesNoneAndHoldsOnlySoMany(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newServer(0, 2000)
		s.offer(t, "calm", 500, 200, 2*time.Second)
		s.locked(func() { s.spend(15 * time.Second) })
		s.offer(t, "outage", 500, 200, 14*time.Second)
		if s.refusals > 0 || s.Waiting() > mostWaiting {
			t.Errorf("%d were refused, and %d wait", s.refusals, s.Waiting())
		}
		s.clients.Wait()
		if took := time.Since(s.began); took > 22*time.Second {
			t.Errorf("the last was answered %v after the outage", took-17*time.Second)
		}
	})
}

func TestNothingIsBegunForAnAskerThatHasGoneOrSoonWill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New(func() time.Duration { return target })
		var askers sync.WaitGroup
		for range firstPlaces {
			go l.Do(t.Context(), Key{}, 1, func() error {
				time.Sleep(10 * time.Second)
				return nil
			})
		}
		synctest.Wait()
		for patience, want := range map[time.Duration]bool{5 * time.Second: false, 11 * time.Second: false, 20 * time.Second: true} {
			askers.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				begun := false
				after, err := l.Do(ctx, Key{}, 1, func() error {
					begun = true
					return nil
				})
				if begun != want || begun != (after == 0 && err == nil) {
					t.Errorf("with %v to spend: begun %v, retry after %v, %v", patience, begun, after, err)
				}
			})
		}
		askers.Wait()
	})
}

func TestADelayThatIsNoQueueLimitsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newServer(0, 5000)
		s.delay = target * 3 / 4
		s.offer(t, "rising", 500, 300, 5*time.Second)
		s.offer(t, "steady", 500, 500, 10*time.Second)
		s.clients.Wait()
		if s.refusals > 0 {
			t.Errorf("%d were refused", s.refusals)
		}
	})
}
