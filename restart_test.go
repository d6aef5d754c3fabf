package wick_test

import (
	"io"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

// Nothing that the source sends gets past the restarted gateways, so only its old blocks can carry the reply.
func TestBlocksOutlastARestartOfEveryGateway(t *testing.T) {
	virtual.Test(t, testBlocksOutlastARestartOfEveryGateway)
}

func testBlocksOutlastARestartOfEveryGateway(t *testing.T) {
	var restarted atomic.Bool
	hooks := func(nd *testnet.Node) node.Hooks {
		deaf := restarted.Load()
		return node.Hooks{In: func(next node.Sink) node.Sink {
			return func(p *node.Packet) {
				if !deaf || p.To.Node == nd.ID {
					next(p)
				}
			}
		}}
	}
	s := testservice.Start(t, testnet.Options{Hooks: hooks}, intake.Config{})
	session := must.Get(s.Dial(s.Source()))(t)
	stream := must.Get(session.OpenStream(testservice.Context(t), wick.Interactive))(t)
	must.Get(stream.Write([]byte("?")))(t)
	theirs := must.Get(s.Nodes[0].Accept())(t)
	testnet.Eventually(t, "a stock", func() bool { return session.Status().Stock >= 48 })

	gateways := s.Net.Tiers[directory.GatewayTier]
	for _, gateway := range gateways {
		must.Succeed(t, gateway.Stop())
	}
	restarted.Store(true)
	for _, gateway := range gateways {
		gateway.Start()
	}
	testnet.Eventually(t, "the gateways to be back", func() bool {
		return gateways[0].Counters.Sources.Load() > 0 && gateways[1].Counters.Sources.Load() > 0
	})
	must.Get(theirs.Write([]byte("!")))(t)
	must.Succeed(t, stream.SetReadDeadline(time.Now().Add(testservice.Patience)))
	must.Get(io.ReadFull(stream, make([]byte, 1)))(t)
}

// Nothing that the source sends gets through again, so only the node's own loops can tell it that the relays are back.
func TestAReplyFollowsAnOutageOfTheRelaysThatNoViewShows(t *testing.T) {
	virtual.Test(t, testAReplyFollowsAnOutageOfTheRelaysThatNoViewShows)
}

func testAReplyFollowsAnOutageOfTheRelaysThatNoViewShows(t *testing.T) {
	var muted, broken atomic.Bool
	drop := func(drops func(*node.Packet) bool) func(node.Sink) node.Sink {
		return func(next node.Sink) node.Sink {
			return func(p *node.Packet) {
				if !drops(p) {
					next(p)
				}
			}
		}
	}
	hooks := func(nd *testnet.Node) node.Hooks {
		if nd.Tier == directory.GatewayTier {
			return node.Hooks{In: drop(func(p *node.Packet) bool { return muted.Load() && p.To.Node != nd.ID })}
		}
		return node.Hooks{In: drop(func(*node.Packet) bool { return broken.Load() })}
	}
	const capacity = 64
	s := testservice.New(t, testnet.Options{Hooks: hooks}, intake.Config{Capacity: capacity, BlocksPerReply: capacity / 8})
	var sent atomic.Int64
	s.Hooks.Out = drop(func(*node.Packet) bool {
		sent.Add(1)
		return false
	})
	s.Start()
	session := must.Get(s.Dial(s.Source()))(t)
	stream := must.Get(session.OpenStream(testservice.Context(t), wick.Interactive))(t)
	must.Get(stream.Write([]byte("?")))(t)
	theirs := must.Get(s.Nodes[0].Accept())(t)
	testnet.Eventually(t, "a stock", func() bool { return session.Status().Stock >= 48 })

	muted.Store(true)
	broken.Store(true)
	before := sent.Load()
	must.Get(theirs.Write([]byte("!")))(t)
	testnet.Eventually(t, "more packets than there were blocks", func() bool { return sent.Load()-before > 3*capacity })
	broken.Store(false)
	must.Succeed(t, stream.SetReadDeadline(time.Now().Add(testservice.Patience)))
	must.Get(io.ReadFull(stream, make([]byte, 1)))(t)
}

// A gateway that is evicted keeps its links, but the replies that end at it are lost all the same.
func TestASourceRenewsItsStockOnceItsGatewaysAreBackInTheView(t *testing.T) {
	virtual.Test(t, testASourceRenewsItsStockOnceItsGatewaysAreBackInTheView)
}

func testASourceRenewsItsStockOnceItsGatewaysAreBackInTheView(t *testing.T) {
	var evicted atomic.Bool
	evict := func(_ link.Key, entries []directory.Entry, _ map[link.Key]*directory.Descriptor) {
		for i := range entries {
			if evicted.Load() && entries[i].Tier == directory.GatewayTier {
				entries[i].Status = directory.Probation
			}
		}
	}
	s := testservice.Start(t, testnet.Options{Authorities: 3, Liars: 3, Lie: evict}, intake.Config{})
	var issued atomic.Int64
	config := s.Source()
	config.Trace = &wick.Trace{Issued: func(wick.SessionID, wick.IssuedBlock) { issued.Add(1) }}
	session := must.Get(s.Dial(config))(t)
	testnet.Eventually(t, "a stock", func() bool { return session.Status().Stock >= 48 })
	time.Sleep(time.Minute)

	evicted.Store(true)
	testnet.Eventually(t, "no gateway", func() bool { return session.Status().Gateways == 0 })
	before := issued.Load()
	evicted.Store(false)
	testnet.Eventually(t, "a gateway", func() bool { return session.Status().Gateways > 0 })
	time.Sleep(10 * time.Second)
	if made := issued.Load() - before; made < 24 {
		t.Errorf("the source made %d blocks", made)
	}
}
