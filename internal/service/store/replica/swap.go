package replica

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// swapFenceSpace has a key for each node's address, which every group of that node's swaps checks and rewrites.
// A try that has failed may still reach the log, at any later time. A swap's own condition does not stop it,
// since a key that has been made and deleted is absent as before.
const swapFenceSpace = TableSpace + "s/"

var errOvertaken = errors.New("a write from before this node's start has moved its fence")

// A swap is a call of Swap that waits for its group.
type swap struct {
	ctx    context.Context
	keys   []string
	size   int
	txn    *pb.TxnRequest
	result chan error
	// settled is closed once the swap has been made, or never can be.
	settled chan struct{}
}

// Swap makes the change only if the key is still at the given revision, which
// is zero for a key that is absent. It is for keys that belong to no shard.
// The same write deletes the entries that it is instead of, on the same condition for each.
//
// It is made at most once. If Swap gives up, this node's later reads wait until the outcome is certain.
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
	w := &swap{ctx, keys, Size([]Change{c}), txn, make(chan error, 1), make(chan struct{})}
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
			if queue == nil {
				s.unsettled.Store(w, nil)
				go s.awaitSettled(s.ctx) // which forgets it
			}
			return errors.Join(ErrUnknown, noMajority(ctx))
		case <-s.ctx.Done():
			return errors.Join(ErrUnknown, ErrStopped)
		}
	}
}

// awaitSettled returns once no swap that was given up can still be made.
func (s *Replica) awaitSettled(ctx context.Context) error {
	for w := range s.unsettled.Range {
		select {
		case <-w.(*swap).settled:
			s.unsettled.Delete(w)
		case <-ctx.Done():
			return noMajority(ctx)
		case <-s.ctx.Done():
			return ErrStopped
		}
	}
	return nil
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
		next := s.NextBeat(time.Now())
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

// saveSwaps tries until the group is saved, or can no longer be. Swaps that nobody waits for are left out of
// each new try, but once there has been a try the fence must move, even for none.
func (s *Replica) saveSwaps(group []*swap) {
	key := swapFenceSpace + s.cfg.Address
	move := sealedOp(s.aead, key, "")
	var writes int64 // of the fence, before this group
	tries := 0
	err := s.insist(s.ctx, func(ctx context.Context) error {
		wanted := slices.DeleteFunc(slices.Clone(group), func(w *swap) bool { return w.ctx.Err() != nil })
		if tries == 0 {
			fence, err := s.latest(key)
			if err != nil || len(wanted) == 0 {
				return err
			}
			writes = fence.GetVersion()
		}
		all := &pb.TxnRequest{Compare: written([]byte(key), writes)}
		for _, w := range wanted {
			all.Success = append(all.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: w.txn}})
			all.Failure = append(all.Failure, w.txn.Failure...)
		}
		all.Success = append(all.Success, move)
		all.Failure = append(all.Failure, getOp([]byte(key)))
		tries++
		resp, err := s.transact(ctx, all)
		if err != nil {
			return err
		}
		fence := resp.Responses[len(wanted)]
		if !resp.Succeeded && !isWriteOf(move, fence) {
			tries = 0 // none of them was saved, or can be
			return errOvertaken
		}
		for i, w := range wanted {
			outcome := w.outcome(resp.Responses[i])
			if outcome == ErrUnknown {
				outcome = s.outcomeAt(fence.GetResponseRange().Kvs[0].ModRevision, w)
			}
			w.result <- outcome
		}
		return nil
	})
	if err != nil {
		return // the store has stopped, which those who wait see
	}
	for _, w := range group {
		close(w.settled)
	}
}

// outcome takes the answer to the swap itself, or what its key holds if an earlier try was the one that was saved.
func (w *swap) outcome(answer *pb.ResponseOp) error {
	own := answer.GetResponseTxn()
	switch {
	case own.GetSucceeded(), isWriteOf(w.txn.Success[0], answer):
		return nil
	case own != nil:
		return ErrConflict
	}
	return ErrUnknown
}

// outcomeAt makes a swap's comparisons again, as they were made when its group was saved at that revision.
func (s *Replica) outcomeAt(revision int64, w *swap) error {
	for _, c := range w.txn.Compare {
		kvs, _, err := s.local(&pb.RangeRequest{Key: c.Key, Revision: revision - 1})
		if err != nil {
			return ErrUnknown // that history is gone
		}
		var was int64
		if len(kvs) > 0 {
			was = kvs[0].ModRevision
		}
		if was != c.GetModRevision() {
			return ErrConflict
		}
	}
	return nil
}

// isWriteOf reports whether a getOp has read what put wrote. Each sealed value has a random nonce, so no other write has these bytes.
func isWriteOf(put *pb.RequestOp, read *pb.ResponseOp) bool {
	kvs := read.GetResponseRange().GetKvs()
	return len(kvs) > 0 && bytes.Equal(kvs[0].Value, put.GetRequestPut().GetValue())
}
