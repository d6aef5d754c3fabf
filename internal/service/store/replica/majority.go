package replica

// This file is the start's side of insync.go: a cold start by a majority, while the other nodes are silent or damaged.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store/notes"
)

const (
	jumpMethod peer.Method[jump, report] = "wick.jump/1"

	// mostBetweenClaims is within proceedFor, so that an operator's word does not run out unused.
	mostBetweenClaims = proceedFor / 2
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
	trusted := s.word.coversStart(q.copies, reports)
	// A claim fences any leader that is out of sight, so none is made that is sure to come to nothing.
	if why := s.weigh(ctx, q, trusted); why != "" {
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
		return nil, 0, notesFail(err)
	}
	if err != nil {
		claim.Highest = notes.BlockOf(latest).Next()
	}
	weighed := q.best.Last
	reports = s.askToJump(ctx, reports, jump{q.best.Cluster, claim.Highest}, patience)
	q, found = quorumIn(reports[s.cfg.Address], reports)
	trusted = found && s.word.coversStart(q.copies, reports)
	proven := trusted || q.doubt(claim.Absent) == ""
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
	c.pause = min(max(2*c.pause, pollEvery), mostBetweenClaims)
	c.next = time.Now().Add(c.pause)
}

// weigh says why a quorum should not claim a start yet.
func (s *Replica) weigh(ctx context.Context, q quorum, trusted bool) (why string) {
	why = q.doubt(nil)
	if trusted || why != "" {
		// An operator is neither heeded nor asked if an archive shows his word to be false.
		if err := s.checkHeadBriefly(ctx, q.copies, trusted); isOutdated(err) {
			return fmt.Sprintf("The disks that answer have gone back (%s)", oneLine(err))
		}
	}
	if trusted {
		return ""
	}
	if why != "" {
		return why + ". " + orProceed
	}
	contents, err := s.archives().Read(ctx, q.book())
	if err != nil {
		return notesFail(err)
	}
	if why := q.doubt(contents.Absent); why != "" {
		return why + ". " + orProceed
	}
	return ""
}

func notesFail(err error) (why string) {
	return fmt.Sprintf("The cell's notes could show that these disks lack nothing, but cannot be had (%s). %s", oneLine(err), orProceed)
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
			s.enterTerm(ctx, uint64(j.To))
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
