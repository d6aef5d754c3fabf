package editor

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
)

// A cutOff is the desks as a program finds them whose follower last heard from one that was cut off from its cell.
type cutOff struct {
	Desks
	cut      atomic.Bool
	fetching atomic.Pointer[func()] // runs once, before a fetch
}

func (d *cutOff) Changes(ctx context.Context, cursor string) (filing.Changes, error) {
	if cursor == "cut" {
		<-ctx.Done()
		return filing.Changes{}, ctx.Err()
	}
	changes, err := d.Desks.Changes(ctx, cursor)
	if d.cut.Load() {
		changes = filing.Changes{Cursor: "cut", Keys: changes.Keys, Silent: []int{0}}
	}
	return changes, err
}

func (d *cutOff) Logs(ctx context.Context, wanted []filing.From) ([]filing.Log, error) {
	if once := d.fetching.Swap(nil); once != nil {
		(*once)()
	}
	return d.Desks.Logs(ctx, wanted)
}

func TestAConversationThatOnlyAListHasHeardOfIsNotCalledGone(t *testing.T) {
	virtual.Test(t, testAConversationThatOnlyAListHasHeardOfIsNotCalledGone)
}

func testAConversationThatOnlyAListHasHeardOfIsNotCalledGone(t *testing.T) {
	mara := inCells(t, 1).enrolling()
	desks := &cutOff{Desks: mara.desks.Desks}
	mara.restartWith(desks)
	mara.awaitReady()
	desks.cut.Store(true)
	s := mara.tip(0, "harbour")
	desks.fetching.Store(new(func() {
		if _, err := mara.program.List(mara.context(), screens.ListRequest{Limit: 1}); err != nil {
			t.Error(err)
		}
		time.Sleep(lagAllowed)
	}))
	mara.reply(s, "which harbour?")
	mara.hears(s, "which harbour?")
}
