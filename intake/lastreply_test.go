package intake_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

// The service stops the source on hearing its close, before any answer can leave.
func TestASourceThatStopsDuringItsEndLearnsLaterThatItWasGood(t *testing.T) {
	virtual.Test(t, testASourceThatStopsDuringItsEndLearnsLaterThatItWasGood)
}

func testASourceThatStopsDuringItsEndLearnsLaterThatItWasGood(t *testing.T) {
	var first atomic.Pointer[wick.Session]
	s := testservice.Start(t, testnet.Options{}, intake.Config{Handle: func(tx *wick.Tx) error {
		if tx.Status().State == wick.Ended {
			return first.Load().Close()
		}
		return nil
	}})
	cfg := s.Source()
	first.Store(must.Get(s.Dial(cfg))(t))
	own := must.Get(first.Load().OpenStream(testservice.Context(t), wick.Interactive))(t)
	must.Get(own.Write([]byte("an order")))(t)
	if err := first.Load().End(testservice.Context(t)); !errors.Is(err, wick.ErrClosed) {
		t.Fatalf("the first End gives %v", err)
	}
	awaitRetiring(t, s.Nodes[0])
	s.Stop(0)
	s.Start()

	back := must.Get(s.Dial(cfg))(t)
	must.Succeed(t, back.End(testservice.Context(t)))
	if status := back.Status(); status.Forgotten || status.State != wick.Ended {
		t.Errorf("it is %v, since %s", status.State, status.Reason)
	}
}
