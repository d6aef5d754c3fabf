package main

import (
	"cmp"
	"maps"
	"regexp"
	"slices"

	"example.org/wick/lanternpost"
)

// A conversation is all that was recorded under one codename.
type conversation struct {
	*verdict
	id    string
	lines []line
	desk  []entry        // as the newsroom has it at the end
	place map[string]int // each entry's position there
	// lastEra is of its source's disks.
	lastEra string
}

// judgeTips holds the tip line to what docs/lanternpost.md and docs/desk.md promise.
func (v *verdict) judgeTips(lines []line, newest map[string]line) {
	all := map[string]*conversation{}
	lines = slices.Clone(lines)
	slices.SortStableFunc(lines, func(a, b line) int { return cmp.Compare(a.Who.Life, b.Who.Life) })
	for _, l := range lines {
		if l.Conversation == "" {
			continue
		}
		c := all[l.Conversation]
		if c == nil {
			c = &conversation{verdict: v, id: l.Conversation, place: map[string]int{}}
			all[c.id] = c
		}
		c.lines = append(c.lines, l)
		if l.Who.End == sourceEnd {
			c.lastEra = newest[l.Who.Name].Who.Era
		}
	}
	for _, id := range slices.Sorted(maps.Keys(all)) {
		v.count["conversations"]++
		all[id].judgeReturns()
		if c := all[id]; c.judgeLists() {
			c.judgeDesk()
			c.judgeArrival()
			c.judgeOrder()
			c.judgeBrowsing()
		}
	}
}

func (c *conversation) breaks(promise, format string, args ...any) {
	c.verdict.breaks(promise, c.id+": "+format, args...)
}

func promiseFor(e entry) string {
	if e.Kind == lanternpost.Upload {
		return tipsWhole
	}
	return tipsOnce
}

// sums returns the entries of one kind, in order.
func sums(entries []entry, kind lanternpost.Kind) (sums []string) {
	for _, e := range entries {
		if e.Kind == kind {
			sums = append(sums, e.Sum)
		}
	}
	return sums
}

// judgeReturns checks that a codename is never called unknown once the newsroom has had its conversation.
func (c *conversation) judgeReturns() {
	begun := false
	for _, l := range c.lines {
		begun = begun || l.Kind == ready
		if begun && l.Kind == denied {
			c.breaks(truthful, "at %s session %s was told that the codename is unknown", clockTime(l.At), l.Session)
		}
	}
}

// judgeLists checks that at the end every node has the same conversation, and the source the same
// messages and no notes. It reports whether the desk was read at all.
func (c *conversation) judgeLists() bool {
	lists := map[end][]line{}
	for _, l := range c.lines {
		if l.Kind == listed {
			lists[l.Who.End] = append(lists[l.Who.End], l)
		}
	}
	if len(lists[sourceEnd]) == 0 || len(lists[serviceEnd]) == 0 {
		c.breaks(incomplete, "it was read back %d times at the source, and %d at the desk", len(lists[sourceEnd]), len(lists[serviceEnd]))
	}
	if len(lists[serviceEnd]) == 0 {
		return false
	}
	c.desk = lists[serviceEnd][0].Entries
	for _, l := range lists[serviceEnd] {
		if !slices.Equal(l.Entries, c.desk) {
			c.breaks(tipsKept, "the desks at %s and %s differ", lists[serviceEnd][0].Text, l.Text)
		}
	}
	for _, l := range lists[sourceEnd] {
		for _, kind := range []lanternpost.Kind{lanternpost.FromSource, lanternpost.FromEditor} {
			own := sums(l.Entries, kind)
			theirs := sums(c.desk, kind)
			if !slices.Equal(own, theirs) {
				c.breaks(tipsOnce, "the source's %d entries of kind %q are not the desk's %d", len(own), kind, len(theirs))
			}
		}
	}
	return true
}

// doubtedNote is what the newsroom itself tells editors after a stale restore.
const doubtedNote = "The newsroom was restored from a backup, and has lost the record of which sources had since voided their codenames or withheld their history. " +
	"So this codename no longer brings back any history. Whoever has returned with it may not be your source."

// judgeDesk checks that all that the newsroom has was sent, and is there once.
func (c *conversation) judgeDesk() {
	sent := map[string]lanternpost.Kind{}
	if c.wentStale {
		sent[sum([]byte(doubtedNote))] = lanternpost.Note
	}
	for _, l := range c.lines {
		if l.Kind == offered {
			sent[l.Entry.Sum] = l.Entry.Kind
		}
	}
	for i, e := range c.desk {
		if kind, ok := sent[e.Sum]; !ok || kind != e.Kind {
			c.breaks(promiseFor(e), "nobody sent %v, at position %d", e, i)
		}
		if first, again := c.place[e.Sum]; again {
			c.breaks(promiseFor(e), "%v is at positions %d and %d", e, first, i)
		}
		c.place[e.Sum] = i
		if e.Kind != lanternpost.Upload {
			c.count["messages"]++
		} else if !e.Unverified {
			c.count["documents"]++
		}
	}
}

// endedByTheService matches what a source can be told when it has made way.
var endedByTheService = regexp.MustCompile(`aborted|no longer has this session`)

// judgeArrival checks that the newsroom has what either side was told that it has, and all that a
// source's program took, unless the folder was lost or given up, or the source was told of a failure.
func (c *conversation) judgeArrival() {
	doomed := map[string]bool{}
	answered := false             // as its source has seen
	bornIn := map[string]string{} // the era in which each session was first seen
	for _, l := range c.lines {
		bornIn[l.Session] = cmp.Or(bornIn[l.Session], l.Who.Era)
		answered = answered || l.Kind == shown && l.Entry.Kind == lanternpost.FromEditor
		if l.Kind == left {
			doomed[l.Session] = true
		}
		if l.Kind == failed {
			doomed[l.Session] = true
			madeWay := c.crowdedAt > 0 && l.At > c.crowdedAt && !answered && endedByTheService.MatchString(l.Text)
			putBack := l.Session != "" && l.Who.Era != bornIn[l.Session]
			if !putBack && !madeWay {
				c.breaks(onlyTime, "session %s failed, and its folder had not been put back: %s", l.Session, l.Text)
			}
		}
	}
	handed := map[string]bool{}
	for _, l := range c.lines {
		e := l.Entry
		at, has := c.place[e.Sum]
		has = has && !c.desk[at].Unverified
		switch {
		case l.Kind == accepted && l.Who.End == serviceEnd && (!has || at != e.Place):
			c.breaks(tipsKept, "an editor was told that %v is at position %d, and it is not", e, e.Place)
		case l.Kind == accepted && l.Who.End == sourceEnd && !has && l.Who.Era == c.lastEra && !doomed[l.Session]:
			c.breaks(promiseFor(e), "%s took %v, and it never arrived", l.Who.Name, e)
		case l.Kind == taken && !has:
			c.breaks(tipsKept, "every byte of %v was acknowledged, and the desk does not have it", e)
		case l.Kind == shown && !has:
			c.breaks(tipsKept, "%s was shown %v as saved, and the desk does not have it", l.Who.Name, e)
		case l.Kind == shown && e.Kind != lanternpost.Upload && slices.Index(sums(c.desk, e.Kind), e.Sum) != e.Place:
			c.breaks(tipsOnce, "%s was shown %v as number %d, and at the desk it is not", l.Who.Name, e, e.Place)
		}
		if l.Kind == accepted {
			if handed[e.Sum] {
				c.count["repeats"]++
			}
			handed[e.Sum] = true
		}
	}
}

// judgeOrder checks that a message follows all those that its side had had accepted before it was sent.
func (c *conversation) judgeOrder() {
	next := map[end]int{}
	for _, l := range c.lines {
		at, has := c.place[l.Entry.Sum]
		switch side := l.Who.End; {
		case !has || l.Entry.Kind == lanternpost.Upload:
		case l.Kind == offered && at < next[side]:
			c.breaks(tipsOnce, "%v is at position %d, and was sent after the one at %d", l.Entry, at, next[side]-1)
		case l.Kind == accepted:
			next[side] = max(next[side], at+1)
		}
	}
}

// judgeBrowsing checks that whatever an editor was shown on the way is what the newsroom has at the end.
func (c *conversation) judgeBrowsing() {
	for _, l := range c.lines {
		if l.Kind != browsed {
			continue
		}
		wrong := slices.IndexFunc(l.Entries, func(e entry) bool { return e.Place < 0 || e.Place >= len(c.desk) || c.desk[e.Place] != e })
		if wrong >= 0 {
			c.breaks(tipsKept, "at %s an editor was shown %v at position %d, and it is not there", clockTime(l.At), l.Entries[wrong], l.Entries[wrong].Place)
		}
	}
}
