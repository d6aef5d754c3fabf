package driver

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick/internal/protocol/limits"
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

func (quietEnd) Condition(time.Time) Condition               { return Condition{} }
func (quietEnd) BulkRoom() int64                             { return 1 << 40 }
func (quietEnd) SpoolFull() bool                             { return false }
func (quietEnd) Begin(time.Time)                             {}
func (quietEnd) Box() Box                                    { return Box{} }
func (quietEnd) Flush(time.Time) (*session.Batch, time.Time) { return new(session.Batch), time.Time{} }
func (quietEnd) Save(*session.Batch, []Record, bool) error   { return nil }
func (quietEnd) Stopped(error)                               {}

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

// A countingEnd counts the records that it is given to save.
type countingEnd struct {
	quietEnd
	saved   atomic.Int64
	stopped chan error
}

func (e *countingEnd) Stopped(why error) { e.stopped <- why }

func (e *countingEnd) Save(_ *session.Batch, records []Record, _ bool) error {
	e.saved.Add(int64(len(records)))
	return nil
}

func TestAPanicStopsOnlyItsSessionAndNothingMoreIsSaved(t *testing.T) {
	halfWay := func(tx *Tx) error {
		tx.Set("half", []byte("changed"))
		panic("a bug")
	}
	afterSave := func(tx *Tx) error {
		tx.OnSaved(func() { panic("a bug") })
		return nil
	}
	for name, c := range map[string]struct {
		handle  func(*Tx) error
		provoke func(*Session)
	}{
		"packet":  {nil, func(s *Session) { s.Post(func(time.Time) { panic("a bug") }, nil) }},
		"handler": {halfWay, (*Session).Kick},
		"step":    {nil, func(s *Session) { s.Try(halfWay) }},
		"OnSaved": {nil, func(s *Session) { s.Try(afterSave) }},
	} {
		end := &countingEnd{stopped: make(chan error, 1)}
		s := New(quietMachine{}, stream.New(stream.Intake, 0), end, c.handle)
		c.provoke(s)
		why := <-end.stopped
		later := s.Update(t.Context(), func(tx *Tx) error {
			tx.Set("later", []byte("step"))
			return nil
		})
		if !errors.Is(why, ErrNotSaved) || !errors.Is(later, ErrNotSaved) || end.saved.Load() > 0 {
			t.Errorf("%s: it stopped with %v, a later step gave %v, and %d records were saved", name, why, later, end.saved.Load())
		}
	}
}

// A toldMachine is over once it has been given a cause.
type toldMachine struct {
	quietMachine
	cause session.Cause
}

func (m *toldMachine) Cause() session.Cause { return m.cause }
func (*toldMachine) Heard() time.Time       { return time.Time{} }
func (*toldMachine) Stock() int             { return 0 }

// A slowEnd's saves each wait to be given their outcome.
type slowEnd struct {
	quietEnd
	outcome chan error
}

func (e slowEnd) Save(*session.Batch, []Record, bool) error { return <-e.outcome }

// A program whose folder has been taken over gets these verdicts too. Only its save can show that.
func TestAVerdictOnAFolderCountsOnlyOnceItIsSaved(t *testing.T) {
	for _, verdict := range []session.Cause{session.Superseded, session.Unknown} {
		for outcome, want := range map[error]error{nil: ErrFailed, ErrNotSaved: ErrNotSaved} {
			synctest.Test(t, func(t *testing.T) {
				machine := new(toldMachine)
				end := slowEnd{outcome: make(chan error)}
				var handled error
				s := New(machine, stream.New(stream.Source, 0), end, func(tx *Tx) error {
					handled = tx.Err()
					return nil
				})
				defer func() { <-s.Stop(ErrClosed) }()
				s.Post(func(time.Time) { machine.cause = verdict }, nil)
				synctest.Wait()
				_, during := s.Try((*Tx).Err)
				end.outcome <- outcome
				close(end.outcome)
				synctest.Wait()
				_, after := s.Try((*Tx).Err)
				if during != nil || !errors.Is(after, want) || errors.Is(handled, ErrFailed) != (outcome == nil) {
					t.Errorf("%v: the error is %v during the save, %v after it, and %v to the handler", verdict, during, after, handled)
				}
			})
		}
	}
}

// The next Dial goes on from what was saved, and so does a program that has taken the folder over.
func TestAnEndThatCouldNotBeSavedDoesNotCount(t *testing.T) {
	for _, saved := range []session.Cause{session.Running, session.Closed} {
		for _, unsaved := range []session.Cause{session.Closed, session.Aborted, session.LostState, session.Superseded} {
			synctest.Test(t, func(t *testing.T) {
				machine := &toldMachine{cause: saved}
				end := slowEnd{outcome: make(chan error)}
				s := New(machine, stream.New(stream.Source, 0), end, nil)
				s.Post(func(time.Time) { machine.cause = unsaved }, nil)
				end.outcome <- ErrNotSaved
				synctest.Wait()
				want := ErrNotSaved
				if unsaved == saved {
					want = ErrEnded
				}
				if _, err := s.Try((*Tx).Err); !errors.Is(err, want) {
					t.Errorf("saved as %v, and then not as %v: the error is %v", saved, unsaved, err)
				}
			})
		}
	}
}

// A source that has been away may answer a close with a failure, so late that the same pass retires the session.
func TestAnEndThatIsSavedByTheLastPassCounts(t *testing.T) {
	for _, failure := range []session.Cause{session.Aborted, session.LostState} {
		synctest.Test(t, func(t *testing.T) {
			machine := &toldMachine{cause: session.Closed}
			end := slowEnd{outcome: make(chan error)}
			s := New(machine, stream.New(stream.Intake, 0), end, nil)
			s.Post(func(time.Time) { machine.cause = failure }, nil)
			end.outcome <- ErrRetired
			synctest.Wait()
			if _, err := s.Try((*Tx).Err); !errors.Is(err, ErrFailed) {
				t.Errorf("retired as %v: the error is %v", failure, err)
			}
		})
	}
}

// A roomyEnd has as much room for bulk streams as a test gives it.
type roomyEnd struct {
	quietEnd
	room atomic.Int64
}

func (e *roomyEnd) BulkRoom() int64 { return e.room.Load() }

// Room comes back through other sessions, so this one must look for it.
func TestAHandlerThatWaitsToWriteAWholeStepHearsOfRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		end := new(roomyEnd)
		end.room.Store(limits.MaxStep + 1)
		var room atomic.Int64
		s := New(quietMachine{}, stream.New(stream.Intake, 0), end, func(tx *Tx) (err error) {
			if len(tx.Streams()) == 0 {
				_, err = tx.Open(true)
			}
			status, _ := tx.Stream(tx.Streams()[0])
			room.Store(int64(status.Room))
			return err
		})
		defer func() { <-s.Stop(ErrClosed) }()
		s.Kick()
		time.Sleep(time.Minute)
		end.room.Store(1 << 30)
		time.Sleep(time.Minute)
		if room.Load() < limits.MaxStep {
			t.Errorf("it last saw room for %d bytes", room.Load())
		}
	})
}

func TestDeferredRecordsAreSeenAtOnceAndSavedWithTheNextChange(t *testing.T) {
	end := &countingEnd{stopped: make(chan error, 1)}
	s := New(quietMachine{}, stream.New(stream.Source, 0), end, nil)
	defer func() { <-s.Stop(ErrClosed) }()
	for i, step := range []struct {
		do    func(*Tx)
		saved int64
	}{
		{func(tx *Tx) { tx.Set("a", []byte("1")); tx.Defer() }, 0},
		{func(tx *Tx) { tx.Set("b", tx.Get("a")); tx.Defer() }, 0},
		{func(tx *Tx) {
			if got := string(tx.Get("b")); got != "1" {
				t.Errorf("a later step reads %q", got)
			}
		}, 0},
		{func(tx *Tx) { tx.Set("c", []byte("3")) }, 3},
		{func(tx *Tx) { tx.Set("d", []byte("4")); tx.Attach(func() {}); tx.Defer() }, 4},
		{func(tx *Tx) { tx.Set("e", make([]byte, maxDeferred+1)); tx.Defer() }, 5},
	} {
		err := s.Update(t.Context(), func(tx *Tx) error {
			step.do(tx)
			return nil
		})
		if err != nil || end.saved.Load() != step.saved {
			t.Errorf("step %d gave %v, with %d records saved and not %d", i, err, end.saved.Load(), step.saved)
		}
	}
}
