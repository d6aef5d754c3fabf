package source

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/internal/format"
)

// The process that draws a view also keeps the clock of constant pacing.
func TestAFloodOfRepliesDoesNotMakeAGlanceDearer(t *testing.T) {
	virtual.Test(t, testAFloodOfRepliesDoesNotMakeAGlanceDearer)
}

func testAFloodOfRepliesDoesNotMakeAGlanceDearer(t *testing.T) {
	const flood = 3000
	service := testservice.Start(t, testnet.Options{}, intake.Config{Handle: func(tx *wick.Tx) error {
		streams := tx.Status().Streams
		if len(streams) == 0 {
			return nil
		}
		var frames []byte
		if streams[0].Written == 0 {
			frames = format.Encode(format.Welcome{Conversation: [16]byte{1}})
		} else if streams[0].Written < flood && bytes.Contains(tx.Peek(streams[0].ID), []byte("a tip")) {
			for id := range format.EntryID(flood) {
				frames = format.Append(frames, format.Entry{ID: id + 1, Kind: format.Reply, Body: []byte("x")})
			}
		}
		if frames == nil {
			return nil
		}
		_, err := tx.Write(streams[0].ID, frames)
		return err
	}})
	ctx := testservice.Context(t)
	c := New(t.TempDir(), service.Network)
	defer c.Lock()
	must.Succeed(t, c.Enter(ctx, Entrance{Address: service.Address, Constant: true}.Draw()))
	must.Succeed(t, c.Send(ctx, "", "a tip"))
	glance := func(seen int) *View { return must.Get(c.Glance(ctx, seen))(t) }
	testnet.Eventually(t, "the flood", func() bool { return glance(math.MaxInt).Entries == 1+flood })

	whole := must.Get(c.View(ctx))(t).Items
	if v := glance(math.MaxInt); len(v.Items) > 200 || v.Items[0].Text != "a tip" || len(whole) != 1+flood {
		t.Errorf("a glance has %d of %d items, and begins with %+v", len(v.Items), len(whole), v.Items[0])
	}
	const seen = 1000
	if v := glance(seen); !slices.Equal(v.Items[1:], whole[seen:]) || v.Omitted != seen-1 {
		t.Errorf("after %d were seen, a glance has %d items and omits %d", seen, len(v.Items), v.Omitted)
	}
}
