package wick_test

import (
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

func TestAByteThatIsOnNoDiskIsNotCalledSaved(t *testing.T) {
	virtual.Test(t, testAByteThatIsOnNoDiskIsNotCalledSaved)
}

func testAByteThatIsOnNoDiskIsNotCalledSaved(t *testing.T) {
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	session := must.Get(s.Dial(wick.Config{Network: s.Network, Pacing: wick.Fast}))(t)
	own := must.Get(session.OpenStream(ctx, wick.Interactive))(t)
	served := must.Get(s.Nodes[0].Accept())(t).(*wick.Stream)
	must.Get(served.Write([]byte("!")))(t)
	must.Get(own.Read(make([]byte, 1)))(t)
	must.Succeed(t, served.WaitSaved(ctx))
	if got := served.Delivery(); got != wick.DeliveryHandedOver {
		t.Errorf("a byte that a source with no folder has read is %v", got)
	}
	must.Get(served.Write([]byte("?")))(t)
	testnet.Eventually(t, "the second byte is in its memory", func() bool { return session.Status().Streams[0].Received == 2 })
	must.Succeed(t, served.Session().Update(ctx, func(tx *wick.Tx) error {
		tx.Abort("to make way")
		return nil
	}))
	status := served.Session().Status()
	read := status.Delivery(served.ID(), 1)
	unread := status.Delivery(served.ID(), 2)
	if read != wick.DeliveryHandedOver || unread != wick.DeliveryUnknown {
		t.Errorf("after an abort the byte that was read is %v, and the one that may be is %v", read, unread)
	}
}

func TestASourceThatReturnsLongAfterAnAbortCallsNothingFailed(t *testing.T) {
	virtual.Test(t, testASourceThatReturnsLongAfterAnAbortCallsNothingFailed)
}

// The service can no longer say how the session ended. So it is too, once it has dropped the last reply of a good end.
func testASourceThatReturnsLongAfterAnAbortCallsNothingFailed(t *testing.T) {
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	own, served := finishedStream(t, s)
	s.Net.SetLoss(1)
	must.Succeed(t, served.Session().Update(t.Context(), func(tx *wick.Tx) error {
		tx.Abort("to make way")
		return nil
	}))
	time.Sleep(3 * time.Minute)
	s.Net.SetLoss(0)
	next := must.Get(own.Session().OpenStream(t.Context(), wick.Interactive))(t)
	must.Get(next.Write([]byte("?")))(t)
	testnet.Eventually(t, "the source hears so", func() bool { return own.Session().Status().Forgotten })
	if own.Delivery() != wick.DeliveryUnknown || next.Delivery() != wick.DeliveryUnknown {
		t.Errorf("a stream that had finished is %v, and a later one %v", own.Delivery(), next.Delivery())
	}
}
