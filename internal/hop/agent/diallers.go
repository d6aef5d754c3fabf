package agent

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"example.org/wick/internal/base/when"
)

// redialAfter is short because a restarted authority waits for its nodes, and a new gateway for its probes.
const redialAfter = 400 * time.Millisecond

// awaitRedial waits for half of that to all of it, or until ctx ends.
func awaitRedial(ctx context.Context) { when.Sleep(ctx, redialAfter/2+rand.N(redialAfter/2)) }

// Diallers keep a link to each of a changing set of peers. Only one goroutine may use them.
type Diallers[P comparable] struct {
	sync.WaitGroup
	hangUps map[P]context.CancelFunc
}

// Keep calls use again and again for each of peers, and ends the context of the calls for any others.
func (d *Diallers[P]) Keep(ctx context.Context, peers []P, use func(context.Context, P)) {
	kept := make(map[P]context.CancelFunc)
	for _, peer := range peers {
		kept[peer] = d.hangUps[peer]
		delete(d.hangUps, peer)
		if kept[peer] == nil {
			ctx, hangUp := context.WithCancel(ctx)
			kept[peer] = hangUp
			d.Go(func() {
				for ; ctx.Err() == nil; awaitRedial(ctx) {
					use(ctx, peer)
				}
			})
		}
	}
	for _, hangUp := range d.hangUps {
		hangUp()
	}
	d.hangUps = kept
}
