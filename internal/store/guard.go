package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"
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
