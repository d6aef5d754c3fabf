// Package agent is the directory's part in a node. It makes the node's mixing keys and publishes them,
// shows the authorities that the node is alive, and fetches their opinions. A gateway's also publishes
// those to its sources, and stands in for the authorities while they are away.
//
//	node ──Descriptor──▶ authorities ──Book──▶ Agent, in every node ──Edition, at a gateway──▶ sources
//
// What the node believes is for package directory to say, and keys are erased by package keyring. No source links this.
package agent

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/hop/keyring"
	hoplimits "example.org/wick/internal/hop/limits"
	"example.org/wick/internal/network/charter"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/limits"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/update"
)

// Config is what an Agent needs. The callbacks may be nil. They are made
// one at a time, from Run's goroutine, and do not hold up the heartbeat.
type Config struct {
	Network  *directory.Network
	Endpoint link.Endpoint // with the node's identity
	Log      *slog.Logger
	Intake   bool   // the node is an intake node
	BookFile string // if set, is where it keeps the directory while the authorities are away

	// OnKeys is given all the keys that the node is to accept, before anyone can know of them.
	// A key that it was given before and is not given again has been erased, and never comes back.
	OnKeys func([]keyring.Key)
	// OnView is given each new View.
	OnView func(*directory.View)
	// OnNetwork is given the network when an authority has been replaced.
	OnNetwork func(*directory.Network)
	// OnEdition is given, at a gateway, what to pass on to sources.
	OnEdition func(*Edition)

	// Unfit, if set, is asked at the start and at each heartbeat, from another goroutine. While it
	// is true the node keeps silent, and so leaves the View, which it still follows.
	Unfit func() bool
	// Report, if set, is asked at each heartbeat too, and must not wait.
	Report func() directory.Report
	// Charter, if set, is the service's, for the authorities to publish.
	Charter *charter.Charter
	// Delegated, if set, is asked as Report is for that of the service's delegate, or nil.
	Delegated func() *charter.Charter
}

// An Agent runs a keeper. When its node has left the View, it starts a new generation.
type Agent struct {
	cfg     Config
	keeper  *keeper // only Run uses it, but for its clock and its follower
	outage  atomic.Bool
	cutOff  atomic.Bool
	gossip  *gossip
	file    bookFile // only Run uses it, but for its channel
	view    atomic.Pointer[directory.View]
	network atomic.Pointer[directory.Network]

	unreachable [limits.Authorities]atomic.Bool // by seat: the last attempt to dial it failed
	failures    chan struct{}                   // tells Run of one
	beatNow     chan struct{}
	majorityAt  time.Time // when most authorities were last heard; only Run uses it
	gossipAt    time.Time // when another node last passed on the directory; likewise

	mu         sync.Mutex
	conns      [limits.Authorities]*link.Conn // by seat; some may be nil or closed
	descriptor []byte
	publishes  bool // it is a gateway, and has made an Edition
	silent     bool
	offered    offer

	hearingMu sync.Mutex // apart, since every commit asks
	hearing   Hearing
}

// New returns an Agent that does nothing until it is run.
func New(cfg Config) *Agent {
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	a := &Agent{cfg: cfg, keeper: newKeeper(cfg.Network, cfg.Endpoint.Identity), failures: make(chan struct{}, 1)}
	a.cfg.Endpoint.MayDial = a.mayDial
	a.gossip = newGossip(a.cfg)
	a.beatNow = make(chan struct{}, 1)
	a.keeper.clock.Log = cfg.Log
	a.hearing.Majority = cfg.Network.Majority()
	a.network.Store(cfg.Network)
	return a
}

// Network returns the network with every replacement that has been heard of.
func (a *Agent) Network() *directory.Network { return a.network.Load() }

// View returns the latest View, or nil if there is none yet.
func (a *Agent) View() *directory.View { return a.view.Load() }

// Clock returns the network's clock.
func (a *Agent) Clock() *Clock { return a.keeper.clock }

// HeardSince is [Hearing.Since], for what Run has heard. It never waits.
func (a *Agent) HeardSince() time.Time {
	a.hearingMu.Lock()
	defer a.hearingMu.Unlock()
	return a.hearing.Since(time.Now())
}

func (a *Agent) noteBeat(seat int, said time.Time) {
	a.hearingMu.Lock()
	defer a.hearingMu.Unlock()
	now := time.Now()
	a.hearing.Compare(now, seat, said)
	a.hearing.Hear(now, seat)
}

// Run works until ctx ends, and then erases every key.
func (a *Agent) Run(ctx context.Context) {
	k := a.keeper
	next := a.act(k.advance(time.Now()))
	a.majorityAt = time.Now() // no authority has been dialled yet, however long the keys took
	defer func() { k.ring.Erase() }()
	a.heartbeat()

	var peers Diallers[directory.Peer]
	defer peers.Wait()
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { a.beat(ctx) })
	if a.cfg.BookFile != "" {
		a.readBooks()
		a.file.wanted = make(chan books, 1)
		wg.Go(func() { a.keepBooks(ctx) })
	}
	heard := make(chan *Book)
	wg.Go(func() {
		a.subscribe(ctx, a.greet, a.noteBeat, func(b *Book) {
			select {
			case heard <- b:
			case <-ctx.Done():
			}
		})
	})
	for {
		select {
		case b := <-heard:
			k.hear(time.Now(), b)
		case <-a.failures:
		case b := <-a.gossip.heard:
			a.gossipAt = time.Now()
			k.overhear(a.gossipAt, b)
		case <-time.After(time.Until(next)):
		// Epochs follow the network's clock, which can step past a timer, and nothing announces that a link is silent.
		case <-when.Beat(hoplimits.OutageAfter / 2):
		case <-ctx.Done():
			return
		}
		now := time.Now()
		a.noteOutage(now)
		a.followOutage(now)
		next = a.act(k.advance(now))
		a.gossip.post(k.bulletin())
		peers.Keep(ctx, a.gossipPeers(), a.gossip.dial)
	}
}

// Announce gives the authorities the service's charter until ctx ends, and nothing else. It is for
// before Run, which may have to wait for the node's cluster: a revocation must not.
func (a *Agent) Announce(ctx context.Context) {
	announce := func(_ int, c *link.Conn) {
		c.Queue(KindAnnouncing)
		c.Send(KindCharter, []byte(a.cfg.Charter.Signed))
	}
	a.subscribe(ctx, announce, func(int, time.Time) {}, func(*Book) {})
}

// subscribe keeps a link to each authority until ctx ends.
func (a *Agent) subscribe(ctx context.Context, opened func(seat int, c *link.Conn), beat func(seat int, said time.Time), heard func(*Book)) {
	var wg sync.WaitGroup
	defer wg.Wait()
	for seat := range a.cfg.Network.Authorities {
		s := Subscription{Network: a.Network, Authority: seat, Endpoint: a.cfg.Endpoint, Log: a.cfg.Log, Clock: a.Clock(), Heard: heard}
		s.Beat = func(said time.Time) { beat(seat, said) }
		s.Opened = func(c *link.Conn) {
			a.unreachable[seat].Store(false)
			opened(seat, c)
		}
		s.Failed = func() {
			a.unreachable[seat].Store(true)
			select {
			case a.failures <- struct{}{}:
			default:
			}
		}
		wg.Go(func() { s.Run(ctx) })
	}
}

func (a *Agent) act(t turn) (next time.Time) {
	if t.keys != nil && a.cfg.OnKeys != nil {
		a.cfg.OnKeys(t.keys)
	}
	if t.descriptor != nil {
		a.cfg.Log.Info("publishing mixing keys", "generation", t.descriptor.Generation)
		a.mu.Lock()
		a.descriptor = t.descriptor.Marshal()
		a.sendAll(KindDescriptor, a.descriptor)
		a.mu.Unlock()
	}
	if t.network != nil {
		a.network.Store(t.network)
		if a.cfg.OnNetwork != nil {
			a.cfg.OnNetwork(t.network)
		}
	}
	if t.view != nil {
		a.view.Store(t.view)
		a.gossip.expelStrangers(t.view)
		if a.cfg.OnView != nil {
			a.cfg.OnView(t.view)
		}
	}
	if t.edition != nil {
		a.mu.Lock()
		a.publishes = true
		a.mu.Unlock()
		if a.cfg.OnEdition != nil {
			a.cfg.OnEdition(t.edition)
		}
	}
	for seat, opinions := range t.handBack {
		if opinions != (directory.Opinions{}) {
			a.handBack(seat, opinions)
		}
	}
	return t.next
}

// handBack gives an authority opinions to pass on. If its link has failed, it is given them again later.
func (a *Agent) handBack(seat int, opinions directory.Opinions) {
	body := update.Encode(directory.Bulletin{Replacements: a.Network().Replacements, Opinions: opinions}, directory.Bulletin{})
	a.mu.Lock()
	defer a.mu.Unlock()
	if c := a.conns[seat]; c != nil {
		c.Send(KindUpdate, body)
	}
}

// greet starts a link. An authority's disk may be old or empty, so a node first hands back what it last
// signed, which it must date its next opinion after. A gateway hands back the others' too.
func (a *Agent) greet(seat int, c *link.Conn) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.conns[seat] = c
	held := a.keeper.follower.Held()
	last := directory.Bulletin{Replacements: held.Replacements}
	last.Opinions[seat] = held.Opinions[seat]
	if a.publishes {
		last.Opinions = held.Opinions
	}
	if last.Opinions != (directory.Opinions{}) {
		c.Queue(KindUpdate, update.Encode(last, directory.Bulletin{}))
	}
	if a.cfg.Charter != nil {
		c.Send(KindCharter, []byte(a.cfg.Charter.Signed)) // even from a node that is unfit: it may hold a revocation
	}
	if !a.silent {
		c.Queue(KindHeartbeat, a.report()) // first, or a closed cell would be listed as open for a moment
		c.Send(KindDescriptor, a.descriptor)
	}
}

// report returns the body of a heartbeat.
func (a *Agent) report() []byte {
	if a.cfg.Report == nil {
		return nil
	}
	return a.cfg.Report().Append(nil)
}

// BeatNow has the next heartbeat go at once, for a node that has just become fit.
func (a *Agent) BeatNow() {
	select {
	case a.beatNow <- struct{}{}:
	default:
	}
}

func (a *Agent) beat(ctx context.Context) {
	for {
		select {
		case <-when.Beat(hoplimits.HeartbeatEvery):
		case <-a.beatNow:
		case <-ctx.Done():
			return
		}
		a.heartbeat()
	}
}

func (a *Agent) heartbeat() {
	unfit := a.cfg.Unfit != nil && a.cfg.Unfit()
	a.mu.Lock()
	defer a.mu.Unlock()
	recovered := a.silent && !unfit
	a.silent = unfit
	a.sendAll(KindHeartbeat, a.report()) // first, as on a new link
	if recovered {
		a.sendAll(KindDescriptor, a.descriptor)
	}
	if a.cfg.Delegated != nil {
		a.offerDelegated(a.cfg.Delegated(), time.Now())
	}
}

// sendAll closes a link that fails, so that its Subscription makes a new one.
func (a *Agent) sendAll(kind link.Kind, body []byte) {
	for i, c := range a.conns {
		if c != nil && !a.silent && c.Send(kind, body) != nil {
			c.Close()
			a.conns[i] = nil
		}
	}
}
