package main

import (
	"errors"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/pressure"
)

func TestAConnectionThatIsNeverReadIsResetOnceItsSessionIsOver(t *testing.T) {
	virtual.Test(t, testAConnectionThatIsNeverReadIsResetOnceItsSessionIsOver)
}

func testAConnectionThatIsNeverReadIsResetOnceItsSessionIsOver(t *testing.T) {
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	session := must.Get(s.Dial(s.Source()))(t)
	own := must.Get(session.OpenStream(ctx, wick.Bulk))(t)
	must.Get(own.Write([]byte("a request")))(t)
	testservice.AwaitStored(t, own)
	served := must.Get(s.Nodes[0].Accept())(t).(*wick.Stream)
	must.Succeed(t, served.Session().End(ctx))

	resetWhenAbandoned(ctx, served, 50*time.Millisecond)

	if _, err := served.Read(make([]byte, 1)); !errors.Is(err, wick.ErrReset) {
		t.Errorf("a read gives %v", err)
	}
}

func TestADeadClientsConnectionIsReset(t *testing.T) {
	virtual.Test(t, testADeadClientsConnectionIsReset)
}

func testADeadClientsConnectionIsReset(t *testing.T) {
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	session := must.Get(s.Dial(s.Source()))(t)
	must.Get(must.Get(session.OpenStream(ctx, wick.Bulk))(t).Write([]byte("a request")))(t)
	served := must.Get(s.Nodes[0].Accept())(t).(*wick.Stream)
	session.Close()
	must.Get(served.Write([]byte("an answer that nobody comes for")))(t)

	go resetWhenAbandoned(ctx, served, time.Second)

	if err := served.WaitSaved(ctx); !errors.Is(err, wick.ErrReset) {
		t.Errorf("the answer's wait ended with %v", err)
	}
}

func TestAQuietClientIsGivenAllOfItsPatience(t *testing.T) {
	var absent absence
	asked := time.Now()
	for waited := time.Duration(0); waited < 2*time.Minute; waited += time.Second {
		status := wick.Status{Heard: asked.Add(-29 * time.Second), Away: waited >= pressure.AwayAfter}
		if unanswered := absent.note(asked.Add(waited), status); unanswered >= time.Minute != (waited >= time.Minute) {
			t.Fatalf("after %v it is called absent for %v", waited, unanswered)
		}
	}
}
