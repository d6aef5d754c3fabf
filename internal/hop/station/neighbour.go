package station

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/hop/limits"
	"example.org/wick/internal/hop/mix"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/hop/poller"
	"example.org/wick/internal/hop/watermark"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/sphinx"
)

const (
	// maxWaiting is how many packets wait for a link that is being dialled, so
	// that a relay that has just entered the view loses none.
	maxWaiting = 32
	// maxWait covers a handshake with a gateway to which all its sources have just turned. Packets that
	// have waited longer were sent into a partition, and their senders have long since sent others.
	maxWait = 5 * time.Second

	// redialPause is short, because the view soon drops a node that is really down.
	redialPause = 200 * time.Millisecond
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
	station *Station
	peer    directory.Node
	cancel  context.CancelFunc
	closed  chan struct{}  // tells the dialler to dial again
	conn    *link.Conn     // nil while down
	marked  bool           // it carries watermarks
	waiting []*node.Packet // for the link to come up
	since   time.Time      // when the first of those came
}

// connect keeps a link to every node of the next tier that the view lists, and
// hangs up on those that the roster no longer puts in the tier before.
func (s *Station) connect(ctx context.Context) {
	for key, c := range s.inlinks {
		if !s.admit(key) {
			c.Close()
		}
	}
	next := func(peer directory.Node) bool { return precedes(s.Self().Tier, peer.Tier) && s.view.Listed(peer.ID) }
	for id, o := range s.outlinks {
		if peer, _ := s.view.Node(id); peer != o.peer || !next(peer) {
			o.close()
			delete(s.outlinks, id)
		}
	}
	for _, peer := range s.view.Roster() {
		if s.outlinks[peer.ID] == nil && next(peer) {
			ctx, cancel := context.WithCancel(ctx)
			o := &outlink{station: s, peer: peer, cancel: cancel, closed: make(chan struct{}, 1)}
			s.outlinks[peer.ID] = o
			s.workers.Go(func() { o.dial(ctx) })
		}
	}
}

// IsNext reports whether id is a listed node of the next tier.
func (s *Station) IsNext(id sphinx.NodeID) bool { return s.outlinks[id] != nil }

// dial runs on its own goroutine, so that a dead neighbour delays no other.
func (o *outlink) dial(ctx context.Context) {
	endpoint := o.station.agent.Endpoint()
	endpoint.Watermarks = o.station.role.Watermarks != nil
	for ; ctx.Err() == nil; when.Sleep(ctx, redialPause) {
		c, err := endpoint.Dial(ctx, o.peer.Address, o.peer.Identity)
		if err == nil {
			setUp(c, o.peer.Tier == directory.IntakeTier)
			err = o.station.poller.Add(c, o)
		}
		if err == nil {
			select {
			case <-o.closed:
			case <-ctx.Done():
				c.Close()
			}
		} else {
			o.station.node.Log.Debug("cannot reach a neighbour", "node", o.peer.ID, "error", err)
		}
	}
}

// setUp prepares either end of a link. No probe of the authorities' takes one to an intake node, so that is watched.
func setUp(c *link.Conn, toIntake bool) {
	c.SetLimits(neighbourLimits)
	if toIntake {
		c.Watch()
	}
}

func (o *outlink) close() {
	o.cancel()
	o.dropWaiting()
}

// dropStale drops the waiting packets if the link has been down for too long.
func (o *outlink) dropStale() {
	if len(o.waiting) == 0 || time.Since(o.since) > maxWait {
		o.dropWaiting()
		o.since = time.Now()
	}
}

func (o *outlink) dropWaiting() {
	o.station.node.Counters.Dropped[node.DropNeighbour].Add(int64(len(o.waiting)))
	o.waiting = nil
}

func (o *outlink) Opened(c *link.Conn) {
	o.conn = c
	o.station.linked.Add(1)
	o.awaitRecord()
	o.sendWaiting()
}

func (o *outlink) sendWaiting() {
	if len(o.waiting) == 0 || !o.ready() {
		return
	}
	o.dropStale()
	current := slices.DeleteFunc(o.waiting, func(p *node.Packet) bool { return !o.station.view.Forwards(p.To) })
	o.station.node.Counters.Dropped[node.DropRoute].Add(int64(len(o.waiting) - len(current)))
	o.send(current)
	o.waiting = nil
}

func (o *outlink) Closed(why error) {
	o.station.node.Log.Debug("lost a neighbour", "node", o.peer.ID, "error", why)
	o.conn = nil
	o.station.linked.Add(-1)
	o.closed <- struct{}{}
}

// Carry is for the Mixer.
func (s *Station) Carry(to sphinx.NodeID, packets []*node.Packet) {
	o := s.outlinks[to]
	switch {
	case o == nil:
		s.node.Counters.Dropped[node.DropRoute].Add(int64(len(packets)))
	case !o.ready():
		o.wait(packets)
	default:
		o.sendWaiting()
		o.send(packets)
	}
}

func (o *outlink) wait(packets []*node.Packet) {
	o.dropStale()
	for _, p := range packets {
		if len(o.waiting) == maxWaiting {
			o.station.node.Counters.Drop(node.DropNeighbour)
		} else {
			o.waiting = append(o.waiting, new(*p))
		}
	}
}

func (o *outlink) send(packets []*node.Packet) {
	unmarked := o.queueMark() != nil
	for _, p := range packets {
		if unmarked || mixnet.QueuePacket(o.conn, p.To, &p.Data) != nil {
			o.station.node.Counters.Drop(node.DropNeighbour)
		} else {
			o.station.node.Counters.Sent.Add(1)
		}
	}
	o.conn.Flush()
}

// An inlink is the link from one node of the tier before.
type inlink struct {
	station *Station
	conn    *link.Conn
	memory  *watermark.Memory // nil unless that is an intake node
	marked  bool              // it carries watermarks
}

// admitAny reports whether key may open a link of any kind. A node with no view has no
// roster, so it hears out anyone who gives a name. What they bring proves itself.
// So does the first layer, where an intake node learns that it has left the roster.
func (s *Station) admitAny(key link.Key) bool {
	v := s.agent.View()
	if v == nil || s.inFirstLayer() {
		return s.takesGossip() && !s.actsAsSource(key)
	}
	_, onRoster := v.Lookup(key)
	return s.admit(key) || s.is(directory.GatewayTier) && onRoster
}

// admit reports whether key may open a link for packets. It may be called from any goroutine, once there is a view.
func (s *Station) admit(key link.Key) bool {
	if s.actsAsSource(key) {
		return s.role.Source != nil
	}
	v := s.agent.View()
	self, listed := v.Lookup(s.node.Endpoint.Identity.Key())
	peer, ok := v.Lookup(key)
	return listed && ok && precedes(peer.Tier, self.Tier)
}

// actsAsSource reports whether key is nobody's, or an authority's. An authority says who it is, so
// that its probes are served with the nodes' links, and no flood of strangers can delay them.
func (s *Station) actsAsSource(key link.Key) bool {
	return key == link.Key{} || s.Network().Authority(key) >= 0
}

func (s *Station) accept(ctx context.Context, c *link.Conn) {
	if c.Gossip() && s.takesGossip() {
		s.agent.Gossip(ctx, c)
		return
	}
	if c.Gossip() || s.agent.View() == nil || !s.admit(c.Peer()) {
		c.Close()
		return
	}
	var r poller.Receiver = &inlink{station: s}
	setUp(c, s.is(directory.IntakeTier))
	if s.actsAsSource(c.Peer()) {
		r = s.role.Source()
	}
	if err := s.poller.Add(c, r); err != nil {
		s.node.Log.Debug("cannot take a link", "error", err)
	}
}

// Opened replaces the peer's last link, so that no node can hold many.
func (in *inlink) Opened(c *link.Conn) {
	if old := in.station.inlinks[c.Peer()]; old != nil {
		old.Close()
	}
	in.conn = c
	in.handBackMarks()
	in.station.inlinks[c.Peer()] = c
	in.station.reached.Store(int64(len(in.station.inlinks)))
}

func (in *inlink) Receive(kind link.Kind, body []byte) error {
	if in.witness(kind, body) {
		return nil
	}
	s := in.station
	counters := s.node.Counters
	switch behind := s.poller.Behind(); {
	case kind != mixnet.FramePacket || !mix.ParsePacket(&s.scratch, body):
		counters.Drop(node.DropMalformed)
	case s.scratch.To.Node != s.Self().ID:
		counters.Drop(node.DropRoute)
	case !behind.IsZero() && time.Since(behind) > limits.Lag:
		counters.Drop(node.DropOverload)
	default:
		s.Receive(&s.scratch, 0)
	}
	return nil
}

func (in *inlink) Closed(why error) {
	if errors.Is(why, link.ErrOversized) {
		in.station.node.Counters.Drop(node.DropMalformed)
	}
	if in.station.inlinks[in.conn.Peer()] == in.conn {
		delete(in.station.inlinks, in.conn.Peer())
		in.station.reached.Store(int64(len(in.station.inlinks)))
	}
}
