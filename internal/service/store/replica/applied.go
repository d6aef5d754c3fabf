package replica

import (
	"maps"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/protobuf/proto"
)

// appliedDigests has the digest of each recent revision's records, as etcd had them in memory: see ownsum.go.
type appliedDigests struct {
	mu         sync.Mutex
	byRevision map[int64]digest
}

// keepNotingApplied runs until the store stops. It starts afresh once the leader has sent another database.
func (s *Replica) keepNotingApplied() {
	for s.ctx.Err() == nil {
		s.events(s.ctx, s.Revision()+1, s.applied.note)
	}
}

// note takes some whole revisions, and encodes their records as the database does.
func (a *appliedDigests) note(events []*mvccpb.Event) (err error) {
	digests := map[int64]digest{}
	var record element
	for _, ev := range events {
		kv := ev.Kv
		d := digests[kv.ModRevision]
		record.key = mvcc.RevToBytes(mvcc.Revision{Main: kv.ModRevision, Sub: d.Records}, mvcc.NewRevBytes())
		if ev.Type == mvccpb.Event_DELETE {
			record.key = append(record.key, 't')
			kv = &mvccpb.KeyValue{Key: kv.Key}
		}
		record.value, err = proto.MarshalOptions{}.MarshalAppend(record.value[:0], kv)
		if err != nil {
			return err
		}
		d.add(checksumOf(record), 1)
		digests[ev.Kv.ModRevision] = d
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.byRevision == nil {
		a.byRevision = map[int64]digest{}
	}
	maps.Copy(a.byRevision, digests)
	return nil
}

// at returns zero for a revision that was not noted.
func (a *appliedDigests) at(revision int64) digest {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.byRevision[revision]
}

func (a *appliedDigests) forget(through int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.byRevision, func(revision int64, _ digest) bool { return revision <= through })
}
