// Package intakeport owns an intake node's attachment to the network, as package
// port owns a source's. It promises that sending never blocks.
package intakeport

import (
	"context"
	"errors"
	"sync"
	"time"

	"example.org/wick/internal/hop/mix"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/charter"
	"example.org/wick/internal/network/directory"
	"example.org/wick/sphinx"
)

const (
	// serverTick adds half of itself to a packet's way, on average.
	serverTick = 14 * time.Millisecond

	// maxOutbox is the replies that may wait for the next tick: 40 MiB, and far
	// more than one commit of the intake releases.
	maxOutbox = 8192
)

var errOverload = errors.New("too many replies are waiting to be sent")

// sparePackets are reused, since replies would otherwise be the largest part of an intake's own garbage.
var sparePackets = sync.Pool{New: func() any { return new(sphinx.Packet) }}

// ServerConfig is what an intake node brings to the network. No callback
// may block.
type ServerConfig struct {
	// OnMessage is given each message once, padded with zeros to
	// sphinx.PayloadSize, and may not keep it. It runs on the Server's one
	// goroutine. If it has to drop the message, it counts node.DropOverload.
	OnMessage func(message []byte)
	// OnView, if set, is told of each new view.
	OnView func(*directory.View)
	// Unfit, if set, keeps the node out of the view for as long as it is true.
	Unfit func() bool
	// Report, if set, gives what the view is to say of the node.
	Report func() directory.Report
	// Charter, if set, is what the view is to say of the service.
	Charter *charter.Charter
}

// A Server is an intake node's attachment: the last hop of sources' packets,
// and the start of replies.
type Server struct {
	cfg      ServerConfig
	mixer    *mix.Mixer
	counters *node.Counters
	read     func([]byte) // a hook

	mu     sync.Mutex
	outbox []outgoing
	spare  []outgoing // the last outbox, for reuse; only the mixer's goroutine has it
	packet node.Packet
}

type outgoing struct {
	to   sphinx.Ref
	data *sphinx.Packet
}

// NewServer returns a Server that has not started.
func NewServer(n *node.Node, cfg ServerConfig) (*Server, error) {
	s := &Server{cfg: cfg, counters: n.Counters, read: n.Hooks.Read}
	var err error
	s.mixer, err = mix.New(n, mix.Role{
		Name:      "intake",
		Tiers:     []int{directory.IntakeTier},
		MaxTick:   serverTick,
		Unwrapped: s.unwrapped,
		Deliver:   func(p *node.Packet) { cfg.OnMessage(p.Data[:sphinx.PayloadSize]) },
		Tick:      s.tick,
		OnView:    cfg.OnView,
		Unfit:     cfg.Unfit,
		Report:    cfg.Report,
		Charter:   cfg.Charter,
	})
	if err != nil {
		return nil, err
	}
	return s, nil
}

// Run listens, and reports to the authorities as working, until ctx ends.
func (s *Server) Run(ctx context.Context) error { return s.mixer.Run(ctx) }

// Announce publishes the Charter until ctx ends, for a node that cannot Run yet.
func (s *Server) Announce(ctx context.Context) { s.mixer.Announce(ctx) }

// View returns the newest view, or nil before the first.
func (s *Server) View() *directory.View { return s.mixer.View() }

// Clock returns the network's clock.
func (s *Server) Clock() *directory.Clock { return s.mixer.Clock() }

// Hold returns the mean hold at a relay.
func (s *Server) Hold() time.Duration { return s.mixer.Network().Hold }

// BlockLifetime is longer than any reply block works, since its relays' keys do not outlast the next epoch.
func (s *Server) BlockLifetime() time.Duration { return 3 * s.mixer.Network().KeyLifetime }

// Trouble says why replies from this node are at risk, or is empty. It is grave if most are being lost now.
func (s *Server) Trouble() (why string, grave bool) {
	v := s.View()
	switch {
	case v == nil:
		return "it has no view of the mix network: check its links to the authorities", true
	case 2*s.mixer.Linked() < len(v.Nodes(0)):
		return "it cannot reach most relays of the first layer: check its links to them", true
	case !s.Clock().HearsMajority(time.Now()):
		return "it cannot reach most of the authorities, so its view is going stale: check its links to them", false
	}
	return "", false
}

// Reply spends block on message. It never blocks, and any goroutine may call it.
// The block is gone whatever the outcome.
func (s *Server) Reply(block *sphinx.Block, message []byte) error {
	data := sparePackets.Get().(*sphinx.Packet)
	if err := block.ReplyInto(data, message); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.outbox) == maxOutbox {
		s.counters.Drop(node.DropOverload)
		return errOverload
	}
	s.outbox = append(s.outbox, outgoing{block.FirstHop(), data})
	return nil
}

func (s *Server) tick(now time.Time) {
	s.mu.Lock()
	batch := s.outbox
	s.outbox = s.spare
	s.mu.Unlock()
	for _, o := range batch {
		s.packet = node.Packet{To: o.to, Arrived: now, Due: now, Data: *o.data}
		s.mixer.Send(&s.packet)
		sparePackets.Put(o.data)
	}
	clear(batch)
	s.spare = batch[:0]
}

func (s *Server) unwrapped(p *node.Packet, r *sphinx.Result) {
	if r.Kind != sphinx.KindMessage {
		s.counters.Drop(node.DropRoute)
		return
	}
	if s.read != nil {
		s.read(r.Payload)
	}
	p.Final = true
	p.Due = p.Arrived
	copy(p.Data[:], r.Payload)
	s.mixer.Hold(p)
}
