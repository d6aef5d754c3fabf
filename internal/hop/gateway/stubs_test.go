package gateway_test

import (
	"bytes"
	"sync/atomic"
	"testing"

	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/sphinx"
)

// Blocks from before a restart work by their stubs, whichever comes first, and each works once.
func TestAStubLetsOneReplyThroughAfterARestart(t *testing.T) {
	virtual.Test(t, testAStubLetsOneReplyThroughAfterARestart)
}

func testAStubLetsOneReplyThroughAfterARestart(t *testing.T) {
	var early sphinx.Stub
	var earlyCopies atomic.Int64
	replay := func(next node.Sink) node.Sink {
		return func(p *node.Packet) {
			next(p)
			if p.Stub != (sphinx.Stub{}) && p.Stub == early {
				earlyCopies.Add(1)
			}
			if p.Final {
				next(p)
			}
		}
	}
	net := testnet.Start(t, testnet.Options{Relays: 1, Gateways: 1, Hooks: func(*testnet.Node) node.Hooks { return node.Hooks{Out: replay} }})
	r := rig{T: t, net: net, gateway: net.Tiers[directory.GatewayTier][0], view: net.First}
	old := r.view.Nodes(directory.GatewayTier)[0]
	specs := make([]sphinx.BlockSpec, 3)
	for i := range specs {
		path := must.Get(mixnet.DrawPath(r.view, 0, old))(t)
		specs[i] = sphinx.BlockSpec{Path: path, Seed: sphinx.Seed{byte(i)}, Label: sphinx.Label{byte(i)}}
	}
	blocks, stubs, err := sphinx.NewBlocksWithStubs(specs)
	must.Succeed(t, err)

	must.Succeed(t, r.gateway.Stop())
	early = stubs[0]
	r.gateway.Start()
	for _, nd := range []*testnet.Node{r.gateway, net.Tiers[directory.Layers-1][0]} {
		nd.Await(t, func(v *directory.View) bool { return len(v.Nodes(directory.GatewayTier)) == 1 && !v.Accepts(old) })
	}
	c := r.greet(mixnet.Hello{})
	reply := func(i int) {
		mixnet.QueuePacket(c, blocks[i].FirstHop(), must.Get(blocks[i].Reply([]byte("hello")))(t))
		c.Flush()
	}
	opens := func(i int) {
		payload, labelled := bytes.CutPrefix(r.next(c, mixnet.FrameReply), specs[i].Label[:])
		message, err := sphinx.Open(&specs[i].Seed, payload)
		if !labelled || !bytes.HasPrefix(message, []byte("hello")) {
			t.Fatalf("reply %d did not open: %v", i, err)
		}
	}

	reply(0)
	testnet.Eventually(t, "the early reply", func() bool { return earlyCopies.Load() > 0 })
	c.Send(mixnet.FrameStubs, mixnet.StubsFrame([]mixnet.Stub{{Stub: stubs[0], Label: specs[0].Label}, {Stub: stubs[1], Label: specs[1].Label}}))
	opens(0)
	reply(2)
	reply(1)
	opens(1)
	const refused = 4 // the replays of all three, and the one with no stub
	testnet.Eventually(t, "the others to be dropped", func() bool { return r.dropped(node.DropKey) >= refused })
	c.Send(mixnet.FramePing)
	r.next(c, mixnet.FramePing) // and no further reply
}

// Each frame of stubs has the gateway go through all the replies that are waiting.
func TestStubsAreRationed(t *testing.T) {
	virtual.Test(t, testStubsAreRationed)
}

func testStubsAreRationed(t *testing.T) {
	r := newRig(t)
	c := r.greet(mixnet.Hello{})
	for range 100 {
		c.Queue(mixnet.FrameStubs, mixnet.StubsFrame(nil))
	}
	c.Flush()
	testnet.Eventually(t, "most to be dropped", func() bool { return r.dropped(node.DropRate) >= 80 })
}
