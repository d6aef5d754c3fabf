package supply

// Every block is saved once, in a page that never changes. The session's state, which changes with
// every save, lists the blocks that its next owner may use. A block is spent only after a save
// that leaves it off that list, so no two owners ever spend the same one (promise 2).
//
// An owner that is about to spend some blocks can leave them off early. They are then its lease:
// it can spend them without another save, and if it dies they are lost.

import (
	"slices"

	"example.org/wick/internal/wire"
	"example.org/wick/sphinx"
)

// pageSize is a supply's worth of blocks, which is a little under 4 KiB.
const pageSize = 16

// leastBequest blocks carry a snapshot to the source nearly always, though every hop loses a tenth.
const leastBequest = 4

// savedBlockSize is a block's share of a page, with its number and its expiry.
const savedBlockSize = sphinx.BlockSize + 10

// SavedSize returns about how many pages and bytes a full stock is saved in. It allows half as much
// again as the blocks take, since a page stays until its last block is spent.
func SavedSize(capacity int) (pages, bytes int) {
	blocks := min(capacity, maxTarget) * 3 / 2
	return (blocks + pageSize - 1) / pageSize, blocks * savedBlockSize
}

// A Page is some blocks to save under a number. If Blocks is nil, that page is to be deleted.
type Page struct {
	Number uint32
	Blocks []byte
}

// A page is what a Stock remembers of one that is saved.
type page struct {
	number uint32
	blocks int // that it was written with
}

// Lease has the next save give up the count blocks that will be picked next.
func (s *Stock) Lease(count int) {
	for i := range s.blocks {
		s.blocks[i].leased = false
	}
	for range min(count, len(s.blocks)) {
		next := s.best(func(b *held) bool { return !b.leased })
		s.blocks[next].leased = true
	}
}

// LeaseUnsaved adds to the lease every block that is in no page. It stands in for TurnPages, in a
// save that is to write as few as it can.
//
// A next owner that had no block could not ask for any. So if it would have too few, the newest are saved
// after all, since those are spent last. The changes are then as those of TurnPages.
func (s *Stock) LeaseUnsaved() (changes []Page) {
	wanted := 0
	if s.savedBequest() < leastBequest {
		wanted = 2 * leastBequest
	}
	kept := 0
	for i := len(s.blocks) - 1; i >= 0; i-- {
		b := &s.blocks[i]
		switch {
		case b.page != 0:
		case kept < wanted && s.bequeaths(b):
			kept++
		default:
			b.leased = true
		}
	}
	if kept == 0 {
		return nil
	}
	return s.TurnPages() // which also deletes the pages of an earlier life, whose numbers come round again
}

// savedBequest counts the blocks that a next owner would have if no page were written.
func (s *Stock) savedBequest() (count int) {
	for i := range s.blocks {
		b := &s.blocks[i]
		if b.page != 0 && s.bequeaths(b) {
			count++
		}
	}
	return count
}

func (s *Stock) bequeaths(b *held) bool { return !b.leased && s.relayChance(b) >= hopeless }

// TurnPages returns the pages to write and to delete. They must be saved together with what
// AppendState then returns.
func (s *Stock) TurnPages() (changes []Page) {
	// A page stays until its last block is spent, so a hostile source could keep a whole page alive with each
	// block. If the pages have grown to twice the capacity, write the blocks out afresh.
	saved := 0
	for _, p := range s.pages {
		if s.uses(p) {
			saved += p.blocks
		}
	}
	if saved > 2*max(s.capacity, pageSize) {
		for i := range s.blocks {
			s.blocks[i].page = 0
		}
	}
	s.pages = slices.DeleteFunc(s.pages, func(p page) bool {
		unused := !s.uses(p)
		if unused {
			changes = append(changes, Page{Number: p.number})
		}
		return unused
	})
	return append(changes, s.newPages()...)
}

func (s *Stock) uses(p page) bool {
	for i := range s.blocks {
		if s.blocks[i].page == p.number {
			return true
		}
	}
	return false
}

func (s *Stock) newPages() (written []Page) {
	var unsaved []*held
	for i := range s.blocks {
		if b := &s.blocks[i]; b.page == 0 && !b.leased {
			unsaved = append(unsaved, b)
		}
	}
	for blocks := range slices.Chunk(unsaved, pageSize) {
		s.lastPage++
		encoded := make([]byte, 0, len(blocks)*savedBlockSize)
		for _, b := range blocks {
			b.page = s.lastPage
			encoded = wire.AppendUints(encoded, uint64(b.number), uint64(b.expiry))
			encoded = append(encoded, b.block[:]...)
		}
		s.pages = append(s.pages, page{s.lastPage, len(blocks)})
		written = append(written, Page{s.lastPage, encoded})
	}
	return written
}

// AppendState appends what must be saved before any picked block is used, unless that was leased.
func (s *Stock) AppendState(b []byte) []byte {
	// The bequest is the blocks that the next owner may use. Leased ones are saved as if already spent.
	var bequest Set
	spent := s.spent
	for i := range s.blocks {
		if h := &s.blocks[i]; h.leased {
			spent++
		} else if s.bequeaths(h) {
			bequest.add(h.number, h.number+1)
		}
	}
	b = wire.AppendUints(b, uint64(spent), uint64(s.stale), uint64(s.lastPage))
	return bequest.append(s.closed.append(b))
}

// Restore fills a new stock from what AppendState and TurnPages returned, and returns the numbers
// of its blocks. Pages that are missing or damaged leave it short, to be refilled.
func (s *Stock) Restore(state *wire.Reader, pages []Page) (stocked []Number) {
	var bequest Set
	s.spent = state.Uint32()
	s.stale = Number(state.Uint32())
	s.lastPage = state.Uint32()
	s.closed.parse(state, maxClosedRuns)
	bequest.parse(state, MaxCapacity)

	// Pages still hold blocks that have been spent, so take only those in the bequest.
	found := make([]held, 0, min(len(pages)*pageSize, s.capacity))
	blocks := make([]held, 0, pageSize)
	var seen Set // in case damage has put one number in two pages
	for _, p := range pages {
		blocks = parsePage(blocks[:0], p)
		s.pages = append(s.pages, page{p.Number, len(blocks)})
		for _, b := range blocks {
			if bequest.Has(b.number) && !seen.Has(b.number) && len(found) < s.capacity {
				seen.add(b.number, b.number+1)
				found = append(found, b)
			}
		}
	}
	s.add(found)
	for i := range s.blocks {
		stocked = append(stocked, s.blocks[i].number)
	}
	return stocked
}

// parsePage appends the blocks of a page.
func parsePage(blocks []held, p Page) []held {
	for r := wire.NewReader(p.Blocks); r.More(); {
		b := held{page: p.Number, relays: 1}
		b.number = Number(r.Max(maxNumber + pageSize))
		b.expiry = parseTime(r).Unix()
		r.Fill(b.block[:])
		if r.Err() == nil {
			blocks = append(blocks, b)
		}
	}
	return blocks
}
