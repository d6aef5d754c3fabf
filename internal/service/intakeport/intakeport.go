// Package intakeport owns an intake node's attachment to the network, as package
// port owns a source's. It promises that sending never blocks.
package intakeport

import (
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"example.org/wick/internal/hop/agent"
	"example.org/wick/internal/hop/mix"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/hop/station"
	"example.org/wick/internal/hop/watermark"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/sphinx"
)

const (
	// serverTick adds half of itself to a packet's way, on average. A busy node has pace.go instead.
	serverTick = 14 * time.Millisecond

	// maxOutbox is the replies that may wait for the next tick: 40 MiB, and far
	// more than one commit of the intake releases.
	maxOutbox = 8192
)

var (
	errOverload   = errors.New("too many replies are waiting to be sent")
	errIncomplete = errors.New("a relay of the first layer has passed replies with no watermark, as during an upgrade")
)

// sparePackets are reused, since replies would otherwise be the largest part of an intake's own garbage.
var sparePackets = sync.Pool{New: func() any { return new(sphinx.Packet) }}

// A Server is an intake node's attachment: the last hop of sources' packets,
// and the start of replies.
type Server struct {
	*station.Station
	identity link.Key
	counters *node.Counters
	read     func([]byte) // a hook

	// OnLoop and OnProbe, which are to be set before the Server runs, are told of each that comes back. They may not block.
	OnLoop      func(number uint32)
	OnProbe     func()
	loop, probe [16]byte // what those say, and nobody else can

	// Watermark, which is to be set likewise, returns what [station.Watermarks.Mark] does. It may not block.
	Watermark func() (watermark.Mark, bool)
	// MoreWatermarks has a value once a relay has handed back its record.
	MoreWatermarks chan struct{}
	records        records

	// NextRead, which may be set likewise, returns when a busy node is next to read its links.
	NextRead func(now time.Time) time.Time
	pace     pace

	outbox chan outgoing
	posted chan struct{} // says that the outbox may have something
	packet node.Packet   // only the mixer's goroutine has it
}

type outgoing struct {
	to   sphinx.Ref
	data *sphinx.Packet
}

// NewServer returns a Server that has not started. cfg is as in [station.Role]. onMessage is given each
// message once, padded with zeros to sphinx.PayloadSize, and may neither keep it nor block.
func NewServer(n *node.Node, cfg agent.Config, onMessage func([]byte)) (s *Server, err error) {
	s = &Server{identity: n.Endpoint.Identity.Key(), counters: n.Counters, read: n.Hooks.Read, outbox: make(chan outgoing, maxOutbox)}
	s.posted = make(chan struct{}, 1)
	s.Watermark = func() (none watermark.Mark, ok bool) { return none, false }
	s.MoreWatermarks = make(chan struct{}, 1)
	s.records.byRelay = map[sphinx.NodeID]watermark.Record{}
	rand.Read(s.loop[:])
	rand.Read(s.probe[:])
	deliver := func(p *node.Packet) { onMessage(p.Data[:sphinx.PayloadSize]) }
	s.Station, err = station.New(n, station.Role{
		Role:       mix.Role{MaxTick: serverTick, Unwrapped: s.unwrapped, Deliver: deliver, Tick: s.tick},
		Name:       "intake",
		Tiers:      []int{directory.IntakeTier},
		Agent:      cfg,
		Watermarks: s,
		Rest:       s.rest,
	})
	return s, err
}

// Trouble says why replies from this node are at risk, or is empty. It is grave if most are being lost now.
func (s *Server) Trouble() (why string, grave bool) {
	switch {
	case s.View() == nil:
		return "it has no view of the mix network: check its links to the authorities", true
	case s.Unlinked():
		return "it cannot reach most relays of the first layer: check its links to them", true
	case !s.Clock().HearsMajority(time.Now()):
		return "it cannot reach most of the authorities, so its view is going stale: check its links to them", false
	}
	return "", false
}

// Unlinked reports whether this node has no link to most relays of the first layer.
func (s *Server) Unlinked() bool {
	v := s.View()
	return v != nil && 2*s.Linked() < len(v.Nodes(0))
}

// Unreached reports whether most relays of the last layer have no link to this node, though the view tells them to.
func (s *Server) Unreached() bool {
	v := s.View()
	if v == nil {
		return false
	}
	self, onRoster := v.Lookup(s.identity)
	return onRoster && v.Listed(self.ID) && 2*s.Reached() < len(v.Nodes(directory.Layers-1))
}

// Reply spends block on message. It never blocks, and any goroutine may call it.
// The block is gone whatever the outcome.
func (s *Server) Reply(block *sphinx.Block, message []byte) error {
	data := sparePackets.Get().(*sphinx.Packet)
	if err := block.ReplyInto(data, message); err != nil {
		return err
	}
	return s.post(outgoing{block.FirstHop(), data})
}

// Loop sends a packet through the layers and back to this node, if the view has such a path. It never blocks.
func (s *Server) Loop(number uint32) { s.sendToSelf(binary.BigEndian.AppendUint32(s.loop[:], number)) }

// Probe is Loop, for the node's own health. It reports whether the view has a path.
func (s *Server) Probe() bool { return s.sendToSelf(s.probe[:]) }

func (s *Server) sendToSelf(token []byte) (hasPath bool) {
	v := s.View()
	if v == nil {
		return false
	}
	self, onRoster := v.Lookup(s.identity)
	ref, listed := v.Ref(self.ID)
	if !onRoster || !listed {
		return false
	}
	path, err := mixnet.DrawPath(v, 0, ref)
	if err != nil {
		return false
	}
	data, err := sphinx.NewPacket(path, token)
	if err == nil {
		s.post(outgoing{path[0].Ref, data})
	}
	return true
}

func (s *Server) post(o outgoing) error {
	select {
	case s.outbox <- o:
	default:
		s.counters.Drop(node.DropOverload)
		return errOverload
	}
	select {
	case s.posted <- struct{}{}:
	default:
	}
	return nil
}

func (s *Server) tick(now time.Time) {
	select {
	case <-s.posted:
	default:
	}
	for range len(s.outbox) {
		o := <-s.outbox
		s.packet = node.Packet{To: o.to, Arrived: now, Due: now, Data: *o.data}
		s.Send(&s.packet)
		sparePackets.Put(o.data)
	}
}

func (s *Server) unwrapped(p *node.Packet, r *sphinx.Result) {
	if r.Kind != sphinx.KindMessage {
		s.counters.Drop(node.DropRoute)
		return
	}
	if subtle.ConstantTimeCompare(r.Payload[:len(s.loop)], s.loop[:]) == 1 {
		s.OnLoop(binary.BigEndian.Uint32(r.Payload[len(s.loop):]))
		return
	}
	if subtle.ConstantTimeCompare(r.Payload[:len(s.probe)], s.probe[:]) == 1 {
		s.OnProbe()
		return
	}
	if s.read != nil {
		s.read(r.Payload)
	}
	p.Final = true
	p.Due = p.Arrived
	copy(p.Data[:], r.Payload)
	s.Hold(p)
}
