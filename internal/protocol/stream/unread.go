package stream

// This file is for a service whose crash resets the streams that it has begun to read. What it has saved and not yet read
// is not safe, so its reports say how much that is, and the source's application is told only of the rest (promise 4).
// The count of received bytes still stops repeats.

import (
	"bytes"
	"slices"

	"example.org/wick/internal/base/wire"
)

// keyUnread has the acknowledged bytes that are not safe, of each stream that has any.
const keyUnread = "u"

// SetFleeting says that this end is such a service.
func (m *Mux) SetFleeting() { m.fleeting = true }

// unread returns how many of the last bytes received a crash could drop, or have been dropped.
func (s *Stream) unread() uint64 {
	if !s.mux.fleeting {
		return 0
	}
	return uint64(s.Unreleased()) + s.in.dropped
}

// Discard says that of the bytes which are released from now on, only so many were passed on. The rest are not to count as read.
func (s *Stream) Discard(passed int) {
	if !s.in.discarding {
		s.in.discarding = true
		s.in.spared = passed
	}
}

// OweEnd says whether the stream's end is to count as unread, like one more byte. An application that passes a stream on sets
// that before it reads, and clears it once it has passed the end on: that is its receipt. The stream is kept until then, or until Close.
func (s *Stream) OweEnd(owed bool) {
	s.in.endOwed = owed && !s.in.stopped
	s.changed()
}

// waiting reports that bytes, or an end that is owed, have come and wait for the application.
func (s *Stream) waiting() bool {
	return (s.Unreleased() > 0 || s.in.endOwed && s.in.complete()) && !s.reset
}

// Exposed returns how many bytes the service has saved, beyond those that count as acknowledged.
func (s *Stream) Exposed() uint64 { return s.out.unread }

// AwaitsReading reports whether the other end has yet to say that it has read some bytes which it has saved.
func (m *Mux) AwaitsReading() bool { return slices.ContainsFunc(m.streams, (*Stream).untaken) }

// takeUnread follows a report whose acknowledgement has been taken. The bytes that were safe before it stay so.
func (s *Stream) takeUnread(p *report, safe uint64) {
	if s.mux.side == Source {
		safe = max(safe, p.received-p.unread)
		s.out.unread = s.out.acked - min(safe, s.out.acked)
	}
}

// flushUnread appends keyUnread, if that has changed.
func (m *Mux) flushUnread(changes []Change) []Change {
	var value []byte
	for _, s := range slices.Concat(m.streams, slices.Concat(m.cuts[:]...)) {
		dropped := min(s.in.dropped, s.unread())
		if m.diskless && m.side == Source { // its folder may be volatile, and yet outlast a restart
			dropped = s.in.skipped
		}
		if s.out.unread > 0 || dropped > 0 {
			value = wire.AppendUints(value, uint64(s.id), s.out.unread, dropped)
		}
	}
	if bytes.Equal(value, m.savedUnread) {
		return changes
	}
	m.savedUnread = value
	return append(changes, Change{keyUnread, value})
}

// restoreUnread reports whether keyUnread could be read.
func (m *Mux) restoreUnread(entries []Change) bool {
	at := slices.IndexFunc(entries, func(e Change) bool { return e.Key == keyUnread })
	if at < 0 {
		return true
	}
	m.savedUnread = bytes.Clone(entries[at].Value)
	r := wire.NewReader(m.savedUnread)
	for r.More() {
		s := m.Stream(ID(r.Uint32()))
		unread := r.Uint()
		dropped := r.Uint()
		if s != nil {
			s.out.unread = min(unread, s.out.acked)
			s.in.dropped = min(dropped, s.in.log.start)
			if m.side == Source {
				s.in.skipped = s.in.dropped
			}
		}
	}
	return r.Err() == nil
}
