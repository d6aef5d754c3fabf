package session

import (
	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/protocol/supply"
)

// A BlockID names a block within its session, for ever.
type BlockID uint64

// BlocksAs returns a copy of ids in the public API's own type for them.
func BlocksAs[Public ~uint64](ids []BlockID) []Public {
	public := make([]Public, len(ids))
	for i, id := range ids {
		public[i] = Public(id)
	}
	return public
}

// An Event is something that happened to blocks at the intake, for measurement. They are made only on request.
type Event struct {
	Kind   EventKind
	Blocks []BlockID

	Purpose Purpose   // Spent
	Stream  stream.ID // Starved
	End     uint64    // Starved: the stream's unsent bytes before this have had to wait
}

// An EventKind says which fields of an [Event] are set.
type EventKind uint8

const (
	Stocked   EventKind = iota
	Discarded           // unspent
	Spent               // on a reply
	Starved             // bytes had to wait for a block
)

// A Purpose is what a block was spent on.
type Purpose uint8

const (
	ForData Purpose = iota
	ForRepair
	ForControl
)

func (l life) block(n supply.Number) BlockID { return BlockID(l)<<32 | BlockID(n) }

// BlockID returns the name of one of this life's blocks.
func (e *end) BlockID(n supply.Number) BlockID { return e.life.block(n) }

func (s *Intake) emit(event Event, blocks ...supply.Number) {
	if s.config.Trace && (len(blocks) > 0 || event.Kind == Starved) {
		for _, n := range blocks {
			event.Blocks = append(event.Blocks, s.BlockID(n))
		}
		s.events = append(s.events, event)
	}
}

// emitStarved names the interactive streams that have bytes which have never been sent.
func (s *Intake) emitStarved() {
	for _, st := range s.Streams.Streams() {
		if status := st.Status(); status.Sent < status.Written && !st.ID().Bulk() {
			s.emit(Event{Kind: Starved, Stream: st.ID(), End: status.Written})
		}
	}
}
