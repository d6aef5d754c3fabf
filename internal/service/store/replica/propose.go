package replica

// Raft drops a proposal in silence, so a write that is lost looks like one that is slow. To send it again would slow it
// further. So a write that is overdue is followed by an empty one, a tracer, which takes the same way and has the same
// ID. If the tracer is applied first, the write was lost.

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/apply"
	"go.etcd.io/raft/v3"
	"google.golang.org/protobuf/proto"
)

// ErrDropped means that a write should be made again at once. It may still take effect.
var ErrDropped = errors.New("the write was lost on its way, or the leader has changed")

// propose waits for a transaction for as long as the same leader may still have it. etcd's own call gives up after six seconds.
func (s *Replica) propose(ctx context.Context, txn *pb.TxnRequest) (*pb.TxnResponse, error) {
	id := s.inside.requestIDs.Next()
	answers := *s.inside.answers
	answered := answers.Register(id)
	defer answers.Trigger(id, nil)
	changed := s.etcd.LeaderChangedNotify()
	if err := s.submit(ctx, id, txn); err != nil {
		return nil, err
	}
	leader := s.etcd.Lead()
	overdue := time.NewTimer(s.leastPatience())
	defer overdue.Stop()
	for {
		select {
		case answer := <-answered:
			return outcomeOf(txn, answer.(*apply.Result))
		case <-changed:
			changed = s.etcd.LeaderChangedNotify()
			if leader != raft.None && leader != s.etcd.Lead() {
				return nil, ErrDropped
			}
			leader = s.etcd.Lead()
		case <-overdue.C:
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-s.ctx.Done():
			return nil, ErrStopped
		}
		brief, cancel := context.WithTimeout(ctx, tryFor) // with no leader, raft takes nothing
		s.submit(brief, id, new(pb.TxnRequest))           // if it fails, another follows
		cancel()
		overdue.Reset(s.leastPatience())
	}
}

func (s *Replica) submit(ctx context.Context, id uint64, txn *pb.TxnRequest) error {
	data, err := proto.Marshal(&pb.InternalRaftRequest{Header: &pb.RequestHeader{ID: id}, Txn: txn})
	if err != nil {
		return err
	}
	if len(data) > maxProposal {
		return ErrTooLarge
	}
	return s.voter.Propose(ctx, data)
}

// outcomeOf tells a transaction's own result from its tracer's, which succeeds and does nothing.
func outcomeOf(txn *pb.TxnRequest, result *apply.Result) (*pb.TxnResponse, error) {
	if result.Err != nil {
		return nil, result.Err
	}
	resp := result.Resp.(*pb.TxnResponse)
	if resp.Succeeded && len(resp.Responses) == 0 && len(txn.Success)+len(txn.Compare) > 0 {
		return nil, ErrDropped
	}
	return resp, nil
}

// insist is [Replica.Persist] for a try that is one write, and may be large. No try is cut short.
func (s *Replica) insist(ctx context.Context, try func(context.Context) error) error {
	for s.Ended(ctx) == nil {
		err := try(ctx)
		if err == nil {
			return nil
		}
		s.PauseAfter(ctx, err)
	}
	return s.Ended(ctx)
}

// PauseAfter separates a write that raft has refused from the next try.
func (s *Replica) PauseAfter(ctx context.Context, err error) {
	if err != nil && err != ErrDropped {
		s.sleep(ctx, retryEvery)
	}
}
