package hostile

import (
	"crypto/rand"
	"slices"
	"sync/atomic"
	"time"

	"example.org/wick/internal/client/port"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/sphinx"
)

const (
	// The service leaves crowdDepth replies waiting on each of crowdLinks padded links: 75 MiB.
	crowdLinks = 600
	crowdDepth = 32
	// sharedRoom is the replies that may wait in all, in the control's gateways.
	sharedRoom = 1 << 14
)

// crowdLabel marks the crowd's replies.
var crowdLabel = sphinx.Label{'c', 'r', 'o', 'w', 'd'}

// Crowding is a service that fills one gateway's queues for padded links, and fires a volley at each
// source with constant pacing. It is told how many arrive, as a source's acknowledgements tell it.
type Crowding struct {
	Network testnet.Options
	Sources int
	// Volley replies go to each of a source's gateways at once, and so have to queue there.
	Volley int
	// Copies is how many of the crowd's replies the lab makes of each that reaches the gateway. More
	// than one saves a small machine the work of sending them all.
	Copies int
	// InStep has the service send a few replies at a time, and wait until they have reached their
	// gateways. It is for a network that loses nothing. Without it, a gateway that the copying slows
	// may fall behind and shed everyone's replies, whatever its queues are like.
	InStep bool
	// Shared gives the gateways one room for all their queues, as a control.
	Shared bool
}

// A victim is a source with constant pacing.
type victim struct {
	*port.Client
	arrived atomic.Int64
}

// Mount returns how many of the volley were lost, for the sources that use the crowded gateway and
// for the others, and whether any node shed packets for overload.
func (c Crowding) Mount(t testnet.T) (users, others []float64, overloaded bool) {
	var reached atomic.Int64 // replies that have reached a gateway
	var waiting atomic.Int64 // the crowd's replies there, with their copies
	c.Network.Hooks = func(*testnet.Node) node.Hooks { return node.Hooks{Out: c.gatewayHook(&reached, &waiting)} }
	network := testnet.Start(t, c.Network)
	target := network.Tiers[directory.GatewayTier][0]
	victims := make([]victim, c.Sources)
	for i := range victims {
		v := &victims[i]
		gateways := network.Network.Gateways
		first := i % len(gateways)
		v.Client = follow(t, port.ClientConfig{
			Network: network.Network, Padded: true, Gateways: slices.Concat(gateways[first:], gateways[:first]),
			OnReply: func(sphinx.Label, []byte) { v.arrived.Add(1) },
		})
		testnet.Eventually(t, "two gateways", func() bool { return len(v.Mailboxes()) == 2 })
	}
	crowd := crowdAt(t, target, network.First)
	service := newSender(t, network)
	// Everything is made first, since replies wait at a gateway for only 10 s.
	filling := service.prepare(slices.Repeat(crowd, 2*crowdDepth/c.Copies), crowdLabel)
	var mailboxes []port.Mailbox
	for i := range victims {
		mailboxes = append(mailboxes, victims[i].Mailboxes()...)
	}
	var volleys []addressed
	for pair := range slices.Chunk(mailboxes, 2) {
		volleys = append(volleys, service.prepare(slices.Repeat(pair, c.Volley), sphinx.Label{})...)
	}

	sendSome := service.sendSome
	if c.InStep {
		sendSome = service.inStep(2*c.Volley, &reached) // a source's volley stays in one piece
	}
	shed := func() bool {
		return slices.ContainsFunc(slices.Concat(network.Tiers[:]...), func(n *testnet.Node) bool { return n.Counters.Dropped[node.DropOverload].Load() > 0 })
	}
	const enough = crowdLinks * crowdDepth
	for len(filling) > 0 && waiting.Load() < enough {
		filling = sendSome(filling)
	}
	testnet.Eventually(t, "the crowd's queues to fill", func() bool { return waiting.Load() >= enough || !c.InStep && shed() })
	for len(volleys) > 0 {
		volleys = sendSome(volleys)
	}
	awaitLull(victims, time.Duration(c.Volley)*mixnet.PadInterval+arrival+13*network.Network.Hold)

	for i := range victims {
		lost := float64(2*int64(c.Volley) - victims[i].arrived.Load())
		if slices.ContainsFunc(mailboxes[2*i:][:2], func(m port.Mailbox) bool { return m.Gateway.Node == target.ID }) {
			users = append(users, lost)
		} else {
			others = append(others, lost)
		}
	}
	return users, others, shed()
}

// gatewayHook counts replies, and copies the crowd's. In the control, once they take all the room, it
// passes only two of anybody else's at a time.
func (c Crowding) gatewayHook(reached, waiting *atomic.Int64) func(node.Sink) node.Sink {
	return func(next node.Sink) node.Sink {
		var crowd int
		drained := make(map[sphinx.Mailbox]time.Time) // when each queue will be empty
		return func(p *node.Packet) {
			if p.Final {
				defer reached.Add(1)
			}
			switch {
			case p.Final && p.Label == crowdLabel:
				for range c.Copies {
					next(p)
				}
				crowd += c.Copies
				waiting.Add(int64(c.Copies))
			case !p.Final || !c.Shared || crowd < sharedRoom:
				next(p)
			case drained[p.Mailbox].Sub(p.Due) <= mixnet.PadInterval:
				drained[p.Mailbox] = p.Due.Add(max(drained[p.Mailbox].Sub(p.Due), 0) + mixnet.PadInterval)
				next(p)
			}
		}
	}
}

// crowdAt opens the service's own padded links. They never pull, so their queues stay full.
func crowdAt(t testnet.T, gateway *testnet.Node, v *directory.View) (crowd []port.Mailbox) {
	g := newTroupe(t)
	ref, _ := v.Ref(gateway.ID)
	for range crowdLinks {
		hello := mixnet.Hello{Padded: true}
		rand.Read(hello.Secret[:])
		greet(t, g, gateway, floodAddress, hello)
		crowd = append(crowd, port.Mailbox{Gateway: ref, Name: hello.Mailbox()})
	}
	return crowd
}

// awaitLull waits for least, and then until nothing has reached any source for a while.
func awaitLull(victims []victim, least time.Duration) {
	time.Sleep(least)
	for before := int64(-1); ; time.Sleep(arrival) {
		var now int64
		for i := range victims {
			now += victims[i].arrived.Load()
		}
		if now == before {
			return
		}
		before = now
	}
}

// A sender sends many replies, by way of as many couriers as keep each within a gateway's limit.
type sender struct {
	t        testnet.T
	view     *directory.View
	couriers []courier
}

type addressed struct {
	to     sphinx.Ref
	packet *sphinx.Packet
}

func newSender(t testnet.T, network *testnet.Net) sender {
	s := sender{t: t, view: network.First}
	for range 75 { // 5,000 packets a second
		s.couriers = append(s.couriers, newCourier(t, network))
	}
	return s
}

func (s sender) prepare(mailboxes []port.Mailbox, label sphinx.Label) (packets []addressed) {
	specs := make([]sphinx.BlockSpec, len(mailboxes))
	for i, m := range mailboxes {
		specs[i] = sphinx.BlockSpec{Path: must.Get(mixnet.DrawPath(s.view, 0, m.Gateway))(s.t), To: m.Name, Label: label}
		rand.Read(specs[i].Seed[:])
	}
	for _, block := range must.Get(sphinx.NewBlocks(specs))(s.t) {
		packets = append(packets, addressed{block.FirstHop(), must.Get(block.Reply(nil))(s.t)})
	}
	return packets
}

// sendSome sends one packet by each courier, and returns the rest.
func (s sender) sendSome(packets []addressed) []addressed {
	n := min(len(packets), len(s.couriers))
	for i, p := range packets[:n] {
		must.Succeed(s.t, s.couriers[i].line.Send(p.to, p.packet))
	}
	time.Sleep(spacing)
	return packets[n:]
}

// inStep returns a sendSome that sends count packets, and waits until reached has grown by as many.
func (s sender) inStep(count int, reached *atomic.Int64) func([]addressed) []addressed {
	s.couriers = s.couriers[:count]
	return func(packets []addressed) []addressed {
		before := reached.Load()
		rest := s.sendSome(packets)
		sent := int64(len(packets) - len(rest))
		testnet.Eventually(s.t, "replies to reach their gateways", func() bool { return reached.Load() >= before+sent })
		return rest
	}
}
