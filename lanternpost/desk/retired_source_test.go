package desk

import (
	"errors"
	"testing"

	"example.org/wick"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/newsroom"
)

func TestARetiredCellsSourceIsToldThatItsConversationIsGone(t *testing.T) {
	virtual.Test(t, testARetiredCellsSourceIsToldThatItsConversationIsGone)
}

func testARetiredCellsSourceIsToldThatItsConversationIsGone(t *testing.T) {
	c := startCells(t, 2, 1, newsroom.Config{})
	ctx := testservice.Context(t)
	s := c.BeginIn(1)
	c.tip(s, "a tip")
	testnet.Eventually(t, "the cell to close", func() bool { return c.order(1, directory.Closed) == nil })
	must.Succeed(t, c.Rooms[1].Delete(ctx, s.ID))
	testnet.Eventually(t, "the session's end", func() bool { return s.Session().Err() != nil })
	testnet.Eventually(t, "the cell to retire", func() bool { return c.order(1, directory.Retired) == nil })

	var err error
	testnet.Eventually(t, "the source's gateways to have heard too, so that it is no longer refused", func() bool {
		err = errors.Join(s.Reconnect(ctx), s.WaitReady(ctx))
		return !errors.Is(err, wick.ErrRefused)
	})
	if !errors.Is(err, lanternpost.ErrUnknown) {
		t.Fatal("reconnecting gives", err)
	}
	must.Succeed(t, s.BeginAgain(ctx))
	c.tip(s, "another")
}
