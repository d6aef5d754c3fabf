package stream

// This file is about bytes that were written and will never reach the other application. A stream that is finished
// is forgotten, and its writer need never look at it again. So the Mux remembers that there were such bytes.

// Lost reports whether bytes that this end wrote have been dropped, and not by its application's choice. It counts
// streams that were handed to a goroutine, or closed. An application that takes steps must look at any other again.
func (m *Mux) Lost() bool { return m.lost }

// Lose has Lost report true for good. The caller saves that.
func (m *Mux) Lose() { m.lost = true }

// Discarded reports whether this end has closed a stream with acknowledged bytes unread, since it started.
func (m *Mux) Discarded() bool { return m.discarded }

// Discard has Discarded report true. It is for an application that releases bytes which it could not pass on.
func (m *Mux) Discard() { m.discarded = true }

// Diskless reports whether the source keeps its bytes only in memory.
func (m *Mux) Diskless() bool { return m.diskless }

// SetDiskless says so, at either end. The source's reports still stop repeats. But nothing is safe in its memory, so
// to the intake's application a byte is acknowledged only once the source's has taken it (promise 4).
func (m *Mux) SetDiskless() {
	m.diskless = true
	m.text = ""
}

// Watchful reports whether the source's application looks out for the intake's word that bytes were dropped.
func (m *Mux) Watchful() bool { return m.watchful }

// SetWatchful says so, at either end.
func (m *Mux) SetWatchful() { m.watchful = true }

// safe returns how many of the written bytes are acknowledged, as the application is told.
func (s *Stream) safe() uint64 {
	if !s.mux.diskless || s.mux.side == Source {
		return s.out.acked - s.out.unread
	}
	// A source's window ends a fixed way beyond what it has released.
	released := max(s.out.limit, s.id.window()) - s.id.window()
	return min(s.out.acked, released)
}

// untaken reports that the other end has all that was written, and has yet to say that it has been read.
func (s *Stream) untaken() bool {
	return s.out.log.length() == 0 && s.safe() < s.out.acked && !s.out.refused && !s.reset
}

// noteRefusal is called when the other end first says that it has stopped reading.
func (s *Stream) noteRefusal() {
	unwatched := s.accepted || s.out.closed
	if unwatched && !s.reset && s.safe() < s.out.log.end() {
		s.mux.Lose()
	}
}

// noteDiscard is called before this end stops reading. A stream that its writer has reset is owed nothing.
func (s *Stream) noteDiscard() {
	if s.Unreleased() > 0 && !s.reset {
		s.mux.discarded = true
	}
}
