//go:build slowbugs

package intake_test

import (
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

func TestASourceThatMissedAGoodEndIsToldOfNoLoss(t *testing.T) {
	virtual.Test(t, testASourceThatMissedAGoodEndIsToldOfNoLoss)
}

func testASourceThatMissedAGoodEndIsToldOfNoLoss(t *testing.T) {
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	cfg := s.Source()
	own, served := visit(t, s, must.Get(s.Dial(cfg))(t), wick.Interactive)
	must.Succeed(t, served.Session().Update(ctx, func(tx *wick.Tx) error {
		tx.Put("order", []byte("paid"))
		return nil
	}))
	must.Succeed(t, own.WaitSaved(ctx))
	must.Succeed(t, own.Session().Close())
	must.Succeed(t, served.Session().End(t.Context()))
	awaitRetiring(t, s.Nodes[0])

	back := must.Get(s.Dial(cfg))(t)
	testnet.Eventually(t, "word of the end", func() bool { return back.Status().State >= wick.Ended })
	if status := back.Status(); status.Forgotten || status.State != wick.Ended {
		t.Errorf("a good end is reported as a loss: %v, since %s", status.State, status.Reason)
	}
}
