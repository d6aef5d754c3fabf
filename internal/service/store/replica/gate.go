package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.org/wick/internal/service/store/notes"
)

// An absence is what a note says.
type absence struct {
	book notes.Book
	id   uint64
}

// A gate is one term of a leader. It tells raft of each follower's progress only as far as every awaited node has got, so
// that raft commits nothing without them. It has no clock or I/O.
type gate struct {
	term, self uint64

	sets    []inSyncSet // as of each entry from the last that is applied
	scanned uint64      // to this one, which the leader has saved
	excused map[absence]bool

	acked, told map[uint64]uint64 // by follower
	heard       map[uint64]bool   // the followers that have answered since the last tick
}

func newGate(term, self uint64) *gate {
	return &gate{term: term, self: self, excused: map[absence]bool{}, acked: map[uint64]uint64{}, told: map[uint64]uint64{}, heard: map[uint64]bool{}}
}

// awaited yields each note that the leader would need to go on alone.
func (g *gate) awaited(yield func(absence) bool) {
	for _, set := range g.sets {
		for _, id := range set.IDs {
			if a := (absence{set.Book, id}); id != g.self && !g.excused[a] && !yield(a) {
				return
			}
		}
	}
}

// release returns the progress that raft may now be told of, by follower.
func (g *gate) release(committed uint64) (progress map[uint64]uint64) {
	limit := g.scanned
	for a := range g.awaited {
		limit = min(limit, g.acked[a.id])
	}
	limit = max(limit, committed)
	progress = map[uint64]uint64{}
	for id, index := range g.acked {
		index = min(index, limit)
		if index > g.told[id] {
			g.told[id] = index
			progress[id] = index
		}
	}
	return progress
}

// majorityHas returns how far a majority has got, of which the leader is one.
func (g *gate) majorityHas(followers []member) uint64 {
	if len(followers) == 0 {
		return 0
	}
	var reached []uint64
	for _, m := range followers {
		reached = append(reached, g.acked[m.ID])
	}
	slices.Sort(reached)
	return reached[len(reached)/2]
}

// These count a leader's ticks, one each signEvery.
const (
	// A follower is late while it lacks what a majority had leastSlack ago, or up to mostSlack ago if the leader's own disk is slow.
	// If every majority has a slow disk, it has two of that disk's syncs.
	leastSlack = 2
	mostSlack  = 20
	// Each tick at which it is late gives it two strikes, and any other takes one away.
	mostStrikes = 10
	// One that was left out is taken back once it has kept up for its rest. That doubles whenever it relapses within mostRest.
	leastRest = int(time.Second / signEvery)
	mostRest  = int(time.Minute / signEvery)
)

// A pace says which followers hold the cell up, and which have long kept up with it. Only progress rests on it.
type pace struct {
	majority  []uint64 // how far that had got at each tick of this term, the latest first
	followers map[uint64]*follower
}

type follower struct {
	strikes int
	calm    int // ticks since it had half of mostStrikes
	rest    int
	// The followers that have answered since it has had mostStrikes. Unless they make a majority, it may be the leader that is cut off.
	witnesses map[uint64]bool
	lags      bool // they do
}

// tick lets one signEvery pass. A follower that is gone gets no slack.
func (p *pace) tick(g *gate, followers []member, slack int, gone func(address string) bool) {
	p.majority = slices.Insert(p.majority[:min(len(p.majority), max(slack, mostSlack))], 0, g.majorityHas(followers))
	maps.DeleteFunc(p.followers, func(id uint64, _ *follower) bool { return !isVoter(id, followers) })
	for _, m := range followers {
		f := cmp.Or(p.followers[m.ID], &follower{rest: leastRest / 2, witnesses: map[uint64]bool{}})
		p.followers[m.ID] = f
		was := f.strikes
		switch has := g.acked[m.ID]; {
		case has < p.majority[0] && gone(m.Address):
			f.strikes = mostStrikes
		case slack < len(p.majority) && has < p.majority[slack]:
			f.strikes = min(f.strikes+2, mostStrikes)
		default:
			f.strikes = max(f.strikes-1, 0)
		}
		maps.Copy(f.witnesses, g.heard)
		if f.strikes < mostStrikes {
			clear(f.witnesses)
		}
		f.lags = 2*len(f.witnesses) >= len(followers)
		f.calm++
		if f.strikes > was && f.strikes >= mostStrikes/2 || f.strikes == mostStrikes || g.acked[m.ID] == 0 {
			f.calm = 0
		} else if f.calm > f.rest+mostRest {
			f.rest = leastRest / 2
		}
	}
	clear(g.heard)
}

// lags reports whether a follower should be left out.
func (p *pace) lags(id uint64) bool {
	f := p.followers[id]
	return f != nil && f.lags
}

// leaveOut lengthens a follower's rest.
func (p *pace) leaveOut(id uint64) {
	if f := p.followers[id]; f != nil {
		f.rest = min(2*f.rest, mostRest)
	}
}

// keepsUp reports whether a follower may be listed.
func (p *pace) keepsUp(id uint64) bool {
	f := p.followers[id]
	return f != nil && f.calm >= f.rest
}
