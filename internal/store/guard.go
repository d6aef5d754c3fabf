package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

// Raft trusts a member to remember what it acknowledged. A disk that was emptied
// or put back breaks that trust, and an old disk looks just like a good one. So
// at every start the guard treats this node's disk as possibly old, and lets
// etcd run only in one of two ways:
//
//  1. A majority works without this node. It changes leader and commits a write,
//     after which it holds all that this node ever acknowledged, and expects
//     nothing of it. See admit. This node has no vote until it has that write;
//     if the leader is lost before then, it stops etcd and begins again.
//  2. No majority works, and every voter has answered. The waiting ones start
//     one by one, the most advanced log first, until exactly a majority runs.
//     Any leader then needs the vote of the most advanced log of all, which
//     holds every commit that survives anywhere. The rest follow by the first way.
//
// An empty disk never runs under its old ID. It joins anew, without a vote until
// it has caught up.

const (
	// pollEvery is how often a waiting node asks the others, for up to pollTimeout.
	pollEvery   = 100 * time.Millisecond
	pollTimeout = time.Second
	// admitTimeout covers a change of leader and a few writes.
	admitTimeout = 10 * time.Second
	// complainEvery spaces the log's lines about one wait.
	complainEvery = 10 * time.Second
)

// A report is what a node says of itself.
type report struct {
	Address     string
	Cluster, ID uint64 // zero if its disk is empty
	Running     bool   // the guard has let it start
	Behind      bool   // it runs, but has no vote until it has caught up
	Leader      bool
	Waiting     string // what for, if it is not serving yet

	LastTerm, LastIndex uint64 // of its log, while it is not running
	Commit              uint64
	Members             []member // as of Commit

	Shards    int
	Used, Cap int64
}

func (r report) voting() bool { return r.Running && !r.Behind }

type member struct {
	ID      uint64
	Address string
	Learner bool
}

func memberFrom(m *membership.Member) member {
	return member{ID: uint64(m.ID), Address: peerAddress(m.PeerURLs), Learner: m.IsLearner}
}

func (s *Store) members() (members []member) {
	for _, m := range s.etcd.Cluster().Members() {
		members = append(members, memberFrom(m))
	}
	return members
}

func (s *Store) report(context.Context, none) (report, error) {
	r := *s.standing.Load()
	if s.raft.Load() == nil {
		return r, nil
	}
	r.Cluster, r.ID = s.Era(), uint64(s.etcd.MemberID())
	r.Behind = s.floor.above(s.etcd)
	r.Leader = s.leading()
	r.Commit, r.Members = s.etcd.AppliedIndex(), s.members()
	if disk := s.standing.Load(); disk.ID == r.ID && disk.Commit > r.Commit {
		r.Commit, r.Members = disk.Commit, disk.Members // it is still replaying its log
	}
	r.Used, r.Cap = s.Usage()
	r.Shards = s.routes.Load().count()
	if r.Waiting == "" && s.etcd.Lead() == 0 {
		r.Waiting = "a majority of the nodes to run and reach each other"
	}
	return r, nil
}

// stand changes what this node reports. Only Open's goroutine calls it.
func (s *Store) stand(running bool, waiting string) {
	r := *s.standing.Load()
	r.Running, r.Behind, r.Waiting = running, s.floor != floor{}, waiting
	s.standing.Store(&r)
}

// guard returns once etcd may start on the disk, which it may have replaced.
func (s *Store) guard(ctx context.Context) error {
	self := *s.standing.Load()
	for _, m := range self.Members {
		if m.ID == self.ID && m.Address != self.Address {
			return fmt.Errorf("the data in %s belongs to the node at %s: to move a node, use `wick cluster replace`", s.cfg.Dir, m.Address)
		}
	}
	if self.ID == 0 && !slices.ContainsFunc(s.cfg.Peers, func(a string) bool { return a != self.Address }) {
		return ErrNoCluster
	}
	var complained time.Time
	for {
		leader, waiting := decide(self, s.cfg.Peers, s.survey(ctx))
		if leader != "" {
			if err := s.askAdmission(ctx, leader, self); err != nil {
				waiting = fmt.Sprintf("%s to admit this node: %v", leader, err)
			}
		}
		if waiting == "" {
			s.stand(true, "its copy of the spool to catch up")
			return nil
		}
		if waiting != s.standing.Load().Waiting || time.Since(complained) > complainEvery {
			s.cfg.Log.Warn("not serving yet", "waiting_for", waiting)
			complained = time.Now()
		}
		s.stand(false, waiting)
		if err := s.sleep(ctx, pollEvery); err != nil {
			return fmt.Errorf("%w while waiting for %s", err, waiting)
		}
	}
}

// survey returns, by address, the report of this node and of every other that answers.
func (s *Store) survey(ctx context.Context) map[string]report {
	self := *s.standing.Load()
	addresses := slices.Clone(s.cfg.Peers)
	for _, m := range self.Members {
		addresses = append(addresses, m.Address)
	}
	return s.peers.survey(ctx, addresses, map[string]report{self.Address: self})
}

// survey adds to reports those of the given nodes, and of any that they name.
func (p *peers) survey(ctx context.Context, addresses []string, reports map[string]report) map[string]report {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var mu sync.Mutex
	var wg sync.WaitGroup
	asked := map[string]bool{"": true}
	for address := range reports {
		asked[address] = true
	}
	var ask func(address string) // called with mu held
	ask = func(address string) {
		if asked[address] {
			return
		}
		asked[address] = true
		wg.Go(func() {
			r, err := askJSON[report](ctx, p, address, "report", none{})
			if err != nil || r.Address != address {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			reports[address] = r
			for _, m := range r.Members {
				ask(m.Address)
			}
		})
	}
	mu.Lock()
	for _, address := range addresses {
		ask(address)
	}
	mu.Unlock()
	wg.Wait()
	return reports
}

// decide is the guard's rule. It returns the leader to ask for admission, or
// else what to wait for. If it returns neither, this node may start.
// The reports, by address, include this node's own.
func decide(self report, peers []string, reports map[string]report) (leader, waiting string) {
	switch leader := leaderOf(reports); {
	case leader == "":
		return "", startInTurn(self, peers, reports)
	case self.ID != 0 && reports[leader].Cluster != self.Cluster:
		return "", fmt.Sprintf("an operator: %s leads another cluster, perhaps a restored one; to join it, empty this node's data", leader)
	default:
		return leader, ""
	}
}

func leaderOf(reports map[string]report) (leader string) {
	for _, r := range reports {
		// An old leader that is cut off may linger, but not with the latest commit.
		if r.Leader && (leader == "" || r.Commit > reports[leader].Commit) {
			leader = r.Address
		}
	}
	return leader
}

// startInTurn says what a node waits for when there is no leader, if anything.
func startInTurn(self report, peers []string, reports map[string]report) (waiting string) {
	latest := latestOf(self.Cluster, reports)
	voters := votersOf(latest.Members)
	var running int
	var silent, behind []string
	var candidates []report
	for _, m := range voters {
		switch r, ok := reports[m.Address]; {
		case !ok:
			silent = append(silent, m.Address)
		case r.ID != m.ID: // its disk is empty, or from an earlier life
		case r.Behind:
			behind = append(behind, m.Address)
		case r.Running:
			running++
		case len(voters) > 1 && len(votersOf(r.Members)) == 1 && r.LastIndex < latest.Commit:
			// Its disk is from when it was alone, so it would elect itself.
		default:
			candidates = append(candidates, r)
		}
	}
	// The disk of a lone node may be from before its cluster grew.
	unheard := slices.IndexFunc(peers, func(address string) bool { return reports[address].Address == "" })
	majority := len(voters)/2 + 1
	switch {
	case len(voters) == 0:
		return "a peer that has the cluster's data; if there is no cluster yet, run `wick cluster create` on each node"
	case running >= majority:
		return "the running nodes to elect a leader"
	case len(silent) > 0:
		slices.Sort(silent)
		return strings.Join(silent, " and ") + " to answer: no majority is running, and only that disk may hold the latest writes"
	case len(behind) > 0:
		return behind[0] + " to catch up, or to stop and show its log"
	case len(voters) == 1 && unheard >= 0:
		return peers[unheard] + " to answer: start it, or if it has left the cluster, take it out of this node's peers"
	case running+len(candidates) < majority:
		return "an operator: most of the nodes have lost their data; see `wick cluster salvage`"
	}
	first := slices.MaxFunc(candidates, func(a, b report) int {
		return cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex), cmp.Compare(b.Address, a.Address))
	})
	if first.Address != self.Address {
		return first.Address + " to start first: its log is the most advanced"
	}
	return ""
}

func votersOf(members []member) []member {
	return slices.DeleteFunc(slices.Clone(members), func(m member) bool { return m.Learner })
}

// latestOf returns the report with the newest list of the cluster's members.
// A cluster of zero stands for any.
func latestOf(cluster uint64, reports map[string]report) (latest report) {
	for _, r := range reports {
		if (cluster == 0 || r.Cluster == cluster) && len(r.Members) > 0 && r.Commit >= latest.Commit {
			latest = r
		}
	}
	return latest
}

func (s *Store) askAdmission(ctx context.Context, leader string, self report) error {
	ctx, cancel := context.WithTimeout(ctx, admitTimeout)
	defer cancel()
	as, err := askJSON[admission](ctx, s.peers, leader, "admit", applicant{self.Address, self.Cluster, self.ID})
	if err != nil {
		return err
	}
	if as.ID == self.ID {
		s.floor = as.Floor
		return nil
	}
	s.cfg.Log.Warn("joining as a new member, to copy the spool from the others")
	if err := layDisk(s.cfg, as.Cluster, as.ID, nil); err != nil {
		return err
	}
	s.standing.Store(&report{Address: self.Address, Cluster: as.Cluster, ID: as.ID})
	return nil
}

// catchUp returns once this node has applied all that was committed before it
// started, and has a vote.
func (s *Store) catchUp(ctx context.Context) error {
	// etcd is ready once a write of its own has come back through the log.
	for ready := false; !ready; {
		select {
		case <-s.etcd.ReadyNotify():
			ready = true
		case <-time.After(complainEvery):
			s.cfg.Log.Warn("not serving yet", "waiting_for", s.standing.Load().Waiting)
		case <-ctx.Done():
			return ctx.Err()
		case <-s.ctx.Done():
			return errStopped
		}
	}
	id := s.etcd.MemberID()
	err := s.persist(ctx, func(ctx context.Context) error {
		if err := s.etcd.LinearizableReadNotify(ctx); err != nil {
			return err
		}
		var err error
		switch m := s.etcd.Cluster().Member(id); {
		case m == nil:
			err = errStopped
		case m.IsLearner:
			_, err = s.etcd.PromoteMember(ctx, uint64(id))
		case peerAddress(m.PeerURLs) != s.cfg.Address:
			_, err = s.etcd.UpdateMember(ctx, etcdMember(uint64(id), s.cfg.Address, false))
		}
		return err
	})
	if err == nil {
		s.stand(true, "")
	}
	return err
}
