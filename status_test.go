package wick_test

import (
	"io"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

// finishedStream returns a stream that is over at both ends, and whose one byte the service has read.
func finishedStream(t *testing.T, s *testservice.Service) (own, served *wick.Stream) {
	session := must.Get(s.Dial(s.Source()))(t)
	own = must.Get(session.OpenStream(testservice.Context(t), wick.Interactive))(t)
	must.Get(own.Write([]byte("!")))(t)
	must.Succeed(t, own.CloseWrite())
	served = must.Get(s.Nodes[0].Accept())(t).(*wick.Stream)
	must.Get(io.ReadAll(served))(t)
	must.Succeed(t, served.CloseWrite())
	must.Get(io.ReadAll(own))(t)
	testnet.Eventually(t, "the stream to finish", func() bool { return len(session.Status().Streams) == 0 })
	if got := session.Status().Delivery(own.ID(), 1); got != wick.DeliverySaved {
		t.Fatalf("at first the delivery is %v", got)
	}
	return own, served
}

func TestASavedMessageStaysSavedAfterAnAbort(t *testing.T) {
	virtual.Test(t, testASavedMessageStaysSavedAfterAnAbort)
}

func testASavedMessageStaysSavedAfterAnAbort(t *testing.T) {
	own, served := finishedStream(t, testservice.Start(t, testnet.Options{}, intake.Config{}))
	must.Succeed(t, served.Session().Update(testservice.Context(t), func(tx *wick.Tx) error {
		tx.Abort("to make way")
		return nil
	}))
	testnet.Eventually(t, "word of the abort", func() bool { return own.Session().Status().State == wick.Failed })
	if got := own.Session().Status().Delivery(own.ID(), 1); got != wick.DeliverySaved {
		t.Errorf("after the abort its delivery is %v", got)
	}
}

func TestASavedMessageStaysSavedAfterManyLaterCuts(t *testing.T) {
	virtual.Test(t, testASavedMessageStaysSavedAfterManyLaterCuts)
}

func testASavedMessageStaysSavedAfterManyLaterCuts(t *testing.T) {
	const cuts = 20
	own, _ := finishedStream(t, testservice.Start(t, testnet.Options{}, intake.Config{}))
	session := own.Session()
	var last wick.StreamID
	for range cuts {
		must.Succeed(t, session.Update(testservice.Context(t), func(tx *wick.Tx) error {
			last = must.Get(tx.Open(wick.Interactive))(t)
			must.Get(tx.Write(last, []byte("?")))(t)
			return tx.Reset(last)
		}))
	}
	testnet.Eventually(t, "the cut streams to finish", func() bool { return len(session.Status().Streams) == 0 })
	if got := session.Status().Delivery(last, 1); got != wick.DeliveryFailed {
		t.Errorf("a byte that was never sent is %v", got)
	}
	if got := session.Status().Delivery(own.ID(), 1); got != wick.DeliverySaved {
		t.Errorf("after the cuts its delivery is %v", got)
	}
}
