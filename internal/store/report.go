package store

import (
	"context"
	"slices"
	"sync"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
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

func leaderOf(reports map[string]report) (leader string) {
	for _, r := range reports {
		// An old leader that is cut off may linger, but not with the latest commit.
		if r.Leader && (leader == "" || r.Commit > reports[leader].Commit) {
			leader = r.Address
		}
	}
	return leader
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
