package mix

import (
	"hash/maphash"

	"example.org/wick/sphinx"
)

// shardBits splits the table so that growing it never stalls the node. With the
// 32 bits stored, a table of 2^26 tags mistakes one fresh tag in 65,000.
const shardBits = 10

// A tagSet remembers the packets seen under one mixing key. It may take a fresh
// tag for an old one, rarely, but never the reverse.
type tagSet struct {
	seed   maphash.Seed // senders can grind tags, but not their hashes
	len    int
	shards [1 << shardBits]shard
}

// A shard is an open-addressed table, in which zero marks a free bucket.
type shard struct {
	buckets []uint32
	used    int
}

func newTagSet() *tagSet { return &tagSet{seed: maphash.MakeSeed()} }

// add records tag, and reports whether it is certainly new.
func (t *tagSet) add(tag sphinx.Tag) bool {
	h := maphash.Comparable(t.seed, tag)
	s := &t.shards[h>>(64-shardBits)]
	if 4*s.used >= 3*len(s.buckets) {
		s.grow()
	}
	if !s.insert(max(uint32(h), 1)) {
		return false
	}
	t.len++
	return true
}

func (s *shard) insert(v uint32) bool {
	mask := uint32(len(s.buckets) - 1)
	for i := v & mask; s.buckets[i] != v; i = (i + 1) & mask {
		if s.buckets[i] == 0 {
			s.buckets[i] = v
			s.used++
			return true
		}
	}
	return false
}

func (s *shard) grow() {
	old := s.buckets
	*s = shard{buckets: make([]uint32, max(2*len(old), 8))}
	for _, v := range old {
		if v != 0 {
			s.insert(v)
		}
	}
}
