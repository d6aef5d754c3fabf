package replica

// This file is the start's side of insync.go: a cold start by a majority, while the other nodes are silent or damaged.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store/archivelog"
	"example.org/wick/internal/service/store/notes"
)

const (
	jumpMethod    peer.Method[jump, report]         = "wick.jump/1"
	proceedMethod peer.Method[peer.None, peer.None] = "wick.proceed/1"

	// stragglersFor is how long nodes that have all restarted wait for the rest. A start by all assumes less of their disks.
	stragglersFor = 3 * time.Second
	// proceedFor is how long an operator's word holds: for a start, an election and a note that fails.
	proceedFor = time.Minute

	orProceed = "If that cannot be mended, and no disk here was put back to a copy, run `wick cluster proceed INTAKE_FILE`"
)

// A jump asks a node for its report, once it can acknowledge nothing more to a leader of an earlier block.
type jump struct {
	Cluster uint64
	To      notes.Block
}

// tryAsMajority returns the copies with which this node may make a cold start, and the term for it. Otherwise it may say why not.
func (s *Replica) tryAsMajority(ctx context.Context, reports map[string]report, patience time.Duration) (copies []report, term uint64, why string) {
	q, found := quorumIn(reports[s.cfg.Address], reports)
	if !found {
		return nil, 0, ""
	}
	book := q.book()
	trusted := s.mayProceed()
	// A claim fences any leader that is out of sight, so none is made that is sure to come to nothing.
	vouched, why := s.weigh(ctx, q, reports, trusted)
	if why != "" {
		return nil, 0, why
	}
	if time.Now().Before(s.claims.next) {
		return nil, 0, "It will claim a start without that node again"
	}
	s.claims.made()
	latest := barOf(q.copies).Term
	claim, err := s.archives().Claim(ctx, book, latest)
	if errors.Is(err, notes.ErrFenced) {
		return nil, 0, "Another node has claimed a start without that one"
	}
	if err != nil && !trusted {
		return nil, 0, refusedBy(err)
	}
	if err != nil {
		claim.Highest = notes.BlockOf(latest).Next()
	}
	weighed := q.best.Last
	reports = s.askToJump(ctx, reports, jump{q.best.Cluster, claim.Highest}, patience)
	q, found = quorumIn(reports[s.cfg.Address], reports)
	proven := trusted || q.vouched(claim.Absent) || !vouched && q.doubt(append(q.copied(), claim.Absent...)) == ""
	if !found || !proven || q.book() != book || q.best.Last.before(weighed) {
		return nil, 0, "The nodes that answer changed while it claimed a start without that one"
	}
	s.cfg.Log.Warn("starting with a majority of the nodes", "nodes", slices.Sorted(maps.Keys(reports)), "on_an_operators_word", trusted)
	return q.copies, uint64(claim.Highest), ""
}

// claims spaces a node's claims, since each leaves an object in the archives and uses up a block.
type claims struct {
	pause time.Duration
	next  time.Time
}

func (c *claims) made() {
	c.pause = min(max(2*c.pause, pollEvery), proceedFor/2)
	c.next = time.Now().Add(c.pause)
}

// weigh says why a quorum should not claim a start yet. If a node vouches for it, no disk is in doubt.
func (s *Replica) weigh(ctx context.Context, q quorum, reports map[string]report, trusted bool) (vouched bool, why string) {
	if trusted {
		ctx, cancel := context.WithTimeout(ctx, operatorPatience)
		defer cancel()
		if err := s.checkHead(ctx, q, s.archives()); isOutdated(err) {
			return false, refusedBy(err)
		}
		return false, ""
	}
	if why := q.doubt(nil); why != "" {
		return false, why + ". " + orProceed
	}
	contents, err := s.archives().Read(ctx, q.book())
	switch {
	case err != nil:
		return false, refusedBy(err)
	case q.doubt(contents.Absent) != "":
		return false, q.doubt(contents.Absent) + ". " + orProceed
	case q.vouched(contents.Absent):
		return true, ""
	case longestListened(reports) < max(stragglersFor, listenFor(q.best.Cluster, reports)):
		return false, "The nodes that answer may soon start without it"
	}
	if err := s.checkHead(ctx, q, s.archives().In(q.book().In)); err != nil {
		return false, refusedBy(err)
	}
	if q.doubt(append(q.copied(), contents.Absent...)) != "" {
		return false, "Some disk that answers is a copy, and may lack writes that are later than the log. " + orProceed
	}
	return false, ""
}

// lacksWitness reports whether disks that may be from before another node joined have no archive to be checked against.
// A machine that has booted may be a snapshot, however fresh its disk looks. If an archive is later, package archiver refuses them.
func (s *Replica) lacksWitness(ctx context.Context, self report, reports map[string]report) bool {
	running := slices.ContainsFunc(inOrder(reports), report.voting)
	stayed := func(r report) bool { return !r.Rebooted && !r.Copied }
	fresh := listenFor(self.Cluster, reports) == listenBriefly && slices.ContainsFunc(copiesOf(self.Cluster, reports), stayed)
	if self.Address == "" || len(s.archives()) == 0 || running || fresh || s.mayProceed() {
		return false
	}
	return !s.archives().AnyAnswers(ctx)
}

func (s *Replica) checkHead(ctx context.Context, q quorum, in notes.Archives) error {
	cfg := s.cfg
	cfg.Archives = in
	if cfg.CheckHead == nil {
		return nil
	}
	return cfg.CheckHead(ctx, cfg, q.best.Cluster, q.best.Beats)
}

// refusedBy explains an archive's error.
func refusedBy(err error) (why string) {
	said := strings.ReplaceAll(err.Error(), "\n", "; ")
	if isOutdated(err) {
		return "The disks that answer have gone back: " + said
	}
	return fmt.Sprintf("The archives could show that these disks lack nothing, but fail (%s). %s", said, orProceed)
}

func isOutdated(err error) bool {
	return errors.Is(err, archivelog.ErrBehind) || errors.Is(err, archivelog.ErrSuperseded)
}

// askToJump surveys again the nodes that have answered.
func (s *Replica) askToJump(ctx context.Context, earlier map[string]report, j jump, patience time.Duration) map[string]report {
	ctx, cancel := context.WithTimeout(ctx, max(patience, operatorPatience)) // each must sync, and one may still be opening
	defer cancel()
	reports := map[string]report{s.cfg.Address: earlier[s.cfg.Address]}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for address := range earlier {
		if address == s.cfg.Address {
			continue
		}
		asking.Go(func() {
			r, err := jumpMethod.Ask(ctx, s.peers.Apart(address), j)
			mu.Lock()
			defer mu.Unlock()
			if err == nil && r.Address == address {
				reports[address] = r
			}
		})
	}
	asking.Wait()
	return reports
}

// jump answers a start by a majority.
func (s *Replica) jump(ctx context.Context, j jump) (report, error) {
	for {
		r, err := s.report(ctx, caller{})
		if err != nil || !r.Running || r.Cluster != j.Cluster {
			return r, err
		}
		if saved := s.saved.Load(); saved != nil && saved.term >= uint64(j.To) {
			return s.ownReport()
		}
		if !r.Opening {
			// With a later term, any message has raft take that up, and this one does nothing more.
			s.voter.Step(ctx, &raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), From: &r.ID, To: &r.ID, Term: new(uint64(j.To))})
		}
		if err := s.sleep(ctx, retryEvery); err != nil {
			return report{}, err
		}
	}
}

// A savedState is how far etcd had got when it last finished with all that raft had given it.
type savedState struct {
	term      uint64
	committed position
}

// noteSaved is called between two of etcd's turns.
func (s *Replica) noteSaved() {
	index := s.etcd.CommittedIndex()
	term, err := s.inside.entries.Term(index)
	if err != nil {
		index = 0
	}
	s.saved.Store(&savedState{s.timed.term.Load(), position{term, index}})
}

// contradicts reports whether a leader's message would replace an entry that this node has committed. That takes a start by
// a majority whose disks had all gone back. Raft would not notice.
func (saved *savedState) contradicts(m *raftpb.Message) bool {
	if saved == nil || m.GetType() != raftpb.MsgApp {
		return false
	}
	replaces := func(index, term uint64) bool { return index <= saved.committed.Index && term > saved.committed.Term }
	return replaces(m.GetIndex(), m.GetLogTerm()) ||
		slices.ContainsFunc(m.Entries, func(e *raftpb.Entry) bool { return replaces(e.GetIndex(), e.GetTerm()) })
}

func (s *Replica) mayProceed() bool {
	told := s.toldToProceed.Load()
	return told != nil && time.Since(*told) < proceedFor
}

// ToldToProceed reports whether an operator has just run [Admin.Proceed]. That also says that no restore has replaced the cell.
func (s *Replica) ToldToProceed() bool { return s.mayProceed() }

func (s *Replica) proceed(context.Context, peer.None) (peer.None, error) {
	s.toldToProceed.Store(new(time.Now()))
	return peer.None{}, nil
}

// Proceed has the nodes that answer go on without the rest, on the operator's word that none of their disks has gone back.
// It returns once one of them has saved a write.
func (a *Admin) Proceed(ctx context.Context) error {
	reports := a.survey(ctx)
	if !slices.ContainsFunc(inOrder(reports), func(r report) bool { return strings.Contains(r.Waiting, orProceed) }) {
		return errors.New("no node waits for this, so nothing was changed: see `wick cluster status`")
	}
	ctx, cancel := context.WithTimeout(ctx, proceedFor)
	defer cancel()
	for address := range reports {
		if _, err := proceedMethod.Ask(ctx, a.peers.Apart(address), peer.None{}); err != nil {
			return fmt.Errorf("telling %s: %w", address, err)
		}
	}
	for ctx.Err() == nil {
		if chief := leaderOf(0, a.survey(ctx)); chief.Leader && chief.Waiting == "" {
			return nil
		}
		time.Sleep(2 * pollEvery)
	}
	return errors.New("the nodes were told, and still do not serve: see `wick cluster status`")
}
