package hostile

import (
	"context"
	"sync"
	"time"

	"example.org/wick"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/lanternpost"
)

// A Flood is openings that are never followed up, sent to take every seat of one real desk,
// while a real source tries to get in every second.
type Flood struct {
	Admit  int     // the node's setting, or zero for the default
	Hellos int     // a second, each for a new session
	Hashes float64 // a second, for all of them
	Length time.Duration
}

// Flooded is what a Flood came to.
type Flooded struct {
	Seats float64   // that were taken at the end, counting real sources that had yet to give theirs back
	Bits  float64   // the most work that was asked for
	Waits []float64 // the seconds that each real source took to get in
}

// Mount runs the flood. It goes on until the last real source is in, and it is an error if one is
// refused or gives up.
func (f Flood) Mount(t testnet.T) (result Flooded) {
	const hellosPerLink = 20
	s := startTipLine(t, testnet.Options{Hold: shortHold}, Desks{Admit: f.Admit})
	m := newMob(t, s.Net.Network, s.Address, f.Hashes)
	for range f.Hellos / hellosPerLink {
		m.send(time.Second/hellosPerLink, flood)
	}
	var mu sync.Mutex
	var sources sync.WaitGroup
	defer sources.Wait() // even if the play is cut short
	for range f.Length / time.Second {
		sources.Go(func() {
			start := time.Now()
			ctx, cancel := context.WithTimeout(m.ctx, givesUpAfter)
			defer cancel()
			c, err := s.open(ctx, lanternpost.Config{Secret: newSecret()})
			if err != nil {
				t.Error("a real source did not get in: ", err)
				return
			}
			t.Cleanup(func() { c.Close() })
			mu.Lock()
			result.Waits = append(result.Waits, time.Since(start).Seconds())
			mu.Unlock()
			c.Session().Update(m.ctx, abort) // to give its seat back
		})
		time.Sleep(time.Second)
		g := scrape(t, s.Service)
		result.Seats = g.sum["sessions"]
		result.Bits = max(result.Bits, g.most["work_bits"])
	}
	sources.Wait()
	return result
}

func abort(tx *wick.Tx) error {
	tx.Abort("done")
	return nil
}
