// Package stream carries many ordered byte streams, both ways, over packets that are lost,
// duplicated and reordered. It is a pure state machine, the same at both ends of a session.
//
//	Write → log → cut into pieces → Fill → … → Receive → partial pieces → log → Peek, Release
//	         ↑ trimmed by reports                                          │
//	         └────────────────────────── Fill ← … ←────────────────────────┘
//
// Written bytes are cut into pieces. A piece that fits a packet travels as it is, and is repeated in
// the spare room of later packets until it is acknowledged. A longer one is erasure coded: each packet
// carries a different symbol of it, and any symbols will rebuild it once there are enough. A report is
// an acknowledgement. How many packets a piece gets in each round is the caller's [Policy].
//
// An end with many sessions bounds its memory by granting windows (room.go), and by keeping saved
// bytes on its disk alone (park.go).
//
// It promises that bytes are delivered once and in order, or [ErrLostState] is returned: every
// piece and every acknowledgement carries a checksum of the whole stream so far, so an end that
// comes back with an old disk cannot splice new bytes onto old ones. The caller keeps promise 4,
// by saving what [Mux.Flush] returns before it sends what [Mux.Fill] made.
package stream

import (
	"errors"

	"example.org/wick/internal/protocol/limits"
)

var (
	// ErrLostState means that one end has forgotten bytes that it had saved.
	ErrLostState = errors.New("one end has lost bytes that it had saved")
	// ErrNoRoom means that a window is full, or that too many streams are open.
	ErrNoRoom = errors.New("no room")
	// ErrClosed means that the stream takes no more bytes.
	ErrClosed = errors.New("the stream is closed for writing")
)

// A Side is one end of a session.
type Side uint8

const (
	Source Side = iota
	Intake
)

func (s Side) other() Side { return s ^ 1 }

// An ID names a stream. Its lowest bit is the Side that opened it, the next says bulk, and the
// rest counts the streams of that kind.
type ID uint32

const (
	bulkBit = 2
	kinds   = 4
)

// Opener returns the end that opened the stream.
func (id ID) Opener() Side { return Side(id & 1) }

// number returns how many streams of its kind came before it.
func (id ID) number() uint32 { return uint32(id / kinds) }

// Bulk reports whether the stream yields to interactive ones.
func (id ID) Bulk() bool { return id&bulkBit != 0 }

func (id ID) window() uint64 {
	if id.Bulk() {
		return limits.BulkWindow
	}
	return limits.InteractiveWindow
}

// firstLimit returns how much an end may send on the stream before it has had a report.
func (id ID) firstLimit(sender Side) uint64 {
	if id.Bulk() && sender == Source {
		return SpareWindow
	}
	return id.window()
}

// A Stream is one stream's state at one end. It can still be asked for its Status after its [Mux]
// has finished with it.
type Stream struct {
	id  ID
	mux *Mux
	out sender
	in  receiver

	known       bool   // the other end has mentioned it
	reset       bool   // abandoned, by either end
	peerReset   bool   // and the other end knows
	peerSettled bool   // the other end needs nothing more from us
	accepted    bool   // it has been handed to the application, in this run or an earlier one
	port        uint16 // see port.go
	aired       airing // see crowd.go
	note        note
}

// A note is the effort to tell the other end of a change that comes with no bytes, such as a close. The
// stream's report carries it, and the note sees that enough packets are sent.
type note struct {
	attempt
	topics topics
}

// topics are the reasons for a note. A new one starts a new round.
type topics struct{ open, close, stop, reset, blocked, finish, untaken bool }

// Status is a stream at one instant. Counts are of bytes since its start.
type Status struct {
	Written uint64
	Sent    uint64 // at least once, since this end started
	Acked   uint64 // on the other end's disk, or read there if it has none
	Room    int
	Closed  bool // for writing, by this end
	Refused bool // the other end has stopped reading, so what is not Acked never will be

	Received uint64 // in order, though perhaps not yet saved here
	Readable uint64 // in order, and saved here
	Released uint64
	EOF      bool // Received is final
	EndOwed  bool // see [Stream.OweEnd]
	Stopped  bool // this end has stopped reading

	Reset bool
}

// ID returns the stream's name.
func (s *Stream) ID() ID { return s.id }

// Accept notes, for good, that the stream has been handed to the application.
func (s *Stream) Accept() {
	s.accepted = true
	s.mux.dirty = true
}

// Accepted reports whether Accept has ever been called.
func (s *Stream) Accepted() bool { return s.accepted }

// Status returns the stream's progress.
func (s *Stream) Status() Status {
	return Status{
		Written: s.out.log.end(), Sent: max(s.out.sent, s.out.acked), Acked: s.safe(),
		Room: s.room(), Closed: s.out.closed, Refused: s.out.refused,
		Received: s.in.log.end(), Readable: s.in.log.saved, Released: s.in.log.start,
		EOF: s.in.complete(), EndOwed: s.in.endOwed, Stopped: s.in.stopped, Reset: s.reset,
	}
}

func (s *Stream) room() int {
	if s.out.closed || s.out.refused {
		return 0
	}
	return int(s.id.window()) - s.out.log.length()
}

// Write appends all of p, or none of it.
func (s *Stream) Write(p []byte) error {
	switch {
	case s.out.closed || s.out.refused:
		return ErrClosed
	case len(p) > s.room():
		return ErrNoRoom
	}
	s.out.log.append(p)
	s.changed()
	return nil
}

// Peek returns the bytes that are received and not released. They stay valid, and must not be
// changed. Those beyond Status.Readable are not yet saved: act on them only in the same save.
func (s *Stream) Peek() []byte { return s.PeekAt(s.in.log.start, s.in.log.length()) }

// PeekAt returns at most n of those bytes, from an offset in the stream. Unlike Peek, it reads no
// more of the disk than that.
func (s *Stream) PeekAt(offset uint64, n int) []byte {
	return s.in.log.slice(offset, offset+min(uint64(n), s.in.log.end()-offset))
}

// Unreleased returns how many bytes Peek would return.
func (s *Stream) Unreleased() int { return s.in.log.length() }

// Release gives up the first n bytes that Peek returns.
func (s *Stream) Release(n int) {
	n = min(n, s.in.log.length())
	s.in.log.trim(s.in.log.start + uint64(n))
	if s.in.discarding {
		passed := min(n, s.in.spared)
		s.in.spared -= passed
		s.in.dropped += uint64(n - passed)
	}
	s.changed()
}

// CloseWrite ends this end's half after what has been written.
func (s *Stream) CloseWrite() {
	s.out.closed = true
	s.changed()
}

// Close is CloseWrite, and also stops reading: unread bytes are dropped, and the other end is told
// that no more are wanted.
func (s *Stream) Close() {
	s.noteDiscard()
	s.in.stop()
	s.CloseWrite()
}

// Reset is Close, and also drops the bytes that are still under way.
func (s *Stream) Reset() {
	s.mux.discarded = s.mux.discarded || s.waiting()
	s.reset = true
	s.mux.text = ""
	s.out.abandon()
	s.Close()
}

func (s *Stream) changed() {
	s.mux.dirty = true
	s.mux.sweep()
}

// settled reports whether this end needs nothing more from the other. Once true, it stays true.
func (s *Stream) settled() bool {
	delivered := s.out.closeSeen && s.safe() == s.out.log.end()
	return delivered || s.peerReset || s.out.refused
}

// finished reports whether the stream can be forgotten. It waits until both ends are settled. So if the other
// end says that it has forgotten a stream any sooner, it must have lost its state.
func (s *Stream) finished() bool {
	return s.out.closed && s.settled() && s.peerSettled && s.in.log.length() == 0 && !s.in.endOwed
}

// topics returns what the other end has yet to be told, or asked.
func (s *Stream) topics() topics {
	inboundOver := s.in.complete() || s.peerReset
	return topics{
		open:    !s.known && s.out.log.end() == 0,
		close:   s.out.closed && !s.out.closeSeen && !s.settled(),
		stop:    s.in.stopped && !s.peerSettled,
		reset:   s.reset && !s.peerReset,
		blocked: s.out.blocked(),
		finish:  s.settled() && inboundOver && !s.peerSettled,
		untaken: s.untaken(),
	}
}
