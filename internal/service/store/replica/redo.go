package replica

// After a crash, a node's database may be up to a second ahead of its sum. The witness of that second is
// the log: done again from the sum's revision, it must leave the keys as the database has them.

import (
	"errors"
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

var errNotAsLogged = errors.New("its latest records are not those that its log has")

// checkLatest holds what follows the sum against the log. The rest of the database has been found sound.
func (f *files) checkLatest() error {
	entries, whole := f.sinceSum()
	past := f.db.past
	if !whole || len(entries) == 0 && f.records.history.Revision == past.Revision {
		return nil
	}
	touched := touchedBy(entries)
	redone := newSalvage(max(past.Revision, 1))
	saved := newSalvage(redone.revision)
	kv := new(mvccpb.KeyValue)
	err := f.db.walk(f.db.records, func(e element) error {
		sound := viewRecord(e, kv)
		switch {
		case !sound:
			return badRecord(kv)
		case kv.ModRevision > past.Revision:
			saved.take(string(e.key), kv)
		case touched(kv.Key):
			saved.take(string(e.key), kv)
			redone.take(string(e.key), kv)
		}
		return nil
	})
	if err != nil {
		return err
	}
	redone.replay(raftLog{entries: entries}, past.Applied)
	absent := func(_ string, f find) bool { return f.version == 0 }
	maps.DeleteFunc(redone.finds, absent)
	maps.DeleteFunc(saved.finds, absent)
	alike := func(a, b find) bool { return a.revision == b.revision && a.version == b.version }
	if redone.revision != saved.revision || !maps.EqualFunc(redone.finds, saved.finds, alike) {
		return errNotAsLogged
	}
	return nil
}

// sinceSum returns the entries that the database says it has absorbed since its sum, and whether those can be done again.
// They cannot if the sum is so old that some have been dropped, or compacted, or were another leader's.
func (f *files) sinceSum() (entries []*raftpb.Entry, whole bool) {
	past := f.db.past
	if past == nil || f.log.damage != nil || past.Applied > f.db.applied || past.Revision < f.db.compacting {
		return nil, false
	}
	for _, e := range f.log.entries {
		if e.GetIndex() > past.Applied && e.GetIndex() <= f.db.applied && e.GetType() == raftpb.EntryNormal {
			entries = append(entries, e)
		}
	}
	if n := len(entries); n > 0 && !f.db.isLone() && entries[n-1].GetTerm() != f.db.term {
		return nil, false // a follower may apply what its own log is still taking
	}
	return entries, uint64(len(entries)) == f.db.applied-past.Applied
}

// touchedBy returns a test that is true of every key that some entries may compare or change.
func touchedBy(entries []*raftpb.Entry) func(key []byte) bool {
	keys := map[string]bool{}
	var prefixSizes []int
	for _, txn := range transactionsIn(entries) {
		for _, c := range txn.Compare {
			keys[string(c.Key)] = true
		}
		for _, op := range txn.Success {
			deletion := op.GetRequestDeleteRange()
			keys[string(op.GetRequestPut().GetKey())] = true
			keys[string(deletion.GetKey())] = true
			if len(deletion.GetRangeEnd()) > 0 && !slices.Contains(prefixSizes, len(deletion.Key)) {
				prefixSizes = append(prefixSizes, len(deletion.Key))
			}
		}
	}
	return func(key []byte) bool {
		return keys[string(key)] || slices.ContainsFunc(prefixSizes, func(n int) bool { return n < len(key) && keys[string(key[:n])] })
	}
}

// transactionsIn returns those of some entries, and those nested in them.
func transactionsIn(entries []*raftpb.Entry) (all []*pb.TxnRequest) {
	for _, e := range entries {
		var request pb.InternalRaftRequest
		if e.GetType() == raftpb.EntryNormal && proto.Unmarshal(e.Data, &request) == nil && request.Txn != nil {
			all = append(all, request.Txn)
		}
	}
	for i := 0; i < len(all); i++ {
		for _, op := range all[i].Success {
			if nested := op.GetRequestTxn(); nested != nil {
				all = append(all, nested)
			}
		}
	}
	return all
}
