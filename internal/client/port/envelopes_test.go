package port

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick/internal/network/directory"
)

func TestASharedEnvelopeIsGivenOnceAndOnlyForItsView(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var views []*directory.View
		for _, layers := range [][]int{{0, 1, 2}, {1, 0, 2}, {1, 2, 0}} { // each has another first hop
			w := emptyTown(t, layers...)
			w.arrive(t, nil)
			time.Sleep(time.Second)
			views = append(views, w.client.View())
		}
		shared := &Envelopes{Batch: 16, Destinations: 2}
		var sources sync.WaitGroup
		for source := range 8 {
			sources.Go(func() {
				for i := range 60 {
					v := views[(source+i/10)%len(views)]
					e, err := shared.take(destination{view: v}, v.Nodes(directory.GatewayTier))
					if err == nil {
						_, err = e.Cover() // fails if it has been used
					}
					if err != nil || e.FirstHop() != v.Nodes(0)[0] {
						t.Errorf("the envelope is used, or of another view: %v", err)
					}
				}
			})
		}
		sources.Wait()
		if len(shared.piles) > shared.Destinations {
			t.Errorf("envelopes are kept for %d destinations", len(shared.piles))
		}
	})
}
