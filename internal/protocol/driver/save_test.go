package driver

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"example.org/wick/internal/protocol/session"
	"example.org/wick/internal/protocol/stream"
)

// A distantEnd's writes last until the test ends them.
type distantEnd struct {
	quietEnd
	writes []*heldWrite
	disk   map[string][]byte
}

type heldWrite struct {
	written  chan struct{}
	err      error
	finished bool
}

func (e *distantEnd) Record(at Place) ([]byte, error) { return e.disk[at.Key], nil }

func (e *distantEnd) StartSave(_ *session.Batch, records []Record, _ bool) (<-chan struct{}, func() error) {
	if len(records) == 0 {
		return nil, func() error { return nil }
	}
	w := &heldWrite{written: make(chan struct{})}
	e.writes = append(e.writes, w)
	return w.written, func() error {
		<-w.written
		w.finished = true
		for _, r := range records {
			e.disk[r.Key] = r.Value
		}
		return w.err
	}
}

func (w *heldWrite) end(err error) {
	w.err = err
	close(w.written)
	synctest.Wait()
}

// withDistantEnd gives a story a way to append a letter to a record, in a step that waits to be saved.
func withDistantEnd(t *testing.T, story func(t *testing.T, s *Session, e *distantEnd, add func(letter string) <-chan error)) {
	synctest.Test(t, func(t *testing.T) {
		e := &distantEnd{disk: map[string][]byte{"k": []byte(">")}}
		s := New(quietMachine{}, stream.New(stream.Intake, 0), e, nil)
		defer func() { <-s.Stop(ErrClosed) }()
		story(t, s, e, func(letter string) <-chan error {
			saved := make(chan error, 1)
			go func() {
				saved <- s.Update(t.Context(), func(tx *Tx) error {
					tx.Set("k", []byte(string(tx.Get("k"))+letter))
					return nil
				})
			}()
			synctest.Wait()
			return saved
		})
	})
}

func TestAStepThatIsWaitedForDoesNotQueueBehindAWrite(t *testing.T) {
	withDistantEnd(t, func(t *testing.T, _ *Session, e *distantEnd, add func(string) <-chan error) {
		a := add("a")
		b := add("b")
		if len(e.writes) != 2 || len(a)+len(b) != 0 {
			t.Fatalf("%d writes, and %d answers", len(e.writes), len(a)+len(b))
		}
		e.writes[0].end(nil)
		c := add("c")
		if len(a) != 1 || len(b)+len(c) != 0 {
			t.Error("the first write answered the wrong steps")
		}
		e.writes[1].end(nil)
		if len(b) != 1 || len(c) != 0 {
			t.Error("the second write answered the wrong steps")
		}
		e.writes[2].end(nil)
		if err := errors.Join(<-a, <-b, <-c); err != nil || string(e.disk["k"]) != ">abc" {
			t.Errorf("saved %q, %v", e.disk["k"], err)
		}
	})
}

func TestAfterAFailedWriteTheNextIsAwaitedAndNotActedOn(t *testing.T) {
	withDistantEnd(t, func(t *testing.T, s *Session, e *distantEnd, add func(string) <-chan error) {
		a := add("a")
		b := add("b")
		e.writes[0].end(ErrNotSaved)
		select {
		case <-s.done:
			t.Error("the session could be loaded again while its write is under way")
		default:
		}
		e.writes[1].end(nil)
		if <-a != ErrNotSaved || <-b != ErrNotSaved || e.writes[1].finished {
			t.Error("something rests on the failed write")
		}
	})
}

func TestATalkingSessionReadsItsLastWriteFromMemoryAndNoEarlierOne(t *testing.T) {
	withDistantEnd(t, func(t *testing.T, s *Session, e *distantEnd, _ func(string) <-chan error) {
		save := func(key, value string) {
			s.Try(func(tx *Tx) error {
				tx.Set(key, []byte(value))
				return nil
			})
			synctest.Wait()
			e.writes[len(e.writes)-1].end(nil)
		}
		expect := func(why, want string) {
			t.Helper()
			s.Try(func(tx *Tx) error {
				tx.Get("k") // the first read has a copy of its own
				if got := string(tx.Get("page")); got != want {
					t.Errorf("%s: it read %.20q", why, got)
				}
				return nil
			})
		}
		save("page", "quiet")
		e.disk["page"] = []byte("the disk's")
		expect("a quiet session keeps nothing", "the disk's")

		s.Try(func(tx *Tx) error {
			_, err := tx.Open(false) // which the other end never hears of
			return err
		})
		save("page", "talking")
		e.disk["page"] = []byte("the disk's")
		expect("a talking one keeps its last write", "talking")
		save("other", "")
		expect("but not the one before", "the disk's")

		large := strings.Repeat("x", maxRecent)
		save("page", "small")
		save("page", large)
		expect("a write that is too large to keep outdates the last", large)
	})
}
