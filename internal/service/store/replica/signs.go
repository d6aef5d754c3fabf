package replica

import (
	"context"
	"encoding/json"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// listenAgainAfter is the pause before asking a node for its signs of life again.
	listenAgainAfter = 250 * time.Millisecond
	// When the leader is gone the others stand one after another, since two at once would split the
	// vote. Each has standFor to itself, and needs it only if its log is too short to win.
	standFor = 100 * time.Millisecond
	// distantStandFor is the same for distant nodes, whose election takes two long round trips.
	distantStandFor = 250 * time.Millisecond
	// canvassEvery repeats a request for votes that came before the voter knew that the leader is gone.
	canvassEvery = 25 * time.Millisecond
)

// signs carries signs of life between the nodes, for a rollCall.
type signs struct {
	changed chan struct{} // wakes the keeper when the list of the gone changes

	mu     sync.Mutex
	roll   rollCall
	gone   []string
	ticked chan struct{} // closed and replaced at each tick
}

func newSigns() *signs {
	return &signs{
		changed: make(chan struct{}, 1),
		roll:    rollCall{others: map[string]*attendance{}},
		ticked:  make(chan struct{}),
	}
}

func (g *signs) isGone(address string) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Contains(g.gone, address)
}

// present counts this node, and those that it hears.
func (g *signs) present() (nodes int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for address := range g.roll.others {
		if g.roll.hears(address) {
			nodes++
		}
	}
	return 1 + nodes
}

// Detour returns a node through which to call address, if this one does not hear it and that one does.
func (s *Replica) Detour(address string) (via string) {
	s.signs.mu.Lock()
	defer s.signs.mu.Unlock()
	return s.signs.roll.detour(address)
}

func (s *Replica) hears(m member) bool {
	s.signs.mu.Lock()
	defer s.signs.mu.Unlock()
	return s.signs.roll.hears(m.Address)
}

// awaitRoll returns once each other node has been heard again, or is missed. One may have gone a moment ago,
// and a node that has just started may not have heard any yet.
func (s *Replica) awaitRoll() {
	g := s.signs
	g.mu.Lock()
	since := g.roll.ticks
	g.mu.Unlock()
	for s.sleep(s.ctx, signEvery/5) == nil {
		if g.settledSince(since) && !slices.ContainsFunc(votersOf(s.members()), s.awaitsFirstSign) {
			return
		}
	}
}

func (s *Replica) awaitsFirstSign(m member) bool {
	g := s.signs
	g.mu.Lock()
	defer g.mu.Unlock()
	unheard := m.Address != s.cfg.Address && g.roll.others[m.Address] == nil
	return unheard && s.mayRun(m) && g.roll.ticks < mostPatience
}

func (g *signs) settledSince(tick int) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	for address, a := range g.roll.others {
		if a.quiet >= g.roll.ticks-tick && g.roll.hears(address) {
			return false
		}
	}
	return true
}

func (g *signs) patience() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	return time.Duration(g.roll.patience()) * signEvery
}

// serveSigns sends a sign at each tick, for as long as the other node listens.
func (s *Replica) serveSigns(ctx context.Context, w io.Writer) error {
	for {
		s.signs.mu.Lock()
		missed := s.signs.roll.missed()
		ticked := s.signs.ticked
		s.signs.mu.Unlock()

		if err := json.NewEncoder(w).Encode(missed); err != nil {
			return err
		}
		select {
		case <-ticked:
		case <-ctx.Done():
			return nil
		}
	}
}

// keepCallingRoll listens to every other voter, and keeps the roll call's time.
func (s *Replica) keepCallingRoll() {
	listeners := map[string]context.CancelFunc{}
	ticker := time.NewTicker(signEvery)
	defer ticker.Stop()
	for {
		others := s.otherVoters()
		for _, address := range others {
			if listeners[address] == nil {
				ctx, cancel := context.WithCancel(s.ctx)
				listeners[address] = cancel
				s.wg.Go(func() { s.keepListening(ctx, address) })
			}
		}
		for address, cancel := range listeners {
			if !slices.Contains(others, address) {
				cancel()
				delete(listeners, address)
			}
		}
		s.updateRoll(func(roll *rollCall) {
			roll.majority = (len(others)+1)/2 + 1
			roll.tick()
			close(s.signs.ticked)
			s.signs.ticked = make(chan struct{})
		})
		select {
		case <-ticker.C:
		case <-s.ctx.Done():
			return
		}
	}
}

func (s *Replica) otherVoters() (addresses []string) {
	for _, m := range votersOf(s.members()) {
		if m.Address != s.cfg.Address {
			addresses = append(addresses, m.Address)
		}
	}
	return addresses
}

func (s *Replica) keepListening(ctx context.Context, address string) {
	complaints := rate.Sometimes{Interval: time.Minute}
	for ctx.Err() == nil {
		s.listenTo(ctx, address)
		s.sleep(ctx, listenAgainAfter)
		if via := s.Detour(address); via != "" {
			complaints.Do(func() {
				s.cfg.Log.Warn("cannot reach a node: if it is up, mend the link", "node", address, "trying_through", via)
			})
		}
	}
	s.signs.mu.Lock()
	defer s.signs.mu.Unlock()
	delete(s.signs.roll.others, address)
}

// listenTo takes one node's signs until the connection fails.
func (s *Replica) listenTo(ctx context.Context, address string) {
	body, err := s.peers.Follow(ctx, address, signsStream)
	s.noteDialled(address, err)
	if err != nil {
		return
	}
	defer body.Close()
	decoder := json.NewDecoder(body)
	for take := (*rollCall).greet; ; take = (*rollCall).hear {
		var misses []string
		if decoder.Decode(&misses) != nil {
			return
		}
		s.updateRoll(func(roll *rollCall) { take(roll, address, misses) })
	}
}

// updateRoll changes the roll call, and acts on any node that it now finds gone.
func (s *Replica) updateRoll(change func(*rollCall)) {
	g := s.signs
	g.mu.Lock()
	defer g.mu.Unlock()
	change(&g.roll)
	gone := g.roll.gone()
	if slices.Equal(gone, g.gone) {
		return
	}
	for _, address := range gone {
		if !slices.Contains(g.gone, address) {
			s.wg.Go(func() { s.replaceLeader(address) })
		}
	}
	g.gone = gone
	signal(g.changed)
}

// replaceLeader holds an election at once if the node that is gone was the leader.
// etcd's own timeout stays long, because a leader's heartbeats wait for its disk.
func (s *Replica) replaceLeader(gone string) {
	if m, ok := s.memberAt(gone); !ok || m.ID != s.voter.Status().Lead {
		return
	}
	s.cfg.Log.Warn("the leader is gone, so another is elected", "node", gone)
	s.voter.ForgetLeader(s.ctx) // or this node would refuse its vote until that timeout
	turn := standFor
	if s.distant.Load() {
		turn = distantStandFor
	}
	pause := time.Duration(s.placeInLine()) * turn
	s.canvass(pause, pause+electionTicks*tickEvery)
}

// placeInLine returns how many of the voters that are left stand for election before this one.
func (s *Replica) placeInLine() (place int) {
	for _, address := range s.otherVoters() {
		if address < s.cfg.Address && !s.signs.isGone(address) {
			place++
		}
	}
	return place
}
