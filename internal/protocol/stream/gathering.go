package stream

import "slices"

// HasData reports whether the frames carry any of a stream's bytes, new or not.
func (f *Frames) HasData() bool { return len(f.data) > 0 }

// Gathering reports whether some bytes have arrived that wait for others.
func (m *Mux) Gathering() bool {
	return slices.ContainsFunc(m.streams, func(s *Stream) bool { return len(s.in.partials) > 0 })
}
