package main

import (
	"cmp"
	"slices"

	"example.org/wick"
)

// judgeSpans checks a session of plain streams. Their readers have already compared each byte.
func (h *history) judgeSpans() {
	type half struct {
		from   end
		stream wick.StreamID
	}
	type writer struct {
		half
		era string
	}
	ending := h.last[sourceEnd]
	writes := map[writer][]span{}
	reads := map[half][]span{}
	owed := map[half]line{}
	for _, l := range h.lines {
		own := half{l.Who.End, l.Stream}
		switch l.Kind {
		case read:
			other := half{l.Who.End.other(), l.Stream}
			reads[other] = append(reads[other], l.Span)
		case wrote:
			writes[writer{own, l.Who.Era}] = append(writes[writer{own, l.Who.Era}], l.Span)
			h.count["messages"]++
			h.count["bytes"] += l.Span.To - l.Span.From
		}
		// Of a source that vanished, only what it was told is saved must arrive.
		if (l.Kind == wrote || l.Kind == acked) && ending != nil || l.Kind == acked && l.Who.End == sourceEnd {
			if l.Span.To >= owed[own].Span.To {
				owed[own] = l
			}
		}
	}
	for w, spans := range writes {
		slices.SortFunc(spans, byStart)
		for i, s := range spans[1:] {
			if s.From < spans[i].To {
				h.breaks(durable, "stream %d: the %s's Write of byte %d returned, and it was then forgotten", w.stream, w.from, s.From)
				break
			}
		}
	}
	if ending != nil && ending.State == wick.Failed {
		h.count[failed]++
	}
	if h.putBack {
		return
	}
	if ending != nil && (ending.State == wick.Failed || ending.Reason != "") {
		h.breaks(onlyTime, "it is %v at the source: %s", ending.State, ending.Reason)
	}
	for of, l := range owed {
		if n := reach(reads[of]); n < l.Span.To {
			promise := exactly
			if l.Kind == acked {
				promise = durable
			}
			h.breaks(promise, "stream %d: the %s %s %d bytes, and the %s read at most %d", of.stream, of.from, l.Kind, l.Span.To, of.from.other(), n)
		}
	}
}

// readWhole counts the sessions that judgeEnd has held to their word.
const readWhole = "read whole"

// judgeEnd checks a session whose one stream a crash may cut. It may fail, but if it ended well all that was saved was read.
func (h *history) judgeEnd() {
	var reads []span
	savedBytes := 0
	for _, l := range h.lines {
		switch l.Kind {
		case read:
			reads = append(reads, l.Span)
		case acked:
			savedBytes = l.Span.To
			h.count["messages"]++
		}
	}
	ending := h.last[sourceEnd]
	switch n := reach(reads); {
	case ending == nil: // an opening that started over
	case ending.State != wick.Ended || ending.Reason != "":
		h.count[failed]++
	case n < savedBytes:
		h.breaks(truthful, "End returned nil with %d bytes saved, and the service read at most %d", savedBytes, n)
	default:
		h.count[readWhole]++
	}
}

func byStart(a, b span) int { return cmp.Compare(a.From, b.From) }

// reach returns how far a stream may have been read with no gap. After a crash bytes may be read
// again, and a kill may have come between one Read and its line.
func reach(reads []span) (n int) {
	slices.SortFunc(reads, byStart)
	for _, s := range reads {
		if s.From <= n {
			n = max(n, s.To+readSize)
		}
	}
	return n
}
