package newsroom_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func TestAConversationThatHasEndedKeepsNoKeyOfItsOwn(t *testing.T) {
	virtual.Test(t, testAConversationThatHasEndedKeepsNoKeyOfItsOwn)
}

func testAConversationThatHasEndedKeepsNoKeyOfItsOwn(t *testing.T) {
	ctx := t.Context()
	archive := &switchedArchive{Folder: newsroom.Folder(t.TempDir())}
	r := rig.StartCells(t, 2, 1, newsroom.Config{Archive: archive, FoldAfter: time.Millisecond})
	far := r.Rooms[0]
	watch(t, r.Rooms[1])
	var keys sync.Map // a plain watch sees only the heads that have keys
	go r.Rooms[1].Node().Watch(ctx, "head", func(r intake.Record) { keys.Store(r.Session, r.Value != nil) })
	var vanished atomic.Int32
	go r.Rooms[1].Node().WatchLarge(ctx, "head", func(r intake.Record) {
		if r.Value == nil {
			vanished.Add(1)
		}
	}, func() {})
	talks := make([]*talk, 4)
	var content []byte
	for i := range talks {
		c := &talk{Source: r.BeginIn(1), t: t}
		content = upload(t, c.Source, 100)
		for range 17 { // enough for a record of marks
			c.exchange(far)
		}
		agree(t, far, c.Source, c.source, c.editor)
		must.Succeed(t, c.End(ctx))
		talks[i] = c
	}
	for _, c := range talks {
		testnet.Eventually(t, "it is folded and packed", func() bool {
			own, _ := keys.Load(c.Box())
			return own == false && records(t, far, c.Box(), "log/") == 0
		})
	}
	if vanished.Load() > 0 {
		t.Error("packing passed for deleting")
	}

	r.Restart(1)
	near := r.Rooms[1]
	watch(t, near)
	for _, c := range talks {
		testnet.Eventually(t, "it is listed", func() bool { return near.Catalogue().Card(c.ID) != nil })
		if got := len(must.Get(far.History(ctx, c.ID))(t)); got != 35 {
			t.Errorf("it has %d entries", got)
		}
	}
	download(t, far, talks[3].ID, 0, content)
	must.Succeed(t, far.Change(ctx, talks[0].ID, newsroom.Change{Label: "city"}))
	testnet.Eventually(t, "the label is listed", func() bool { return near.Catalogue().Card(talks[0].ID).Filing().Labels.Has("city") })
	var boxes []wick.SessionID
	for _, c := range talks {
		boxes = append(boxes, c.Box())
	}
	back := talks[1]
	reply(t, far, back.ID, back.editor[0]) // a late retry
	back.comeBack(r)
	agree(t, far, back.Source, back.source, back.editor)

	for _, c := range talks {
		must.Succeed(t, far.Delete(ctx, c.ID))
		testnet.Eventually(t, "it is no longer listed", func() bool { return near.Catalogue().Card(c.ID) == nil })
		if _, err := near.Look(ctx, c.ID); !errors.Is(err, newsroom.ErrNotFound) {
			t.Errorf("after its deletion: %v", err)
		}
	}
	nothingLeft(t, near, boxes...)
	if archive.parts() > 0 {
		t.Errorf("%d parts are left", archive.parts())
	}
}
