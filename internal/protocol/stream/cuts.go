package stream

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
)

// This file is what a Mux remembers of its finished streams: how many bytes of each were acknowledged.
// Most delivered all, so it lists the others. Whatever it does not vouch for, one way or the other, is unknown.

const (
	// maxCuts is how many cut streams of one kind the saved state has. It is rewritten in every save, so any others have keyEarlier.
	maxCuts = 16
	// maxOutcomes bounds the list for one kind, since the other end can cut any number of streams.
	maxOutcomes = 1000
)

// unbounded is the reach of a stream whose other end has not said where it stopped.
const unbounded = math.MaxUint64

// An outcome says how many of a stream's bytes are known to have been acknowledged.
type outcome struct {
	safe       uint64
	reach      uint64 // no byte beyond this has arrived, or will
	id         ID
	afterWhole bool // the streams between the outcome before and this one delivered all
}

// outcomes are those of one kind of stream, by ID.
type outcomes []outcome

func (o outcomes) find(id ID) (at int, listed bool) {
	return slices.BinarySearchFunc(o, id, func(c outcome, id ID) int { return cmp.Compare(c.id, id) })
}

// with lists a stream, and leaves what is known of the others as it is.
func (o outcomes) with(id ID, safe, reach uint64) outcomes {
	at, listed := o.find(id)
	if listed {
		o[at].safe = safe
		o[at].reach = reach
		return o
	}
	return slices.Insert(o, at, outcome{safe, reach, id, at == len(o) || o[at].afterWhole})
}

// reach returns the most bytes that can ever arrive. What a close has dropped unread counts as not having arrived,
// but a reset may come of a crash, which forgets the last bytes that were read.
func (s *Stream) reach() uint64 {
	switch {
	case !s.out.bounded:
		return unbounded
	case s.reset:
		return s.out.bound
	}
	return s.safe()
}

// noteFinished remembers what a stream has delivered.
func (m *Mux) noteFinished(s *Stream) {
	kind := s.id % kinds
	o := m.outcomes[kind]
	m.text = ""
	cut := s.safe() < s.out.log.end()
	at, listed := o.find(s.id)
	if !cut && !listed && (at == len(o) || o[at].afterWhole) {
		m.earlierStale = m.earlierStale || s.id < m.firstInState(kind)
		return
	}
	o = o.with(s.id, s.safe(), s.reach())
	if len(o) > maxOutcomes { // the first stays, to speak for the streams before it
		o = slices.Delete(o, 1, 2)
		o[1].afterWhole = false
	}
	m.outcomes[kind] = o
	if cut {
		cuts := append(m.cuts[kind], s)
		slices.SortFunc(cuts, func(a, b *Stream) int { return cmp.Compare(a.id, b.id) })
		m.cuts[kind] = slices.Delete(cuts, 0, max(len(cuts)-maxCuts, 0))
	}
	m.earlierStale = m.earlierStale || len(m.cuts[kind]) == maxCuts
}

// firstInState returns the ID from which the saved state has every cut stream of a kind.
func (m *Mux) firstInState(kind ID) ID {
	if len(m.cuts[kind]) < maxCuts {
		return 0
	}
	return m.cuts[kind][0].id
}

// restoreEarlier takes what keyEarlier has. An earlier release may have left it
// stale or absent. It is still true then, and the streams of which it says nothing are in doubt.
func (m *Mux) restoreEarlier(saved Cuts) {
	for kind := range ID(kinds) {
		first := m.firstInState(kind)
		if first == 0 {
			continue
		}
		earlier, _ := saved.outcomes(kind)
		at, _ := earlier.find(first)
		from, _ := m.outcomes[kind].find(first)
		later := m.outcomes[kind][from:]
		later[0].afterWhole = at < len(earlier) && earlier[at].afterWhole
		m.outcomes[kind] = slices.Concat(earlier[:at], later)
	}
	m.earlierStale = false
}

// Cuts say what the finished streams delivered. They are text, so that they go wherever a status does: by kind and in
// order, a line for each outcome, with the ID, the count and any reach. A space begins the line of one that is afterWhole.
// The last line of a kind is for the stream that has yet to be opened. disklessLine may follow them all.
//
// Stored Cuts may have no line that begins with a space. They then list only the last maxCuts streams of each kind that were cut.
type Cuts string

// disklessLine says that what the other end has acknowledged is on no lasting disk.
const disklessLine = "diskless\n"

// Cuts returns what the finished streams delivered. Of any other, ask only what is [Cuts.Dropped].
func (m *Mux) Cuts() Cuts {
	if m.text == "" {
		m.text = m.cutsWith(slices.DeleteFunc(slices.Clone(m.streams), func(s *Stream) bool { return s.reach() >= s.out.log.end() }))
	}
	return m.text
}

// AllCuts is Cuts, as if every unfinished stream were cut now.
func (m *Mux) AllCuts() Cuts { return m.cutsWith(m.streams) }

func (m *Mux) cutsWith(unfinished []*Stream) Cuts {
	var text []byte
	for kind := range ID(kinds) {
		if kind > 0 && m.opened[kind] == 0 {
			continue
		}
		o := slices.Clone(m.outcomes[kind])
		for _, s := range unfinished {
			if s.id%kinds == kind {
				o = o.with(s.id, s.safe(), s.reach())
			}
		}
		for _, c := range o.with(ID(m.opened[kind])*kinds+kind, 0, unbounded) {
			if c.afterWhole {
				text = append(text, ' ')
			}
			text = fmt.Appendf(text, "%d %d", c.id, c.safe)
			if c.reach != unbounded {
				text = fmt.Appendf(text, " %d", c.reach)
			}
			text = append(text, '\n')
		}
	}
	if m.diskless && m.side == Intake {
		text = append(text, disklessLine...)
	}
	return Cuts(text)
}

// outcomes returns those of one kind, and whether c could be read.
func (c Cuts) outcomes(kind ID) (o outcomes, ok bool) {
	for line := range strings.Lines(strings.TrimSuffix(string(c), disklessLine)) {
		next := outcome{reach: unbounded, afterWhole: line[0] == ' '}
		if fields, _ := fmt.Sscan(line, &next.id, &next.safe, &next.reach); fields < 2 {
			return nil, false
		}
		if next.id%kinds == kind {
			o = append(o, next)
		}
	}
	return o, true
}

// Exhaustive reports that c accounts for every stream. Other Cuts leave out those that were unfinished when their session ended.
func (c Cuts) Exhaustive() bool {
	return strings.HasPrefix(string(c), " ") || strings.Contains(string(c), "\n ")
}

// Spare reports whether the first end bytes of a finished stream are known to have been acknowledged.
func (c Cuts) Spare(id ID, end uint64) bool {
	o, ok := c.outcomes(id % kinds)
	at, listed := o.find(id)
	switch {
	case listed:
		return end <= o[at].safe
	case !c.Exhaustive():
		return ok && len(o)-at < maxCuts
	}
	return at < len(o) && o[at].afterWhole
}

// Dropped reports whether some of the first end bytes of a stream are known never to arrive.
func (c Cuts) Dropped(id ID, end uint64) bool {
	o, _ := c.outcomes(id % kinds)
	at, listed := o.find(id)
	return listed && end > o[at].reach
}

// Diskless reports that the other end has no lasting disk, and so acknowledges what its application has taken.
func (c Cuts) Diskless() bool { return strings.HasSuffix(string(c), disklessLine) }
