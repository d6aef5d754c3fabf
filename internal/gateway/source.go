package gateway

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"example.org/wick/internal/directory"
	"example.org/wick/internal/link"
	"example.org/wick/internal/mix"
	"example.org/wick/internal/node"
	"example.org/wick/sphinx"
)

const (
	// An honest source sends at most 80 packets a second, Poisson, and never
	// meets this limit on frames.
	maxRate  = 100
	maxBurst = 200

	// maxStrikes is how many of a link's frames are dropped before the link is.
	// It is more than can queue up while the gateway is paused.
	maxStrikes = 2000

	// helloTimeout frees the place of a source that says nothing.
	helloTimeout = 10 * time.Second

	// padInterval is the clock of the way down, for sources that ask for one.
	padInterval = 250 * time.Millisecond

	// maxQueued replies of one source may wait for that clock: 16 s of them. Once
	// all sources' together take 64 MiB, each may have only minQueued.
	maxQueued     = 64
	minQueued     = 2
	crowdedQueued = 1 << 14
)

// A source that stops reading costs 16 replies, beyond the kernel's buffer.
var sourceLimits = link.Limits{Frame: mix.PacketFrameSize, Backlog: 16 * mix.ReplyFrameSize}

var errMisbehaved = errors.New("the source broke the protocol")

var padding [mix.ReplyFrameSize]byte

// maxSources keeps an eighth of the file descriptors for relays and handshakes,
// and bounds memory where there is no limit on those.
func maxSources() int {
	const most = 1 << 16
	files := unix.Rlimit{Cur: most}
	unix.Getrlimit(unix.RLIMIT_NOFILE, &files)
	return int(min(files.Cur/8*7, most))
}

// A source is the gateway's end of one source's link.
type source struct {
	g       *gateway
	conn    *link.Conn // nil once closed
	limiter *rate.Limiter
	strikes int

	greeted bool
	hello   mix.Hello
	mailbox sphinx.Mailbox
	edition *directory.Edition // the last one sent
	queued  [][]byte           // replies waiting for their slots
}

func (s *source) Opened(c *link.Conn) {
	s.conn, s.limiter = c, rate.NewLimiter(maxRate, maxBurst)
	c.SetLimits(sourceLimits)
	s.g.counters.Sources.Add(1)
	if loser := s.g.places.take(s, c.Remote()); loser != nil {
		loser.conn.Close()
	}
	s.g.silent.add(s.g.now.Add(helloTimeout), s)
}

func (s *source) Closed(why error) {
	if errors.Is(why, link.ErrOversized) {
		s.g.counters.Drop(node.DropMalformed)
	}
	if s.g.mailboxes[s.mailbox] == s {
		delete(s.g.mailboxes, s.mailbox)
	}
	s.g.counters.Dropped[node.DropMailbox].Add(int64(len(s.queued)))
	s.g.counters.Sources.Add(-1)
	s.g.places.free(s)
	s.g.queued -= len(s.queued)
	s.conn, s.queued = nil, nil
}

func (s *source) Receive(kind link.Kind, body []byte) error {
	p := &s.g.scratch
	switch {
	case !s.greeted:
		return s.greet(kind, body)
	case !s.limiter.AllowN(s.g.now, 1):
		return s.strike(node.DropRate)
	case kind == mix.FramePing && len(body) == 0:
		s.conn.Send(mix.FramePing)
	case kind != mix.FramePacket || !mix.ParsePacket(p, body):
		return s.strike(node.DropMalformed)
	case !s.g.mixer.IsNext(p.To.Node):
		s.g.counters.Drop(node.DropRoute)
	default:
		s.g.mixer.Receive(p)
	}
	return nil
}

func (s *source) greet(kind link.Kind, body []byte) error {
	hello, ok := mix.ParseHello(body)
	if kind != mix.FrameHello || !ok {
		s.g.counters.Drop(node.DropMalformed)
		return errMisbehaved
	}
	s.greeted, s.hello, s.mailbox = true, hello, hello.Mailbox()
	s.g.open(s)
	return nil
}

func (s *source) strike(why node.Drop) error {
	s.g.counters.Drop(why)
	if s.strikes++; s.strikes > maxStrikes {
		return errMisbehaved
	}
	return nil
}

// update sends what s lacks of e. A source too slow to take it is hung up on,
// because it would otherwise go on with an old view.
func (s *source) update(e *directory.Edition) {
	if s.conn == nil || e == s.edition {
		return
	}
	if update := e.Since(s.edition); len(update) > 0 && s.conn.Send(mix.FrameDirectory, update) != nil {
		s.conn.Close()
	}
	s.edition = e
}

func (s *source) deliver(p *node.Packet) {
	switch payload := p.Data[:sphinx.SealedSize]; {
	case !s.hello.Padded:
		s.send(p.Label[:], payload)
	case len(s.queued) < minQueued || len(s.queued) < maxQueued && s.g.queued < crowdedQueued:
		s.g.queued++
		s.queued = append(s.queued, slices.Concat(p.Label[:], payload))
	default:
		s.g.counters.Drop(node.DropMailbox)
	}
}

// sendSlot fills one slot of the fixed clock.
func (s *source) sendSlot() {
	if len(s.queued) == 0 {
		s.conn.Send(mix.FramePadding, padding[:])
		return
	}
	s.send(s.queued[0])
	s.g.queued--
	s.queued[0], s.queued = nil, s.queued[1:]
}

func (s *source) send(reply ...[]byte) {
	if s.conn.Send(mix.FrameReply, reply...) != nil {
		s.g.counters.Drop(node.DropMailbox)
		return
	}
	s.g.counters.Sent.Add(1)
}
