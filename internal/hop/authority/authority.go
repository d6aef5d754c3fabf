// Package authority runs a directory authority: it hears the nodes' heartbeats,
// probes the network, and signs its opinion of which nodes work.
//
//	heartbeats, descriptors ──▶ judge ◀── detector ◀──▶ loop probes
//	the others' opinions ─────▶   │
//	                              ▼
//	                   its own opinion, to every node
//
// The judge and the detector are pure state machines; this file and prober.go
// are their clock and sockets.
//
// It promises to vote against a crashed or paused node within three seconds,
// and against a silent one only on the word of paths that work; to evict nobody
// for its own deafness; and never to list again a generation that has left the
// view. From its disk it takes only what never goes back (memory.go), so an old one is harmless: it
// catches up from the nodes and the other authorities before it votes.
package authority

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/hop/agent"
	"example.org/wick/internal/hop/lobby"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/charter"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/limits"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/internal/network/netfile"
	"example.org/wick/internal/network/update"
)

const (
	// The steps come at random, so that no relay can tell probes by their phase.
	meanPause = 50 * time.Millisecond
	maxPause  = 3 * meanPause

	// A node needs one descriptor for each start or eviction, and sends
	// one update, as an intake node does one charter. More only make the authority work, and are made to wait.
	maxFrameRate  = 1
	maxFrameBurst = 4
	// An update is dear to verify, so beyond a burst each node has one read in this time, however often it dials.
	remindEvery = 10 * time.Second
)

// The backlog fits a day's keys of the largest roster.
var linkLimits = link.Limits{Frame: limits.Update, Backlog: 32 << 20}

type authority struct {
	*node.Node
	prober    *prober
	inquiries *rate.Limiter
	started   time.Time

	mu          sync.Mutex
	core        *core
	network     *directory.Network // as last saved in the network file
	subscribers map[link.Key]*subscriber
	contacts    map[string]*contact // by the body of an inquiry
	book        *agent.Book
	edition     *agent.Edition
	others      *agent.Courier // their opinions, to be passed on
	forGateways *agent.Edition // edition, with those that are due
}

// A subscriber is a node's link, or another authority's.
type subscriber struct {
	conn    *link.Conn
	gateway bool
	edition *agent.Edition
	beat    time.Time // when it was last sent a heartbeat
	// descriptors are those that it has been sent. It is nil for a relay, which
	// has no use for the keys of the day ahead.
	descriptors map[link.Key]*directory.Descriptor
}

// Run runs an authority until ctx ends.
func Run(ctx context.Context, cfg node.AuthorityConfig, hooks node.Hooks) error {
	network, err := directory.LoadNetwork(cfg.Network)
	if err != nil {
		return err
	}
	roster, err := netfile.LoadRoster(cfg.Roster)
	if err != nil {
		return err
	}
	n, err := node.Open(cfg.Config, hooks)
	if err != nil {
		return err
	}
	defer n.Close()
	self, err := netfile.Seat(network, n.Endpoint.Identity.Key())
	if err != nil {
		return fmt.Errorf("%s %w", cfg.Network, err)
	}
	ln, err := n.Listen(cfg.Listen)
	if err != nil {
		return err
	}

	var seed [32]byte
	rand.Read(seed[:])
	a := &authority{
		Node:        n,
		network:     network,
		inquiries:   rate.NewLimiter(maxInquiries, maxInquiries),
		core:        newCore(network, roster, n.Endpoint.Identity, seed),
		started:     time.Now(),
		contacts:    make(map[string]*contact),
		subscribers: make(map[link.Key]*subscriber),
		others:      agent.NewCourier(network),
	}
	n.Endpoint.MayDial = a.mayDial
	a.showAssessments()
	a.core.clock.Log = n.Log
	n.ShowClock(a.core.clock)
	a.prober = newProber(n, a.back)
	a.recall()
	n.Log.Info("authority running", "listen", cfg.Listen, "roster", len(roster.Nodes))

	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	wg.Go(func() { a.watchFiles(ctx, cfg) })
	wg.Go(func() { a.keepMemory(ctx) })
	wg.Go(func() { lobby.Serve(ctx, n.Endpoint, a.admit, func(c *link.Conn) { a.serve(ctx, c) }, ln) })
	wg.Go(func() { a.prober.run(ctx) })
	wg.Go(func() { a.passOn(ctx) })
	for i := range network.Authorities {
		if i != self {
			peer := agent.Subscription{Network: a.core.follower.Network, Authority: i, Endpoint: n.Endpoint, Log: n.Log, Clock: a.core.clock, Opened: func(*link.Conn) {}, Heard: a.hear}
			wg.Go(func() { peer.Run(ctx) })
		}
	}
	for {
		select {
		case <-time.After(min(mixnet.DrawHold(meanPause), maxPause)):
			if err := a.advance(); err != nil {
				return fmt.Errorf("the network %w", err)
			}
		case <-ctx.Done():
			return nil
		}
	}
}

func (a *authority) admit(key link.Key) bool {
	if key == (link.Key{}) {
		return a.inquiries.Allow()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.core.byKey[key] != nil || a.network.Authority(key) >= 0
}

// mayDial allows the other authorities, and the gateways, for probes.
func (a *authority) mayDial(key link.Key) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	v := a.core.detector.view
	return a.core.follower.Network().Authority(key) >= 0 || v != nil && v.IsGateway(key)
}

func (a *authority) serve(ctx context.Context, c *link.Conn) {
	defer c.Close()
	defer context.AfterFunc(ctx, func() { c.Close() })()
	key := c.Peer()
	if key == (link.Key{}) {
		a.answerInquiry(c)
		return
	}
	c.SetLimits(linkLimits)
	s := &subscriber{conn: c}
	a.mu.Lock()
	network := a.network
	subject := a.core.byKey[key]
	s.gateway = subject != nil && subject.Tier == directory.GatewayTier
	if subject == nil || subject.Tier >= directory.GatewayTier {
		s.descriptors = make(map[link.Key]*directory.Descriptor)
	}
	if old := a.subscribers[key]; old != nil {
		old.conn.Close()
	}
	a.subscribers[key] = s
	cell := a.contactWith(subject)
	if cell != nil {
		cell.links[c] = true
	}
	a.mu.Unlock()

	var err error
	if subject == nil {
		_, _, err = c.Receive() // an authority has nothing to say here
	} else {
		err = a.listen(ctx, c, network, subject.reminders, cell)
	}
	a.Log.Debug("lost a link", "peer", key, "error", err)

	a.mu.Lock()
	defer a.mu.Unlock()
	if cell != nil {
		cell.hangUp(time.Now(), c)
	}
	if a.subscribers[key] == s {
		delete(a.subscribers, key)
		if a.core.byKey[key] != nil {
			a.core.hangUp(time.Now(), key)
		}
	}
}

// listen takes a node's frames until its link fails.
func (a *authority) listen(ctx context.Context, c *link.Conn, network *directory.Network, reminders *rate.Limiter, cell *contact) error {
	limit := rate.NewLimiter(maxFrameRate, maxFrameBurst)
	for {
		c.SetReadDeadline(time.Now().Add(agent.IdleAfter))
		kind, body, err := c.Receive()
		if err == nil && cell != nil {
			a.mu.Lock()
			cell.take(time.Now(), c, kind)
			a.mu.Unlock()
		}
		if err == nil && kind == agent.KindUpdate && !reminders.Allow() {
			continue
		}
		if err == nil && kind != agent.KindHeartbeat {
			err = limit.Wait(ctx)
		}
		if err == nil {
			err = a.take(c.Peer(), network, kind, body)
		}
		if err != nil {
			return err
		}
	}
}

// take acts on one frame. It verifies that before it takes the lock, for which every heartbeat waits.
func (a *authority) take(from link.Key, network *directory.Network, kind link.Kind, body []byte) (err error) {
	var (
		report  directory.Report
		d       *directory.Descriptor
		earlier directory.Bulletin
		offered *charter.Charter
	)
	switch kind {
	case agent.KindHeartbeat:
		report, err = update.ParseReport(body)
	case agent.KindDescriptor:
		d, err = update.ParseDescriptor(body)
		if err == nil && (d.Identity != from || !d.Verify(network)) {
			a.Log.Warn("a node's keys are not signed for this network; compare its network file with this one", "identity", from)
			err = errors.New("bad descriptor")
		}
	case agent.KindUpdate:
		earlier, err = update.ParseOpinions(network, body)
	case agent.KindCharter:
		offered, err = directory.ParseCharter(body)
	}
	if err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.core.byKey[from] == nil {
		return errors.New("it has left the roster")
	}
	switch now := time.Now(); kind {
	case agent.KindHeartbeat:
		a.core.heartbeat(now, from)
		a.core.takeReport(now, from, report)
	case agent.KindDescriptor:
		a.core.publish(now, d)
	case agent.KindUpdate:
		a.core.remind(now, earlier)
		a.others.Take(a.core.clock.At(now), a.book, earlier)
	case agent.KindCharter:
		a.core.takeCharter(offered)
	}
	return nil
}

func (a *authority) hear(b *agent.Book) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	a.core.hear(now, b)
	a.others.Take(a.core.clock.At(now), a.book, b.Bulletin())
}

// passOn gives every gateway the other authorities' opinions, in the middle of each pulse, until ctx ends.
func (a *authority) passOn(ctx context.Context) {
	for ctx.Err() == nil {
		shifted := a.core.clock.At(time.Now()).Add(-a.others.Lag)
		when.Sleep(ctx, when.OnBeat(shifted, agent.Pulse).Sub(shifted))
		a.mu.Lock()
		now := time.Now()
		before := a.others.Due
		a.others.Release(a.core.clock.At(now))
		if a.book != nil && a.others.Due != before {
			a.updateAll(now)
		}
		a.mu.Unlock()
	}
}

func (a *authority) back(p *probe) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.core.detector.back(time.Now(), p)
}

// advance fails only if this authority has been replaced.
func (a *authority) advance() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if latest := a.core.follower.Network(); latest != a.network {
		a.network = latest
		a.KeepNetwork(latest)
		a.expelStrangers()
	}
	seat, err := netfile.Seat(a.network, a.core.identity.Key())
	if err != nil {
		return err
	}
	now := time.Now()
	before := a.core.said
	a.core.clock.Hear(now, seat, now)
	book, probes := a.core.advance(now)
	if book != nil {
		a.book = book
		a.edition = a.edition.Next(book.Bulletin())
		a.others.Take(a.core.clock.At(now), book, a.core.follower.Held()) // which may have come before its first Book
		a.report(before)
	}
	a.updateAll(now)
	a.prober.submit(a.core.detector.view, probes)
	return nil
}

func (a *authority) updateAll(now time.Time) {
	if a.book != nil {
		b := a.book.Passing(a.core.network, a.others.Due)
		if a.forGateways == nil || a.forGateways.Opinions != b.Opinions {
			a.forGateways = a.forGateways.Next(b)
		}
	}
	for _, s := range a.subscribers {
		if a.update(now, s) != nil {
			s.conn.Close()
		}
	}
}

// update sends a subscriber what it lacks.
func (a *authority) update(now time.Time, s *subscriber) error {
	// The time comes first on a link, since a node judges opinions by it. It is this
	// machine's own, or the authorities would only repeat each other.
	if now.Sub(s.beat) >= agent.KeepaliveEvery {
		s.beat = now
		if err := s.conn.Send(agent.KindHeartbeat, agent.Heartbeat(now)); err != nil {
			return err
		}
	}
	toNode := a.network.Authority(s.conn.Peer()) < 0
	edition := a.edition
	if s.gateway {
		edition = a.forGateways
	}
	if s.edition == edition || toNode && !a.core.speaksToNodes(now) {
		return nil
	}
	if s.descriptors != nil {
		for key, d := range a.book.Descriptors {
			if s.descriptors[key] != d {
				if err := s.conn.Queue(agent.KindDescriptor, d.Marshal()); err != nil {
					return err
				}
			}
		}
		s.descriptors = a.book.Descriptors
	}
	news := edition.Since(s.edition)
	s.edition = edition
	return s.conn.Send(agent.KindUpdate, news)
}

// report logs those of the assessments just signed that are new.
func (a *authority) report(before []directory.Entry) {
	last := make(map[directory.Node]directory.Entry)
	for _, e := range before {
		last[e.Node] = e
	}
	for _, e := range a.core.said {
		old, known := last[e.Node]
		if !known || e.Status != old.Status || e.Strikes != old.Strikes {
			a.Log.Info("verdict", "node", e.ID, "status", e.Status.String(), "generation", e.Generation, "strikes", e.Strikes)
		}
	}
}

// showAssessments adds what this authority signs to its metrics.
func (a *authority) showAssessments() {
	nodes := make(map[string]func() float64)
	for status := range directory.Working + 1 {
		nodes[fmt.Sprintf("{status=%q}", status)] = func() (count float64) {
			a.mu.Lock()
			defer a.mu.Unlock()
			for _, e := range a.core.said {
				if e.Status == status {
					count++
				}
			}
			return count
		}
	}
	a.Metrics.ShowEach("wick_authority_nodes", "Nodes by this authority's assessment.", nodes)
	a.Metrics.Show("wick_authority_loss", "The one-way loss that this authority signs.", func() float64 {
		a.mu.Lock()
		defer a.mu.Unlock()
		return float64(a.core.survey.Loss) / 100
	})
}
