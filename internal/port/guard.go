package port

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/wick/internal/directory"
	"example.org/wick/internal/link"
	"example.org/wick/internal/mix"
)

const (
	// guards is how many gateways a source keeps.
	guards = 2

	// Every new gateway is one more that learns the source's address. So one is
	// given up only after outage, or after loneOutage if the other is down too.
	outage     = 2 * time.Minute
	loneOutage = 5 * time.Second

	// The pause before dialling again doubles between these, and is jittered, so
	// that a gateway's thousands of sources do not come back at one instant.
	minRedial = 250 * time.Millisecond
	maxRedial = 4 * time.Second

	// A gateway that has been quiet for quietLimit is pinged along with the next
	// packet, and has pingPatience to answer. TCP would not notice a frozen one.
	quietLimit   = 15 * time.Second
	pingPatience = 5 * time.Second

	// dialPatience covers a handshake and the directory, at a gateway to which
	// thousands of sources have turned at once.
	dialPatience = 10 * time.Second
)

var errWithholds = errors.New("its directory is far behind that of the other gateway")

// A slot is the place of one of a source's gateways. Its fields are guarded by
// the Client's lock, and only its own goroutine changes gateway and line.
type slot struct {
	c       *Client
	gateway directory.Peer
	proven  bool // it was saved, or has answered; until then any other is as good

	line      *attachment // nil while down
	downSince time.Time   // zero while it is connected and in the view
}

// An attachment is a Line that has brought the directory.
type attachment struct {
	*Line
	gateway directory.Peer
	stream  *directory.Stream
	heard   time.Time
	pinged  bool
}

// chooseGateways fills the slots, with the saved choice first.
func (c *Client) chooseGateways() {
	for _, peer := range c.cfg.Gateways {
		if !c.uses(peer) && len(c.slots) < guards {
			c.slots = append(c.slots, &slot{c: c, gateway: peer, proven: true, downSince: time.Now()})
		}
	}
	for len(c.slots) < guards {
		peer, ok := c.spare()
		if !ok {
			return
		}
		c.slots = append(c.slots, &slot{c: c, gateway: peer, downSince: time.Now()})
	}
}

// spares returns the gateways that no slot has: the view's working ones, or the
// network file's if there is no view or it has none.
func (c *Client) spares(v *directory.View) (peers []directory.Peer, fromView bool) {
	if v != nil {
		for _, ref := range v.Nodes(directory.GatewayTier) {
			n, _ := v.Node(ref.Node)
			peers = append(peers, n.Peer())
		}
	}
	if peers = slices.DeleteFunc(peers, c.uses); len(peers) > 0 {
		return peers, true
	}
	return slices.DeleteFunc(slices.Clone(c.cfg.Network.Gateways), c.uses), false
}

func (c *Client) spare() (directory.Peer, bool) {
	peers, _ := c.spares(c.View())
	if len(peers) == 0 {
		return directory.Peer{}, false
	}
	return peers[mix.Rand.IntN(len(peers))], true
}

func (c *Client) uses(peer directory.Peer) bool {
	return slices.ContainsFunc(c.slots, func(s *slot) bool { return s.gateway.Identity == peer.Identity })
}

func (s *slot) run(ctx context.Context) {
	for pause := minRedial; ; pause = min(2*pause, maxRedial) {
		if line := s.connect(ctx); line != nil && s.adopt(line) {
			began := time.Now()
			s.serve(ctx, line)
			if time.Since(began) > maxRedial {
				pause = minRedial
			}
		}
		select {
		case <-time.After(pause/2 + time.Duration(mix.Rand.Int64N(int64(pause)))):
		case <-ctx.Done():
			return
		}
	}
}

// connect dials the slot's gateway, or a spare if its time is up.
func (s *slot) connect(ctx context.Context) *attachment {
	c := s.c
	c.mu.Lock()
	evicted := s.evicted(c.View(), time.Now())
	c.mu.Unlock()
	if !evicted {
		if line := s.reattach(ctx); line != nil {
			return line
		}
	}
	c.mu.Lock()
	peer, ok := c.spare()
	ok = ok && (!s.proven || s.overdue(time.Now()))
	c.mu.Unlock()
	if !ok {
		return nil
	}
	spare := c.attach(ctx, peer)
	if spare == nil || evicted || !s.proven {
		return spare
	}
	// It may be the source that has just come back from being offline.
	ctx, cancel := context.WithTimeout(ctx, pingPatience)
	defer cancel()
	if line := s.reattach(ctx); line != nil {
		spare.Close()
		return line
	}
	return spare
}

// reattach dials the slot's own gateway: where it last was, and then wherever the view or the
// network file puts it, since it may have moved while the source was away.
func (s *slot) reattach(ctx context.Context) *attachment {
	peers := []directory.Peer{s.gateway}
	if v := s.c.View(); v != nil {
		n, _ := v.Lookup(s.gateway.Identity)
		peers = append(peers, n.Peer())
	}
	peers = append(peers, s.c.cfg.Network.Gateways...)
	for i, peer := range peers {
		if peer.Identity == s.gateway.Identity && !slices.Contains(peers[:i], peer) {
			if line := s.c.attach(ctx, peer); line != nil {
				return line
			}
		}
	}
	return nil
}

// attach returns nil unless gateway answers with a directory that is not far behind.
func (c *Client) attach(ctx context.Context, gateway directory.Peer) *attachment {
	ctx, cancel := context.WithTimeout(ctx, dialPatience)
	defer cancel()
	// Each gateway sees a mailbox of its own, so that two cannot match theirs up.
	hello := mix.Hello{Secret: sha256.Sum256(append(c.secret[:], gateway.Identity[:]...)), Padded: c.cfg.Padded}
	line, err := dialLine(ctx, c.cfg.Dial, gateway, hello)
	if err == nil {
		defer context.AfterFunc(ctx, func() { line.Close() })()
		a := &attachment{Line: line, gateway: gateway, stream: c.follower.NewStream(gateway.Identity)}
		var kind link.Kind
		if kind, err = c.receive(a); err == nil && a.stream.Behind() {
			err = errWithholds
		} else if err == nil && kind == mix.FrameDirectory {
			return a
		} else if ctx.Err() != nil {
			err = errNoDirectory
		}
		line.Close()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.trouble = fmt.Errorf("gateway %s: %w", gateway.Address, cmp.Or(err, errBadFrame))
	return nil
}

// adopt gives the slot its link, unless the other slot has drawn the same spare.
func (s *slot) adopt(line *attachment) bool {
	c := s.c
	c.mu.Lock()
	if line.gateway.Identity != s.gateway.Identity && c.uses(line.gateway) {
		c.mu.Unlock()
		line.Close()
		return false
	}
	var choice []directory.Peer
	if line.gateway != s.gateway || !s.proven {
		s.gateway, s.proven, s.downSince = line.gateway, true, time.Now()
		for _, s := range c.slots {
			choice = append(choice, s.gateway)
		}
	}
	s.line = line
	s.review(c.View(), time.Now())
	c.mu.Unlock()
	if choice != nil && c.cfg.OnGateways != nil {
		c.cfg.OnGateways(choice)
	}
	return true
}

// serve reads the slot's link until it fails.
func (s *slot) serve(ctx context.Context, line *attachment) {
	c := s.c
	defer context.AfterFunc(ctx, func() { line.Close() })()
	if c.cfg.OnLink != nil {
		c.cfg.OnLink(true)
	}
	var err error
	for err == nil {
		_, err = c.receive(line)
	}
	line.Close()
	c.mu.Lock()
	s.line, c.trouble = nil, fmt.Errorf("gateway %s: %w", s.gateway.Address, err)
	s.review(c.View(), time.Now())
	c.mu.Unlock()
	if c.cfg.OnLink != nil && ctx.Err() == nil {
		c.cfg.OnLink(false)
	}
}

// receive waits for one frame, and acts on it.
func (c *Client) receive(line *attachment) (link.Kind, error) {
	kind, body, err := line.conn.Receive()
	if err != nil {
		return kind, err
	}
	now, changed := time.Now(), false
	c.mu.Lock()
	if line.heard = now; line.pinged {
		line.pinged = false
		line.conn.SetReadDeadline(time.Time{})
	}
	if kind == mix.FrameDirectory {
		changed, err = line.stream.Apply(now, body)
		for _, s := range c.slots {
			s.review(c.View(), now)
		}
	}
	c.mu.Unlock()

	if changed && c.cfg.OnView != nil {
		c.cfg.OnView(c.View())
	}
	if kind != mix.FrameReply {
		return kind, err
	}
	label, payload, err := parseReply(body)
	if err == nil && c.cfg.OnReply != nil {
		c.cfg.OnReply(label, payload)
	}
	return kind, err
}

// review brings downSince up to date, hangs up on a gateway that is no use, and
// reports whether the link is still up.
func (s *slot) review(v *directory.View, now time.Time) bool {
	_, listed := working(v, s.gateway.Identity)
	withholds := s.line != nil && s.line.stream.Behind()
	if listed && s.line != nil && !withholds {
		s.downSince = time.Time{}
	} else if s.downSince.IsZero() {
		s.downSince = now
	}
	if s.line != nil && (withholds || s.evicted(v, now)) {
		s.line.Close()
		return false
	}
	return s.line != nil
}

// overdue reports whether the gateway has been down long enough to be replaced.
func (s *slot) overdue(now time.Time) bool {
	if s.downSince.IsZero() {
		return false
	}
	if slices.ContainsFunc(s.c.slots, func(s *slot) bool { return s.downSince.IsZero() }) {
		return now.Sub(s.downSince) > outage
	}
	return now.Sub(s.downSince) > loneOutage
}

// evicted reports whether the gateway is to be replaced even if it answers: it
// is overdue, the view lacks it, and the view has a spare.
func (s *slot) evicted(v *directory.View, now time.Time) bool {
	if _, listed := working(v, s.gateway.Identity); listed || !s.overdue(now) {
		return false
	}
	_, fromView := s.c.spares(v)
	return fromView
}

// probe queues a ping, if one is due, to go in the same write as a packet.
func (a *attachment) probe(now time.Time) {
	if !a.pinged && now.Sub(a.heard) > quietLimit {
		a.pinged = true
		a.conn.Queue(mix.FramePing)
		a.conn.SetReadDeadline(now.Add(pingPatience))
	}
}
