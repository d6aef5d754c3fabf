package stream

import "slices"

// HasData reports whether the frames carry any of a stream's bytes, new or not.
func (f *Frames) HasData() bool { return len(f.data) > 0 }

// Owed reports whether the other end is known to have written bytes that are wanted, and have not arrived.
func (m *Mux) Owed() bool {
	return slices.ContainsFunc(m.streams, func(s *Stream) bool { return s.reading() && s.in.written > s.in.log.end() })
}

// Drained reports that the other end has said that all it wrote is acknowledged. So no application there is waiting for room.
func (m *Mux) Drained() bool {
	return !slices.ContainsFunc(m.streams, func(s *Stream) bool { return s.reading() && s.in.written > s.in.acked && !s.in.complete() })
}

func (s *Stream) reading() bool { return !s.in.stopped && !s.reset }
