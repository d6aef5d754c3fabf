package gateway_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"example.org/wick/internal/hop/limits"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/sphinx"
)

func TestOnlyDozersWaitAndOnlyForMildNews(t *testing.T) {
	const promptly = 3 * time.Second
	const links = 30 // all of which draw a prompt moment once in 10^24 runs
	for name, c := range map[string]struct {
		quietSlot time.Duration
		stopped   int           // of a layer of four
		silent    time.Duration // for which the links have been
		wakes     bool          // each sends a packet just after the news
		waits     bool
	}{
		"dozers":                     {5 * time.Minute, 1, limits.DozesAfter, false, true},
		"dozers that wake":           {5 * time.Minute, 1, limits.DozesAfter, true, false},
		"half of a layer":            {5 * time.Minute, 2, limits.DozesAfter, false, false},
		"sources that are awake":     {5 * time.Minute, 1, time.Second, false, false},
		"a network where none dozes": {0, 1, limits.DozesAfter, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				net := testnet.Start(t, testnet.Options{Relays: 4, Gateways: 1, Hold: 450 * time.Millisecond, QuietSlot: c.quietSlot})
				r := rig{T: t, net: net, gateway: net.Tiers[directory.GatewayTier][0], view: net.First}
				time.Sleep(promptly) // for the last of the editions with which it starts
				var conns []*link.Conn
				for i := range links {
					conns = append(conns, r.greet(mixnet.Hello{Secret: [32]byte{byte(i)}}))
				}
				time.Sleep(c.silent)

				began := time.Now()
				waits := make([]time.Duration, links)
				var hearing sync.WaitGroup
				for i, conn := range conns {
					conn.SetReadDeadline(began.Add(time.Minute))
					hearing.Go(func() {
						conn.Receive()
						waits[i] = time.Since(began)
					})
				}
				for _, relay := range net.Tiers[1][:c.stopped] {
					go relay.Stop()
				}
				time.Sleep(promptly / 2)
				for _, conn := range conns {
					if c.wakes {
						r.post(conn, sphinx.Mailbox{})
					}
				}
				hearing.Wait()
				if last := slices.Max(waits); last > promptly != c.waits || last > limits.DozerNotice+promptly {
					t.Errorf("they were told after %v to %v", slices.Min(waits), last)
				}
			})
		})
	}
}
