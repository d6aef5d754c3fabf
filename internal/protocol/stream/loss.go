package stream

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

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
func (m *Mux) SetDiskless() { m.diskless = true }

// Watchful reports whether the source's application looks out for the intake's word that bytes were dropped.
func (m *Mux) Watchful() bool { return m.watchful }

// SetWatchful says so, at either end.
func (m *Mux) SetWatchful() { m.watchful = true }

// safe returns how many of the written bytes are acknowledged, as the application is told.
func (s *Stream) safe() uint64 {
	if !s.mux.diskless || s.mux.side == Source {
		return s.out.acked
	}
	// A source's window ends a fixed way beyond what it has released.
	released := max(s.out.limit, s.id.window()) - s.id.window()
	return min(s.out.acked, released)
}

// untaken reports that a diskless source has all that was written, and has yet to say that it has been read.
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

// maxCuts is how many finished streams of one kind are remembered as cut.
const maxCuts = 16

// wasCut reports that a finished stream had bytes which were never acknowledged.
func (s *Stream) wasCut() bool { return s.safe() < s.out.log.end() }

// noteCut remembers a finished stream that was cut. The other end can cut any number, so only the last opened are kept.
func (m *Mux) noteCut(s *Stream) {
	cuts := append(m.cuts[s.id%kinds], s)
	slices.SortFunc(cuts, func(a, b *Stream) int { return cmp.Compare(a.id, b.id) })
	m.cuts[s.id%kinds] = slices.Delete(cuts, 0, max(len(cuts)-maxCuts, 0))
}

// Cuts are the finished streams that were cut, by kind and in order: a line for each, with its ID and how many of its
// bytes were acknowledged. They are text, so that they go wherever a status does.
type Cuts string

const cutLine = "%d %d\n"

// Cuts returns those that are remembered.
func (m *Mux) Cuts() Cuts {
	var text []byte
	for _, streams := range m.cuts {
		for _, s := range streams {
			text = fmt.Appendf(text, cutLine, s.id, s.safe())
		}
	}
	return Cuts(text)
}

// Spare reports whether the first end bytes of a finished stream are known to have been acknowledged.
func (c Cuts) Spare(id ID, end uint64) bool {
	later := 0
	for line := range strings.Lines(string(c)) {
		var cut ID
		var safe uint64
		if _, err := fmt.Sscanf(line, cutLine, &cut, &safe); err != nil || cut == id {
			return err == nil && end <= safe
		}
		if cut > id && cut%kinds == id%kinds {
			later++
		}
	}
	return later < maxCuts
}
