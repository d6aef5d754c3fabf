package hostile

import (
	"context"
	"crypto/rand"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.org/wick/internal/hop/lobby"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/sphinx"
)

const (
	// floodCost is what the lab has each of the flood's packets cost the gateway. So a few packets
	// stand for a flood that is many times what the gateway can serve, and the machine stays idle.
	floodCost = 4 * time.Millisecond
	// floodMark is the key ID by which the lab knows those packets. No node's is likely to be the same.
	floodMark = sphinx.KeyID(0xfffe)
	// Each of the flood's links sends this much at a time, which is within its own limit.
	floodBurst = 8
	floodEvery = 2 * time.Second
	// pingPatience is how long a source waits for a ping's answer before it hangs up.
	pingPatience = 5 * time.Second
)

var (
	floodAddress  = net.IPv4(127, 0, 0, 66)
	honestAddress = net.IPv4(127, 0, 0, 7)
)

// Swamped is what a flood did to a gateway.
type Swamped struct {
	Evicted float64 // 1 if it left the view, or was given a strike
	Wait    float64 // the longest that an honest source's ping took, in seconds, up to its patience
}

// Swamp floods one gateway with packets and pings, on many links from one address, for as long as
// goOn says. Unless apart, the honest source and the authorities' probes come from that address too,
// with no identity, and so wait among the flood's links.
func Swamp(t testnet.T, links int, apart bool, goOn func(spent time.Duration) bool) (s Swamped) {
	var detour detour
	var load atomic.Int64
	network := testnet.Start(t, testnet.Options{Authorities: 3, Hold: shortHold, AuthorityDial: detour.dial, Hooks: slowedByFlood(&load)})
	gateways := network.Tiers[directory.GatewayTier]
	target := gateways[0]
	watcher := gateways[1]
	before := network.First.Entry(target.ID)
	g := newTroupe(t)
	source := greet(t, g, target, honestAddress, mixnet.Hello{})
	if !apart {
		detour.open(t, g, target)
		source = greet(t, g, target, floodAddress, mixnet.Hello{})
	}
	flood := make([]*link.Conn, links)
	for i := range flood {
		flood[i] = greet(t, g, target, floodAddress, mixnet.Hello{})
	}
	g.Go(func() { press(g.ctx, flood, network.First.Nodes(0)[0].Node) })
	testnet.Eventually(t, "the flood to reach the gateway", func() bool { return load.Load() > 0 })

	for began := time.Now(); s.Evicted == 0 && goOn(time.Since(began)); time.Sleep(time.Second) {
		if s.Wait < pingPatience.Seconds() {
			s.Wait = max(s.Wait, ping(source).Seconds())
		}
		now := watcher.Await(t, func(*directory.View) bool { return true }).Entry(target.ID)
		s.Evicted = number(now.Status != directory.Working || now.Generation != before.Generation || now.Strikes > 0)
	}
	return s
}

func slowedByFlood(load *atomic.Int64) func(*testnet.Node) node.Hooks {
	return func(nd *testnet.Node) node.Hooks {
		return node.Hooks{In: func(next node.Sink) node.Sink {
			return func(p *node.Packet) {
				if p.To.Key != floodMark || p.Data != (sphinx.Packet{}) {
					next(p)
					return
				}
				load.Add(1)
				time.Sleep(floodCost)
			}
		}}
	}
}

func dialFrom(ctx context.Context, from net.IP, gateway *testnet.Node) (*link.Conn, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}
	return link.Endpoint{Dialer: dialer.DialContext}.Dial(ctx, gateway.Address, gateway.Identity)
}

// greet opens a source's link with a fresh mailbox, which lasts as long as the troupe.
func greet(t testnet.T, g *troupe, gateway *testnet.Node, from net.IP, hello mixnet.Hello) *link.Conn {
	c := must.Get(dialFrom(g.ctx, from, gateway))(t)
	context.AfterFunc(g.ctx, func() { c.Close() })
	if hello.Secret == [32]byte{} {
		rand.Read(hello.Secret[:])
	}
	must.Succeed(t, c.Send(mixnet.FrameHello, hello.Bytes()))
	_, _, err := c.Receive() // the directory
	must.Succeed(t, err)
	return c
}

// press keeps every link of the flood busy.
func press(ctx context.Context, flood []*link.Conn, relay sphinx.NodeID) {
	for {
		for _, c := range flood {
			for range floodBurst {
				c.Queue(mixnet.FramePing)
				mixnet.QueuePacket(c, sphinx.Ref{Node: relay, Key: floodMark}, new(sphinx.Packet))
			}
			c.Flush()
		}
		select {
		case <-time.After(floodEvery):
		case <-ctx.Done():
			return
		}
	}
}

// ping returns how long the gateway takes to answer, or pingPatience if it does not.
func ping(c *link.Conn) time.Duration {
	began := time.Now()
	c.SetReadDeadline(began.Add(pingPatience))
	c.Send(mixnet.FramePing)
	for {
		kind, _, err := c.Receive()
		if err != nil {
			return pingPatience
		}
		if kind == mixnet.FramePing {
			return time.Since(began)
		}
	}
}

// A detour takes the authorities' links to one gateway through a false front, which passes their
// frames on over links with no identity.
type detour struct {
	mu     sync.Mutex
	direct map[string][]net.Conn // by address
	fronts map[string]string
}

func (d *detour) dial(ctx context.Context, kind, address string) (net.Conn, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if front := d.fronts[address]; front != "" {
		address = front
	}
	c, err := new(net.Dialer).DialContext(ctx, kind, address)
	if err != nil {
		return nil, err
	}
	if d.direct == nil {
		d.direct = make(map[string][]net.Conn)
	}
	d.direct[address] = append(d.direct[address], c)
	return c, nil
}

func (d *detour) open(t testnet.T, g *troupe, gateway *testnet.Node) {
	endpoint := link.Endpoint{Identity: must.Get(node.LoadIdentity(gateway.Config.Identity))(t)}
	ln := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	pass := func(to, from *link.Conn) {
		defer to.Close()
		for kind, body, err := from.Receive(); err == nil; kind, body, err = from.Receive() {
			to.Send(kind, body)
		}
	}
	g.Go(func() {
		lobby.Serve(g.ctx, endpoint, func(link.Key) bool { return true }, func(near *link.Conn) {
			defer near.Close()
			defer context.AfterFunc(g.ctx, func() { near.Close() })()
			far, err := dialFrom(g.ctx, floodAddress, gateway)
			if err == nil {
				g.Go(func() { pass(near, far) })
				pass(far, near)
			}
		}, ln)
	})
	d.mu.Lock()
	defer d.mu.Unlock()
	d.fronts = map[string]string{gateway.Address: ln.Addr().String()}
	for _, c := range d.direct[gateway.Address] {
		c.Close()
	}
}
