// Package mix owns what every Sphinx hop does, be it a relay, a gateway or an
// intake node: its links, its replay tags and its hold queue.
//
// One goroutine does all of it, once a tick:
//
//	poll the links → In hook → unwrap in batches → refuse replays → the Role
//	→ Out hook → hold queue → blind → check the view → one write for each link
//
// It promises that no packet passes twice under one key, that holds keep the
// distribution that senders chose, that every queue is bounded and every drop
// counted, and that no neighbour can make the loop wait.
package mix

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/charter"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/sphinx"
)

const (
	// ticksPerHold makes a tick small beside a hold, yet long enough to share one
	// wake-up among several packets. journal/relay-loop.md has the measurements.
	ticksPerHold = 8

	// minTick is what timers can keep.
	minTick = time.Millisecond
)

// A Role is what sets one kind of hop apart. Its functions are called on the
// mixer's goroutine, unless they say otherwise, and must not block.
type Role struct {
	Name  string
	Tiers []int // where the roster may put this node

	// MaxTick bounds the delay that the loop adds where no hold hides it.
	MaxTick time.Duration

	// Unwrapped is given every good packet but cover. It may change p.
	Unwrapped func(p *node.Packet, r *sphinx.Result)

	// The rest are optional.
	Keyless   node.Sink                // a packet for a key that this node does not have
	Deliver   node.Sink                // a final packet that is due
	Tick      func(now time.Time)      // once a tick
	Source    func() link.Receiver     // a source, or an authority with probes, has connected; any goroutine
	Charter   *charter.Charter         // an intake node's
	OnView    func(*directory.View)    // any goroutine
	OnEdition func(*directory.Edition) // any goroutine
	Unfit     func() bool              // to stay out of the view; any goroutine
	Report    func() directory.Report  // for each heartbeat; any goroutine
}

// A Mixer is one hop. Only Run, View, Clock, Network and Linked may be called from outside its Role.
type Mixer struct {
	node    *node.Node
	role    Role
	tick    time.Duration
	agent   *directory.Agent
	poller  *link.Poller
	workers sync.WaitGroup
	linked  atomic.Int64 // outlinks that are up
	newKeys atomic.Pointer[[]directory.MixKey]

	view      *directory.View // nil until the roster is known
	self      directory.Node
	now       time.Time
	arrived   time.Time // the best guess for what this tick reads
	in, out   node.Sink
	scratch   node.Packet
	unwrapper unwrapper
	held      queue
	due       []*node.Packet
	inlinks   map[link.Key]*link.Conn
	outlinks  map[sphinx.NodeID]*outlink
	unflushed []*outlink
}

// New returns a hop that has not started.
func New(n *node.Node, role Role) (*Mixer, error) {
	network, err := directory.LoadNetwork(n.Config.Network)
	if err != nil {
		return nil, err
	}
	if n.Config.Web != nil && role.Source == nil {
		return nil, fmt.Errorf("only a gateway speaks WebSocket: remove [web] from this %s's file", role.Name)
	}
	tick := max(network.Hold/ticksPerHold, minTick)
	m := &Mixer{
		node:      n,
		role:      role,
		tick:      min(tick, role.MaxTick),
		unwrapper: unwrapper{counters: n.Counters, next: role.Unwrapped, keyless: role.Keyless},
		inlinks:   make(map[link.Key]*link.Conn),
		outlinks:  make(map[sphinx.NodeID]*outlink),
	}
	m.in = n.Hooks.Inbound(m.route)
	m.out = n.Hooks.Outbound(m.Hold)
	m.agent = directory.NewAgent(directory.AgentConfig{
		Network:   network,
		Endpoint:  n.Endpoint,
		Log:       n.Log,
		Intake:    m.is(directory.IntakeTier),
		OnKeys:    func(keys []directory.MixKey) { keys = slices.Clone(keys); m.newKeys.Store(&keys) },
		OnView:    role.OnView,
		OnNetwork: n.KeepNetwork,
		OnEdition: role.OnEdition,
		Unfit:     m.unfit,
		Report:    role.Report,
		Charter:   role.Charter,
	})
	n.ShowClock(m.Clock())
	return m, nil
}

// Announce is [directory.Agent.Announce].
func (m *Mixer) Announce(ctx context.Context) { m.agent.Announce(ctx) }

// unfit takes a node with no room for replay tags out of the view. That ends its generation, and
// it comes back with new keys. No probe would do this for an intake node.
func (m *Mixer) unfit() bool {
	return m.unwrapper.full.Load() || m.role.Unfit != nil && m.role.Unfit()
}

func (m *Mixer) is(tier int) bool { return slices.Contains(m.role.Tiers, tier) }

// takesGossip reports whether other nodes dial this one for the directory, when the authorities are away.
func (m *Mixer) takesGossip() bool { return m.is(directory.GatewayTier) || m.is(directory.IntakeTier) }

// View returns the newest view, or nil before the first.
func (m *Mixer) View() *directory.View { return m.agent.View() }

// Clock returns the network's clock.
func (m *Mixer) Clock() *directory.Clock { return m.agent.Clock() }

// Network returns what the network file says, and any replacements since.
func (m *Mixer) Network() *directory.Network { return m.agent.Network() }

// Linked returns the number of nodes of the next tier to which a link is up.
func (m *Mixer) Linked() int { return int(m.linked.Load()) }

// Tick returns the time between two ticks.
func (m *Mixer) Tick() time.Duration { return m.tick }

// Self returns this node's line of the roster.
func (m *Mixer) Self() directory.Node { return m.self }

// Run serves until ctx ends. Packets still held are then lost, as on any crash.
func (m *Mixer) Run(ctx context.Context) (err error) {
	m.poller, err = link.NewPoller()
	if err != nil {
		return err
	}
	defer m.poller.Close()
	ticker, err := link.NewTicker(m.tick)
	if err != nil {
		return err
	}
	defer ticker.Close()
	ln, err := m.node.Endpoint.Listen(m.node.Config.Listen)
	if err != nil {
		return err
	}
	defer ln.Close()
	web, err := m.node.ListenWeb()
	if err != nil {
		return err
	}
	if web != nil {
		defer web.Close()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer m.workers.Wait()
	defer cancel()
	m.workers.Go(func() { m.agent.Run(ctx) })
	m.node.Log.Info("started", "role", m.role.Name, "listen", ln.Addr().String(), "identity", m.node.Endpoint.Identity.Key())
	defer m.node.Log.Info("stopped", "role", m.role.Name)

	// Until there is a view nothing reads the links, so those who dial wait in the kernel's queue.
	// But if the authorities are away, other nodes may have to bring this one its first view.
	serve := sync.OnceFunc(func() {
		m.workers.Go(func() {
			m.node.Endpoint.ServeWithWeb(ctx, ln, web, m.admitAny, func(c *link.Conn) { m.accept(ctx, c) })
		})
	})
	for ; m.view == nil && ctx.Err() == nil; ticker.Wait() {
		if err := m.follow(ctx); err != nil {
			return err
		}
		if m.takesGossip() && m.agent.Outage() {
			serve()
		}
	}
	serve()

	m.now = time.Now()
	for ctx.Err() == nil {
		if err := m.follow(ctx); err != nil {
			return err
		}
		if more := m.runTick(time.Now()); !more {
			ticker.Wait()
		}
	}
	return nil
}

// follow takes up what the agent has learned since the last tick.
func (m *Mixer) follow(ctx context.Context) error {
	v := m.agent.View()
	if keys := m.newKeys.Swap(nil); keys != nil {
		m.unwrapper.setKeys(*keys)
	}
	if v == m.view || v == nil {
		return nil
	}
	self, ok := v.Lookup(m.node.Endpoint.Identity.Key())
	if !ok {
		return nil // the authorities refuse its links, and the agent warns of that
	}
	if !slices.Contains(m.role.Tiers, self.Tier) {
		return fmt.Errorf("the roster does not list this identity as a %s; check which key the file names", m.role.Name)
	}
	m.view = v
	m.self = self
	m.connect(ctx)
	if shown := m.node.Hooks.View; shown != nil {
		shown(v)
	}
	return nil
}

// runTick does the work of one tick. A packet is taken to have come midway since the last tick,
// and leaves at the tick nearest to its time, so neither rounding biases holds.
func (m *Mixer) runTick(now time.Time) (more bool) {
	elapsed := now.Sub(m.now)
	m.now = now
	m.arrived = now.Add(-elapsed / 2)
	more = m.poller.Poll()
	by := now.Add(min(elapsed, m.tick) / 2)
	m.turn(by)
	if m.role.Tick != nil {
		m.role.Tick(now)
	}
	m.turn(by) // for packets that came and fell due within this tick
	for _, o := range m.unflushed {
		o.flush()
	}
	m.unflushed = m.unflushed[:0]
	m.node.Counters.Held.Store(int64(len(m.held)))
	return more
}

// turn unwraps the packets that have come and lets those that are due leave,
// together, so that their curve arithmetic shares one batch. Lanes that would
// be idle blind held packets ahead of their time.
func (m *Mixer) turn(by time.Time) {
	m.due = m.held.takeDue(m.due[:0], by)
	for _, p := range m.due {
		m.unwrapper.blind(p)
	}
	for _, h := range m.held.newest(2 * lanes) {
		if m.unwrapper.hasIdleLanes() {
			m.unwrapper.blind(h.packet)
		}
	}
	m.unwrapper.flush()
	for _, p := range m.due {
		if p.Final {
			m.role.Deliver(p)
			packets.Put(p)
		} else {
			m.forward(p)
		}
	}
	clear(m.due)
}

// Receive takes in a packet that has just been read from a link, as if it had come after delay.
func (m *Mixer) Receive(p *node.Packet, delay time.Duration) {
	m.node.Counters.Received.Add(1)
	p.Arrived = m.arrived.Add(delay)
	p.Due = time.Time{}
	m.in(p)
}

// route unwraps what is addressed to this node. The rest is from a gateway's
// sources, and passes as it is.
func (m *Mixer) route(p *node.Packet) {
	if p.To.Node == m.self.ID {
		m.unwrapper.add(p)
		return
	}
	onward := clone(p)
	onward.Due = p.Arrived
	m.out(onward)
	packets.Put(onward)
}

// Forward holds an unwrapped packet as its sender asked, and sends it on.
func (m *Mixer) Forward(p *node.Packet, r *sphinx.Result) {
	switch {
	case r.Kind != sphinx.KindForward:
		m.node.Counters.Drop(node.DropRoute)
	case r.Hold > mixnet.MaxHold(m.view.Hold()):
		m.node.Counters.Drop(node.DropHold)
	default:
		p.To = r.Next
		p.Due = p.Arrived.Add(r.Hold)
		p.Blinding = r.Blinding
		m.out(p)
	}
}

// Send holds p until p.Due. It then goes to p.To, or if final to Role.Deliver.
func (m *Mixer) Send(p *node.Packet) { m.out(p) }

// Hold is Send without the Out hook, for a packet that is to stay in this node.
func (m *Mixer) Hold(p *node.Packet) {
	if !m.held.add(p) {
		m.node.Counters.Drop(node.DropOverload)
	}
}
