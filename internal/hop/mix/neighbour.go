package mix

import (
	"context"
	"errors"
	"time"

	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/sphinx"
)

const (
	// maxWaiting is how many packets wait for a link that is being dialled, so
	// that a relay that has just entered the view loses none.
	maxWaiting = 32

	// redialPause is short, because the view soon drops a node that is really down.
	redialPause = 200 * time.Millisecond

	// maxLag is how long a link may bring packets faster than this node unwraps
	// them before it sheds that link's backlog. Old packets are worth less than new.
	maxLag = time.Second
)

// A neighbour that stops reading costs 256 packets, beyond the kernel's buffer.
var neighbourLimits = link.Limits{Frame: mixnet.PacketFrameSize, Backlog: 256 * mixnet.PacketFrameSize}

var errUnexpected = errors.New("unexpected frame")

// precedes reports whether a node of tier from may send to one of tier to.
func precedes(from, to int) bool {
	if from >= directory.GatewayTier {
		return to == 0
	}
	return min(to, directory.GatewayTier) == from+1
}

// An outlink is the link to one node of the next tier.
type outlink struct {
	m       *Mixer
	peer    directory.Node
	cancel  context.CancelFunc
	closed  chan struct{}  // tells the dialler to dial again
	conn    *link.Conn     // nil while down
	waiting []*node.Packet // for the end of the tick, or for the link
}

// connect keeps a link to every node of the next tier that the view lists, and
// hangs up on those that the roster no longer puts in the tier before.
func (m *Mixer) connect(ctx context.Context) {
	for key, c := range m.inlinks {
		if !m.admit(key) {
			c.Close()
		}
	}
	next := func(peer directory.Node) bool { return precedes(m.self.Tier, peer.Tier) && m.view.Listed(peer.ID) }
	for id, o := range m.outlinks {
		if peer, _ := m.view.Node(id); peer != o.peer || !next(peer) {
			o.close()
			delete(m.outlinks, id)
		}
	}
	for _, peer := range m.view.Roster() {
		if m.outlinks[peer.ID] == nil && next(peer) {
			ctx, cancel := context.WithCancel(ctx)
			o := &outlink{m: m, peer: peer, cancel: cancel, closed: make(chan struct{}, 1)}
			m.outlinks[peer.ID] = o
			m.workers.Go(func() { o.dial(ctx) })
		}
	}
}

// IsNext reports whether id is a listed node of the next tier.
func (m *Mixer) IsNext(id sphinx.NodeID) bool { return m.outlinks[id] != nil }

// dial runs on its own goroutine, so that a dead neighbour delays no other.
func (o *outlink) dial(ctx context.Context) {
	for {
		c, err := o.m.node.Endpoint.Dial(ctx, o.peer.Address, o.peer.Identity)
		if err == nil {
			c.SetLimits(neighbourLimits)
			err = o.m.poller.Add(c, o)
		}
		if err == nil {
			select {
			case <-o.closed:
			case <-ctx.Done():
				c.Close()
			}
		} else {
			o.m.node.Log.Debug("cannot reach a neighbour", "node", o.peer.ID, "error", err)
		}
		select {
		case <-time.After(redialPause):
		case <-ctx.Done():
			return
		}
	}
}

func (o *outlink) close() {
	o.cancel()
	o.m.node.Counters.Dropped[node.DropNeighbour].Add(int64(len(o.waiting)))
	o.waiting = nil
}

func (o *outlink) Opened(c *link.Conn) {
	o.conn = c
	o.m.linked.Add(1)
	o.flush()
}

func (o *outlink) Receive(link.Kind, []byte) error { return errUnexpected }

func (o *outlink) Closed(why error) {
	o.m.node.Log.Debug("lost a neighbour", "node", o.peer.ID, "error", why)
	o.conn = nil
	o.m.linked.Add(-1)
	o.closed <- struct{}{}
}

// forward takes over a packet whose hold is over.
func (m *Mixer) forward(p *node.Packet) {
	switch o := m.outlinks[p.To.Node]; {
	case o == nil:
		m.node.Counters.Drop(node.DropRoute)
	case o.conn == nil && len(o.waiting) >= maxWaiting:
		m.node.Counters.Drop(node.DropNeighbour)
	default:
		if len(o.waiting) == 0 {
			m.unflushed = append(m.unflushed, o)
		}
		o.waiting = append(o.waiting, p)
	}
}

// flush writes what is waiting, if the link is up. Links are encrypted for one after another, so
// that all borrow the same buffer, which is then in the cache. The view is consulted now, and not
// when a packet came, so that nothing reaches a generation that has ended.
func (o *outlink) flush() {
	if o.conn == nil {
		return
	}
	counters := o.m.node.Counters
	for _, p := range o.waiting {
		switch {
		case !o.m.view.Forwards(p.To):
			counters.Drop(node.DropRoute)
		case mixnet.QueuePacket(o.conn, p.To, &p.Data) != nil:
			counters.Drop(node.DropNeighbour)
		default:
			counters.Sent.Add(1)
		}
		packets.Put(p)
	}
	clear(o.waiting)
	o.waiting = o.waiting[:0]
	o.conn.Flush()
}

// An inlink is the link from one node of the tier before.
type inlink struct {
	m    *Mixer
	conn *link.Conn
}

// admitAny reports whether key may open a link of any kind. A node with no view has no
// roster, so it hears out anyone who gives a name. What they bring proves itself.
func (m *Mixer) admitAny(key link.Key) bool {
	v := m.agent.View()
	if v == nil {
		return m.takesGossip() && !m.actsAsSource(key)
	}
	_, onRoster := v.Lookup(key)
	return m.admit(key) || m.is(directory.GatewayTier) && onRoster
}

// admit reports whether key may open a link for packets. It may be called from any goroutine, once there is a view.
func (m *Mixer) admit(key link.Key) bool {
	if m.actsAsSource(key) {
		return m.role.Source != nil
	}
	v := m.agent.View()
	self, listed := v.Lookup(m.node.Endpoint.Identity.Key())
	peer, ok := v.Lookup(key)
	return listed && ok && precedes(peer.Tier, self.Tier)
}

// actsAsSource reports whether key is nobody's, or an authority's. An authority says who it is, so
// that its probes are served with the nodes' links, and no flood of strangers can delay them.
func (m *Mixer) actsAsSource(key link.Key) bool {
	return key == link.Key{} || m.Network().Authority(key) >= 0
}

func (m *Mixer) accept(ctx context.Context, c *link.Conn) {
	if c.Gossip() && m.takesGossip() {
		m.agent.Gossip(ctx, c)
		return
	}
	if c.Gossip() || m.agent.View() == nil || !m.admit(c.Peer()) {
		c.Close()
		return
	}
	var r link.Receiver = &inlink{m: m}
	c.SetLimits(neighbourLimits)
	if m.actsAsSource(c.Peer()) {
		r = m.role.Source()
	}
	if err := m.poller.Add(c, r); err != nil {
		m.node.Log.Debug("cannot take a link", "error", err)
	}
}

// Opened replaces the peer's last link, so that no node can hold many.
func (in *inlink) Opened(c *link.Conn) {
	if old := in.m.inlinks[c.Peer()]; old != nil {
		old.Close()
	}
	in.conn = c
	in.m.inlinks[c.Peer()] = c
}

func (in *inlink) Receive(kind link.Kind, body []byte) error {
	m := in.m
	counters := in.m.node.Counters
	switch behind := in.conn.Behind(); {
	case kind != mixnet.FramePacket || !ParsePacket(&m.scratch, body):
		counters.Drop(node.DropMalformed)
	case m.scratch.To.Node != m.self.ID:
		counters.Drop(node.DropRoute)
	case !behind.IsZero() && m.now.Sub(behind) > maxLag:
		counters.Drop(node.DropOverload)
	default:
		m.Receive(&m.scratch, 0)
	}
	return nil
}

func (in *inlink) Closed(why error) {
	if errors.Is(why, link.ErrOversized) {
		in.m.node.Counters.Drop(node.DropMalformed)
	}
	if in.m.inlinks[in.conn.Peer()] == in.conn {
		delete(in.m.inlinks, in.conn.Peer())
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
