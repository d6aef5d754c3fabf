package replica

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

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
