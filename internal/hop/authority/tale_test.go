package authority_test

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/command/netplan"
	"example.org/wick/internal/hop/agent"
	"example.org/wick/internal/hop/lobby"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/update"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
)

// With the second authority down, the first gateway must take the third's own word.
func TestWhatALiarTellsOneGatewayIsPassedOnToAnother(t *testing.T) {
	virtual.Test(t, testWhatALiarTellsOneGatewayIsPassedOnToAnother)
}

func testWhatALiarTellsOneGatewayIsPassedOnToAnother(t *testing.T) {
	n := testnet.Start(t, testnet.Options{Authorities: 3, Relays: 1})
	gateways := n.Tiers[directory.GatewayTier]
	for _, stopped := range []*testnet.Node{n.Authorities[1], n.Authorities[2], gateways[1]} {
		must.Succeed(t, stopped.Stop())
	}
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()

	liar := must.Get(netplan.Identity(n.Authorities[2].Config.Identity))(t)
	tale := agent.Sign(n.Network, liar, time.Now().Add(time.Second), directory.Survey{}, nil, nil)
	ln := must.Get(netio.Listen("tcp", n.Authorities[2].Address))(t)
	chosen := func(key link.Key) bool { return key == gateways[0].Identity }
	tell := func(c *link.Conn) {
		defer c.Close()
		c.Send(agent.KindUpdate, update.Encode(tale.Bulletin(), directory.Bulletin{}))
		<-ctx.Done()
	}
	wg.Go(func() { lobby.Serve(ctx, link.Endpoint{Identity: liar}, chosen, tell, ln) })

	var passed atomic.Bool
	other := agent.Subscription{
		Network:  func() *directory.Network { return n.Network },
		Endpoint: link.Endpoint{Identity: must.Get(netplan.Identity(gateways[1].Config.Identity))(t)},
		Log:      slog.New(slog.DiscardHandler),
		Clock:    agent.NewClock(n.Network),
		Opened:   func(*link.Conn) {},
		Heard:    func(b *agent.Book) { passed.CompareAndSwap(false, tale.Opinion.Same(b.Passed[2])) },
	}
	wg.Go(func() { other.Run(ctx) })
	testnet.Eventually(t, "the tale to be passed on", passed.Load)
}
