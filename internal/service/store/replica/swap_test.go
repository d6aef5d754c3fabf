package replica

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
)

// Swaps that are made together share a group, but each key has one winner.
func TestSwapsTogether(t *testing.T) {
	virtual.Test(t, testSwapsTogether)
}

func testSwapsTogether(t *testing.T) {
	const (
		keys   = 20
		rivals = 8
	)
	n := start(t, create(t, 1)...)[0]
	ctx := patient(t)
	var winners [keys]atomic.Int32
	var wg sync.WaitGroup
	for i := range keys * rivals {
		wg.Go(func() {
			key := fmt.Sprint(i % keys)
			value := fmt.Sprint(i)
			err := n.Swap(ctx, Change{Key: key, Value: []byte(value)}, 0)
			if err == ErrConflict || err == ErrUnknown {
				return
			}
			winners[i%keys].Add(1)
			if e, _ := n.Get(ctx, key); err != nil || string(e.Value) != value {
				t.Errorf("swapping %s to %s gave %v, and left %q", key, value, err, e.Value)
			}
		})
	}
	wg.Wait()
	for key := range winners {
		if got := winners[key].Load(); got != 1 {
			t.Errorf("key %d had %d winners", key, got)
		}
	}
}

func TestASwapTakesThePlaceOfOthersOnlyIfNoneHasChanged(t *testing.T) {
	virtual.Test(t, testASwapTakesThePlaceOfOthersOnlyIfNoneHasChanged)
}

func testASwapTakesThePlaceOfOthersOnlyIfNoneHasChanged(t *testing.T) {
	n := start(t, create(t, 1)...)[0]
	ctx := patient(t)
	set := func(key string, revision int64) Entry {
		must.Succeed(t, n.Swap(ctx, Change{Key: key, Value: []byte("line")}, revision))
		return must.Get(n.Get(ctx, key))(t)
	}
	a := set("a", 0)
	old := set("b", 0)
	b := set("b", old.Revision)
	both := Change{Key: "both", Value: []byte("lines")}
	if err := n.Swap(ctx, both, 0, a, old); err == nil {
		t.Error("it took the place of an entry that had changed")
	}
	must.Succeed(t, n.Swap(ctx, both, 0, a, b))
	if left, _, _ := n.Range(ctx, "", "", 0); len(left) != 1 {
		t.Errorf("%v are left", left)
	}
}

func TestASwapThatIsSentTwiceKnowsItsOwnWrite(t *testing.T) {
	w := &swap{txn: &pb.TxnRequest{Success: []*pb.RequestOp{putOp([]byte("key"), []byte("mine"))}}}
	for value, want := range map[string]error{"mine": nil, "another's": ErrUnknown} {
		read := &pb.ResponseOp_ResponseRange{ResponseRange: &pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Value: []byte(value)}}}}
		if got := w.outcome(&pb.ResponseOp{Response: read}); got != want {
			t.Errorf("finding %s: %v", value, got)
		}
	}
}

func TestASwapThatNobodyWaitsForIsNotMade(t *testing.T) {
	t.Parallel()
	n := start(t, lone(t))[0]
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	n.saveSwaps([]*swap{{ctx: ended, settled: make(chan struct{}), txn: &pb.TxnRequest{Success: []*pb.RequestOp{n.encode(Change{Key: "late"})}}}})
	if e, err := n.GetAt(0, "late"); err != nil || e.Value != nil {
		t.Errorf("it is %+v, %v", e, err)
	}
}
