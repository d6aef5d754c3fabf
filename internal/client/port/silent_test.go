package port

import (
	"testing"
	"testing/synctest"
	"time"
)

// A quiet source may send nothing by one of its gateways for minutes, and meanwhile makes half of its blocks for it.
func TestASilentGatewayIsLeftThoughNothingIsSentToIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t)
		time.Sleep(5 * time.Minute)
		if len(w.client.Mailboxes()) != 2 || w.gateways["a:1"].links.Load() != 1 {
			t.Fatal("an idle link did not stay up")
		}
		w.gateways["a:1"].frozen.Store(true)
		time.Sleep(36 * time.Second)
		if boxes := w.client.Mailboxes(); len(boxes) != 1 || boxes[0].Gateway.Node != 1 {
			t.Errorf("the source makes blocks for %d gateways", len(boxes))
		}
	})
}

func TestASilentGatewayDoesNotPassForAQueueOnTheSourcesOwnLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t)
		upload := func() {
			for range 300 {
				w.client.SendCover()
				time.Sleep(10 * time.Millisecond)
			}
		}
		// sentBy reports whether packets leave by the first gateway.
		sentBy := func() (first bool) {
			for range 64 {
				conn := w.client.pickLine(time.Now())
				first = first || conn.Peer() == w.network.Gateways[0].Identity
			}
			return first
		}
		upload()
		w.gateways["a:1"].paused.Store(true)
		upload()
		if lag := w.client.Lag(time.Now()); lag > 0 || sentBy() {
			t.Errorf("with one gateway silent the lag is %v, or packets go to it", lag)
		}
		w.gateways["b:1"].paused.Store(true)
		upload()
		if lag := w.client.Lag(time.Now()); lag < time.Second {
			t.Errorf("with both silent the lag is %v", lag)
		}
		w.gateways["a:1"].paused.Store(false)
		w.gateways["b:1"].paused.Store(false)
		w.after(time.Minute)
		if !sentBy() {
			t.Error("a gateway that answers again is not used")
		}
	})
}
