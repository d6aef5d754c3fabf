//go:build slowbugs

package desk

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/newsroom"
)

func TestAPurgeOfAFloodSparesATipThatCameDuringIt(t *testing.T) {
	virtual.Test(t, testAPurgeOfAFloodSparesATipThatCameDuringIt)
}

func testAPurgeOfAFloodSparesATipThatCameDuringIt(t *testing.T) {
	if known.Bug(t, "K4", "the purge has deleted the tip") {
		return
	}
	c := openCells(t, 1, 1)
	ctx := t.Context()
	window := Window{Since: time.Now().Add(-time.Minute), Until: time.Now().Add(time.Hour)}
	const flood = 3
	for range flood {
		c.tip(c.Begin(), "cheap watches")
	}
	s := c.Begin()
	c.tip(s, "the harbour contract")
	operator := Operator{URL: c.urls[0], Key: Key{1}, Client: http.DefaultClient}
	testnet.Eventually(t, "the survey counts them all", func() bool { return must.Get(operator.Survey(ctx, window))(t)[0].Unread == flood+1 })
	must.Get(operator.Purge(ctx, Purge{Window: window, Unread: true}))(t)
	_, err := c.Rooms[0].Look(ctx, s.ID)
	if errors.Is(err, newsroom.ErrNotFound) {
		t.Fatal("the purge has deleted the tip")
	}
	must.Succeed(t, err)
}
