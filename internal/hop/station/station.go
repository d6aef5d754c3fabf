// Package station runs a [mix.Mixer] in a node: it keeps the clock, the links to its neighbours, and its agent.
//
// It promises that one goroutine handles all packets, that every queue is bounded, and that no
// neighbour can make that goroutine wait. It neither reads a packet nor decides when one leaves.
package station

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/wick/internal/hop/agent"
	"example.org/wick/internal/hop/keyring"
	"example.org/wick/internal/hop/lobby"
	"example.org/wick/internal/hop/mix"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/hop/poller"
	"example.org/wick/internal/hop/watermark"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/sphinx"
)

// A Role is what sets one kind of hop apart.
type Role struct {
	mix.Role
	Name  string
	Tiers []int // where the roster may put this node

	// Source, if set, is called on any goroutine when a source, or an authority with probes, has connected.
	Source func() poller.Receiver
	// MaxSources is the most that a gateway keeps connected.
	MaxSources int
	// Watermarks is set at an intake node.
	Watermarks Watermarks
	// Rest, if set, may wait for the next tick in the Station's place, and reports whether it has. It is not called while links have bytes unread.
	Rest func(context.Context) (rested bool)
	// Agent has the role's own part of the directory's settings: OnView, OnEdition, Unfit, Report and Charter.
	Agent agent.Config
}

// A Station is one hop. Only Run, Announce, BeatNow, BlockLifetime, CutOff, View, Clock, Network, Linked and Reached may be called from outside its Role.
type Station struct {
	*mix.Mixer
	node    *node.Node
	role    Role
	agent   *agent.Agent
	poller  poller.Loop
	workers sync.WaitGroup
	linked  atomic.Int64 // outlinks that are up
	reached atomic.Int64 // inlinks
	newKeys atomic.Pointer[[]keyring.Key]

	view     *directory.View // nil until the roster is known
	warned   time.Time       // of filling up
	scratch  node.Packet
	inlinks  map[link.Key]*link.Conn
	outlinks map[sphinx.NodeID]*outlink
	memories map[cellName]*watermark.Memory // a relay's of the first layer
}

// New returns a hop that has not started.
func New(n *node.Node, role Role) (*Station, error) {
	network, err := directory.LoadNetwork(n.Config.Network)
	if err != nil {
		return nil, err
	}
	if n.Config.Web != nil && role.Source == nil {
		return nil, fmt.Errorf("only a gateway speaks WebSocket: remove [web] from this %s's file", role.Name)
	}
	s := &Station{node: n, role: role, inlinks: make(map[link.Key]*link.Conn), outlinks: make(map[sphinx.NodeID]*outlink)}
	s.memories = make(map[cellName]*watermark.Memory)
	if !s.is(directory.IntakeTier) { // which needs its memory for sessions, and kills no block by taking new keys
		role.Tags = tagsFor(usableMemory())
	}
	s.Mixer = mix.New(n, network.Hold, role.Role, s)
	cfg := role.Agent
	cfg.Network = network
	cfg.Endpoint = n.Endpoint
	cfg.Log = n.Log
	cfg.Intake = s.is(directory.IntakeTier)
	cfg.BookFile = filepath.Join(filepath.Dir(n.Config.Network), "directory-"+n.Endpoint.Identity.Key().String()[:8])
	cfg.OnKeys = func(keys []keyring.Key) { s.newKeys.Store(&keys) }
	cfg.OnNetwork = n.KeepNetwork
	cfg.Unfit = s.unfit
	s.agent = agent.New(cfg)
	n.ShowClock(s.Clock())
	return s, nil
}

// Announce is [agent.Agent.Announce].
func (s *Station) Announce(ctx context.Context) { s.agent.Announce(ctx) }

// BeatNow is [agent.Agent.BeatNow].
func (s *Station) BeatNow() { s.agent.BeatNow() }

// unfit takes a node with no room for replay tags out of the view. That ends its generation, and
// it comes back with new keys. No probe would do this for an intake node.
func (s *Station) unfit() bool {
	return s.Full() || s.role.Agent.Unfit != nil && s.role.Agent.Unfit()
}

func (s *Station) is(tier int) bool { return slices.Contains(s.role.Tiers, tier) }

// takesGossip reports whether other nodes dial this one for the directory, when the authorities are away.
func (s *Station) takesGossip() bool {
	return s.is(directory.GatewayTier) || s.is(directory.IntakeTier) || s.inFirstLayer()
}

func (s *Station) inFirstLayer() bool {
	v := s.agent.View()
	if v == nil {
		return false
	}
	self, onRoster := v.Lookup(s.node.Endpoint.Identity.Key())
	return onRoster && self.Tier == 0
}

// CutOff is [agent.Agent.CutOff].
func (s *Station) CutOff() bool { return s.agent.CutOff() }

// HeardSince is [agent.Agent.HeardSince].
func (s *Station) HeardSince() time.Time { return s.agent.HeardSince() }

// View returns the newest view, or nil before the first.
func (s *Station) View() *directory.View { return s.agent.View() }

// Clock returns the network's clock.
func (s *Station) Clock() *agent.Clock { return s.agent.Clock() }

// Network returns what the network file says, and any replacements since.
func (s *Station) Network() *directory.Network { return s.agent.Network() }

// Linked returns the number of nodes of the next tier to which a link is up.
func (s *Station) Linked() int { return int(s.linked.Load()) }

// Reached returns the number of nodes of the tier before from which a link is up.
func (s *Station) Reached() int { return int(s.reached.Load()) }

// Run serves until ctx ends. Packets still held are then lost, as on any crash.
func (s *Station) Run(ctx context.Context) (err error) {
	s.poller, err = poller.NewLoop(s.Tick())
	if err != nil {
		return err
	}
	defer s.poller.Close()
	ln, err := s.node.Listen(s.node.Config.Listen)
	if err != nil {
		return err
	}
	defer ln.Close()
	web, err := s.node.ListenWeb()
	if err != nil {
		return err
	}
	listeners := []net.Listener{ln}
	if web != nil {
		listeners = append(listeners, web)
		defer web.Close()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer s.workers.Wait()
	defer cancel()
	s.workers.Go(func() { s.agent.Run(ctx) })
	s.node.Log.Info("started", "role", s.role.Name, "listen", ln.Addr().String(), "identity", s.node.Endpoint.Identity.Key())
	defer s.node.Log.Info("stopped", "role", s.role.Name)

	// Until there is a view nothing reads the links, so those who dial wait in the kernel's queue.
	// But if the authorities are away, other nodes may have to bring this one its first view.
	serve := sync.OnceFunc(func() {
		s.workers.Go(func() {
			lobby.Serve(ctx, s.node.Endpoint, s.admitAny, func(c *link.Conn) { s.accept(ctx, c) }, listeners...)
		})
	})
	for ; s.view == nil && ctx.Err() == nil; s.poller.Wait() {
		if err := s.follow(ctx); err != nil {
			return err
		}
		if s.takesGossip() && s.agent.Outage() {
			serve()
		}
	}
	serve()

	for ctx.Err() == nil {
		end := time.Now().Add(s.Tick())
		s.poller.StartTick()
		more := true
		for inTime := true; more && inTime; inTime = time.Now().Before(end) {
			if err := s.follow(ctx); err != nil {
				return err
			}
			more = s.RunTick(time.Now())
			s.noteFill(s.Fill())
		}
		rested := !more && s.role.Rest != nil && s.role.Rest(ctx)
		if !rested {
			s.poller.Wait()
		}
	}
	return nil
}

// follow takes up what the agent has learned since the last tick.
func (s *Station) follow(ctx context.Context) error {
	v := s.agent.View()
	if keys := s.newKeys.Swap(nil); keys != nil {
		s.SetKeys(*keys)
	}
	if v == s.view || v == nil {
		return nil
	}
	self, ok := v.Lookup(s.node.Endpoint.Identity.Key())
	if !ok {
		return nil // the authorities refuse its links, and the agent warns of that
	}
	if !slices.Contains(s.role.Tiers, self.Tier) {
		return fmt.Errorf("the roster does not list this identity as a %s; check which key the file names", s.role.Name)
	}
	s.view = v
	s.SetView(v, self)
	s.connect(ctx)
	if shown := s.node.Hooks.View; shown != nil {
		shown(v)
	}
	return nil
}

// Poll is for the Mixer.
func (s *Station) Poll() bool { return s.poller.Poll() }
