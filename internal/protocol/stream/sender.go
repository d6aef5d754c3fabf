package stream

import (
	"slices"
	"time"
)

const (
	// maxPieces bounds one stream's pieces under way. Later writes wait, and then share a piece.
	maxPieces = 256
	// Each packet looks through all of a session's pieces, which a peer can leave unacknowledged. So once there are
	// sessionPieces, a stream may have only fewPieces.
	sessionPieces = 2 * maxPieces
	fewPieces     = 2
	// No byte of a piece can be read before the rest. So an answer of over longAnswer symbols begins with a piece of one,
	// and each further piece is at most growth times all that is under way.
	longAnswer = 8
	growth     = 4
)

// A piece is a run of written bytes that the receiver takes whole.
type piece struct {
	shape
	attempt attempt
	have    int // symbols that the receiver last said it had
	next    int // the index of the next symbol to send

	place  uint64 // its round: streams take turns, and each finishes one piece in its turn
	short  bool   // it is one symbol, and waits behind no longer piece
	urgent bool   // it is interactive, or else short and from the intake
}

func (p *piece) missing() int { return p.need - p.have }

// A sender is the half of a stream that this end writes.
type sender struct {
	log    log
	acked  uint64 // as log.start, unless the rest was abandoned
	unread uint64 // how many of the last of those are not safe: see unread.go
	sum    uint32 // of the bytes acknowledged
	sent   uint64
	limit  uint64  // the receiver takes no byte from here on
	pieces []piece // they run without a gap from log.start

	closed    bool
	closeSeen bool
	refused   bool
	bounded   bool   // bound is known. A stored stream may be refused without it
	bound     uint64 // how many bytes the receiver had when it refused the rest
}

// cut returns where the last piece ends, and the stream's checksum there.
func (s *sender) cut() (uint64, uint32) {
	if len(s.pieces) == 0 {
		return s.log.start, s.sum
	}
	last := &s.pieces[len(s.pieces)-1]
	return last.to, last.sum
}

// long reports whether there is more under way than any message of a conversation.
func (s *sender) long() bool { return s.log.length() > longAnswer*s.log.mux.symbol }

// blocked reports whether only a wider window can get things moving.
func (s *sender) blocked() bool {
	return len(s.pieces) == 0 && s.log.length() > 0 && s.log.start >= s.limit
}

// plan cuts new pieces of up to longest symbols, until it has most, and starts the rounds that are due.
func (s *sender) plan(now time.Time, policy Policy, longest, most int) {
	owed := 0.0
	// Go through the pieces, and cut more at the end until the bytes run out, or a piece of bulk is ready.
	// Cutting late makes full pieces out of small writes.
	for i := 0; ; i++ {
		if i == len(s.pieces) {
			if s.log.id.Bulk() && owed >= float64(longest) || i >= most {
				return
			}
			cut := s.cutPiece(longest)
			if !cut {
				return
			}
		}
		p := &s.pieces[i]
		if p.missing() == 0 {
			continue
		}
		// A bulk piece can afford to be lost if there is enough after it to send while it is repaired.
		importance := Last
		behind := float64(s.log.end()-p.to) / float64(s.log.mux.symbol)
		if p.urgent {
			importance = Urgent
		} else if behind >= policy.RepairSpan() && p.attempt.need == 0 {
			importance = Steady
		}
		p.attempt.plan(now, policy, importance, p.missing())
		owed += p.attempt.owes(p.attempt.want)
	}
}

// cutPiece adds a piece, if there are bytes for one and the receiver has room for it.
func (s *sender) cutPiece(longest int) bool {
	m := s.log.mux
	from, sum := s.cut()
	if m.side == Intake && s.long() {
		longest = min(longest, max(growth*int(from-s.log.start)/m.symbol, 1))
	}
	to := min(s.log.end(), from+uint64(longest*m.symbol))
	if to > s.limit && len(s.pieces) == 0 {
		to = s.limit // a sliver, but there is nothing else to wait for
	}
	if to <= from || to > s.limit {
		return false
	}
	p := piece{place: m.served, shape: shape{
		span: span{from, to},
		need: (int(to-from) + m.symbol - 1) / m.symbol,
		sum:  extend(sum, s.log.slice(from, to)),
	}}
	p.short = p.need == 1
	if len(s.pieces) > 0 {
		before := &s.pieces[len(s.pieces)-1]
		p.place = max(p.place, before.place+1)
		p.short = p.short && before.short && to == s.log.end()
	}
	p.urgent = !s.log.id.Bulk() || p.short && m.side == Intake
	s.pieces = append(s.pieces, p)
	return true
}

// appendFrame appends the frame of p's next symbol.
func (s *sender) appendFrame(b []byte, id ID, p *piece) []byte {
	header := data{id, p.shape, symbol{index: p.next % symbols}}
	p.next++
	s.sent = max(s.sent, p.to)
	return appendSymbol(header.append(b), s.log.slice(p.from, p.to), p.need, header.index)
}

// acknowledge drops the bytes before received. It returns when the newest short piece among them
// was first sent, which measures the round trip, or zero.
func (s *sender) acknowledge(received uint64, sum uint32) (sent time.Time, err error) {
	// There is nothing to learn from an old report, or once the rest of the stream has been abandoned.
	if received < s.acked || s.acked < s.log.start {
		return sent, nil
	}
	if extend(s.sum, s.log.slice(s.acked, received)) != sum {
		return sent, ErrLostState
	}
	s.log.trim(received)
	s.acked = received
	s.sum = sum
	for len(s.pieces) > 0 && s.pieces[0].to <= received {
		if s.pieces[0].need == 1 {
			sent = s.pieces[0].attempt.first
		}
		s.pieces = s.pieces[1:]
	}
	// An end within a piece means that the bytes were cut differently before a restart.
	if len(s.pieces) == 0 || s.pieces[0].from < received {
		s.pieces = nil
	}
	return sent, nil
}

// setLimit takes the receiver's word on what it will take. Only its newest report can lower that.
// Pieces beyond the limit are then given up, to be cut again when there is room.
func (s *sender) setLimit(limit uint64, newest bool) {
	if limit < s.limit && !newest {
		return
	}
	s.limit = limit
	for len(s.pieces) > 0 && s.pieces[len(s.pieces)-1].to > limit {
		s.pieces = s.pieces[:len(s.pieces)-1]
	}
}

// count takes the receiver's latest word on the pieces that it cannot yet acknowledge.
func (s *sender) count(tallies []tally) {
	for i := range s.pieces {
		p := &s.pieces[i]
		p.have = 0
		if at := slices.IndexFunc(tallies, func(t tally) bool { return t.span == p.span }); at >= 0 {
			p.have = min(tallies[at].have, p.need)
		}
	}
}

// doubtFirst disbelieves a tally that has the first piece whole: a receiver that had all of it would have
// acknowledged it. It must have dropped it since. Believing the tally could stall the stream for ever, because
// the report that corrects it may never count as the newest.
func (s *sender) doubtFirst() {
	if len(s.pieces) > 0 && s.pieces[0].missing() == 0 {
		s.pieces[0].have = 0
	}
}

func (s *sender) abandon() {
	s.log.trim(s.log.end())
	s.pieces = nil
}
