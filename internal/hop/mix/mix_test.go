package mix

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"example.org/wick/internal/hop/agent"
	"example.org/wick/internal/hop/keyring"
	"example.org/wick/internal/hop/limits"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/sphinx"
)

func TestTagSetForgetsNothing(t *testing.T) {
	const n = 300_000
	tags := newTagSet()
	tag := func(i int) (tag sphinx.Tag) { binary.BigEndian.PutUint64(tag[:], uint64(i)); return tag }
	for i := range n {
		tags.add(tag(i))
	}
	if tags.len < n-2 { // 0.01 mistakes are expected
		t.Errorf("only %d of %d fresh tags were taken as fresh", tags.len, n)
	}
	for i := range n {
		if tags.add(tag(i)) {
			t.Fatalf("tag %d passed twice", i)
		}
	}
}

func packetFor(t testing.TB, key keyring.Key, hold time.Duration) *node.Packet {
	hop := sphinx.Hop{Ref: sphinx.Ref{Node: 1, Key: key.ID}, Key: key.Private.Public(), Hold: hold}
	data, err := sphinx.NewCover(sphinx.Path{hop, hop, hop, hop})
	if err != nil {
		t.Fatal(err)
	}
	return &node.Packet{To: hop.Ref, Data: *data}
}

func TestTagsLiveAsLongAsTheirKey(t *testing.T) {
	passed := false
	m := Mixer{unwrapper: unwrapper{maxTags: limits.Tags, counters: new(node.Counters), next: func(*node.Packet, *sphinx.Result) { passed = true }}}
	u := &m.unwrapper
	const pass node.Drop = -1
	expect := func(what string, p *node.Packet, want node.Drop) {
		t.Helper()
		passed = false
		*u.counters = node.Counters{}
		u.add(p)
		u.flush()
		if passed != (want == pass) || !passed && u.counters.Dropped[want].Load() != 1 {
			t.Errorf("%s: passed %v, or was dropped for the wrong reason", what, passed)
		}
		if m.Full() != (want == node.DropOverload) {
			t.Errorf("%s: the node should leave the view only for want of room", what)
		}
	}
	key := func(id sphinx.KeyID) keyring.Key { return keyring.Key{ID: id, Private: sphinx.GenerateKey()} }
	old := key(1)
	next := key(2)
	p := packetFor(t, old, 0)

	u.setKeys([]keyring.Key{old})
	expect("a fresh packet", p, pass)
	expect("its replay", p, node.DropReplay)

	u.setKeys([]keyring.Key{old, next})
	expect("its replay in the overlap", p, node.DropReplay)
	expect("the old key in the overlap", packetFor(t, old, 0), pass)

	u.tagRoom = 0
	expect("a fresh packet with no room for its tag", packetFor(t, next, 0), node.DropOverload)
	expect("a replay with no room", p, node.DropOverload)

	u.setKeys([]keyring.Key{next})
	expect("its replay after the overlap", p, node.DropKey)
	expect("the new key, once there is room", packetFor(t, next, 0), pass)

	u.setKeys([]keyring.Key{key(old.ID)})
	expect("its replay to another key of the same name", p, node.DropTampered)
}

func TestHoldQueueIsBounded(t *testing.T) {
	m := Mixer{counters: new(node.Counters)}
	soon := time.Unix(1, 0)
	late := time.Unix(9, 0)
	for range limits.Held + 2 {
		m.Hold(&node.Packet{Due: late})
	}
	m.Hold(&node.Packet{Due: soon})
	if !m.held[0].packet.Due.Equal(soon) {
		t.Error("long holds kept a short one out")
	}
	if dropped := m.counters.Dropped[node.DropOverload].Load(); len(m.held) != limits.Held || dropped != 3 {
		t.Errorf("holds %d, and counts %d drops", len(m.held), dropped)
	}
}

// The loop runs on a made-up clock here, with ticks that come a little late.
func TestTicksDoNotBiasHolds(t *testing.T) {
	const (
		mean  = 450 * time.Millisecond
		tick  = 450 * time.Millisecond / ticksPerHold
		count = 50_000
	)
	random := rand.New(rand.NewPCG(1, 2))
	start := time.Unix(0, 0)
	m := &Mixer{counters: new(node.Counters), tick: tick, links: new(carried), now: start}

	var sent, left int
	var total, worst time.Duration
	next := start
	m.role.Tick = func(now time.Time) {
		for ; sent < count && next.Before(now); sent++ {
			hold := time.Duration(random.ExpFloat64() * float64(mean))
			// Arrived is borrowed to remember when the packet really ought to leave.
			m.Hold(&node.Packet{Final: true, Arrived: next.Add(hold), Due: m.arrived.Add(hold)})
			next = next.Add(time.Duration(random.ExpFloat64() * float64(4*time.Millisecond)))
		}
	}
	m.role.Deliver = func(p *node.Packet) {
		late := m.now.Sub(p.Arrived)
		left++
		total += late
		worst = max(worst, late.Abs())
	}
	for left < count {
		m.RunTick(m.now.Add(tick + time.Duration(random.Int64N(int64(time.Millisecond)))))
	}
	if bias := total / count; bias.Abs() > mean/500 || worst > tick+time.Millisecond {
		t.Errorf("holds are off by %v on average, and %v at worst", bias, worst)
	}
}

// viewOf returns a view with width working nodes in each layer, and as many gateways.
func viewOf(width int, hold time.Duration) *directory.View {
	now := time.Now()
	authority := link.NewIdentity()
	network := &directory.Network{Hold: hold, KeyLifetime: time.Hour, Authorities: []directory.Peer{{Identity: authority.Key()}}}
	keys := &directory.Descriptor{First: network.Epoch(now), Keys: [][sphinx.KeySize]byte{sphinx.GenerateKey().Public().Bytes()}}
	var entries []directory.Entry
	descriptors := make(map[link.Key]*directory.Descriptor)
	for i := range 4 * width {
		n := directory.Node{ID: sphinx.NodeID(i), Tier: i / width, Identity: link.Key{byte(i)}}
		entries = append(entries, directory.Entry{Node: n, Status: directory.Working})
		descriptors[n.Identity] = keys
	}
	follower := directory.NewFollower(network)
	follower.Add(now, agent.Sign(network, authority, now, directory.Survey{}, entries, descriptors).Bulletin())
	return follower.View()
}

func TestPathsAreUniformAndHoldsExponential(t *testing.T) {
	const (
		mean  = 450 * time.Millisecond
		width = 5
		draws = 40_000
	)
	v := viewOf(width, mean)
	var picked [4 * width]float64
	var sum, long float64
	for range draws {
		path, err := mixnet.DrawPath(v, 2, v.Nodes(1)[0]) // a loop from the middle layer
		if err != nil || path[1].Hold != 0 {
			t.Fatalf("got %v, and a hold of %v at the gateway", err, path[1].Hold)
		}
		for _, hop := range path[:3] {
			picked[hop.Ref.Node]++
		}
		sum += path[0].Hold.Seconds()
		if path[0].Hold > 2*mean {
			long++
		}
	}
	near := func(what string, got, want float64) { // over seven standard deviations
		if math.Abs(got-want) > 0.1*want {
			t.Errorf("%s is %.3f, want %.3f", what, got, want)
		}
	}
	near("the mean hold", sum/draws, mean.Seconds())
	near("the share of holds over two means", long/draws, math.Exp(-2))
	for id, n := range picked {
		if id/width != 1 {
			near("a node's share of paths", n/draws, 1.0/width)
		}
	}
}

func FuzzFrames(f *testing.F) {
	f.Add(mixnet.Hello{Padded: true}.Bytes())
	f.Add(make([]byte, mixnet.PacketFrameSize))
	f.Fuzz(func(t *testing.T, body []byte) {
		if h, ok := mixnet.ParseHello(body); ok && !bytes.Equal(h.Bytes(), body) {
			t.Errorf("%x is a second spelling of %+v", body, h)
		}
		if p := new(node.Packet); ParsePacket(p, body) && !bytes.Equal(p.Data[:], body[mixnet.PacketFrameSize-sphinx.PacketSize:]) {
			t.Error("the packet changed")
		}
	})
}

func TestThreadsShareABatchAndMissNoPacket(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	key := keyring.Key{ID: 1, Private: sphinx.GenerateKey()}
	var held []*node.Packet
	u := unwrapper{maxTags: limits.Tags, counters: new(node.Counters), next: func(p *node.Packet, r *sphinx.Result) {
		p.Blinding = r.Blinding
		held = append(held, clone(p))
	}}
	u.setKeys([]keyring.Key{key})
	const count = batchSize + 5*leastShare + 1
	for range count {
		p := packetFor(t, key, 0)
		u.add(p)
		u.add(p) // a replay, perhaps in another thread's share
	}
	u.flush()
	if len(held) != count {
		t.Fatalf("%d of %d packets passed", len(held), count)
	}
	for _, p := range held {
		u.blind(p)
	}
	u.flush()
	for i, p := range held {
		_, err := sphinx.Unwrap(key.Private, &p.Data)
		if err != nil {
			t.Fatalf("the next hop refuses packet %d: %v", i, err)
		}
	}
}

func TestIdleLanesBlindHeldPackets(t *testing.T) {
	key := keyring.Key{ID: 1, Private: sphinx.GenerateKey()}
	m := &Mixer{counters: new(node.Counters)}
	m.unwrapper.next = func(p *node.Packet, r *sphinx.Result) {
		p.Blinding = r.Blinding
		p.Due = time.Unix(9, 0)
		m.Hold(p)
	}
	m.unwrapper.maxTags = limits.Tags
	m.unwrapper.setKeys([]keyring.Key{key})
	for _, arrivals := range []int{lanes, 3, 0} {
		for range arrivals {
			m.unwrapper.add(packetFor(t, key, 0))
		}
		m.turn(time.Unix(1, 0))
	}
	ready := 0
	for _, h := range m.held {
		_, err := sphinx.Unwrap(key.Private, &h.packet.Data)
		if err == nil && !h.packet.Blinding.Owed() {
			ready++
		}
	}
	if ready != lanes-3 {
		t.Errorf("%d packets are ready for the next hop, with %d lanes to spare", ready, lanes-3)
	}
}

// carried are Links that bring nothing, and note the first byte of each packet that they are given.
type carried [][]byte

func (*carried) Poll() bool { return false }

func (c *carried) Carry(to sphinx.NodeID, packets []*node.Packet) {
	batch := []byte{byte(to)}
	for _, p := range packets {
		batch = append(batch, p.Data[0])
	}
	*c = append(*c, batch)
}

func TestEachLinkGetsItsPacketsTogetherAndNoneForAnEndedGeneration(t *testing.T) {
	var links carried
	m := New(&node.Node{Counters: new(node.Counters)}, time.Second, Role{MaxTick: time.Second}, &links)
	v := viewOf(2, time.Second)
	m.SetView(v, directory.Node{})
	next := v.Nodes(1)
	ended := sphinx.Ref{Node: next[0].Node, Key: directory.KeyID(7, 0)}
	for i, to := range []sphinx.Ref{next[1], next[0], ended, next[1], next[0]} {
		m.Send(&node.Packet{To: to, Due: time.Unix(int64(i), 0), Data: sphinx.Packet{byte(10 + i)}})
	}
	m.RunTick(time.Unix(9, 0))
	if got := fmt.Sprint(links); got != "[[2 11 14] [3 10 13]]" {
		t.Errorf("the links were given %s", got)
	}
}

func TestFill(t *testing.T) {
	m := New(new(node.Node), time.Second, Role{Tags: 4000}, nil)
	if held, tags := m.Fill(); held != 0 || tags != 0 {
		t.Errorf("with no keys yet, its tables are %d%% and %d%% full", held, tags)
	}
	m.held = make(queue, limits.Held/2)
	m.unwrapper.tagRoom -= 3000
	if held, tags := m.Fill(); held != 50 || tags != 75 {
		t.Errorf("its tables are %d%% and %d%% full", held, tags)
	}
}
