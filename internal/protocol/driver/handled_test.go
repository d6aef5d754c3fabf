package driver

import (
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick/internal/protocol/session"
	"example.org/wick/internal/protocol/stream"
)

// A sendingEnd sends one packet in each pass.
type sendingEnd struct {
	quietEnd
	streams *stream.Mux
}

type onePacket struct{}

func (onePacket) Packets(stream.Importance, int) (must, want float64) { return 1, 1 }
func (onePacket) Retry(_, last time.Time) time.Time                   { return last.Add(time.Hour) }
func (onePacket) RepairSpan() float64                                 { return 1 }
func (onePacket) PieceSpan() float64                                  { return 1 }

func (e sendingEnd) Flush(now time.Time) (*session.Batch, time.Time) {
	e.streams.Plan(now, onePacket{})
	e.streams.Fill(now, stream.Order{Room: 1000, Worth: 1})
	return new(session.Batch), time.Time{}
}

func TestAHandledStepIsNoNewsToTheHandler(t *testing.T) {
	reply := func(tx *Tx) {
		tx.Set("page", []byte("a reply"))
		id, _ := tx.Open(false)
		tx.Write(id, []byte("a reply"))
	}
	handledReply := func(tx *Tx) {
		reply(tx)
		tx.Handled()
	}
	handled := (*Tx).Handled
	note := func(tx *Tx) { tx.Set("note", []byte("more")) }
	for name, c := range map[string]struct {
		steps []func(*Tx)
		calls int
	}{
		"a plain step, and its sending": {[]func(*Tx){reply}, 2},
		"a handled step":                {[]func(*Tx){handledReply}, 0},
		"a change after Handled":        {[]func(*Tx){func(tx *Tx) { handled(tx); note(tx) }}, 1},
		"a plain step after that one":   {[]func(*Tx){handledReply, note}, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			streams := stream.New(stream.Intake, 500)
			calls := 0
			s := New(new(toldMachine), streams, sendingEnd{streams: streams}, func(*Tx) error {
				calls++
				return nil
			})
			defer func() { <-s.Stop(ErrClosed) }()
			s.Kick()
			synctest.Wait()
			calls = 0
			for _, step := range c.steps {
				s.Try(func(tx *Tx) error {
					step(tx)
					return nil
				})
				synctest.Wait()
			}
			if calls != c.calls {
				t.Errorf("%s: the handler was called %d times, not %d", name, calls, c.calls)
			}
			s.Post(func(time.Time) { streams.Open(false) }, nil)
			synctest.Wait()
			if calls == c.calls {
				t.Errorf("%s: the handler missed later news", name)
			}
		})
	}
}
