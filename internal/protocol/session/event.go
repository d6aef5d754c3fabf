package session

import (
	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/protocol/supply"
	"example.org/wick/sphinx"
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

// An Event is something that happened to blocks, for measurement. They are made only on request.
type Event struct {
	Kind   EventKind
	Blocks []BlockID

	Purpose Purpose       // Spent
	Issued  supply.Issued // Issued
	Label   sphinx.Label  // Opened, Unopened
	Stream  stream.ID     // Starved
	End     uint64        // Starved: the stream's unsent bytes before this have had to wait
}

// An EventKind says which fields of an [Event] are set.
type EventKind uint8

const (
	Stocked   EventKind = iota // by the intake
	Discarded                  // by the intake, unspent
	Spent                      // by the intake, on a reply
	Starved                    // bytes at the intake had to wait for a block
	Issued                     // by the source
	Opened                     // by the source
	Unopened                   // a reply came that the source could not open
	Gone                       // the source has learned that the intake no longer holds them
)

// A Purpose is what a block was spent on.
type Purpose uint8

const (
	ForData Purpose = iota
	ForRepair
	ForControl
)

func (l life) blocks(numbers ...supply.Number) []BlockID {
	ids := make([]BlockID, len(numbers))
	for i, n := range numbers {
		ids[i] = BlockID(l)<<32 | BlockID(n)
	}
	return ids
}

func (e *end) emit(event Event) {
	if e.trace {
		e.events = append(e.events, event)
	}
}

func (e *end) emitBlocks(kind EventKind, numbers []supply.Number) {
	if e.trace && len(numbers) > 0 {
		e.emit(Event{Kind: kind, Blocks: e.life.blocks(numbers...)})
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
