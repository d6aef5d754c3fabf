// Package mix owns what every Sphinx hop does to a packet, be it a relay, a gateway or an intake node.
// It has no clock or socket: package station brings it packets, keys and views, once a tick.
//
//	In hook → unwrap in batches → refuse replays → the Role → Out hook → hold → blind → check the view
//
// It promises that no packet passes twice under one key, that holds keep the distribution that senders
// chose, that nothing leaves for a generation that has ended, and that every drop is counted.
package mix

import (
	"cmp"
	"slices"
	"time"

	"example.org/wick/internal/hop/keyring"
	"example.org/wick/internal/hop/limits"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/directory"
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

// A Role is what sets one kind of hop apart. Its functions must not block.
type Role struct {
	// MaxTick bounds the delay that the loop adds where no hold hides it.
	MaxTick time.Duration
	// Unwrapped is given every good packet but cover. It may change p.
	Unwrapped func(p *node.Packet, r *sphinx.Result)

	// The rest are optional.
	Tags    int                 // the most replay tags to keep, if not limits.Tags
	Keyless node.Sink           // a packet for a key that this node does not have
	Deliver node.Sink           // a final packet that is due
	Tick    func(now time.Time) // once a tick
}

// Links are a Mixer's way in and out.
type Links interface {
	// Poll calls Receive for the packets that have come, and reports whether it has left some unread.
	Poll() (more bool)
	// Carry is given all of one tick's packets for one node, in the order of their times. It may not keep them.
	Carry(to sphinx.NodeID, packets []*node.Packet)
}

// A Mixer is one hop's packets. Only one goroutine may use it, but for Full.
type Mixer struct {
	counters *node.Counters
	role     Role
	links    Links
	tick     time.Duration

	view      *directory.View
	self      directory.Node
	now       time.Time
	arrived   time.Time // the best guess for what this tick reads
	in, out   node.Sink
	unwrapper unwrapper
	held      queue
	due       []*node.Packet
	leaving   []*node.Packet
}

// New returns the Mixer for a network with that mean hold. It needs a view before its first tick.
func New(n *node.Node, hold time.Duration, role Role, links Links) *Mixer {
	m := &Mixer{counters: n.Counters, role: role, links: links, tick: min(max(hold/ticksPerHold, minTick), role.MaxTick)}
	m.unwrapper = unwrapper{counters: n.Counters, next: role.Unwrapped, keyless: role.Keyless, maxTags: cmp.Or(role.Tags, limits.Tags)}
	m.unwrapper.setKeys(nil)
	m.in = n.Hooks.Inbound(m.route)
	m.out = n.Hooks.Outbound(m.Hold)
	return m
}

// SetKeys replaces the keys that it accepts packets for.
func (m *Mixer) SetKeys(keys []keyring.Key) { m.unwrapper.setKeys(keys) }

// SetView gives it a view, and this node's line of the roster.
func (m *Mixer) SetView(v *directory.View, self directory.Node) {
	m.view = v
	m.self = self
}

// Full reports whether a packet has found no room for its replay tag since the keys last changed.
func (m *Mixer) Full() bool { return m.unwrapper.full.Load() }

// Fill returns how full the hold queue and the replay tags are, in percent.
func (m *Mixer) Fill() (held, tags int) {
	return 100 * len(m.held) / limits.Held, (m.unwrapper.maxTags - m.unwrapper.tagRoom) / (m.unwrapper.maxTags / 100)
}

// Tick returns the time between two ticks.
func (m *Mixer) Tick() time.Duration { return m.tick }

// Self returns this node's line of the roster.
func (m *Mixer) Self() directory.Node { return m.self }

// RunTick does the work of one tick, and reports whether the next should follow at once. A packet is taken to
// have come midway since the last tick, and leaves at the tick nearest to its time, so neither rounding biases holds.
func (m *Mixer) RunTick(now time.Time) (more bool) {
	elapsed := now.Sub(cmp.Or(m.now, now))
	m.now = now
	m.arrived = now.Add(-elapsed / 2)
	more = m.links.Poll()
	by := now.Add(min(elapsed, m.tick) / 2)
	m.turn(by)
	if m.role.Tick != nil {
		m.role.Tick(now)
	}
	m.turn(by) // for packets that came and fell due within this tick
	m.depart()
	m.counters.Held.Store(int64(len(m.held)))
	return more
}

// Flush lets the packets that are due leave between two ticks.
func (m *Mixer) Flush(now time.Time) {
	m.turn(now)
	m.depart()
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
		switch {
		case p.Final:
			m.role.Deliver(p)
			packets.Put(p)
		case m.view.Forwards(p.To): // now, and not when it came
			m.leaving = append(m.leaving, p)
		default:
			m.counters.Drop(node.DropRoute)
			packets.Put(p)
		}
	}
	clear(m.due)
}

// depart hands the packets to their links, one link after another, so that each has one write.
func (m *Mixer) depart() {
	slices.SortStableFunc(m.leaving, func(a, b *node.Packet) int { return cmp.Compare(a.To.Node, b.To.Node) })
	first := 0
	for i, p := range m.leaving {
		if i+1 == len(m.leaving) || m.leaving[i+1].To.Node != p.To.Node {
			m.links.Carry(p.To.Node, m.leaving[first:i+1])
			first = i + 1
		}
	}
	for _, p := range m.leaving {
		packets.Put(p)
	}
	clear(m.leaving)
	m.leaving = m.leaving[:0]
}

// Receive takes in a packet that has just been read from a link, as if it had come after delay.
func (m *Mixer) Receive(p *node.Packet, delay time.Duration) {
	m.counters.Received.Add(1)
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
		m.counters.Drop(node.DropRoute)
	case r.Hold > mixnet.MaxHold(m.view.Hold()):
		m.counters.Drop(node.DropHold)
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
		m.counters.Drop(node.DropOverload)
	}
}

// ParsePacket reads a packet's frame into p, and reports whether it is one.
func ParsePacket(p *node.Packet, body []byte) bool {
	to, data, ok := mixnet.ParsePacket(body)
	if !ok {
		return false
	}
	p.To = to
	p.Final = false
	p.Mailbox = sphinx.Mailbox{}
	p.Label = sphinx.Label{}
	p.Data = *data
	return true
}
