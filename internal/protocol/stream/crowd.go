package stream

// This file is how a session carries more than [limits.MaxStreams] streams. The intake says in its packets how many
// it allows. Their reports then no longer fit one packet, so those that have been sent least go first.

import (
	"cmp"
	"hash/crc32"
	"slices"
	"time"

	"example.org/wick/internal/base/wire"
	"example.org/wick/internal/protocol/limits"
)

// Allowed returns how many unfinished streams of one class the source may have. The intake's own have [limits.MaxStreams].
func (m *Mux) Allowed() int { return max(m.room.Streams, m.advertised, limits.MaxStreams) }

// most returns how many unfinished streams of a kind there may be.
func (m *Mux) most(kind ID) int {
	if kind.Opener() == Source {
		return m.Allowed()
	}
	return limits.MaxStreams
}

func (m *Mux) appendAllowance(b []byte) []byte {
	if m.room.Streams <= limits.MaxStreams {
		return b
	}
	return wire.AppendUints(b, frameAllowance, uint64(m.room.Streams))
}

func (m *Mux) crowded() bool { return len(m.streams) > limits.MaxStreams }

// An airing counts the packets that have carried a stream's present report.
type airing struct {
	sum   uint32 // of that report
	times uint32
}

// appendCrowded appends what the other end is most likely to lack, of the forgotten streams and the reports. It leaves half
// of the room to the short pieces, so that a burst of requests does not take a packet each.
func (m *Mux) appendCrowded(b []byte, now time.Time, order Order, load *Load) []byte {
	reports := order.Room
	if len(m.piggybacks(nil)) > 1 {
		reports = (len(b) + order.Room) / 2
	}
	runs := m.forgotten()
	unasked := func(run forgotten) bool { return !slices.ContainsFunc(m.asked, run.has) }
	asked := slices.DeleteFunc(slices.Clone(runs), unasked)
	b = appendRuns(b, asked, (len(b)+reports)/2)

	type entry struct {
		stream *Stream
		rank   uint32
	}
	var queue []entry
	var encoded []byte
	for i := range m.streams {
		s := m.streams[(m.turn+i)%len(m.streams)]
		p := s.report()
		encoded = p.append(encoded[:0])
		if sum := crc32.ChecksumIEEE(encoded); sum != s.aired.sum || s.note.owes(s.note.must) > 0 {
			s.aired = airing{sum: sum}
		}
		queue = append(queue, entry{s, s.aired.times})
	}
	slices.SortStableFunc(queue, func(a, b entry) int { return cmp.Compare(a.rank, b.rank) })
	for i, e := range queue {
		room := reports
		if i == 0 {
			room = order.Room // one report may be longer than half
		}
		b = e.stream.appendReport(b, now, Order{Room: room, Worth: order.Worth}, load)
	}
	return appendRuns(b, slices.DeleteFunc(runs, func(run forgotten) bool { return !unasked(run) }), reports)
}

// noteAsked remembers the finished streams that a packet still speaks of. Its sender waits to hear that they are forgotten.
func (m *Mux) noteAsked(f *Frames) {
	var asked []ID
	for i := range f.reports {
		if id := f.reports[i].id; m.crowded() && m.knows(id) && m.Stream(id) == nil {
			asked = append(asked, id)
		}
	}
	if asked != nil || !m.crowded() {
		m.asked = asked
	}
}
