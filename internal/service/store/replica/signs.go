package replica

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.org/wick/internal/base/sockets"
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

// A sign is one sign of life.
type sign struct {
	Misses []string `json:",omitempty"` // see rollCall.missed
	ailments
}

// ailments are what may keep a node that is heard from doing its part.
type ailments struct {
	Unheard []string      `json:",omitempty"` // the voters whose signs it does not get, whoever is to blame
	Sick    bool          `json:",omitempty"` // its disk hangs, or is too slow for it to vote
	Sync    time.Duration `json:",omitempty"` // see [Replica.ownSync]
	Outrun  bool          `json:",omitempty"` // see [Replica.Outrun]
}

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

// lastFrom returns what a node last said of itself, and whether it is still heard.
func (g *signs) lastFrom(address string) (last ailments, heard bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if a := g.roll.others[address]; a != nil {
		last = a.ailments
	}
	return last, g.roll.hears(address)
}

func (s *Replica) hears(m member) bool {
	_, heard := s.signs.lastFrom(m.Address)
	return heard
}

func (g *signs) patience() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	return time.Duration(g.roll.patience()) * signEvery
}

// serveSigns sends a sign in some form at each tick, for as long as the other node listens.
func (s *Replica) serveSigns(ctx context.Context, w io.Writer) error {
	for {
		next, ticked := s.ownSign()
		if err := json.NewEncoder(w).Encode(next); err != nil {
			return err
		}
		select {
		case <-ticked:
		case <-ctx.Done():
			return nil
		}
	}
}

func (s *Replica) ownSign() (now sign, ticked <-chan struct{}) {
	others := s.otherVoters()
	g := s.signs
	g.mu.Lock()
	defer g.mu.Unlock()
	now.Misses = g.roll.missed()
	now.Unheard = slices.DeleteFunc(others, g.roll.hears)
	now.Sick = s.diskIsSick()
	now.Sync = s.ownSync()
	now.Outrun = s.outrunsASending()
	return now, g.ticked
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
			s.majoritySync.Store(int64(roll.majoritySync(s.ownSync())))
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
	for pause := retryEvery; ctx.Err() == nil; pause = min(2*pause, listenAgainAfter) { // nodes that start together soon answer
		s.listenTo(ctx, address)
		s.sleep(ctx, pause)
		if via := s.Detour(address); via != "" && pause == listenAgainAfter {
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
	if errors.Is(err, sockets.ErrRefused) {
		s.updateRoll(func(roll *rollCall) { roll.refused(address) })
	}
	if err != nil {
		return
	}
	defer body.Close()
	decoder := json.NewDecoder(body)
	for take := (*rollCall).greet; ; take = (*rollCall).hear {
		var next sign
		if decoder.Decode(&next) != nil {
			return
		}
		s.updateRoll(func(roll *rollCall) {
			take(roll, address, next.Misses)
			roll.others[address].ailments = next.ailments
		})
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
