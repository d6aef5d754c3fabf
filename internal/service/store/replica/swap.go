package replica

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// A swap is a call of Swap that waits for its group.
type swap struct {
	ctx    context.Context
	keys   []string
	size   int
	txn    *pb.TxnRequest
	result chan error
}

// Swap makes the change only if the key is still at the given revision, which
// is zero for a key that is absent. It is for keys that belong to no shard.
// The same write deletes the entries that it is instead of, on the same condition for each.
func (s *Replica) Swap(ctx context.Context, c Change, revision int64, instead ...Entry) error {
	if err := s.Room([]Change{c}); err != nil {
		return err
	}
	key := []byte(dataSpace + c.Key)
	txn := &pb.TxnRequest{Compare: unchanged(key, revision), Success: []*pb.RequestOp{s.encode(c)}, Failure: []*pb.RequestOp{getOp(key)}}
	keys := []string{c.Key}
	for _, e := range instead {
		keys = append(keys, e.Key)
		txn.Compare = append(txn.Compare, unchanged([]byte(dataSpace+e.Key), e.Revision)...)
		txn.Success = append(txn.Success, s.encode(Change{Key: e.Key, Delete: true}))
	}
	w := &swap{ctx, keys, Size([]Change{c}), txn, make(chan error, 1)}
	if c.Prefix {
		w.size = MaxGroup // it may touch any key, so it goes alone
	}
	for queue := s.swaps; ; {
		select {
		case queue <- w:
			queue = nil
		case err := <-w.result:
			return err
		case <-ctx.Done():
			return errors.Join(ErrUnknown, noMajority(ctx))
		case <-s.ctx.Done():
			return errors.Join(ErrUnknown, ErrStopped)
		}
	}
}

// groupSwaps saves swaps in groups, like commits and for the same reason. etcd
// makes all of a group's comparisons first, so no key is in a group twice.
func (s *Replica) groupSwaps() {
	var first *swap
	for {
		if first == nil {
			select {
			case first = <-s.swaps:
			case <-s.ctx.Done():
				return
			}
		}
		next := NextBeat(time.Now())
		var group []*swap
		group, first = s.gatherSwaps(first)
		s.saveSwaps(group)
		if first == nil {
			s.sleep(s.ctx, time.Until(next))
		}
	}
}

// gatherSwaps returns first with those that wait, up to one that does not fit.
func (s *Replica) gatherSwaps(first *swap) (group []*swap, left *swap) {
	group = []*swap{first}
	keys := map[string]bool{}
	size := first.size
	for {
		for _, key := range group[len(group)-1].keys {
			keys[key] = true
		}
		select {
		case w := <-s.swaps:
			size += w.size
			if size > MaxGroup || slices.ContainsFunc(w.keys, func(key string) bool { return keys[key] }) {
				return group, w
			}
			group = append(group, w)
		default:
			return group, nil
		}
	}
}

// saveSwaps tries until the group is saved, or nobody waits for it any more.
func (s *Replica) saveSwaps(group []*swap) {
	tries := 0
	s.Persist(s.ctx, func(ctx context.Context) error { // if the store stops, Swap sees it
		group = slices.DeleteFunc(group, func(w *swap) bool { return w.ctx.Err() != nil })
		if len(group) == 0 {
			return nil
		}
		all := new(pb.TxnRequest)
		for _, w := range group {
			all.Success = append(all.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: w.txn}})
		}
		tries++
		resp, err := s.transact(ctx, all)
		if err != nil {
			return err
		}
		for i, w := range group {
			w.result <- w.outcome(resp.Responses[i].GetResponseTxn(), tries)
		}
		return nil
	})
}

func (w *swap) outcome(resp *pb.TxnResponse, tries int) error {
	switch {
	case resp.Succeeded:
		return nil
	case tries == 1:
		return ErrConflict
	}
	// The comparison failed, but perhaps only because an earlier try succeeded. Each sealed value has a random
	// nonce, so if the key has these very bytes, it did.
	if kv := found(resp); kv != nil && bytes.Equal(kv.Value, w.txn.Success[0].GetRequestPut().GetValue()) {
		return nil
	}
	return ErrUnknown
}
