package stream

// This file is how an end that serves many sessions shares its memory among them. It does not
// offer each bulk stream a whole window. It learns from the reports how much the sender has, and
// opens the window by grants, which its caller draws from a budget. So a sender is held back
// before it sends, and what it was allowed to send is taken.

import (
	"math"

	"example.org/wick/internal/protocol/limits"
)

// SpareWindow is what a source may send on a bulk stream with no grant, unless it is told that
// room is short. It saves a round trip at the start of an upload, and before each short write.
const SpareWindow = 256 << 10

const (
	// fewStreams of each class are part of what any session costs.
	fewStreams = 4
	// streamSize is about the memory of a stream that holds nothing.
	streamSize = 512
	// connectionSize is that of the buffers and stacks which copy one, in a service that allows many.
	connectionSize = 96 << 10
)

// An Admission says which bytes of bulk streams an end takes. Each is stricter than the last.
type Admission uint8

const (
	WholeWindow Admission = iota // all that fit the window, with no grants
	Spare                        // those that are granted, or fit SpareWindow
	Granted                      // only those that are granted
	Begun                        // the same, and a stream that has no bytes yet gets no grant
	NoBulk                       // none, and grants are taken back
)

// The values of [Room.Chat] that are no number of bytes.
const (
	AnyChat = math.MaxInt
	NoChat  = -1
)

// Room says what an end can take for the time being.
type Room struct {
	Bulk Admission
	// Chat is what the interactive streams may hold, both ways and all together, and still take more.
	Chat int
	// SavedOnly says that it is the disk that is short. Pieces that are still arriving take none of it,
	// and so do not count against Chat. If they did, one longer than Chat could never be finished.
	SavedOnly bool
	// Few says that the other end's further streams wait while it has fewStreams of their class.
	Few bool
	// Streams, if it is over [limits.MaxStreams], is how many of each class the source may have. Only the intake sets it.
	Streams int
}

// SetRoom says what to take from now on. A new Mux takes all that fits its windows.
func (m *Mux) SetRoom(room Room) {
	if room == m.room {
		return
	}
	m.room = room
	if room.Bulk == NoBulk {
		m.Revoke()
	}
	for _, s := range m.streams {
		s.in.shedBeyond(s.limit())
	}
}

// limit returns the offset from which this end takes no bytes of the stream.
func (s *Stream) limit() uint64 {
	admission := s.mux.room.Bulk
	if !s.id.Bulk() || admission == WholeWindow {
		return s.windowEnd()
	}
	free := s.in.log.end()
	if admission == Spare {
		free += SpareWindow
	}
	allowed := max(free, s.in.granted)
	return min(allowed, s.windowEnd())
}

// windowEnd bounds what is received and not released.
func (s *Stream) windowEnd() uint64 { return s.in.log.start - s.in.skipped + s.id.window() }

// admits reports whether there is room for a piece of the stream, its window apart.
func (s *Stream) admits() bool {
	m := s.mux
	if s.id.Bulk() || m.room.Chat == AnyChat {
		return true
	}
	held := 0
	for _, other := range m.streams {
		if other.id.Bulk() {
			continue
		}
		// Answers count too, or a peer that asks and never reads could fill every window.
		held += other.in.log.length() + other.out.log.length()
		if !m.room.SavedOnly {
			held += other.in.pending
		}
	}
	if held <= m.room.Chat {
		return true
	}
	for _, other := range m.streams {
		if !other.id.Bulk() {
			other.in.shed() // or they could keep out the very bytes that they wait for
		}
	}
	return false
}

// Overhead returns the memory that the streams themselves take, beyond the first few.
func (m *Mux) Overhead() int {
	each := streamSize
	if m.Allowed() > limits.MaxStreams {
		each = connectionSize
	}
	return max(len(m.streams)-2*fewStreams, 0) * each
}

// admitsStreams returns how many more of a kind the other end may open now.
func (m *Mux) admitsStreams(kind ID) int {
	if m.room.Few {
		return m.vacancies(kind) - (m.most(kind) - fewStreams)
	}
	return m.vacancies(kind)
}

// Used reports whether either end has ever opened a stream.
func (m *Mux) Used() bool { return m.opened != [kinds]uint32{} }

// Demand sums up the bulk bytes that the other end has yet to deliver.
type Demand struct {
	Backlog int // written there, and not received here
	Granted int // of those, what it has been granted
	Wanted  int // and what more could be granted now
	// Taken counts the bytes of all the new bulk symbols so far, to show whether grants are used.
	Taken int64
}

// Demand returns how the bulk streams stand.
func (m *Mux) Demand() Demand {
	d := Demand{Taken: m.taken}
	for _, s := range m.streams {
		received := s.in.log.end()
		if s.receivesBulk() && s.in.written > received {
			d.Backlog += int(min(s.in.written-received, limits.BulkWindow))
			d.Granted += int(max(s.in.granted, received) - received)
			d.Wanted += s.wanted()
		}
	}
	return d
}

// Awaited returns how many symbols of that size the other end has yet to get across, of the bulk
// bytes that this end has room for.
func (m *Mux) Awaited(symbol int) (n int) {
	for _, s := range m.streams {
		sendable := min(s.in.written, s.limit())
		if s.receivesBulk() && sendable > s.in.log.end() {
			n += max(int(sendable-s.in.log.end())-s.in.pending, 0) / symbol
		}
	}
	return n
}

func (s *Stream) receivesBulk() bool { return s.id.Bulk() && !s.in.stopped && !s.reset }

// wanted returns how many more bytes could be granted to the stream.
func (s *Stream) wanted() int {
	admission := s.mux.room.Bulk
	received := s.in.log.end()
	tooLateToBegin := admission == Begun && received == 0
	if !s.receivesBulk() || admission == NoBulk || tooLateToBegin {
		return 0
	}
	from := max(s.in.granted, received)
	to := min(s.in.written, s.windowEnd())
	return int(max(to, from) - from)
}

// Grant lets the other end send n more bulk bytes, of those that are Wanted. Grants are not saved.
func (m *Mux) Grant(n int) {
	for i := range m.streams {
		s := m.streams[(m.turn+i)%len(m.streams)]
		more := min(n, s.wanted())
		if more > 0 {
			s.in.granted = max(s.in.granted, s.in.log.end()) + uint64(more)
			n -= more
		}
	}
}

// Revoke takes back every grant, and drops the bulk pieces that are not yet in order.
func (m *Mux) Revoke() {
	for _, s := range m.streams {
		if s.id.Bulk() {
			s.in.granted = 0
			s.in.shed()
		}
	}
}

// Widened reports whether a window has opened so far that the other end should hear of it.
func (m *Mux) Widened() bool {
	for _, s := range m.streams {
		if s.widened() {
			return true
		}
	}
	return false
}

// Unblocked reports whether an upload is about to stand still for want of a window that is now open.
func (m *Mux) Unblocked() bool {
	for _, s := range m.streams {
		spare := s.in.log.end() + SpareWindow
		if s.receivesBulk() && s.in.told <= spare && min(s.in.written, s.limit()) > spare {
			return true
		}
	}
	return false
}

// widened reports that the window has grown by enough to be worth a packet.
func (s *Stream) widened() bool {
	limit := s.limit()
	told := s.in.told
	switch {
	case s.in.toldUnread && s.unread() == 0:
		return true
	case s.in.stopped || limit <= told:
		return false
	case s.mux.diskless && s.mux.side == Source && s.Unreleased() == 0:
		return true // this is the acknowledgement that the other application waits for
	case !s.id.Bulk() || s.mux.room.Bulk == WholeWindow:
		return !s.in.closed && limit-told >= s.id.window()/2
	}
	// A grant is news if the sender has bytes for it, and knows of less than half of what is open.
	open := limit - s.in.log.end()
	return s.in.written > told && limit-told >= open/2
}
