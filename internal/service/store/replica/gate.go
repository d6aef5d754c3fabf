package replica

import "slices"

// A gate is one term of a leader. It tells raft of each follower's progress only as far as every awaited node has got, so
// that raft commits nothing without them. It has no clock or I/O.
type gate struct {
	term, self uint64

	sets    []inSyncSet     // as of each entry from the last that is applied
	scanned uint64          // to this one, which the leader has saved
	removal uint64          // the entry that removes the leader, or zero
	excused map[uint64]bool // the nodes that this term goes on without, though they are listed
	leaving map[uint64]bool // those that have said that they are about to stop

	acked, told map[uint64]uint64 // by follower
}

func newGate(term, self uint64) *gate {
	return &gate{term: term, self: self, excused: map[uint64]bool{}, leaving: map[uint64]bool{}, acked: map[uint64]uint64{}, told: map[uint64]uint64{}}
}

// awaited returns the followers without which nothing commits.
func (g *gate) awaited() (ids []uint64) {
	for _, set := range g.sets {
		for _, id := range set.IDs {
			if id != g.self && !g.excused[id] && !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// release returns the progress that raft may now be told of, by follower.
func (g *gate) release(committed uint64) (progress map[uint64]uint64) {
	limit := g.scanned
	if g.removal != 0 { // it would stop on committing that, and the others might miss the news, and wait for its vote for ever
		limit = g.removal - 1
	}
	for _, id := range g.awaited() {
		limit = min(limit, g.acked[id])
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
