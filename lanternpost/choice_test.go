package lanternpost

import (
	"strings"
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

// The newsroom confirms the voiding at once, and answers the cancellations later than a farewell lasts.
func TestVoidingWaitsForTheAnswersToItsCancellations(t *testing.T) {
	virtual.Test(t, testVoidingWaitsForTheAnswersToItsCancellations)
}

func testVoidingWaitsForTheAnswersToItsCancellations(t *testing.T) {
	var awake atomic.Bool
	var answered atomic.Int32
	answer := func(tx *wick.Tx) error {
		streams := tx.Status().Streams
		if len(streams) == 0 {
			return nil
		}
		chat := streams[0].ID
		for {
			frame, n, _ := format.Decode(tx.Peek(chat))
			switch f := frame.(type) {
			case format.Hello:
				frame = format.Welcome{Conversation: [16]byte{1}}
			case format.Choice:
			case format.Cancel:
				if !awake.Load() {
					return nil
				}
				tx.OnSaved(func() { answered.Add(1) })
				frame = format.State{Span: format.Span{First: f.ID, Count: 1}, Fate: format.Fate{Verdict: format.Damaged, Deleted: true, Cancelled: true}}
			default:
				return nil
			}
			tx.Release(chat, n)
			tx.Write(chat, format.Encode(frame))
		}
	}
	service := testservice.Start(t, testnet.Options{}, intake.Config{
		Handle: answer,
		Answer: func(tx *wick.Tx, _ []byte) ([]byte, error) { return nil, answer(tx) },
	})
	ctx := testservice.Context(t)
	c := must.Get(Open(ctx, service.Address, Config{Wick: service.Source()}))(t)
	defer c.Close()
	for range format.MaxUploads + 1 { // nothing of the last leaves
		must.Get(c.Upload(ctx, "", "a", strings.NewReader("a")))(t)
	}
	time.AfterFunc(2*farewell, func() {
		awake.Store(true)
		service.Nodes[0].Call(ctx, c.Session().ID(), nil)
	})
	must.Succeed(t, c.Void(ctx))
	if heard := answered.Load(); heard != format.MaxUploads {
		t.Errorf("the newsroom has answered %d cancellations", heard)
	}
}
