package hostile

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"example.org/wick/internal/client/port"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
)

// A wanderer is one source, and what it has shown to the attacker's gateway.
type wanderer struct {
	client  *port.Client
	sample  atomic.Pointer[[]directory.Peer] // the first that it drew
	exposed atomic.Bool
}

// Herd takes down every gateway but the attacker's own for a time. Unless kept, sources draw again
// whenever they are cut off, as one would that looked for a gateway that works. It returns the share
// of the sources that had not drawn the attacker's gateway, and dialled it. It is an error if they do
// not all go back to their first choices afterwards.
func Herd(t testnet.T, gateways, sites, sources int, length time.Duration, kept bool) float64 {
	network := testnet.Start(t, testnet.Options{Relays: 1, Gateways: gateways, Sites: sites, Hold: shortHold})
	theirs := network.Tiers[directory.GatewayTier][0]
	others := network.Tiers[directory.GatewayTier][1:]
	crowd := make([]wanderer, sources)
	for i := range crowd {
		crowd[i].start(network.Network, theirs.Address)
		t.Cleanup(func() { crowd[i].client.Close() })
	}
	homes := make([][]port.Mailbox, sources)
	for i := range crowd {
		testnet.Eventually(t, "two gateways", func() bool { return len(crowd[i].client.Mailboxes()) == 2 })
		homes[i] = crowd[i].client.Mailboxes()
	}

	for _, nd := range others {
		must.Succeed(t, nd.Stop())
	}
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(time.Second) {
		for i := range crowd {
			w := &crowd[i]
			if w.client.SendCover() != nil && !kept {
				w.client.Close()
				w.start(network.Network, theirs.Address)
			}
		}
	}
	var strangers, gained float64
	for i := range crowd {
		if w := &crowd[i]; !slices.Contains(*w.sample.Load(), theirs.Peer()) {
			strangers++
			gained += number(w.exposed.Load())
		}
	}
	if !kept {
		return gained / strangers
	}

	for _, nd := range others {
		nd.Start()
	}
	same := func(a, b port.Mailbox) bool { return a.Name == b.Name }
	for i := range crowd {
		testnet.Eventually(t, "a source's first choices", func() bool { return slices.EqualFunc(crowd[i].client.Mailboxes(), homes[i], same) })
	}
	return gained / strangers
}

func (w *wanderer) start(network *directory.Network, watched string) {
	w.client = port.NewClient(port.ClientConfig{
		Network:    network,
		OnGateways: func(sample []directory.Peer, _ map[link.Key]port.Absence) { w.sample.CompareAndSwap(nil, &sample) },
		Dial: func(ctx context.Context, kind, address string) (net.Conn, error) {
			if address == watched {
				w.exposed.Store(true)
			}
			return new(net.Dialer).DialContext(ctx, kind, address)
		},
	})
}

// number is 1 for true.
func number(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
