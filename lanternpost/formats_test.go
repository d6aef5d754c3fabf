package lanternpost

import (
	"slices"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/golden"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/internal/device"
	"example.org/wick/lanternpost/internal/format"
)

// The settings of a folder that is still to be converted hold these.
func TestGoldenRecords(t *testing.T) {
	golden.Record[Entry](t, "entry", device.Format)
}

func TestAFrameFromALaterReleaseEndsNothing(t *testing.T) {
	virtual.Test(t, testAFrameFromALaterReleaseEndsNothing)
}

func testAFrameFromALaterReleaseEndsNothing(t *testing.T) {
	const laterKind = 200
	reply := func(id format.EntryID, kind format.Kind, text string) []byte {
		return format.Encode(format.Entry{ID: id, Kind: kind, Body: []byte(text)})
	}
	welcome := format.Encode(format.Welcome{Conversation: [16]byte{1}})
	later := slices.Concat(welcome, reply(1, laterKind, "?"), reply(2, format.Reply, "before"), []byte{laterKind, 0, 0}, reply(3, format.Reply, "after"))
	service := testservice.Start(t, testnet.Options{}, intake.Config{Handle: func(tx *wick.Tx) error {
		streams := tx.Status().Streams
		if len(streams) == 0 || streams[0].Written > 0 {
			return nil
		}
		_, err := tx.Write(streams[0].ID, later)
		return err
	}})
	ctx := testservice.Context(t)
	c := must.Get(Open(ctx, service.Address, Config{Wick: service.Source()}))(t)
	defer c.Close()
	testnet.Eventually(t, "the source to be told", c.Outdated)
	must.Get(c.Send(ctx, "", []byte("this still goes")))(t)
	must.Succeed(t, c.WaitSent(ctx))
	if history := must.Get(c.History(ctx))(t); len(history) != 3 || history[0].Kind != Unavailable || string(history[1].Text) != "before" {
		t.Errorf("the history is %+v", history)
	}
}
