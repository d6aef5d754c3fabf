package replica

// While a minority is away, the nodes that are left may be a bare majority. If one of them then restarts, the guard
// must fear that it committed a write with the absent nodes alone, and has since forgotten that. Pledges rule it out.
//
// A witness shuns the absent nodes: it drops all their messages. It asks each of the others to do so too, and once all do, to
// commit a write. From then on no write commits without the witness, so for as long as that runs, its log has everything. A node
// may then start on its testimony, provided that it takes the pledge up again.
//
// A pledge ends only once the witness has been told, or removed. So if the witness dies and the absent nodes return, the cluster waits
// where it could have served. That is why pledges are asked for only after a long absence, or where they cost nothing: when a node is
// being stopped, or when the absent ones have stopped, and so could not start without the witness in any case.
//
// All of this is in memory, where no old disk can bring it back. model/pledge.pml and model/waits.pml check it.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/service/limits"
	"example.org/wick/internal/service/peer"
)

const (
	pledgeMethod    peer.Method[pledgeRequest, receipt] = "wick.pledge/2"
	upholdMethod    peer.Method[receipt, peer.None]     = "wick.uphold/1"
	releaseMethod   peer.Method[peer.None, peer.None]   = "wick.release/1"
	testimonyMethod peer.Method[peer.None, testimony]   = "wick.testimony/1"
	leavingMethod   peer.Method[peer.None, peer.None]   = "wick.leaving/1"

	// pledgePatience covers a change of leader and a write.
	pledgePatience = 3 * time.Second
	// greetPatience is well within the time for which a starting node waits for a report.
	greetPatience = pollTimeout / 2
)

var (
	errNobodyAbsent = errors.New("the nodes that answer are not a bare majority")
	errPledgeVoid   = errors.New("the nodes have changed while pledges were gathered")
	errSickWitness  = errors.New("the disk of the node that asks for pledges hangs or is slow")
)

type pledgeRequest struct {
	Witness        string
	Voters, Absent []member
}

// A receipt names one pledge.
type receipt struct{ Witness, Serial string }

// A testimony is what a witness relies on. It never changes.
type testimony struct {
	Voters, Absent []member
	Complete       bool // every other voter has pledged
}

// A pledge is replaced whenever its witness asks again, so that a release which was meant for the one before cannot end it.
type pledge struct {
	serial  string
	witness uint64   // its ID, or zero if that is not known
	voters  []member // as the witness has them
	absent  []member
}

type pledges struct {
	gathering when.Mutex
	testimony atomic.Pointer[testimony] // nil unless this node is a witness, or is asking to be
	stopped   sync.Map                  // has as keys the addresses at which a machine answers, and nothing listens

	mu    sync.RWMutex       // is read-locked until raft has taken a message, so none can follow a pledge
	given map[string]*pledge // by the witness's address
}

func hasID(members []member, id uint64) bool {
	return slices.ContainsFunc(members, func(m member) bool { return m.ID == id })
}

// filter calls step unless the sender of a message is shunned.
func (p *pledges) filter(m *raftpb.Message, step func() error) error {
	if m.GetType() == raftpb.MsgProp { // which makes no majority, and waits while there is no leader
		return step()
	}
	p.mu.RLock()
	defer p.mu.RUnlock()
	if p.shunsLocked(m.GetFrom()) {
		return nil
	}
	if m.GetType() == raftpb.MsgSnap { // which may pass over changes of members
		p.dropTestimony()
	}
	return step()
}

// shuns reports whether a node's messages are dropped.
func (p *pledges) shuns(id uint64) bool {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.shunsLocked(id)
}

func (p *pledges) shunsLocked(id uint64) bool {
	// A witness that dealt with the absent could help them to admit a node, which would not know of its pledge.
	if t := p.testimony.Load(); t != nil && hasID(t.Absent, id) {
		return true
	}
	for _, given := range p.given {
		if hasID(given.absent, id) {
			return true
		}
	}
	return false
}

// beginTestimony returns once no message of the absent can reach raft.
func (p *pledges) beginTestimony(t *testimony) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.testimony.Store(t)
}

// dropTestimony is always safe. It follows every change of members, since a later one may bring the same voters back.
func (p *pledges) dropTestimony() { p.testimony.Store(nil) }

// dropTestimonyIf ends a testimony if one of the nodes that it does without is back.
func (p *pledges) dropTestimonyIf(back func(member) bool) {
	if t := p.testimony.Load(); t != nil && slices.ContainsFunc(t.Absent, back) {
		p.testimony.CompareAndSwap(t, nil)
	}
}

// give adds to the nodes that are shunned for a witness.
func (p *pledges) give(r pledgeRequest) receipt {
	p.mu.Lock()
	defer p.mu.Unlock()
	next := &pledge{serial: rand.Text(), voters: r.Voters, absent: slices.Clone(r.Absent)}
	for _, m := range r.Voters {
		if m.Address == r.Witness {
			next.witness = m.ID
		}
	}
	if earlier := p.given[r.Witness]; earlier != nil {
		for _, m := range earlier.absent {
			if !hasID(r.Absent, m.ID) {
				next.absent = append(next.absent, m)
			}
		}
	}
	p.given[r.Witness] = next
	return receipt{r.Witness, next.serial}
}

// shunned returns the nodes that this one has pledged to do without.
func (p *pledges) shunned() (absent []member) {
	for _, given := range p.all() {
		absent = append(absent, given.absent...)
	}
	return absent
}

func (p *pledges) all() map[string]*pledge {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return maps.Clone(p.given)
}

// end takes a pledge as it was before its witness was told.
func (p *pledges) end(witness string, told *pledge) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.given[witness] == told {
		delete(p.given, witness)
	}
}

func (s *Replica) servePledges(mux *peer.Mux) {
	pledgeMethod.Serve(mux, whenRunning(s, s.pledge))
	upholdMethod.Serve(mux, whenRunning(s, s.uphold))
	leavingMethod.Serve(mux, whenRunning(s, func(ctx context.Context, _ peer.None) (peer.None, error) {
		s.awaitRoll()
		return peer.None{}, s.gatherPledges(ctx)
	}))
	testimonyMethod.Serve(mux, func(context.Context, peer.None) (testimony, error) { return s.testify(), nil })
	releaseMethod.Serve(mux, func(context.Context, peer.None) (peer.None, error) {
		s.pledges.dropTestimony()
		return peer.None{}, nil
	})
}

func (s *Replica) serving() bool {
	return s.ctx.Err() == nil && s.raft.Load() != nil && s.standing.Load().Waiting == ""
}

// gatherPledges makes this node a witness, if it is not one already.
func (s *Replica) gatherPledges(ctx context.Context) error {
	p := &s.pledges
	p.gathering.Lock()
	defer p.gathering.Unlock()
	if s.testify().Complete {
		return nil
	}
	voters := votersOf(s.members())
	present, absent := s.roll(voters)
	if !s.serving() || !bareMajority(present, absent) {
		return errNobodyAbsent
	}
	asking := &testimony{Voters: voters, Absent: absent}
	p.beginTestimony(asking)
	if err := s.askForPledges(ctx, present, pledgeRequest{s.cfg.Address, voters, absent}); err != nil {
		p.dropTestimony()
		return err
	}
	if !p.testimony.CompareAndSwap(asking, &testimony{Voters: voters, Absent: absent, Complete: true}) {
		return errNobodyAbsent
	}
	s.cfg.Log.Info("the other nodes that run may now be restarted, one at a time, without those that are away", "away", addressesOf(absent))
	return nil
}

// askForPledges takes two rounds, to show that all the pledges were held at one time. With one, a node could
// pledge, restart, and be admitted with no pledge by the absent and by a node that has yet to be asked.
func (s *Replica) askForPledges(ctx context.Context, givers []member, r pledgeRequest) error {
	ctx, cancel := context.WithTimeout(ctx, pledgePatience)
	defer cancel()
	receipts := make([]receipt, len(givers))
	var first, second errgroup.Group
	for i, m := range givers {
		first.Go(func() (err error) {
			receipts[i], err = pledgeMethod.Ask(ctx, s.peers.Apart(m.Address), r)
			return err
		})
	}
	if err := first.Wait(); err != nil {
		return err
	}
	for i, m := range givers {
		second.Go(func() error {
			_, err := upholdMethod.Ask(ctx, s.peers.Apart(m.Address), receipts[i])
			return err
		})
	}
	return second.Wait()
}

func addressesOf(members []member) (addresses []string) {
	for _, m := range members {
		addresses = append(addresses, m.Address)
	}
	return addresses
}

// pledge answers the first round of askForPledges.
func (s *Replica) pledge(_ context.Context, r pledgeRequest) (receipt, error) {
	if !s.serving() || slices.ContainsFunc(r.Absent, s.isPresent) {
		return receipt{}, errNobodyAbsent
	}
	if s.votersDifferFrom(r.Voters) {
		return receipt{}, errPledgeVoid
	}
	if s.tooSickToWitness(r) {
		return receipt{}, errSickWitness
	}
	return s.pledges.give(r), nil
}

// uphold answers the second.
func (s *Replica) uphold(ctx context.Context, r receipt) (peer.None, error) {
	// The witness may lack what was committed before now. It cannot take this write without that.
	if err := s.testWrite(ctx, pledgePatience); err != nil {
		return peer.None{}, err
	}
	held := s.pledges.all()[r.Witness]
	if held == nil || held.serial != r.Serial || s.votersDifferFrom(held.voters) {
		return peer.None{}, errPledgeVoid
	}
	return peer.None{}, nil
}

// votersDifferFrom takes the voters that a witness has named.
func (s *Replica) votersDifferFrom(named []member) bool {
	return !slices.Equal(named, votersOf(s.members()))
}

// testify returns what this node relies on. With other voters, a write might have been committed without it.
func (s *Replica) testify() testimony {
	held := s.pledges.testimony.Load()
	if held == nil {
		return testimony{}
	}
	t := *held
	t.Complete = t.Complete && !s.membersMayChange() && slices.Equal(t.Voters, votersOf(s.members()))
	return t
}

// membersMayChange reports whether the log may hold a change of members that has yet to be applied.
func (s *Replica) membersMayChange() bool {
	applied := s.etcd.AppliedIndex()
	last, _ := s.inside.entries.LastIndex() // never fails
	if last <= applied {
		return false
	}
	entries, err := s.inside.entries.Entries(applied+1, last+1, math.MaxUint64)
	return err != nil || slices.ContainsFunc(entries, func(e *raftpb.Entry) bool { return e.GetType() != raftpb.EntryNormal })
}

// keepWitnessing asks for pledges once the nodes have long been a bare majority. It does not wait for
// those that have stopped, or that this node has shunned ever since it started.
func (s *Replica) keepWitnessing() {
	const every = 2 * signEvery
	givenUp := s.pledges.shunned()
	awaited := func(m member) bool { return s.mayRun(m) && !hasID(givenUp, m.ID) }
	for bare := time.Duration(0); s.sleep(s.ctx, every) == nil; {
		givenUp = slices.DeleteFunc(givenUp, func(m member) bool { return !hasID(s.pledges.shunned(), m.ID) })
		present, absent := s.roll(votersOf(s.members()))
		if !bareMajority(present, absent) {
			bare = 0
			continue
		}
		bare += every
		due := bare >= s.cfg.AbsentAfter || !slices.ContainsFunc(absent, awaited)
		if due && s.gatherPledges(s.ctx) != nil {
			s.sleep(s.ctx, min(bare, pledgePatience))
		}
	}
}

func (s *Replica) mayRun(m member) bool {
	_, stopped := s.pledges.stopped.Load(m.Address)
	return !stopped
}

// noteStarted ends the pledges against a node that had stopped, so that none is left by the time that it serves.
func (s *Replica) noteStarted(address string) {
	if _, was := s.pledges.stopped.LoadAndDelete(address); !was {
		return
	}
	s.pledges.dropTestimonyIf(func(m member) bool { return m.Address == address })
	against := s.pledges.all()
	maps.DeleteFunc(against, func(_ string, p *pledge) bool { return !slices.Contains(addressesOf(p.absent), address) })
	s.release(against, greetPatience)
}

// noteDialled takes the outcome of a call to another node.
func (s *Replica) noteDialled(address string, err error) {
	_, answered := errors.AsType[*peer.Error](err)
	if errors.Is(err, syscall.ECONNREFUSED) {
		s.pledges.stopped.Store(address, true)
	} else if err == nil || answered {
		s.noteStarted(address)
	}
}

// findWitness is for a node that is being stopped, so that it can start again.
func (s *Replica) findWitness() {
	if !s.serving() {
		return
	}
	s.awaitRoll()
	present, absent := s.roll(votersOf(s.members()))
	if !bareMajority(present, absent) {
		return
	}
	ctx, cancel := context.WithTimeout(s.ctx, limits.DeadAfter+pledgePatience)
	defer cancel()
	if _, err := leavingMethod.Ask(ctx, s.peers.Apart(present[0].Address), peer.None{}); err != nil {
		s.cfg.Log.Warn("this node may not start again until those that are away are back", "away", addressesOf(absent), "why", err)
	}
}

// dueForRelease returns the pledges against nodes that are back.
func (s *Replica) dueForRelease() map[string]*pledge {
	due := s.pledges.all()
	maps.DeleteFunc(due, func(_ string, p *pledge) bool { return !slices.ContainsFunc(p.absent, s.isPresent) })
	return due
}

func (s *Replica) keepReleasing() {
	for s.sleep(s.ctx, signEvery) == nil {
		s.endPledgesToTheRemoved()
		s.release(s.dueForRelease(), pledgePatience)
	}
}

// endPledgesToTheRemoved need not tell them. A removal cannot commit without the witness, whose testimony it voids.
func (s *Replica) endPledgesToTheRemoved() {
	for witness, p := range s.pledges.all() {
		// It is not enough that it is no member: an old disk may not know of it yet.
		if s.inside.cluster.IsIDRemoved(types.ID(p.witness)) {
			s.pledges.end(witness, p)
		}
	}
}

// release ends each of some pledges whose witness takes the call.
func (s *Replica) release(due map[string]*pledge, patience time.Duration) {
	var asking sync.WaitGroup
	for witness, p := range due {
		asking.Go(func() {
			ctx, cancel := context.WithTimeout(s.ctx, patience)
			defer cancel()
			if _, err := releaseMethod.Ask(ctx, s.peers.Apart(witness), peer.None{}); err == nil {
				s.pledges.end(witness, p)
			}
		})
	}
	asking.Wait()
}

// awaitedWitness says what a node with no leader waits for, if that is to be released.
func (s *Replica) awaitedWitness() (waiting string) {
	witnesses := slices.Sorted(maps.Keys(s.dueForRelease()))
	if len(witnesses) == 0 {
		return ""
	}
	return fmt.Sprintf("%s to answer: this node has promised it to do without the nodes that were away. %s", witnesses[0], bringBack)
}

// addTestimonies is for a survey that has found no leader. A node that may be a witness, and does not say, counts as silent.
func (s *Replica) addTestimonies(ctx context.Context, reports map[string]report, patience time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for address, r := range reports {
		if !r.Running || address == s.cfg.Address {
			continue
		}
		var err error
		r.testimony, err = testimonyMethod.Ask(ctx, s.peers.Apart(address), peer.None{})
		reports[address] = r
		if err != nil {
			delete(reports, address)
		}
	}
}

// takeUpPledges comes before every cold start, since this node's last run may have given any of them.
func (s *Replica) takeUpPledges(self report, reports map[string]report) {
	for address, r := range reports {
		if t := r.testimony; len(t.Absent) > 0 && !hasID(t.Absent, self.ID) {
			s.pledges.give(pledgeRequest{address, t.Voters, t.Absent})
		}
	}
}
