package wick_test

import (
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

func TestAByteThatIsOnNoDiskIsNotCalledSaved(t *testing.T) {
	virtual.Test(t, testAByteThatIsOnNoDiskIsNotCalledSaved)
}

func testAByteThatIsOnNoDiskIsNotCalledSaved(t *testing.T) {
	if known.Bug(t, "125", "a source with no folder is said to have saved") {
		return
	}
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	session := must.Get(s.Dial(wick.Config{Network: s.Network, Pacing: wick.Fast}))(t)
	own := must.Get(session.OpenStream(ctx, wick.Interactive))(t)
	served := must.Get(s.Nodes[0].Accept())(t).(*wick.Stream)
	must.Get(served.Write([]byte("!")))(t)
	must.Get(own.Read(make([]byte, 1)))(t)
	if served.WaitSaved(ctx) == nil {
		t.Error("a source with no folder is said to have saved the byte")
	}
}
