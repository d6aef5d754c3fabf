package relay_test

import (
	"cmp"
	"crypto/rand"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/hop/line"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/sphinx"
)

// A rig sends to the first relay of the first layer in an intake node's name,
// and collects replies at the first gateway.
type rig struct {
	*testing.T
	net   *testnet.Net
	relay *testnet.Node
	line  *line.Line
	feed  *link.Conn
}

func newRig(t *testing.T, options testnet.Options) *rig {
	// The rig's own packets ask for no hold. A short mean would only have every relay make loops and
	// tick as fast as it may, which overloads a busy machine, and an overloaded relay drops packets.
	options.Intakes = 1
	options.Gateways = 1
	options.Hold = cmp.Or(options.Hold, 450*time.Millisecond)
	r := &rig{T: t, net: testnet.Start(t, options)}
	r.relay = r.net.Tiers[0][0]
	var err error
	r.line, err = line.Dial(t.Context(), nil, r.net.Network.Gateways[0])
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { r.line.Close() })
	timeout := time.AfterFunc(time.Minute, func() { r.line.Close() })
	t.Cleanup(func() { timeout.Stop() })
	r.feed = r.dial(r.net.Tiers[directory.IntakeTier][0])
	return r
}

func (r *rig) dial(as *testnet.Node) *link.Conn {
	var endpoint link.Endpoint
	if as != nil {
		endpoint.Identity, _ = node.LoadIdentity(as.Config.Identity)
	}
	c, err := endpoint.Dial(r.Context(), r.relay.Address, r.relay.Identity)
	if err != nil {
		r.Fatal(err)
	}
	r.Cleanup(func() { c.Close() })
	return c
}

// path goes through the first node of each tier, with no holds.
func (r *rig) path(v *directory.View) (path sphinx.Path) {
	for tier := range path {
		path[tier] = hop(v, r.net.Tiers[tier][0])
	}
	return path
}

func hop(v *directory.View, nd *testnet.Node) sphinx.Hop {
	ref, _ := v.Ref(nd.ID)
	return sphinx.Hop{Ref: ref, Key: v.PublicKey(ref)}
}

type reply struct {
	to    sphinx.Ref
	data  sphinx.Packet
	label sphinx.Label
}

func (r *rig) reply(path sphinx.Path) reply {
	var seed sphinx.Seed
	rand.Read(seed[:])
	label := sphinx.Label([]byte(rand.Text()))
	block, err := sphinx.NewBlock(path, &seed, r.line.Mailbox(), label)
	if err != nil {
		r.Fatal(err)
	}
	data, _ := block.Reply(nil)
	return reply{path[0].Ref, *data, label}
}

func (r *rig) send(p reply) {
	mixnet.QueuePacket(r.feed, p.to, &p.data)
	r.feed.Flush()
}

// passes sends p, which must be the next packet to come through.
func (r *rig) passes(p reply) {
	r.Helper()
	r.send(p)
	if label, _, err := r.line.Receive(); err != nil || label != p.label {
		r.Fatalf("another packet came through than the one expected, or %v; dropped:%s", err, r.net.Drops())
	}
}

// drops waits for the relay to count a drop after do.
func (r *rig) drops(what string, why node.Drop, do func()) {
	r.Helper()
	count := &r.relay.Counters.Dropped[why]
	before := count.Load()
	do()
	testnet.Eventually(r, what+" to be counted as "+why.String(), func() bool { return count.Load() > before })
}

func TestHostileInput(t *testing.T) {
	virtual.Test(t, testHostileInput)
}

func testHostileInput(t *testing.T) {
	r := newRig(t, testnet.Options{})
	v := r.net.First
	for _, c := range []struct {
		what   string
		why    node.Drop
		path   func(*sphinx.Path)
		packet func(*reply)
	}{
		{"a changed header", node.DropTampered, nil, func(p *reply) { p.data[50] ^= 1 }},
		{"a point of low order", node.DropTampered, nil, func(p *reply) { clear(p.data[:sphinx.KeySize]) }},
		{"another generation's key", node.DropKey, nil, func(p *reply) { p.to.Key ^= 0x8000 }},
		{"another node's packet", node.DropRoute, nil, func(p *reply) { p.to.Node++ }},
		{"an absurd hold", node.DropHold, func(p *sphinx.Path) { p[0].Hold = sphinx.MaxHold }, nil},
		{"an unknown next hop", node.DropRoute, func(p *sphinx.Path) { p[1].Ref.Node = 60000 }, nil},
		{"a next hop's ended generation", node.DropRoute, func(p *sphinx.Path) { p[1].Ref.Key ^= 0x8000 }, nil},
		{"a skipped layer", node.DropRoute, func(p *sphinx.Path) { p[1] = p[2] }, nil},
		{"a next hop that is the relay itself", node.DropRoute, func(p *sphinx.Path) { p[1] = p[0] }, nil},
	} {
		path := r.path(v)
		if c.path != nil {
			c.path(&path)
		}
		p := r.reply(path)
		if c.packet != nil {
			c.packet(&p)
		}
		r.drops(c.what, c.why, func() { r.send(p) })
	}
	r.drops("a truncated packet", node.DropMalformed, func() { r.feed.Send(mixnet.FramePacket, make([]byte, 100)) })
	r.drops("an unknown frame", node.DropMalformed, func() { r.feed.Send(99, make([]byte, mixnet.PacketFrameSize)) })
	r.passes(r.reply(r.path(v)))

	r.drops("an oversized packet", node.DropMalformed, func() { r.feed.Send(mixnet.FramePacket, make([]byte, 1<<20)) })
	r.feed = r.dial(r.net.Tiers[directory.IntakeTier][0])
	r.passes(r.reply(r.path(v)))
}

func TestOnlyTheTierBeforeIsAdmitted(t *testing.T) {
	virtual.Test(t, testOnlyTheTierBeforeIsAdmitted)
}

func testOnlyTheTierBeforeIsAdmitted(t *testing.T) {
	r := newRig(t, testnet.Options{})
	for _, as := range []*testnet.Node{nil, r.net.Authorities[0], r.net.Tiers[0][1], r.net.Tiers[1][0], r.net.Tiers[2][0]} {
		c := r.dial(as)
		c.SetReadDeadline(time.Now().Add(10 * time.Second))
		if _, _, err := c.Receive(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("the relay kept a link from %+v", as)
		}
	}
}

func TestLinksFollowTheRoster(t *testing.T) {
	virtual.Test(t, testLinksFollowTheRoster)
}

func testLinksFollowTheRoster(t *testing.T) {
	var struck atomic.Pointer[testnet.Node]
	r := newRig(t, testnet.Options{Authorities: 1, Liars: 1, Lie: func(_ link.Key, entries []directory.Entry, _ map[link.Key]*directory.Descriptor) {
		if nd := struck.Load(); nd != nil {
			entries[nd.ID-1].Identity = link.Key{1}
		}
	}})
	r.passes(r.reply(r.path(r.net.First)))
	struck.Store(r.net.Tiers[directory.IntakeTier][0])
	r.feed.SetReadDeadline(time.Now().Add(time.Minute))
	if _, _, err := r.feed.Receive(); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the relay kept a link from a node that the roster no longer has")
	}
}

func TestReplayAcrossRestart(t *testing.T) {
	virtual.Test(t, testReplayAcrossRestart)
}

func testReplayAcrossRestart(t *testing.T) {
	r := newRig(t, testnet.Options{})
	p := r.reply(r.path(r.net.First))
	r.passes(p)
	r.drops("a replay", node.DropReplay, func() { r.send(p) })

	r.relay.Stop()
	r.net.Await(t, func(v *directory.View) bool { return !v.Listed(r.relay.ID) })
	r.relay.Start()
	v := r.relay.Await(t, func(v *directory.View) bool { return v.Listed(r.relay.ID) })
	r.feed = r.dial(r.net.Tiers[directory.IntakeTier][0])
	p.to = r.path(v)[0].Ref
	r.drops("a replay under the new key's name", node.DropTampered, func() { r.send(p) })
	r.passes(r.reply(r.path(v)))
}

// The keys last 4 s, so a machine that stalls can bring a packet to a node after its key has rightly expired.
// Such a round shows nothing, and only then is there another.
func TestKeysRotateWithAnOverlap(t *testing.T) {
	virtual.Test(t, testKeysRotateWithAnOverlap)
}

func testKeysRotateWithAnOverlap(t *testing.T) {
	const lifetime = 4 * time.Second
	r := newRig(t, testnet.Options{Relays: 1, KeyLifetime: lifetime})
	var sent, arrived sync.Map
	var strays, stalls atomic.Int64
	go func() {
		for label, _, err := r.line.Receive(); err == nil; label, _, err = r.line.Receive() {
			if _, wanted := sent.LoadAndDelete(label); !wanted {
				strays.Add(1)
			}
			arrived.Store(label, true)
		}
	}()
	go func() {
		for t.Context().Err() == nil {
			began := time.Now()
			time.Sleep(10 * time.Millisecond)
			if time.Since(began) > lifetime/16 {
				stalls.Add(1)
			}
		}
	}()
	refusals := func() (n int64) {
		for tier := range directory.IntakeTier {
			n += r.net.Tiers[tier][0].Counters.Dropped[node.DropKey].Load()
		}
		return n
	}
	// passes fails the test unless p comes through, or no node refuses a key until p's have expired.
	passes := func(p reply, expiry time.Time) (came bool) {
		before := refusals()
		early := false
		sent.Store(p.label, true)
		r.send(p)
		testnet.Eventually(t, "a packet to come through, or to be refused for its key", func() bool {
			_, came = arrived.Load(p.label)
			refused := refusals() > before
			expired := time.Now().After(expiry)
			early = early || refused && !expired
			return came || refused && expired
		})
		if early && !came {
			t.Fatalf("a key was refused before its expiry; dropped:%s", r.net.Drops())
		}
		return came
	}

	for judged := false; !judged; {
		stalls.Store(0)
		old := r.net.Await(t, func(v *directory.View) bool { return time.Until(v.Expiry()) > lifetime+lifetime/2 })
		inOverlap := r.reply(r.path(old))
		tooLate := r.reply(r.path(old))

		r.net.Await(t, func(v *directory.View) bool { return v.Expiry().After(old.Expiry()) })
		overlapped := passes(inOverlap, old.Expiry())

		v := r.net.Await(t, func(v *directory.View) bool { return v.Expiry().After(old.Expiry().Add(lifetime)) })
		judged = passes(r.reply(r.path(v)), v.Expiry()) && overlapped
		r.drops("an expired block", node.DropKey, func() { r.send(tooLate) })
		if !judged && stalls.Load() == 0 {
			t.Fatalf("a packet outlived its key, though nothing stalled; dropped:%s", r.net.Drops())
		}
	}
	if strays.Load() > 0 {
		t.Errorf("%d packets came twice, or should not have come", strays.Load())
	}
}

func TestFrozenNeighbourDelaysNoOther(t *testing.T) {
	t.Parallel()
	// The second relay of the middle layer stops reading, but stays in the view.
	var frozen atomic.Pointer[testnet.Node]
	var copies atomic.Int64
	r := newRig(t, testnet.Options{Hooks: func(nd *testnet.Node) node.Hooks {
		return node.Hooks{
			In: func(next node.Sink) node.Sink {
				return func(p *node.Packet) {
					if frozen.Load() == nd {
						<-t.Context().Done()
					}
					next(p)
				}
			},
			// Each packet that the test sends it counts a hundred times, to fill the kernel's
			// buffers. The relays' loops do not: they wait for nobody, and would be a real overload.
			Out: func(next node.Sink) node.Sink {
				return func(p *node.Packet) {
					next(p)
					if to := frozen.Load(); to != nil && p.To.Node == to.ID {
						for range copies.Swap(0) {
							next(p)
						}
					}
				}
			},
		}
	}})
	v := r.net.First
	frozen.Store(r.net.Tiers[1][1])
	stuck := r.path(v)
	stuck[1] = hop(v, frozen.Load())
	for dropped := &r.relay.Counters.Dropped[node.DropNeighbour]; dropped.Load() < 1000; {
		copies.Store(100)
		r.send(r.reply(stuck))
		r.passes(r.reply(r.path(v)))
	}
	if n := r.relay.Counters.Dropped[node.DropOverload].Load(); n != 0 {
		t.Errorf("%d drops for a neighbour's sake were counted as overload", n)
	}
}

func TestSheddingOneLinkSparesTheOthers(t *testing.T) {
	t.Parallel()
	// The relay is slow to take the flood's packets, and quick with the rest.
	r := newRig(t, testnet.Options{Hooks: func(*testnet.Node) node.Hooks {
		return node.Hooks{In: func(next node.Sink) node.Sink {
			return func(p *node.Packet) {
				if p.Data == (sphinx.Packet{}) {
					time.Sleep(time.Millisecond)
				}
				next(p)
			}
		}}
	}})
	v := r.net.First
	shed := &r.relay.Counters.Dropped[node.DropOverload]
	first := v.Nodes(0)[0]
	testnet.Eventually(t, "the flood to be shed", func() bool {
		for mixnet.QueuePacket(r.feed, first, new(sphinx.Packet)) == nil && shed.Load() == 0 {
		}
		// Another link's packets pass meanwhile.
		if p := r.reply(r.path(v)); r.line.Send(p.to, &p.data) != nil {
			t.Fatal("the gateway takes no packets")
		} else if label, _, err := r.line.Receive(); err != nil || label != p.label {
			t.Fatalf("another link's packet was lost: %v", err)
		}
		return shed.Load() > 0
	})
}

// A relay that cannot keep up with a link sheds its backlog, counts each packet that it sheds, and
// then carries on.
func TestALaggingRelayShedsAndRecovers(t *testing.T) {
	t.Parallel()
	const burst = 4096
	r := newRig(t, testnet.Options{Hooks: func(*testnet.Node) node.Hooks {
		return node.Hooks{In: func(next node.Sink) node.Sink {
			return func(p *node.Packet) {
				time.Sleep(time.Millisecond)
				next(p)
			}
		}}
	}})
	v := r.net.First
	junk := r.reply(r.path(v))
	junk.data[50] ^= 1
	r.feed.SetLimits(link.Limits{Backlog: 2 * burst * mixnet.PacketFrameSize})
	for range burst {
		mixnet.QueuePacket(r.feed, junk.to, &junk.data)
	}
	r.feed.Flush()
	shed := &r.relay.Counters.Dropped[node.DropOverload]
	read := &r.relay.Counters.Dropped[node.DropTampered]
	testnet.Eventually(t, "every packet to be counted", func() bool { return shed.Load()+read.Load() == burst })
	if shed.Load() == 0 {
		t.Error("nothing was shed")
	}
	for before := read.Load(); read.Load() == before; time.Sleep(10 * time.Millisecond) {
		r.send(junk) // until the relay has seen the link empty
	}
	r.passes(r.reply(r.path(v)))
}

func TestLoopsComeHome(t *testing.T) {
	virtual.Test(t, testLoopsComeHome)
}

func testLoopsComeHome(t *testing.T) {
	r := newRig(t, testnet.Options{Relays: 1, Hold: 5 * time.Millisecond})
	counters := &r.relay.Counters
	testnet.Eventually(t, "loops to come home", func() bool { return counters.LoopsBack.Load() >= 3 })
	back := counters.LoopsBack.Load()
	sent := counters.Loops.Load()
	if back > sent {
		t.Errorf("%d loops came back, of %d", back, sent)
	}
}
