package mix

import (
	"errors"
	"hash/maphash"
)

const (
	// maxTags bounds one key's tags to 256 MiB. It is two hours of 4,600 packets
	// a second. A full key refuses packets, so probes evict the node, and it
	// starts again with new keys.
	maxTags = 1 << 25

	// shardBits splits the table so that growing it never stalls the node. With
	// the 32 bits stored, a full table mistakes one fresh tag in 130,000.
	shardBits = 10
)

var (
	errReplay   = errors.New("replayed packet")
	errTagsFull = errors.New("too many packets under one key")
)

// A tagSet remembers the packets seen under one mixing key. It may take a fresh
// tag for an old one, rarely, but never the reverse.
type tagSet struct {
	seed   maphash.Seed // senders can grind tags, but not their hashes
	room   int
	shards [1 << shardBits]shard
}

// A shard is an open-addressed table, in which zero marks a free slot.
type shard struct {
	slots []uint32
	used  int
}

func newTagSet(room int) *tagSet { return &tagSet{seed: maphash.MakeSeed(), room: room} }

// add records tag, and fails unless it is certainly new.
func (t *tagSet) add(tag []byte) error {
	if t.room == 0 {
		return errTagsFull
	}
	h := maphash.Bytes(t.seed, tag)
	s := &t.shards[h>>(64-shardBits)]
	if 4*s.used >= 3*len(s.slots) {
		s.grow()
	}
	if !s.insert(max(uint32(h), 1)) {
		return errReplay
	}
	t.room--
	return nil
}

func (s *shard) insert(v uint32) bool {
	mask := uint32(len(s.slots) - 1)
	for i := v & mask; s.slots[i] != v; i = (i + 1) & mask {
		if s.slots[i] == 0 {
			s.slots[i] = v
			s.used++
			return true
		}
	}
	return false
}

func (s *shard) grow() {
	old := s.slots
	*s = shard{slots: make([]uint32, max(2*len(old), 8))}
	for _, v := range old {
		if v != 0 {
			s.insert(v)
		}
	}
}
