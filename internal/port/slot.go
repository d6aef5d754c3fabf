package port

import (
	"context"
	"crypto/sha256"
	"slices"
	"time"

	"example.org/wick/internal/directory"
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
)

// A slot is the place of one of a source's gateways. Its fields are guarded by
// the Client's lock, and only its own goroutine changes gateway and line.
type slot struct {
	c       *Client
	gateway directory.Peer
	proven  bool // it was saved, or has answered; until then any other is as good

	line      *Line // nil while down
	stream    *directory.Stream
	heard     time.Time
	pinged    bool
	downSince time.Time // zero while it is connected and in the view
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
func (c *Client) spares(v *directory.View) (peers []directory.Peer, working bool) {
	if v != nil {
		for _, ref := range v.Nodes(directory.GatewayTier) {
			n, _ := v.Node(ref.Node)
			peers = append(peers, directory.Peer{Address: n.Address, Identity: n.Identity})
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
		if line := s.connect(ctx); line != nil {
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

// connect dials the slot's gateway, or a spare if its time is up. A spare takes
// the slot only by answering, so a source that is merely offline keeps its own.
func (s *slot) connect(ctx context.Context) *Line {
	c := s.c
	c.mu.Lock()
	evicted := s.evicted(c.View(), time.Now())
	c.mu.Unlock()
	if !evicted {
		if line := s.dial(ctx, s.gateway); line != nil {
			return line
		}
	}
	c.mu.Lock()
	spare, ok := c.spare()
	ok = ok && (!s.proven || s.overdue(time.Now()))
	c.mu.Unlock()
	if !ok {
		return nil
	}
	return s.dial(ctx, spare)
}

func (s *slot) dial(ctx context.Context, gateway directory.Peer) *Line {
	c := s.c
	// Each gateway sees a mailbox of its own, so that two cannot match theirs up.
	hello := mix.Hello{Secret: sha256.Sum256(append(c.secret[:], gateway.Identity[:]...)), Padded: c.cfg.Padded}
	line, err := dialLine(ctx, c.cfg.Dial, gateway, hello)
	if err != nil {
		return nil
	}
	c.mu.Lock()
	if gateway != s.gateway && c.uses(gateway) { // the other slot drew it meanwhile
		c.mu.Unlock()
		line.Close()
		return nil
	}
	var choice []directory.Peer
	if gateway != s.gateway || !s.proven {
		s.gateway, s.proven, s.downSince = gateway, true, time.Now()
		for _, s := range c.slots {
			choice = append(choice, s.gateway)
		}
	}
	s.line, s.stream, s.heard, s.pinged = line, c.follower.NewStream(), time.Now(), false
	c.mu.Unlock()
	if choice != nil && c.cfg.OnGateways != nil {
		c.cfg.OnGateways(choice)
	}
	return line
}

// serve reads line until it fails.
func (s *slot) serve(ctx context.Context, line *Line) {
	c := s.c
	defer context.AfterFunc(ctx, func() { line.Close() })()
	if c.cfg.OnLink != nil {
		c.cfg.OnLink(true)
	}
	for s.receive(line) == nil {
	}
	line.Close()
	c.mu.Lock()
	s.line, s.stream = nil, nil
	s.review(c.View(), time.Now())
	c.mu.Unlock()
	if c.cfg.OnLink != nil && ctx.Err() == nil {
		c.cfg.OnLink(false)
	}
}

func (s *slot) receive(line *Line) error {
	c := s.c
	kind, body, err := line.conn.Receive()
	if err != nil {
		return err
	}
	now, changed := time.Now(), false
	c.mu.Lock()
	if s.heard = now; s.pinged {
		s.pinged = false
		line.conn.SetReadDeadline(time.Time{})
	}
	if kind == mix.FrameDirectory {
		changed, err = s.stream.Apply(now, body)
		for _, s := range c.slots {
			s.review(c.View(), now)
		}
	}
	c.mu.Unlock()

	if changed && c.cfg.OnView != nil {
		c.cfg.OnView(c.View())
	}
	if kind == mix.FrameReply {
		label, payload, err := parseReply(body)
		if err == nil && c.cfg.OnReply != nil {
			c.cfg.OnReply(label, payload)
		}
		return err
	}
	return err
}

// review brings downSince up to date, hangs up on a gateway that is no use, and
// reports whether the link is still up.
func (s *slot) review(v *directory.View, now time.Time) bool {
	_, listed := working(v, s.gateway.Identity)
	withholds := s.line != nil && s.stream.Behind()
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
	_, working := s.c.spares(v)
	return working
}

// probe queues a ping, if one is due, to go in the same write as a packet.
func (s *slot) probe(now time.Time) {
	if !s.pinged && now.Sub(s.heard) > quietLimit {
		s.pinged = true
		s.line.conn.Queue(mix.FramePing)
		s.line.conn.SetReadDeadline(now.Add(pingPatience))
	}
}
