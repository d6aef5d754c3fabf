package supply

// Most blocks of a probe are ignored, and a third of those of first aid are lost, yet making them is most of a quiet source's
// work. The intake takes no number twice, so such a supply brings the last one's blocks again, and fewer fresh ones.

import (
	"slices"
	"time"

	"example.org/wick/sphinx"
)

// An offer is the newest blocks, if no snapshot has come since they left.
//
// It is dropped with its view. A cell whose disks go back forgets which numbers it has taken, and restarts under
// new keys, so a block that it may have spent is never offered to it again (promise 2).
type offer struct {
	next   Number // after the last of them
	blocks []sphinx.Block
}

// offered returns the blocks that a supply could now bring again. Their numbers must run on into its own.
func (s *Supplier) offered() []sphinx.Block {
	if s.offer.next != s.blocks.Next() {
		return nil
	}
	return s.offer.blocks
}

// Meet is Issue for a Need. If that repeats, earlier blocks fill the room that the fresh ones leave.
func (s *Supplier) Meet(now time.Time, need Need, room int) *Supply {
	old := s.offered()
	supply := s.Issue(now, need.Blocks, room, need.Kind)
	if supply == nil || !need.Repeats {
		return supply
	}
	most := min(packetSize, s.target(), supply.fit(room))
	old = newest(old, most-len(supply.Blocks))
	supply.First -= Number(len(old))
	supply.Blocks = slices.Concat(old, supply.Blocks)
	fresh := mintBatch // in the next
	if need.Kind == Probe {
		fresh = probeSize
	}
	s.offer = offer{s.blocks.Next(), slices.Clone(newest(supply.Blocks, packetSize-fresh))}
	return supply
}

func newest(blocks []sphinx.Block, count int) []sphinx.Block {
	return blocks[len(blocks)-min(max(count, 0), len(blocks)):]
}
