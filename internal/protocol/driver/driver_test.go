package driver

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick/internal/protocol/session"
	"example.org/wick/internal/protocol/stream"
)

// quietMachine and quietEnd are a session in which nothing ever happens.
type (
	quietMachine struct{ Machine }
	quietEnd     struct{ End }
)

func (quietMachine) Cause() session.Cause { return session.Running }
func (quietMachine) Closing() bool        { return false }
func (quietMachine) Agreed() bool         { return false }

func (quietEnd) Condition(time.Time) Condition                     { return Condition{} }
func (quietEnd) BulkRoom() int64                                   { return 1 << 40 }
func (quietEnd) SpoolFull() bool                                   { return false }
func (quietEnd) Begin(time.Time)                                   {}
func (quietEnd) Flush(time.Time) (*session.Batch, time.Time)       { return new(session.Batch), time.Time{} }
func (quietEnd) Save(*session.Batch, []session.Change, bool) error { return nil }
func (quietEnd) Stopped(error)                                     {}

func TestAFailingHandlerBacksOffAndRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var calls atomic.Int64
		var mended, succeeded atomic.Bool
		s := New(quietMachine{}, stream.New(stream.Intake, 0), quietEnd{}, func(*Tx) error {
			calls.Add(1)
			if !mended.Load() {
				return errors.New("not this time")
			}
			succeeded.Store(true)
			return nil
		})
		defer func() { <-s.Stop(ErrClosed) }()

		for range 3600 { // packets must not hurry it
			s.Kick()
			time.Sleep(time.Second)
		}
		if calls.Load() > 25 {
			t.Errorf("called %d times in an hour", calls.Load())
		}
		mended.Store(true)
		time.Sleep(longestPause + time.Second)
		if !succeeded.Load() {
			t.Error("it was never called again")
		}
	})
}
