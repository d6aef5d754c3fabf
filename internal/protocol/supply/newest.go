package supply

// A reply shows its gateway the age of its block, by the key that it needs. The intake keeps no old block for a
// reader, so a quiet source is answered on its newest blocks too. This file has that, and a reader's stock.

import (
	"slices"

	"example.org/wick/sphinx"
)

// PickNewest is Pick, for the newest block of the greatest worth.
func (s *Stock) PickNewest() Pick {
	at := len(s.blocks) - 1
	rank := func(b *held) float64 {
		if s.reader && b.parked {
			return 0
		}
		return s.worth(b)
	}
	for i := range slices.Backward(s.blocks) {
		if rank(&s.blocks[i]) > rank(&s.blocks[at]) {
			at = i
		}
	}
	return s.pickAt(at)
}

// heldIn reports whether a snapshot shows that the supply was taken. The intake spends it from one end or the other.
func (p shipment) heldIn(snapshot *Snapshot) bool {
	return snapshot.Held.Has(p.to-1) || snapshot.Held.Has(p.from)
}

// Split returns a supply's last count blocks, and those before them, as supplies of their own.
func (s *Supply) Split(count int) (before, last *Supply) {
	cut := max(len(s.Blocks)-count, 0)
	before = new(*s)
	before.Blocks = s.Blocks[:cut]
	last = new(*s)
	last.First += Number(cut)
	last.Blocks = s.Blocks[cut:]
	return before, last
}

// MakeOnly has each supply from now on leave its fresh blocks blank, but for the newest count.
func (s *Supplier) MakeOnly(count int) { s.made = count }

// LastSnapshot returns the newest snapshot, or an empty one.
func (s *Supplier) LastSnapshot() Snapshot {
	if s.snapshot == nil {
		return Snapshot{}
	}
	return *s.snapshot
}

// SetReader makes the stock a reader's. It counts blocks as any other does, so that its reader supplies it as a source
// would. But it has no shelf, so a parked block is only a number.
func (s *Stock) SetReader() { s.reader = true }

// Assume starts an empty stock of a reader's from the last snapshot that the reader saw.
func (s *Stock) Assume(last *Snapshot, net Network) {
	s.spent = last.Spent
	s.closed = last.Closed
	s.blocks = make([]held, 0, s.capacity)
	for _, r := range last.Held {
		for n := r.from; n < r.to && len(s.blocks) < s.capacity; n++ {
			s.blocks = append(s.blocks, held{number: n, expiry: net.Expiry().Unix(), relays: 1, parked: true})
		}
	}
}

// ParkAllBut parks every block but the newest count that are not parked yet.
func (s *Stock) ParkAllBut(count int) {
	for i := 0; len(s.cache) > count; i++ {
		s.uncache(&s.blocks[i])
		s.blocks[i].parked = true
	}
	if cap(s.cache) > count {
		s.cache = append(make([]cached, 0, count), s.cache...)
	}
}

// Memory returns the bytes that the blocks take.
func (s *Stock) Memory() int {
	const heldSize = 24
	const cachedSize = sphinx.BlockSize + 6
	return cap(s.blocks)*heldSize + cap(s.cache)*cachedSize
}
