package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"example.org/wick"
)

const (
	// maxCredentials is the memory that a source may hold for opening replies.
	maxCredentials = 16 << 10
	// resumeLimit is promise 5's bound: a hundred round trips at the check's holds. Like the limits
	// of judge_progress.go, it is wide so that a busy machine does not reach it.
	resumeLimit = time.Minute
	// shownPerPromise keeps one cause from burying the others.
	shownPerPromise = 6
	// leastRekeys is one for each source, of the five or so that fall due while keys are hurried.
	leastRekeys = 45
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
	tipsOnce   = "a message arrives once and in order"
	tipsKept   = "what the newsroom has saved, it keeps"
	tipsWhole  = "a document arrives whole"
	onlyTime   = "faults cost only time"
	lastCopy   = "a source keeps what the newsroom has lost"
	moves      = "a session moves or fails"
	bounded    = "memory stays bounded"
	freshKeys  = "sessions change their keys"
	deleted    = "what is deleted is gone"
	truthful   = "nobody is told what is not so"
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
	v.print(os.Stdout)
	if len(v.broken) > 0 {
		return errors.New("a promise was broken")
	}
	return nil
}

// A verdict is the evidence against each promise, and a count of what was there to judge.
type verdict struct {
	broken  map[string][]string
	count   map[string]int
	slowest time.Duration // to resume
	// stillest is the longest that anything stood still while progress was owed. standing is the
	// same for what still waits at the record's end, and is not yet a finding.
	stillest, standing time.Duration
	memory             int // the most that an intake node had, in KiB
	// The times of the last lines of these kinds, or zero.
	backedUpAt, wentBackAt, crowdedAt int64
	wentStale                         bool
}

func newVerdict() *verdict { return &verdict{broken: map[string][]string{}, count: map[string]int{}} }

func (v *verdict) breaks(promise, format string, args ...any) {
	v.broken[promise] = append(v.broken[promise], fmt.Sprintf(format, args...))
}

func (v *verdict) print(w io.Writer) {
	fmt.Fprintf(w, "%d faults", v.count[fault])
	for _, what := range []string{"sessions", "conversations", "put back", failed, "messages", called, "repeats", "documents", "bytes", spent, opened, "stalled", "new keys", folded, withheld, erased, refused, "survived"} {
		if n := v.count[what]; n > 0 {
			fmt.Fprintf(w, ", %d %s", n, what)
		}
	}
	if v.slowest > 0 {
		fmt.Fprintf(w, "; the last resumed in %.1f s", v.slowest.Seconds())
	}
	fmt.Fprintf(w, "; stillest %.0f s, %d MiB\n", v.stillest.Seconds(), v.memory>>10)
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
	v := newVerdict()
	sessions := map[string][]line{}
	newest := map[string]line{} // each program's latest start
	texts := map[string]map[string]bool{address: {}, peer: {}}
	finished := map[*process]bool{}
	gone := map[string]bool{}     // the intake nodes that were removed
	excluded := map[string]bool{} // the sessions whose folders were lost, and which may never move again
	var calmAt int64
	var work workload
	var needed []string // kinds of line
	limit := 0
	for _, l := range lines {
		v.count[l.Kind]++
		if l.Session != "" {
			sessions[l.Session] = append(sessions[l.Session], l)
		}
		switch l.Kind {
		case born:
			limit = max(limit, l.N)
			work = cmp.Or(work, l.Who.Work)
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
			v.breaks(exactly, "%s: stream %d at %s: %s", cmp.Or(l.Conversation, l.Session), l.Stream, l.Who.Name, l.Text)
		case keyless:
			v.breaks(keys, "%s: %s could not open the reply on live block %d", l.Session, l.Who.Name, l.Blocks)
		case replayed:
			v.breaks(oneReply, "%s: a gateway gave %s a second reply with the label %s", l.Session, l.Who.Name, l.Text)
		case memory:
			v.breaks(keys, "%s: %s held %d bytes of credentials", l.Session, l.Who.Name, l.N)
		case resident:
			v.memory = max(v.memory, l.N)
			if l.N > maxMemory {
				v.breaks(bounded, "%s had %d MiB", l.Text, l.N>>10)
			}
		case lost:
			v.breaks(tipsKept, "%s", l.Text)
		case untrue:
			v.breaks(truthful, "%s", l.Text)
		case kept:
			v.breaks(deleted, "%s", l.Text)
		case rekeyed:
			v.count["new keys"] = l.N
			if l.N < leastRekeys {
				v.breaks(freshKeys, "they were changed %d times in all", l.N)
			}
		case expected:
			needed = append(needed, l.Text)
		case backedUp:
			v.backedUpAt = l.At
		case wentBack:
			v.wentBackAt = l.At
		case wentStale:
			v.wentStale = true
		case crowded:
			v.crowdedAt = l.At
		case retired:
			gone[l.Text] = true
		case stuck, crashed, alarmed:
			v.breaks(onlyTime, "%s: %s", l.Kind, l.Text)
		}
	}
	for a := range texts[address] {
		if texts[peer][a] {
			v.breaks(anonymous, "the service had a connection with a source's address, %s", a)
		}
	}
	for name, l := range newest {
		if !finished[l.Who] && !gone[name] {
			v.breaks(incomplete, "%s was neither drained nor audited", name)
		}
	}
	needed = append(needed, searched, calm)
	lines = v.bySource(lines, work == clientWork)
	switch work {
	case clientWork: // package source has no trace either
		needed = append(needed, "messages", listed, shown, failed)
		v.judgeClients(lines)
	case forwardWork: // its one program judges as it goes
		needed = append(needed, called)
	case tipsWork: // the real desk has no trace, so its blocks are not seen
		needed = append(needed, opened, address, "messages", listed, shown, browsed, "documents")
		v.judgeTips(lines, newest)
	default:
		needed = append(needed, opened, address, "messages", stocked, spent, final, peer)
		for _, id := range slices.Sorted(maps.Keys(sessions)) {
			h := newHistory(v, id, sessions[id], newest)
			excluded[id] = h.putBack || h.abandoned
			h.judgeStock(limit)
			h.judgeBlocks()
			switch work {
			case plainWork:
				h.judgeSpans()
			case fleetingWork:
				h.judgeEnd()
			default:
				h.judgeLedgers(calmAt)
			}
		}
	}
	inOrder := slices.Clone(lines)
	slices.SortStableFunc(inOrder, func(a, b line) int { return cmp.Compare(a.At, b.At) })
	v.judgeProgress(inOrder, work, excluded)
	for _, kind := range needed {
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
	h.revived = h.putBack && endedBefore(lines, latest.Who.Era)
	// A source that dies while it opens has noted nothing, and begins again under another name.
	h.abandoned = h.last[sourceEnd] == nil && (latest.Who == nil || latest.Who.Era != newest[latest.Who.Name].Who.Era ||
		!slices.ContainsFunc(lines, func(l line) bool { return l.Who.End == sourceEnd && l.Kind == saved }))
	v.count["sessions"]++
	if h.putBack {
		v.count["put back"]++
	}
	return h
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
	holders := map[*process]*holder{}
	type moment struct {
		step     int
		restored bool // the steps' numbers come round again after a restore
	}
	held := map[moment]int{}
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
					held[moment{step, l.At > h.wentBackAt}]++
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
	for at, n := range held {
		if n > limit {
			h.breaks(capacity, "at step %d the cluster held %d blocks that it went on to spend, and advertised %d", at.step, n, limit)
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
