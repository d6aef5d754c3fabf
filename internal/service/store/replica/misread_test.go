package replica

import (
	"reflect"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
)

// No seal covers a record's revision or version, and a condition of a write reads just those.
func TestABadBitInARecordsRevisionGivesNoWrongAnswerBeforeTheNextProof(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]func(t *testing.T, bad, sound *testNode){
		"a write that only it would take": func(t *testing.T, bad, sound *testNode) {
			rewriteRecord(t, bad, func(kv *mvccpb.KeyValue) { kv.ModRevision ^= 1 })
			tip, err := bad.Get(patient(t), "tip")
			if err != nil || bad.Swap(patient(t), Change{Key: "tip", Value: []byte("later")}, tip.Revision) != nil {
				return
			}
			got := must.Get(sound.Get(patient(t), "tip"))(t)
			if string(got.Value) != "later" {
				t.Errorf("a confirmed write is lost: the others have %q", got.Value)
			}
			must.Succeed(t, sound.Swap(patient(t), Change{Key: "tip", Value: tip.Value}, got.Revision))
		},
		"a write that only it would refuse": func(t *testing.T, bad, sound *testNode) {
			rewriteRecord(t, bad, func(kv *mvccpb.KeyValue) { kv.Version ^= 2 })
			txn := &pb.TxnRequest{Compare: written([]byte(dataSpace+"tip"), 1), Success: []*pb.RequestOp{sound.encode(Change{Key: "next", Value: []byte("saved")})}}
			if !must.Get(sound.transact(patient(t), txn))(t).Succeeded {
				t.Fatal("a sound node refused it")
			}
			if got, err := bad.Get(patient(t), "next"); err == nil && got.Value == nil {
				t.Error("it serves a state without a confirmed write")
			}
		},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			configs, nodes := withOldTip(t, time.Hour)
			story(t, nodes[0], nodes[1])
			eventually(t, "it to stop", func() bool { return nodes[0].Trouble() == ErrStopped })
			nodes[0].halt()
			expectTip(t, start(t, configs[0])[0])
		})
	}
}

// A watch that is behind is told from the disk, and etcd drops a record whose key or revision is not one that it asked for.
func TestAWatchThatCatchesUpIsToldTheTruthOrFails(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		record int // of those below
		damage func(id []byte, kv *mvccpb.KeyValue)
	}{
		"none":                      {0, nil},
		"a later revision":          {0, func(_ []byte, kv *mvccpb.KeyValue) { kv.ModRevision += 64 }},
		"an earlier revision":       {0, func(_ []byte, kv *mvccpb.KeyValue) { kv.ModRevision = 1 }},
		"an ID in the future":       {2, func(id []byte, _ *mvccpb.KeyValue) { id[6] ^= 1 }},
		"an ID in the past":         {0, func(id []byte, _ *mvccpb.KeyValue) { id[7] = 1 }},
		"a key that leaves":         {1, func(_ []byte, kv *mvccpb.KeyValue) { kv.Key[1] ^= 1 }},
		"a key that is kept":        {3, func(_ []byte, kv *mvccpb.KeyValue) { kv.Key[3] ^= 2 }},
		"a key that never was":      {3, func(_ []byte, kv *mvccpb.KeyValue) { kv.Key[3] ^= 4 }},
		"a key that also goes then": {3, func(_ []byte, kv *mvccpb.KeyValue) { kv.Key[3] ^= 1 }},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			_, nodes := withOldTip(t, time.Hour)
			n := nodes[0]
			write := func(changes ...Change) int64 {
				txn := new(pb.TxnRequest)
				for _, c := range changes {
					txn.Success = append(txn.Success, n.encode(c))
				}
				return must.Get(n.transact(patient(t), txn))(t).Header.Revision
			}
			put := func(key string) Change { return Change{Key: key, Value: []byte("v")} }
			drop := func(key string) Change { return Change{Key: key, Delete: true} }
			first := write(put("w/0"), put("w/1"), put("w/2"))
			second := write(drop("w/0"), drop("w/1"))
			third := write(put("w/1"), drop("w/1"), drop("w/2"), put("w/2"), put("w/2"))
			want := []Entry{
				{"w/0", []byte("v"), first}, {"w/1", []byte("v"), first}, {"w/2", []byte("v"), first}, {"w/0", nil, second}, {"w/1", nil, second},
				{"w/1", []byte("v"), third}, {"w/1", nil, third}, {"w/2", nil, third}, {"w/2", []byte("v"), third}, {"w/2", []byte("v"), third},
			}
			if c.damage != nil {
				id := mvcc.RevToBytes(mvcc.Revision{Main: want[c.record].Revision, Sub: int64(c.record % 3)}, mvcc.NewRevBytes())
				if want[c.record].Value == nil {
					id = append(id, 't')
				}
				n.etcd.Backend().ForceCommit()
				tx := n.etcd.Backend().BatchTx()
				tx.LockOutsideApply()
				_, records := tx.UnsafeRange(schema.Key, id, nil, 1)
				kv := new(mvccpb.KeyValue)
				must.Succeed(t, proto.Unmarshal(records[0], kv))
				tx.UnsafeDelete(schema.Key, id)
				c.damage(id, kv)
				tx.UnsafePut(schema.Key, id, must.Get(proto.Marshal(kv))(t))
				tx.Unlock()
				n.etcd.Backend().ForceCommit()
			}
			for got, err := range n.Watch(patient(t), "w/", first-1) {
				if err != nil && c.damage != nil {
					eventually(t, "it to stop", func() bool { return n.Trouble() == ErrStopped })
					return
				}
				if err != nil || !reflect.DeepEqual(got, want[0]) {
					t.Fatalf("told %v and %v, want %v", got, err, want[0])
				}
				want = want[1:]
				if len(want) == 0 {
					return
				}
			}
		})
	}
}
