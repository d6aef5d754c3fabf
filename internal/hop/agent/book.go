package agent

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"example.org/wick/internal/network/charter"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/update"
)

// A Book is an authority's opinion, with the descriptors that it rests on. It never changes.
type Book struct {
	Opinion      *directory.Opinion
	Descriptors  map[link.Key]*directory.Descriptor // of the listed nodes
	Replacements []directory.Replacement            // that its authority knows of
	Passed       directory.Opinions                 // the other authorities', which it passes on to gateways
}

// Sign returns the Book in which an authority says entries, which must be sorted by ID.
// It keeps descriptors. Each Book must be signed at a later microsecond than the last.
func Sign(n *directory.Network, authority *link.Identity, now time.Time, survey directory.Survey, entries []directory.Entry, descriptors map[link.Key]*directory.Descriptor, charters ...*charter.Charter) *Book {
	c := directory.Claim{Seat: n.Authority(authority.Key()), Signed: now.UnixMicro(), Survey: survey, Epoch: n.Epoch(now), Entries: entries, Charters: make(directory.Charters)}
	for _, offered := range charters {
		c.Charters.Keep(offered)
	}
	return &Book{Opinion: n.Sign(withKeys(n, c, descriptors, c.Epoch), authority), Descriptors: descriptors, Replacements: n.Replacements}
}

// Bulletin returns what b's authority itself says, but for the descriptors.
func (b *Book) Bulletin() directory.Bulletin {
	bulletin := directory.Bulletin{Replacements: b.Replacements}
	bulletin.Opinions[b.Opinion.Seat] = b.Opinion
	return bulletin
}

// Passing returns b's Bulletin with those of the other authorities' opinions that may go with it to a gateway.
// n is the network that b was signed in.
func (b *Book) Passing(n *directory.Network, others directory.Opinions) directory.Bulletin {
	bulletin := b.Bulletin()
	for seat, o := range others {
		if seat != b.Opinion.Seat && o != nil && o.Seated(n) {
			bulletin.Opinions[seat] = o
		}
	}
	return bulletin
}

// at returns the Book turned to an epoch, or as it is if it does not reach
// there: its day is over, or its descriptors are missing or false.
func (b *Book) at(n *directory.Network, e directory.Epoch) *Book {
	o := b.Opinion
	e = max(e, o.First()) // it turns back too, for a clock that has been put right
	if e == o.Epoch || e-o.First() >= directory.Epoch(n.Span()) || len(b.Descriptors) == 0 {
		return b
	}
	later, err := n.Verify(withKeys(n, o.Claim, b.Descriptors, e))
	if err != nil {
		return &Book{Opinion: o, Replacements: b.Replacements} // and do not try again
	}
	return &Book{Opinion: later, Descriptors: b.Descriptors, Replacements: b.Replacements}
}

// withKeys returns c with one epoch's keys, and the hashes of the rest of its day's.
func withKeys(n *directory.Network, c directory.Claim, descriptors map[link.Key]*directory.Descriptor, to directory.Epoch) directory.Claim {
	first := c.First()
	c.Epoch = to
	c.Earlier = nil
	c.Later = directory.Hash{}
	c.Entries = slices.Clone(c.Entries)
	var listed []*directory.Descriptor
	for i, e := range c.Entries {
		if e.Status.Listed() {
			c.Entries[i].Key = descriptors[e.Identity].Key(to)
			listed = append(listed, descriptors[e.Identity])
		}
	}
	var keys []byte
	hashKeys := func(e directory.Epoch) directory.Hash {
		keys = keys[:0]
		for _, d := range listed {
			key := d.Key(e)
			keys = append(keys, key[:]...)
		}
		return sha256.Sum256(keys)
	}
	for e := first; e < to; e++ {
		c.Earlier = append(c.Earlier, hashKeys(e))
	}
	for e := first + directory.Epoch(n.Span()) - 1; e > to; e-- {
		c.Later = directory.Chain(hashKeys(e), c.Later)
	}
	return c
}

// Agree reports whether d and other could be lists of the same keys.
func Agree(d, other *directory.Descriptor) bool {
	for i, key := range d.Keys {
		if k := other.Key(d.First + directory.Epoch(i)); k != key && k != (directory.MixingKey{}) {
			return false
		}
	}
	return d.Generation == other.Generation
}

// Follows reports whether d could be the next list of a node that last published old. A list only
// moves on in time, or a node could wake every source by withdrawing its key and offering it again.
func Follows(d, old *directory.Descriptor) bool {
	return Agree(old, d) && d.First >= old.First && d.First-old.First >= directory.Epoch(len(old.Keys)-len(d.Keys))
}

// An Edition is a Bulletin that one sender has published. It encodes each update once, for all who need it.
type Edition struct {
	directory.Bulletin
	serial uint64 // from 1

	mu      sync.Mutex
	updates map[uint64][]byte // by the serial of the Edition that they start from
}

// Next returns the Edition after e, which may be nil.
func (e *Edition) Next(b directory.Bulletin) *Edition {
	return &Edition{Bulletin: b, serial: cmp.Or(e, new(Edition)).serial + 1, updates: make(map[uint64][]byte)}
}

// Since returns the update for a receiver that was last sent last, an Edition of the same sender, or nil
// for a new receiver. It is empty if there is nothing to send. The bytes are shared.
func (e *Edition) Since(last *Edition) []byte {
	if last == e {
		return nil
	}
	last = cmp.Or(last, new(Edition))
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.updates[last.serial] == nil {
		e.updates[last.serial] = update.Encode(e.Bulletin, last.Bulletin)
	}
	return e.updates[last.serial]
}
