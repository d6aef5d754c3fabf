package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"time"

	"example.org/wick"
)

const (
	// maxCredentials is the memory that a source may hold for opening replies.
	maxCredentials = 16 << 10
	// resumeLimit is promise 5's bound: a hundred round trips at the check's holds. It is the only
	// limit on time that the judge has, and is wide so that a busy machine does not reach it.
	resumeLimit = time.Minute
	// shownPerPromise keeps one cause from burying the others.
	shownPerPromise = 6
)

// The promises. The first six are numbered as in docs/promises.md.
const (
	capacity   = "1 capacity"
	oneReply   = "2 one reply a block"
	exactly    = "3 exactly once"
	durable    = "4 saved means saved"
	resumes    = "5 resumes"
	anonymous  = "6 anonymous"
	keys       = "keys kept, in bounded memory"
	onlyTime   = "faults cost only time"
	incomplete = "the record is incomplete"
)

type judgeCmd struct {
	Records string `arg:"" help:"A folder with every machine's records somewhere under it."`
}

func (c *judgeCmd) Run() error {
	lines, err := readRecords(c.Records)
	if err != nil {
		return err
	}
	v := judge(lines)
	if v.print(os.Stdout); len(v.broken) > 0 {
		return errors.New("a promise was broken")
	}
	return nil
}

// A verdict is the evidence against each promise, and a count of what was there to judge.
type verdict struct {
	broken  map[string][]string
	count   map[string]int
	slowest time.Duration // to resume
}

func (v *verdict) breaks(promise, format string, args ...any) {
	v.broken[promise] = append(v.broken[promise], fmt.Sprintf(format, args...))
}

func (v *verdict) print(w io.Writer) {
	c := v.count
	fmt.Fprintf(w, "%d faults; %d sessions (%d put back, %d failed), %d messages, %d MB, %d replies; %d stalled, the last resumed in %.1f s\n",
		c[fault], c["sessions"], c["put back"], c["failed"], c["messages"], c["bytes"]/1e6, c[spent], c["stalled"], v.slowest.Seconds())
	for _, promise := range slices.Sorted(maps.Keys(v.broken)) {
		evidence := v.broken[promise]
		fmt.Fprintf(w, "BROKEN: %s (%d)\n", promise, len(evidence))
		for _, e := range evidence[:min(len(evidence), shownPerPromise)] {
			fmt.Fprintln(w, "   ", e)
		}
	}
}

// judge holds a whole record against the promises. Each process's lines must be in order.
func judge(lines []line) *verdict {
	v := &verdict{broken: map[string][]string{}, count: map[string]int{}}
	sessions := map[string][]line{}
	newest := map[string]line{} // each program's latest start
	texts := map[string]map[string]bool{address: {}, peer: {}}
	finished := map[*process]bool{}
	var calmAt int64
	limit := 0
	for _, l := range lines {
		v.count[l.Kind]++
		if l.Session != "" {
			sessions[l.Session] = append(sessions[l.Session], l)
		}
		switch l.Kind {
		case born:
			limit = max(limit, l.N)
			if was, ok := newest[l.Who.Name]; l.Who.End != "" && (!ok || l.Who.Life > was.Who.Life) {
				newest[l.Who.Name] = l
			}
		case drained, audited:
			finished[l.Who] = true
		case calm:
			calmAt = max(calmAt, l.At)
		case address, peer:
			texts[l.Kind][l.Text] = true
		case dialled:
			v.breaks(anonymous, "%s dialled %s, which is not a gateway", l.Who.Name, l.Text)
		case found:
			v.breaks(anonymous, "%s", l.Text)
		case torn:
			v.breaks(exactly, "%s: stream %d at %s: %s", l.Session, l.Stream, l.Who.Name, l.Text)
		case keyless:
			v.breaks(keys, "%s: %s could not open the reply on live block %d", l.Session, l.Who.Name, l.Blocks)
		case memory:
			v.breaks(keys, "%s: %s held %d bytes of credentials", l.Session, l.Who.Name, l.N)
		case stuck, crashed:
			v.breaks(onlyTime, "%s: %s", l.Kind, l.Text)
		}
	}
	for a := range texts[address] {
		if texts[peer][a] {
			v.breaks(anonymous, "the service had a connection with a source's address, %s", a)
		}
	}
	for name, l := range newest {
		if !finished[l.Who] {
			v.breaks(incomplete, "%s was neither drained nor audited", name)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(sessions)) {
		s := newHistory(v, id, sessions[id], newest)
		s.judgeStock(limit)
		s.judgeBlocks()
		s.judgeSteps()
		s.judgeBytes()
		s.judgeEnding()
		s.judgeResuming(calmAt)
	}
	for _, kind := range []string{stocked, spent, opened, final, address, peer, searched, calm, "messages"} {
		if v.count[kind] == 0 {
			v.breaks(incomplete, "it has no %q", kind)
		}
	}
	return v
}

// A history is all that was recorded of one session.
type history struct {
	*verdict
	id    string
	lines []line
	// last is each end's ledger as it was read back. The source's is of its latest disk.
	last map[end]*ledger
	// putBack: the source's folder was replaced by an old copy that has this session.
	// abandoned: it was wiped, or replaced by one that does not.
	// revived: it was put back after the other copy had ended the session, and the service knew.
	putBack, abandoned, revived bool
}

func newHistory(v *verdict, id string, lines []line, newest map[string]line) *history {
	h := &history{verdict: v, id: id, lines: lines, last: map[end]*ledger{}}
	var latest line
	for _, l := range lines {
		if l.Who.End == sourceEnd {
			h.putBack = h.putBack || latest.Who != nil && latest.Who.Era != l.Who.Era
			if latest.Who == nil || l.Who.Life > latest.Who.Life {
				latest = l
			}
		}
	}
	for _, l := range lines {
		e := l.Who.End
		if l.Kind != final || e == sourceEnd && l.Who.Era != latest.Who.Era {
			continue
		}
		if h.last[e] == nil || l.Ledger.Step < h.last[e].Step { // what the worst node says
			h.last[e] = l.Ledger
		}
	}
	h.revived = h.putBack && endedBefore(lines, latest.Who.Era) && slices.ContainsFunc(lines, func(l line) bool {
		return l.Who.End == sourceEnd && l.Who.Era != latest.Who.Era && l.Ledger != nil && l.Ledger.State >= wick.Ending
	})
	// A source that dies while it opens has noted nothing, and begins again under another name.
	h.abandoned = h.last[sourceEnd] == nil && (latest.Who == nil || latest.Who.Era != newest[latest.Who.Name].Who.Era ||
		!slices.ContainsFunc(lines, func(l line) bool { return l.Who.End == sourceEnd && l.Kind == saved }))
	v.count["sessions"]++
	if h.putBack {
		v.count["put back"]++
	}
	return h
}

// endedBefore reports whether a session was over at the service before the source's disk of one era
// was first used. That another copy had begun to end it, or had failed, does not show that.
func endedBefore(lines []line, era string) bool {
	back, over := int64(math.MaxInt64), int64(math.MaxInt64)
	for _, l := range lines {
		switch {
		case l.Who.End == sourceEnd && l.Who.Era == era:
			back = min(back, l.At)
		case l.Ledger == nil:
		case l.Who.End == sourceEnd && l.Ledger.State == wick.Ended:
			return true // the service had agreed
		case l.Who.End == serviceEnd && l.Ledger.State >= wick.Ended:
			over = min(over, l.At)
		}
	}
	return over < back
}

func (h *history) breaks(promise, format string, args ...any) {
	if h.putBack {
		format += " (the source's folder was put back)"
	}
	h.verdict.breaks(promise, h.id+": "+format, args...)
}

// judgeStock checks promise 1 for each node, and then for the cluster. The nodes share no clock, but
// the service's steps are numbered: a block was held at every step that its node saved after
// stocking it and before spending it, and at all the steps between, whoever saved those.
func (h *history) judgeStock(limit int) {
	type holder struct {
		stock map[wick.BlockID]int // to the first step after it was stocked, or zero
		step  int
		over  bool
	}
	holders, held := map[*process]*holder{}, map[int]int{}
	for _, l := range h.lines {
		if l.Who.End != serviceEnd {
			continue
		}
		if holders[l.Who] == nil {
			holders[l.Who] = &holder{stock: map[wick.BlockID]int{}}
		}
		n := holders[l.Who]
		for _, b := range l.Blocks {
			switch since := n.stock[b]; l.Kind {
			case stocked:
				n.stock[b] = 0
			case spent:
				for step := since; since > 0 && step < n.step; step++ {
					held[step]++
				}
				fallthrough
			case discarded:
				delete(n.stock, b)
			}
		}
		if l.Kind == saved {
			n.step = l.Ledger.Step
			for b, since := range n.stock {
				n.stock[b] = cmp.Or(since, n.step)
			}
		}
		if len(n.stock) > limit && !n.over {
			n.over = true
			h.breaks(capacity, "%s held %d blocks, and advertised %d", l.Who.Name, len(n.stock), limit)
		}
	}
	for step, n := range held {
		if n > limit {
			h.breaks(capacity, "at step %d the cluster held %d blocks that it went on to spend, and advertised %d", step, n, limit)
			return
		}
	}
}

// judgeBlocks checks promise 2, at both ends.
func (h *history) judgeBlocks() {
	by := map[string]map[wick.BlockID]string{spent: {}, opened: {}}
	for _, l := range h.lines {
		if seen := by[l.Kind]; seen != nil {
			if first, again := seen[l.Blocks[0]]; again {
				h.breaks(oneReply, "block %d was %s by %s, and by %s", l.Blocks[0], l.Kind, first, l.Who.Name)
			}
			seen[l.Blocks[0]] = l.Who.Name
		}
	}
	for b := range by[opened] {
		if by[spent][b] == "" {
			h.breaks(oneReply, "block %d opened a reply that the service never sent on it", b)
		}
	}
}

// judgeSteps checks that no saved step was forgotten. If one was, its number comes round again, or
// the ledger ends before it. Two owners at once would show in the same way.
func (h *history) judgeSteps() {
	type step struct {
		end end
		era string
		n   int
	}
	by, highest := map[step]string{}, map[end]int{}
	for _, l := range h.lines {
		if l.Kind != saved {
			continue
		}
		s := step{l.Who.End, l.Who.Era, l.Ledger.Step}
		if first, again := by[s]; again {
			h.breaks(durable, "step %d was saved by %s, forgotten, and saved by %s", s.n, first, l.Who.Name)
		}
		by[s], highest[s.end] = l.Who.Name, max(highest[s.end], s.n)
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
func (h *history) judgeBytes() {
	type place struct {
		from   end
		stream wick.StreamID
		n      int
	}
	attempts, written, taken := map[place][]tally{}, map[place]tally{}, map[place]tally{}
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
		// A source that was put back has written two histories, and the service may have either.
		if w, ok := written[p]; f.In.N > 0 && (!slices.Contains(attempts[p], f.In) || ok && w != f.In && !h.putBack) {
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
				h.count["failed"]++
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
	if h.slowest = max(h.slowest, wait); wait > resumeLimit {
		h.breaks(resumes, "%d bytes were waiting when the network recovered, and none came within %v", written-seen, resumeLimit)
	}
}
