package intake_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

// An OnSaved that lingers holds the session's next save back, as a slow disk does.
func TestACallsErrorRestsOnlyOnWhatIsSaved(t *testing.T) {
	virtual.Test(t, testACallsErrorRestsOnlyOnWhatIsSaved)
}

func testACallsErrorRestsOnlyOnWhatIsSaved(t *testing.T) {
	ctx := testservice.Context(t)
	stalling, resume := context.WithCancel(ctx)
	errDone := errors.New("already done")
	var taken, stalled atomic.Bool
	s := testservice.Start(t, testnet.Options{}, intake.Config{Answer: func(tx *wick.Tx, order []byte) ([]byte, error) {
		if tx.Get("order") != nil {
			time.AfterFunc(time.Second, resume)
			return nil, errDone
		}
		tx.Put("order", order)
		taken.Store(true)
		return nil, nil
	}})
	node := s.Nodes[0]
	_, served := visit(t, s, must.Get(s.Dial(s.Source()))(t), wick.Interactive)
	id := served.Session().ID()
	var steps sync.WaitGroup
	defer steps.Wait()
	defer resume()
	steps.Go(func() {
		served.Session().Update(ctx, func(tx *wick.Tx) error {
			tx.OnSaved(func() {
				stalled.Store(true)
				<-stalling.Done()
			})
			return nil
		})
	})
	testnet.Eventually(t, "the stall", stalled.Load)
	steps.Go(func() { node.Call(ctx, id, []byte("paid")) })
	testnet.Eventually(t, "the first request's step", taken.Load)

	if _, err := node.Call(ctx, id, []byte("paid")); err == nil || err.Error() != errDone.Error() {
		t.Fatalf("the repeat gave %v", err)
	}
	if must.Get(node.Record(ctx, id, "order"))(t) == nil {
		t.Error("the order was called done before it was saved")
	}
}
