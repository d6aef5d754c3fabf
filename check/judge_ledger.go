package main

import (
	"math"
	"slices"
	"time"

	"example.org/wick"
)

// judgeLedgers holds the ledgers that a session's two ends kept against each other.
func (h *history) judgeLedgers(calmAt int64) {
	if h.lostInRestore() { // so nothing is owed, but that neither end takes what the other never wrote
		clear(h.last)
		h.judgeBytes(true)
		return
	}
	h.judgeSteps()
	h.judgeBytes(h.putBack)
	h.judgeEnding()
	h.judgeResuming(calmAt)
}

// lostInRestore takes out of the history the steps that a restore may have undone. It reports whether the session was
// over by then, or its source has been told of a failure. Any other is held to every promise, as if nothing had happened.
func (h *history) lostInRestore() bool {
	before := func(l line) bool { return l.At < h.wentBackAt }
	if !slices.ContainsFunc(h.lines, before) {
		return false
	}
	over := slices.ContainsFunc(h.lines, func(l line) bool { return before(l) && l.Ledger != nil && l.Ledger.State >= wick.Ended })
	h.lines = slices.DeleteFunc(slices.Clone(h.lines), func(l line) bool { return before(l) && l.Kind == saved && l.Who.End == serviceEnd })
	switch own := h.last[sourceEnd]; {
	case over:
	case own != nil && own.State == wick.Failed:
		h.count[failed]++
	default:
		h.count["survived"]++
		return false
	}
	return true
}

// judgeSteps checks that no saved step was forgotten. If one was, its number comes round again, or
// the ledger ends before it. Two owners at once would show in the same way.
func (h *history) judgeSteps() {
	type step struct {
		end end
		era string
		n   int
	}
	by := map[step]string{}
	highest := map[end]int{}
	for _, l := range h.lines {
		if l.Kind != saved {
			continue
		}
		s := step{l.Who.End, l.Who.Era, l.Ledger.Step}
		if first, again := by[s]; again {
			h.breaks(durable, "step %d was saved by %s, forgotten, and saved by %s", s.n, first, l.Who.Name)
		}
		by[s] = l.Who.Name
		highest[s.end] = max(highest[s.end], s.n)
	}
	for e, n := range highest {
		switch l := h.last[e]; {
		case e == sourceEnd && (h.putBack || h.abandoned):
		case l == nil && e == sourceEnd && h.count[stuck] == 0, l == nil && e == serviceEnd && h.count[audited] > 0:
			h.breaks(durable, "the %s saved %d steps, and at the end has none", e, n)
		// After the audit a service may still save steps, but only of a session that is left open.
		case l != nil && l.Step < n && (e == sourceEnd || !h.abandoned && l.State != wick.Ending):
			h.breaks(durable, "the %s saved %d steps, and at the end has %d", e, n, l.Step)
		}
	}
}

// flows calls fn for every flow that either end is known to have had on its disk.
func (h *history) flows(fn func(l line, id wick.StreamID, f flow)) {
	for _, l := range h.lines {
		if l.Ledger != nil {
			for id, f := range l.Ledger.Flows {
				fn(l, id, f)
			}
		}
	}
}

// judgeBytes checks that whatever one end took is a prefix of what the other wrote (promise 3), and
// that whatever one end was told is saved, the other still has (promise 4).
func (h *history) judgeBytes(twoHistories bool) {
	type place struct {
		from   end
		stream wick.StreamID
		n      int
	}
	attempts := map[place][]tally{}
	written := map[place]tally{}
	taken := map[place]tally{}
	for _, l := range h.lines {
		if l.Kind == tried {
			p := place{l.Who.End, l.Stream, l.Tally.N}
			attempts[p] = append(attempts[p], *l.Tally)
		}
	}
	h.flows(func(l line, id wick.StreamID, f flow) {
		p := place{l.Who.End, id, f.Out.N}
		written[p] = f.Out
		taken[place{l.Who.End.other(), id, f.In.N}] = f.In
	})
	h.flows(func(l line, id wick.StreamID, f flow) {
		e := l.Who.End
		p := place{e.other(), id, f.In.N}
		// An end that was put back has written two histories, and the other may have either.
		if w, ok := written[p]; f.In.N > 0 && (!slices.Contains(attempts[p], f.In) || ok && w != f.In && !twoHistories) {
			h.breaks(exactly, "stream %d: the %s's first %d messages are not those that the %s wrote", id, e, f.In.N, e.other())
		}
		if t, ok := taken[place{e, id, f.Out.N}]; ok && f.Acked >= f.Out.Bytes && t != f.Out {
			h.breaks(durable, "stream %d: the %s was told that its %d messages are saved, and the %s has others", id, e, f.Out.N, e.other())
		}
		other := h.last[e.other()]
		if other == nil || e == serviceEnd && h.putBack {
			return
		}
		if has := other.Flows[id]; f.Acked > has.Seen {
			h.breaks(durable, "stream %d: the %s was told that %d bytes are saved, and the %s has %d", id, e, f.Acked, e.other(), has.Seen)
		} else if f.EOF && !h.putBack && (!has.Closed || has.Out != f.In) {
			h.breaks(exactly, "stream %d: the %s saw it end after %d messages, and the %s has %+v", id, e, f.In.N, e.other(), has)
		}
	})
}

// judgeEnding checks that all that was written has arrived, unless the writer was told otherwise
// (promise 3), and that nothing but an old folder made a session fail.
func (h *history) judgeEnding() {
	for e, l := range h.last {
		other := h.last[e.other()]
		for _, f := range l.Flows {
			h.count["messages"] += f.In.N
			h.count["bytes"] += int(f.In.Bytes)
		}
		switch {
		case l.State == wick.Failed:
			if e == sourceEnd {
				h.count[failed]++
			}
			if !h.putBack {
				h.breaks(onlyTime, "it failed at the %s: %s", e, l.Reason)
			}
		case other == nil && l.State == wick.Ended && e == sourceEnd && h.count[audited] > 0:
			h.breaks(exactly, "the source ended it in good order, and the service has never heard of it")
		case other == nil, e == serviceEnd && h.putBack:
		case l.State == wick.Open:
			h.breaks(exactly, "it is %v at the %s, and the %s was not told", other.State, e.other(), e)
		case l.Reason == "" && l.State == wick.Ended:
			for id, f := range l.Flows {
				// A service that has deleted a session cannot tell a revived copy that it is one.
				if in := other.Flows[id].In; in != f.Out && !(h.revived && in.N > f.Out.N) {
					h.breaks(exactly, "stream %d: the %s wrote %d messages and ended in good order, and the %s has %d", id, e, f.Out.N, e.other(), in.N)
				}
			}
		}
	}
}

// endedBefore reports whether another copy had begun to end a session, and it was over at the service,
// before the source's disk of one era was first used. Neither alone shows that.
func endedBefore(lines []line, era string) bool {
	back := int64(math.MaxInt64)
	over := int64(math.MaxInt64)
	leaving := false
	for _, l := range lines {
		switch {
		case l.Who.End == sourceEnd && l.Who.Era == era:
			back = min(back, l.At)
		case l.Ledger == nil:
		case l.Who.End == sourceEnd && l.Ledger.State == wick.Ended:
			return true // the service had agreed
		case l.Who.End == sourceEnd && l.Ledger.State >= wick.Ending:
			leaving = true
		case l.Who.End == serviceEnd && l.Ledger.State >= wick.Ended:
			over = min(over, l.At)
		}
	}
	return leaving && over < back
}

// judgeResuming checks promise 5: if the service had written chat that the source had not seen when
// the calm came, the source sees more within the limit.
func (h *history) judgeResuming(calmAt int64) {
	if h.abandoned || h.putBack {
		return
	}
	var written, seen int64
	resumed := calmAt + 10*resumeLimit.Microseconds()
	h.flows(func(l line, _ wick.StreamID, f flow) {
		if f.Bulk || l.At > calmAt {
			return
		} else if l.Who.End == serviceEnd {
			written = max(written, f.Out.Bytes)
		} else {
			seen = max(seen, f.Seen)
		}
	})
	h.flows(func(l line, _ wick.StreamID, f flow) {
		if l.Who.End == sourceEnd && (!f.Bulk && f.Seen > seen || l.Kind == final) {
			resumed = min(resumed, l.At)
		}
	})
	if written <= seen || resumed < calmAt {
		return
	}
	h.count["stalled"]++
	wait := time.Duration(resumed-calmAt) * time.Microsecond
	h.slowest = max(h.slowest, wait)
	if wait > resumeLimit {
		h.breaks(resumes, "%d bytes were waiting when the network recovered, and none came within %v", written-seen, resumeLimit)
	}
}
