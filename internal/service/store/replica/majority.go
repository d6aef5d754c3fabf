package replica

// This file is the start's side of insync.go: a cold start by a majority, while the other nodes are silent or damaged.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.org/wick/internal/service/peer"
)

const (
	jumpMethod peer.Method[jump, report] = "wick.jump/1"

	// mostBetweenDraws is within proceedFor, so that an operator's word does not run out unused.
	mostBetweenDraws = proceedFor / 2

	changedMeanwhile = "The nodes that answer changed as it was about to start, so it will try again"
)

// A jump asks a node for its report, once it can acknowledge nothing more to a leader of an earlier block.
type jump struct {
	Cluster uint64
	To      uint64
}

// tryAsMajority returns the copies with which this node may make a cold start, and the term for it. Otherwise it may say why not.
func (s *Replica) tryAsMajority(ctx context.Context, reports map[string]report, patience time.Duration) (copies []report, term uint64, why string) {
	q, found := quorumIn(reports[s.cfg.Address], reports)
	if !found {
		return nil, 0, ""
	}
	// A jump deposes any leader that is out of sight, so none is made that is sure to come to nothing.
	if why := s.weigh(ctx, q, s.word.coversStart(q.copies, reports)); why != "" {
		return nil, 0, why
	}
	weighed := q.best.Last
	reports, term, why = s.fence(ctx, q.copies, reports, patience)
	if why != "" {
		return nil, 0, why
	}
	q, found = quorumIn(reports[s.cfg.Address], reports)
	trusted := found && s.word.coversStart(q.copies, reports)
	if !found || !trusted && q.doubt() != "" || q.best.Last.before(weighed) {
		return nil, 0, changedMeanwhile
	}
	s.cfg.Log.Warn("starting with a majority of the nodes", "nodes", slices.Sorted(maps.Keys(reports)), "on_an_operators_word", trusted)
	return q.copies, term, ""
}

// tryBesideEmptyDisk is the same for a start by all, one of whose disks shows no term. It may only be unmounted, and have led.
func (s *Replica) tryBesideEmptyDisk(ctx context.Context, weighed []report, reports map[string]report, patience time.Duration) (copies []report, term uint64, why string) {
	reports, term, why = s.fence(ctx, weighed, reports, patience)
	if why != "" {
		return nil, 0, why
	}
	self := reports[s.cfg.Address]
	copies = copiesOf(self.Cluster, reports)
	if leader, waiting := decide(self, reports); leader != "" || waiting != "" || bestOf(copies).Last.before(bestOf(weighed).Last) {
		return nil, 0, changedMeanwhile
	}
	return copies, term, ""
}

// fence draws a block of terms, and returns the reports of the nodes that have taken it, or are stopped.
func (s *Replica) fence(ctx context.Context, copies []report, reports map[string]report, patience time.Duration) (later map[string]report, block uint64, why string) {
	block = drawBlock(barOf(copies).Term)
	if block >= maxTerm/2 {
		return nil, 0, "The cell has used up its terms: restore it"
	}
	if time.Now().Before(s.draws.next) {
		return nil, 0, changedMeanwhile
	}
	s.draws.made()
	later = s.askToJump(ctx, reports, jump{bestOf(copies).Cluster, block}, patience)
	emptyPassedOver(later)
	return later, block, ""
}

// draws spaces a node's tries, since each uses up a block.
type draws struct {
	pause time.Duration
	next  time.Time
}

func (d *draws) made() {
	d.pause = min(max(2*d.pause, pollEvery), mostBetweenDraws)
	d.next = time.Now().Add(d.pause)
}

// weigh says why a quorum should not start yet.
func (s *Replica) weigh(ctx context.Context, q quorum, trusted bool) (why string) {
	why = q.doubt()
	if !trusted && why == "" {
		return ""
	}
	// An operator is neither heeded nor asked if an archive shows his word to be false.
	if err := s.checkHeadBriefly(ctx, q.copies, trusted); isOutdated(err) {
		return fmt.Sprintf("The disks that answer have gone back (%s)", oneLine(err))
	}
	if trusted {
		return ""
	}
	return why + ". " + orProceed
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

// jump answers a start that has drawn a block.
func (s *Replica) jump(ctx context.Context, j jump) (report, error) {
	for {
		r, err := s.report(ctx, caller{})
		if err != nil || !r.Running || r.Cluster != j.Cluster {
			return r, err
		}
		if saved := s.saved.Load(); saved != nil && saved.term >= j.To {
			return s.ownReport()
		}
		if !r.Opening {
			s.enterTerm(ctx, j.To)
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
