package authority

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/hop/agent"
	"example.org/wick/internal/hop/limits"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/netfile"
	"example.org/wick/sphinx"
)

// A world is three authorities' cores and a model of the network that they
// judge, in simulated time. Its seed decides everything that happens.
type world struct {
	t       testing.TB
	rand    *rand.Rand
	now     time.Time
	events  events
	network *directory.Network
	roster  netfile.Roster

	authorities []*simAuthority
	nodes       []*simNode
	tiers       [directory.IntakeTier + 1][]*simNode
	observer    *directory.Follower // what every node and source believes
	view        *directory.View
	books       [3]*agent.Book

	drops       func(*probe) bool // if set, the probes that hostile nodes drop
	departures  map[*simNode]int  // from the working nodes
	accusations int               // one authority's charges of silence
	changes     int
	lossChanges int
	probes      int
}

type simAuthority struct {
	*core
	identity *link.Identity
	away     bool                    // paused or cut off
	lie      func([]directory.Entry) // if set, it signs what this makes of its opinion
	charged  map[*subject]bool
}

type simNode struct {
	directory.Node
	identity   *link.Identity
	descriptor *directory.Descriptor
	loss       float64
	delay      time.Duration
	stopped    bool // crashed or paused
	silent     bool
}

var simKey = sphinx.GenerateKey().Public().Bytes()

// newWorld returns a network with the scenarios' delays and 10% loss at each hop.
func newWorld(t testing.TB, seed uint64, relays, gateways int) *world {
	w := &world{
		t: t, rand: rand.New(rand.NewPCG(seed, 0)), now: time.Date(2027, 1, 1, 0, 59, 0, 0, time.UTC),
		network:    &directory.Network{Hold: 450 * time.Millisecond, KeyLifetime: time.Hour},
		departures: make(map[*simNode]int),
	}
	for i := range 3 {
		a := &simAuthority{identity: link.IdentityFromSeed([32]byte{0xff, byte(i)})}
		w.authorities = append(w.authorities, a)
		w.network.Authorities = append(w.network.Authorities, directory.Peer{Identity: a.identity.Key()})
	}
	for tier, count := range []int{relays, relays, relays, gateways, 1} {
		for range count {
			n := &simNode{identity: link.IdentityFromSeed([32]byte{byte(len(w.nodes))}), loss: 0.1}
			n.Node = directory.Node{ID: sphinx.NodeID(len(w.nodes)), Tier: tier, Identity: n.identity.Key()}
			w.nodes = append(w.nodes, n)
			w.tiers[tier] = append(w.tiers[tier], n)
			w.roster.Nodes = append(w.roster.Nodes, n.Node)
		}
	}
	w.observer = directory.NewFollower(w.network)
	for _, a := range w.authorities {
		w.boot(a)
		w.advance(a)
	}
	for _, n := range w.nodes {
		n.stopped = true
		w.after(w.within(limits.HeartbeatEvery), func() { w.start(n); w.beat(n) })
	}
	w.until("the network is up", 2*time.Second, func() bool { return w.working(w.nodes) == len(w.nodes) })
	return w
}

func (w *world) within(d time.Duration) time.Duration { return time.Duration(w.rand.Int64N(int64(d))) }

// boot gives an authority an empty memory, and has the nodes find it.
func (w *world) boot(a *simAuthority) {
	a.core = newCore(w.network, &w.roster, a.identity, [32]byte{byte(w.rand.Uint32()), byte(w.rand.Uint32())})
	a.charged = make(map[*subject]bool)
	w.rejoin(a)
}

func (w *world) rejoin(a *simAuthority) {
	a.away = false
	for _, n := range w.nodes {
		w.after(w.within(400*time.Millisecond), func() {
			if n.stopped || n.descriptor == nil {
				return
			}
			for _, b := range w.books {
				if b != nil && n.Tier == directory.GatewayTier {
					a.remind(w.now, b.Bulletin())
				}
			}
			a.publish(w.now, n.descriptor)
		})
	}
}

func (w *world) each(do func(*simAuthority)) {
	for _, a := range w.authorities {
		if !a.away {
			do(a)
		}
	}
}

func (w *world) describe(n *simNode, g directory.Generation, key [32]byte) *directory.Descriptor {
	d := &directory.Descriptor{Made: w.now, Generation: g, First: w.network.Epoch(w.now), Keys: slices.Repeat([][32]byte{key}, 30)}
	d.Sign(w.network, n.identity)
	return d
}

// start gives a node a new generation.
func (w *world) start(n *simNode) {
	var g directory.Generation
	if n.descriptor != nil {
		g = n.descriptor.Generation + 1
	}
	n.stopped = false
	n.descriptor = w.describe(n, g, simKey)
	w.each(func(a *simAuthority) { a.publish(w.now, n.descriptor) })
}

func (w *world) beat(n *simNode) {
	w.after(limits.HeartbeatEvery, func() { w.beat(n) })
	if n.stopped {
		return
	}
	w.each(func(a *simAuthority) {
		if a.byKey[n.Identity].descriptor != nil {
			a.heartbeat(w.now, n.Identity)
		}
	})
	if w.view != nil {
		if e := w.view.Entry(n.ID); e.Status == directory.Ended && e.Generation == n.descriptor.Generation {
			w.start(n)
		}
	}
}

func (w *world) kill(nodes ...*simNode) {
	for _, n := range nodes {
		n.stopped = true
		w.each(func(a *simAuthority) { a.hangUp(w.now, n.Identity) })
	}
}

func silence(nodes []*simNode, on bool) {
	for _, n := range nodes {
		n.silent = on
	}
}

func pause(nodes []*simNode, on bool) {
	for _, n := range nodes {
		n.stopped = on
	}
}

func (w *world) advance(a *simAuthority) {
	w.after(min(time.Duration(w.rand.ExpFloat64()*float64(meanPause)), maxPause), func() { w.advance(a) })
	if a.away {
		return
	}
	book, probes := a.advance(w.now)
	for _, p := range probes {
		w.probes++
		if w.drops == nil || !w.drops(p) {
			w.travel(a.core, p, 0)
		}
	}
	for _, s := range a.subjects {
		if s.charge > 0 && !a.charged[s] {
			w.accusations++
		}
		if (s.charge > 0) != a.charged[s] {
			a.charged[s] = s.charge > 0
		}
	}
	if book == nil {
		return
	}
	if a.lie != nil {
		entries := slices.Clone(a.said)
		a.lie(entries)
		book = agent.Sign(w.network, a.identity, w.now, directory.Survey{Loss: 90, Outage: true}, entries, a.descriptors)
	}
	w.books[slices.Index(w.authorities, a)] = book
	w.after(time.Millisecond, func() {
		w.each(func(other *simAuthority) { other.hear(w.now, book) })
		if w.observer.Add(w.now, book.Bulletin()) {
			w.observe(w.observer.View())
		}
	})
}

func (w *world) observe(v *directory.View) {
	if old := w.view; old != nil {
		for _, n := range w.nodes {
			was := old.Entry(n.ID)
			is := v.Entry(n.ID)
			if was.Status == directory.Working && (is.Status != was.Status || is.Generation != was.Generation) {
				w.departures[n]++
			}
		}
		if old.Digest() != v.Digest() {
			w.changes++
		}
		if old.Loss() != v.Loss() {
			w.lossChanges++
		}
	}
	w.view = v
}

// travel takes a probe over its next link: to the gateway, three relays, the
// gateway again, and home.
func (w *world) travel(c *core, p *probe, link int) {
	w.after(20*time.Millisecond+w.within(20*time.Millisecond), func() {
		if link == tiers+1 {
			w.each(func(a *simAuthority) {
				if a.core == c {
					c.detector.back(w.now, p)
				}
			})
			return
		}
		hop := p.path[(link+tiers-1)%tiers]
		n := w.nodes[hop.Ref.Node]
		if !n.stopped && !n.silent && w.view != nil && w.view.Forwards(hop.Ref) && w.rand.Float64() >= n.loss {
			w.after(hop.Hold+n.delay, func() { w.travel(c, p, link+1) })
		}
	})
}

func (w *world) working(nodes []*simNode) (count int) {
	for _, n := range nodes {
		if w.view != nil && w.view.Entry(n.ID).Status == directory.Working {
			count++
		}
	}
	return count
}

func (w *world) run(d time.Duration) {
	end := w.now.Add(d)
	for w.events[0].at.Before(end) {
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.do()
	}
	w.now = end
}

// until runs the world until done, and returns how long that took.
func (w *world) until(what string, limit time.Duration, done func() bool) time.Duration {
	w.t.Helper()
	start := w.now
	for !done() {
		if w.now.Sub(start) > limit {
			w.t.Fatalf("not within %v: %s", limit, what)
		}
		w.run(20 * time.Millisecond)
	}
	return w.now.Sub(start)
}

func (w *world) untilOut(limit time.Duration, nodes ...*simNode) time.Duration {
	w.t.Helper()
	return w.until("the faulty nodes are out", limit, func() bool { return w.working(nodes) == 0 })
}

func (w *world) untilIn(limit time.Duration, nodes ...*simNode) time.Duration {
	w.t.Helper()
	return w.until("the nodes are back", limit, func() bool { return w.working(nodes) == len(nodes) })
}

// onlyDeparted fails the test if any other node has ever left the view.
func (w *world) onlyDeparted(faulty ...*simNode) {
	w.t.Helper()
	for _, n := range w.nodes {
		if w.departures[n] > 0 && !slices.Contains(faulty, n) {
			w.t.Errorf("healthy node %d of tier %d left the view", n.ID, n.Tier)
		}
	}
}

type event struct {
	at time.Time
	do func()
}

type events []event

func (e events) Len() int           { return len(e) }
func (e events) Less(i, j int) bool { return e[i].at.Before(e[j].at) }
func (e events) Swap(i, j int)      { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)        { *e = append(*e, x.(event)) }

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

func (w *world) after(d time.Duration, do func()) { heap.Push(&w.events, event{w.now.Add(d), do}) }

// eachSeed runs a story in worlds that have been up for a while.
func eachSeed(t *testing.T, relays, gateways int, story func(*testing.T, *world)) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed, relays, gateways)
			w.run(10 * time.Second)
			story(t, w)
		})
	}
}
