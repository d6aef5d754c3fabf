package intake_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/base/when"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

// Virtual time has no slow processors. So a chore takes one for choreCost as its owner reads it, whether or not its asker still waits.
type chore uint16

const choreCost = 10 * time.Millisecond

var processor when.Mutex

func (c *chore) AppendBinary(b []byte) ([]byte, error) { return append(b, byte(*c>>8), byte(*c)), nil }

func (c *chore) UnmarshalBinary(b []byte) error {
	processor.Lock()
	defer processor.Unlock()
	time.Sleep(choreCost)
	*c = chore(b[0])<<8 | chore(b[1])
	return nil
}

const doChore intake.SessionMethod[chore, struct{}] = "test.chore/1"

func TestWhateverTheOverloadACellRecoversOnceThatEnds(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := testservice.Start(t, testnet.Options{Intakes: 3}, intake.Config{Handle: testservice.Echo})
		sessions := dialAll(t, s, sources(s, 12)...)
		var served sync.Map
		for _, node := range s.Nodes {
			doChore.Serve(node, func(_ *wick.Tx, c chore) (struct{}, error) {
				served.Store(c, true)
				return struct{}{}, nil
			})
		}
		var numbers, refusals atomic.Int32
		// deliver gives each try a number of its own.
		deliver := func(node *intake.Node, id wick.SessionID, giveUp time.Time) {
			for time.Now().Before(giveUp) {
				c := chore(numbers.Add(1))
				ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
				_, after, err := doChore.Offer(ctx, node, id, 500, c)
				cancel()
				if after == 0 && err == nil {
					return
				}
				time.Sleep(max(after, time.Second))
				if _, was := served.Load(c); after > 0 && was {
					t.Error("a request was refused, and served")
				}
				refusals.Add(1)
			}
		}

		for seed := range uint64(2) {
			random := rand.New(rand.NewPCG(seed, 0))
			load := func(count int, gap time.Duration) time.Duration {
				began := time.Now()
				var askers sync.WaitGroup
				for range count {
					node := s.Nodes[random.IntN(1+int(seed))]
					id := sessions[random.IntN(len(sessions))].ID()
					askers.Go(func() { deliver(node, id, began.Add(40*time.Second)) })
					time.Sleep(gap)
				}
				askers.Wait()
				return time.Since(began)
			}
			count := 1600 + random.IntN(200)
			least := time.Duration(count) * choreCost
			took := load(count, choreCost/time.Duration(4+random.IntN(5)))
			if took > least*100/85 {
				t.Fatalf("seed %d: work of %v took %v", seed, least, took)
			}
			refusals.Store(0)
			if took := load(100, 2*choreCost); took > 3*time.Second || refusals.Load() > 0 {
				t.Errorf("seed %d: afterwards a load of 2 s took %v, and %d were refused", seed, took, refusals.Load())
			}
		}
	})
}
