package store

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"example.org/wick/internal/rigs/virtual"
)

// confirmsWithin is from the end of all faults.
const confirmsWithin = 30 * time.Second

// Each story has two or three faults that overlap, whether or not the cell can ride them out. Then all end, and nobody gives a command.
// In every other story they strike one desk alone, and archives that have failed stay down, since chat does not need them.
func TestACellConfirmsSoonAfterItsFaultsEnd(t *testing.T) {
	t.Parallel()
	for seed := *firstStory; seed < *firstStory+*drawnStories; seed++ {
		virtual.Run(t, fmt.Sprint(seed), func(t *testing.T) { drawPassingFaults(t, rand.New(rand.NewPCG(seed, 1)), seed%2 == 0) })
	}
}

func drawPassingFaults(t *testing.T, rng *rand.Rand, oneDesk bool) {
	c := newCellUnderFaults(t, 3)
	c.age()
	staying := c.desks
	down := map[*desk]bool{}
	stop := func(d *desk) {
		c.crash(d)
		down[d] = true
	}
	restart := func(d *desk) {
		c.crash(d)
		c.start(d)
		delete(down, d)
	}
	pause := func() { time.Sleep(time.Duration(rng.IntN(1<<rng.IntN(14))) * time.Millisecond) }
	faults := []struct {
		name   string
		strike func(*desk)
	}{
		{"a desk crashes", stop},
		{"a desk is lost with the archives", func(d *desk) {
			c.setArchives(true)
			stop(d)
		}},
		{"a desk restarts every second", func(d *desk) {
			for range 3 + rng.IntN(10) {
				restart(d)
				time.Sleep(time.Second)
			}
		}},
		{"the archives are slow", func(*desk) {
			for _, a := range c.archives {
				a.Delay.Store(rng.Int64N(int64(4 * time.Second)))
			}
		}},
		{"a desk is cut off while the last is removed", func(d *desk) {
			var operator sync.WaitGroup
			defer operator.Wait()
			admin := c.admin()
			staying = c.desks[:2]
			operator.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				t.Log("remove:", admin.Remove(ctx, c.desks[2].cfg.Address))
			})
			time.Sleep(time.Duration(rng.IntN(1<<rng.IntN(9))) * time.Millisecond)
			d.link.Cut.Store(true)
			down[d] = true // a cut breaks this rig's connections for good
		}},
	}
	struck := c.desks[rng.IntN(3)]
	if oneDesk {
		faults = faults[1:4] // a removal would leave no margin
	}
	for range 2 + rng.IntN(2) {
		if !oneDesk {
			struck = c.desks[rng.IntN(3)]
		}
		f := faults[rng.IntN(len(faults))]
		t.Log("fault:", f.name)
		f.strike(struck)
		pause()
	}
	t.Log("the faults end")
	if !oneDesk {
		c.setArchives(false)
	}
	for _, a := range c.archives {
		a.Delay.Store(int64(20 * time.Millisecond))
	}
	for _, d := range c.desks {
		if down[d] {
			restart(d)
		}
	}
	c.expectServingIn(confirmsWithin, staying...)
}
