package driver

import (
	"cmp"
	"fmt"
	"maps"
	"time"

	"example.org/wick/internal/protocol/session"
)

// maxDeferred is how much the steps whose records wait may come to.
const maxDeferred = 64 << 10

// An Overlapper is an End whose writes take so long that a step should not have to wait for the one under way.
type Overlapper interface {
	// StartSave is the first half of Save, and finish the rest. Unless written is nil, it is closed once the write has
	// ended, and one more Flush and StartSave may come before finish. That write must fail if this one does.
	StartSave(batch *session.Batch, records []Record, confirm bool) (written <-chan struct{}, finish func() error)
}

// A write is what one flush has to save.
type write struct {
	pass    Pass
	at      time.Time
	next    time.Time // when the End wants another pass
	batch   *session.Batch
	records records
	onSaved []func()
	confirm bool
	shown   bool // a step has changed records that may not be in this write
	cause   session.Cause

	written <-chan struct{} // see Overlapper
	finish  func() error
}

// save flushes the session, and unlocks it while the disk works. It returns when the End wants another pass.
func (s *Session) save(now time.Time) (next time.Time, err error) {
	first, err := s.startWrite(now)
	if err != nil {
		return next, err
	}
	defer first.wait()
	if !s.hurried(first) {
		return first.next, s.finishWrite(first, nil)
	}
	second, err := s.startWrite(time.Now())
	if err != nil {
		return next, cmp.Or(s.finishWrite(first, nil), err)
	}
	defer second.wait()
	if err := s.finishWrite(first, second.records); err != nil {
		return next, err
	}
	return second.next, s.finishWrite(second, nil)
}

// wait keeps a session that has failed from being loaded again while a write of its own is under way.
func (w *write) wait() {
	if w.written != nil {
		<-w.written
	}
}

// startWrite flushes the session. Steps that are taken from now on belong to the next write.
func (s *Session) startWrite(now time.Time) (*write, error) {
	batch, next := s.end.Flush(now)
	if err := s.streams.Err(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotSaved, err)
	}
	s.flushed++
	w := &write{
		pass: s.flushed, at: now, next: next, batch: batch, onSaved: s.onSaved, shown: s.deferred,
		confirm: s.confirm || len(s.onSaved) > 0, cause: s.machine.Cause(),
	}
	if s.pressing || len(batch.Changes) > 0 || s.unsavedSize > maxDeferred {
		w.records = s.unsaved
		s.unsaved = nil
	}
	if s.unsaved == nil {
		s.unsavedSize = 0
	}
	if s.saving == nil {
		s.saving = w.records
	} else {
		s.saving = maps.Clone(s.saving)
		maps.Copy(s.saving, w.records)
	}
	s.pressing = false
	s.deferred = false
	s.onSaved = nil
	s.confirm = false

	end, overlaps := s.end.(Overlapper)
	if !overlaps {
		w.finish = func() error { return s.end.Save(batch, w.records.changes(), w.confirm) }
		return w, nil
	}
	s.unlocked(func() { w.written, w.finish = end.StartSave(batch, w.records.changes(), w.confirm) })
	return w, nil
}

// hurried waits for a write to end, unless it can report first that a step is to be saved behind it.
func (s *Session) hurried(w *write) bool {
	if w.written == nil {
		return false
	}
	if !s.confirm {
		hurry := make(chan struct{})
		s.hurry = hurry
		s.unlocked(func() {
			select {
			case <-w.written:
			case <-hurry:
			}
		})
		s.hurry = nil
	}
	return s.confirm && s.stopped == nil
}

// finishWrite waits until w is saved, and then sends and reports what rests on it. later are the records of a write behind it.
func (s *Session) finishWrite(w *write, later records) (err error) {
	s.unlocked(func() {
		err = w.finish()
		if err != nil {
			return
		}
		for _, fn := range w.onSaved {
			fn()
		}
	})
	if err == nil || err == ErrRetired { // a session retires only after its pass has been saved
		s.savedCause = w.cause
	}
	if err != nil {
		return err
	}
	w.batch.Saved()
	s.lastRead.follow(w.records)
	s.keepRecent(w.records)
	s.saving = later
	s.saved = w.pass

	// Wake the application if there is news for it. If not, wake only those who waited for this write.
	present := s.digest(w.at)
	if len(w.batch.Changes)+len(w.records) > 0 || w.shown || present != s.announced {
		s.announced = present
		s.wake()
	} else if w.confirm {
		closeAndForget(&s.changed)
	}
	return nil
}

// unlocked has the lock again afterwards, even if fn panics.
func (s *Session) unlocked(fn func()) {
	s.mu.Unlock()
	defer s.mu.Lock()
	fn()
}
