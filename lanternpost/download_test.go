package lanternpost

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/internal/format"
)

func TestACancelledDownloadLeavesNoBlocksToDraw(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		usual := floodOfAFastSource(t, false)
		if cancelled := floodOfAFastSource(t, true); usual == 0 || cancelled > usual*5/4 {
			t.Errorf("the newsroom gets %d bytes through after a cancelled download, and %d without", cancelled, usual)
		}
	})
}

// floodOfAFastSource returns how much of a flood on the chat arrives in 12 s.
func floodOfAFastSource(t *testing.T, afterCancelling bool) int64 {
	var flooding atomic.Bool
	var arrived atomic.Int64
	offer := format.Entry{ID: 1, Kind: format.Reply, File: &format.File{Size: MaxAttachment}, Body: []byte("film")}
	long := format.Encode(format.Entry{ID: 2, Kind: format.Reply, Body: make([]byte, MaxText)})
	service := testservice.Start(t, testnet.Options{Relays: 1}, intake.Config{Handle: func(tx *wick.Tx) (err error) {
		switch streams := tx.Status().Streams; {
		case len(streams) == 0:
		case streams[0].Written == 0:
			_, err = tx.Write(streams[0].ID, format.Append(format.Encode(format.Welcome{Conversation: [16]byte{1}}), offer))
		case flooding.Load() && streams[0].Room >= len(long):
			arrived.Store(streams[0].Saved)
			_, err = tx.Write(streams[0].ID, bytes.Repeat(long, streams[0].Room/len(long)))
		}
		return err
	}})
	ctx := t.Context()
	cfg := service.Source()
	cfg.Pacing = wick.Fast
	c := must.Get(Open(ctx, service.Address, Config{Wick: cfg, Fresh: true}))(t)
	defer c.Close()
	testnet.Eventually(t, "the offer", func() bool { return len(must.Get(c.History(ctx))(t)) == 1 })
	if afterCancelling {
		must.Succeed(t, c.Accept(ctx, 0))
	}
	time.Sleep(5 * time.Second)
	flooding.Store(true)
	must.Succeed(t, c.Discard(ctx, 0))
	must.Get(c.Send(ctx, "", []byte("which wakes the newsroom")))(t)
	time.Sleep(12 * time.Second)
	return arrived.Load()
}
