package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// maxMembers is five, and one on its way in before another leaves.
const maxMembers = 6

// An applicant is a node that asks to start, and the answer is who it may start as.
type applicant struct {
	Address     string
	Cluster, ID uint64 // zero if its disk is empty
}

// admit is the leader's side of the guard. The applicant's etcd is not running,
// so whatever commits here does so without it.
func (s *Store) admit(ctx context.Context, a applicant) (applicant, error) {
	s.admitMu.Lock()
	defer s.admitMu.Unlock()
	if a.ID != 0 && a.Cluster != s.Era() {
		return a, errors.New("its data is from another cluster")
	}
	if err := s.probe(ctx); err != nil {
		return a, err
	}
	old, isMember := s.memberAt(a.Address)
	if isMember && old.ID == a.ID && !old.Learner {
		// A leader remembers how far each follower got, and will not believe that
		// one has gone back. A new term forgets that, and any vote that was lost.
		if err := s.resign(ctx, a.ID); err != nil {
			return a, err
		}
		return a, s.probe(ctx)
	}

	if isMember {
		// The invitation keeps its place, should we fail half way.
		if err := s.write(ctx, putOp(inviteKey(a.Address), nil)); err != nil {
			return a, err
		}
		if _, err := s.etcd.RemoveMember(ctx, old.ID); err != nil {
			return a, err
		}
	} else if invited, _, err := s.local(&pb.RangeRequest{Key: inviteKey(a.Address)}); len(invited) == 0 {
		return a, errors.Join(err, fmt.Errorf("it is not a member: run `wick cluster add %s`", a.Address))
	}
	a.Cluster, a.ID = s.Era(), idFor(nil, rand.Text())
	_, err := s.etcd.AddMember(ctx, etcdMember(a.ID, a.Address, true))
	return a, err
}

func inviteKey(address string) []byte { return []byte(inviteSpace + address) }

// probe commits a write. Once it returns, this node's copy is up to date.
func (s *Store) probe(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*tryFor)
	defer cancel()
	return s.persist(ctx, func(ctx context.Context) error { return s.write(ctx, putOp([]byte(probeKey), nil)) })
}

func (s *Store) memberAt(address string) (member, bool) {
	for _, m := range s.members() {
		if m.Address == address {
			return m, true
		}
	}
	return member{}, false
}

// resign passes the leadership to any serving voter but one.
func (s *Store) resign(ctx context.Context, except uint64) error {
	self := uint64(s.etcd.MemberID())
	for _, m := range s.members() {
		if s.etcd.Lead() != self {
			break
		}
		if m.Learner || m.ID == self || m.ID == except {
			continue
		}
		ctx, cancel := context.WithTimeout(ctx, tryFor)
		// Raft takes no writes during a transfer, so do not try one that must fail.
		r, err := askJSON[report](ctx, s.peers, m.Address, "report", none{})
		moved := err == nil && r.Running && s.etcd.MoveLeader(ctx, self, m.ID) == nil
		cancel()
		if moved {
			return nil
		}
	}
	return errors.New("the leadership could not be moved: try again")
}

// add invites the node at an address, which joins when it is started.
func (s *Store) add(ctx context.Context, address string) (none, error) {
	s.admitMu.Lock()
	defer s.admitMu.Unlock()
	if err := errors.Join(checkAddress(address), s.probe(ctx)); err != nil {
		return none{}, err
	}
	if _, ok := s.memberAt(address); !ok && len(s.members()) >= maxMembers {
		return none{}, fmt.Errorf("the cluster already has %d nodes: remove one first", maxMembers)
	}
	return none{}, s.write(ctx, putOp(inviteKey(address), nil))
}

// remove drops a member, or withdraws an invitation.
func (s *Store) remove(ctx context.Context, address string) (none, error) {
	s.admitMu.Lock()
	defer s.admitMu.Unlock()
	if err := s.probe(ctx); err != nil {
		return none{}, err
	}
	m, isMember := s.memberAt(address)
	if isMember {
		if err := s.checkMajorityWithout(ctx, m); err != nil {
			return none{}, err
		}
	} else if invited, _, err := s.local(&pb.RangeRequest{Key: inviteKey(address)}); len(invited) == 0 {
		return none{}, errors.Join(err, fmt.Errorf("%s is not in the cluster: see `wick cluster status`", address))
	}
	err := s.write(ctx, deleteOp(inviteKey(address), nil))
	if err == nil && isMember {
		_, err = s.etcd.RemoveMember(ctx, m.ID)
	}
	return none{}, err
}

func (s *Store) checkMajorityWithout(ctx context.Context, gone member) error {
	voters := slices.DeleteFunc(s.members(), func(m member) bool { return m.Learner || m == gone })
	reports := s.peers.survey(ctx, []string{s.cfg.Address}, map[string]report{})
	running := 0
	for _, m := range voters {
		if r := reports[m.Address]; r.Running && r.ID == m.ID {
			running++
		}
	}
	if running <= len(voters)/2 {
		return fmt.Errorf("without %s no majority would be running: first bring back or remove the nodes that are down", gone.Address)
	}
	return nil
}
