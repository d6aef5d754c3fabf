package relay_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
)

func TestALinkThatHealsCarriesNothingStale(t *testing.T) {
	virtual.Test(t, testALinkThatHealsCarriesNothingStale)
}

func testALinkThatHealsCarriesNothingStale(t *testing.T) {
	var healed atomic.Bool
	var middle atomic.Pointer[testnet.Node]
	known := make(chan struct{})
	r := newRig(t, testnet.Options{Relays: 1, Hooks: func(nd *testnet.Node) node.Hooks {
		if nd.Tier == 1 {
			middle.Store(nd)
			close(known)
		}
		return node.Hooks{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			<-known
			if address == middle.Load().Address && !healed.Load() {
				return nil, net.ErrClosed
			}
			return netio.Dial(ctx, network, address)
		}}
	}})
	path := r.path(r.net.First)
	r.send(r.reply(path))
	time.Sleep(10 * time.Second) // twice as long as a packet may wait
	healed.Store(true)
	testnet.Eventually(t, "the link to heal", func() bool { return middle.Load().Counters.Received.Load() > 0 })
	r.passes(r.reply(path))
}
