package conversation

// Folding moves a conversation's entries out of the spool, so that a node's memory follows how many
// are talking, and not how much has been said. It has three parts:
//
//  1. A step gathers the next runs as one page.
//  2. The page is sealed under the conversation's key, put in the archive, and read back. It is now a segment.
//  3. A step lists the segment in the head, and deletes the pages that it replaces.
//
// Entries never change, and a segment is named after its content. So a crash anywhere, or two nodes
// folding at once, leaves at worst a segment that nothing lists, which goes when the conversation does.
//
// A reply that its source has yet to save is never folded, so chat never waits for the archive.

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/tipline"
)

const (
	// FullFold is how many bytes are folded at once. Fewer wait for more.
	FullFold = 64 << 10
	// Fewer than leastFold are not worth a segment while the session lasts.
	leastFold = 256
	// A segment takes no more runs once it has segmentSize.
	segmentSize = 192 << 10
	// Beyond manySegments only full folds are made, which keeps the head small.
	manySegments = 256
)

// SealOf returns the seal of the segment at an index. The first is the key that also names them all.
func (h *Head) SealOf(index int) Seal {
	found := Seal{Key: h.Key}
	for _, s := range h.Seals {
		if s.From <= index {
			found = s
		}
	}
	return found
}

// hasGathered reports that the archive may have a segment. Until the first is listed, the list of seals has the first key to show that.
func (h *Head) hasGathered() bool { return len(h.Segments) > 0 || len(h.Seals) > 0 }

// Folded returns the position before which all entries are in segments.
func (h *Head) Folded() int {
	if len(h.Segments) == 0 {
		return 0
	}
	return h.Segments[len(h.Segments)-1].End
}

// Number tells a segment from the conversation's others, and from any other try at its place in the list.
func (s Segment) Number(index int) int { return index<<32 | int(s.Sum) }

// WorthFolding reports whether the conversation has enough to fold, and whether that should wait for more.
func (h *Head) WorthFolding() (worth, now bool) {
	if h.Stage != Live || h.Unfolded == 0 || h.Folded() == h.Entries {
		return false, false
	}
	if h.Unfolded >= FullFold || h.Aside {
		return true, true
	}
	return len(h.Segments) < manySegments && (h.Over || h.Unfolded >= leastFold), false
}

// A Gathering is a conversation's next segment, on its way to the archive.
type Gathering struct {
	Key, Seal Key
	Index     int // its place in the head's list
	Segment   Segment
	Page      []byte // nil if there is nothing to fold, and once the archive has it
}

// needKey gives the conversation its key, unless it has one.
func (s *Step) needKey() {
	if s.Key == (Key{}) {
		s.Key = Key(format.NewDocumentKey())
		s.dirty = true
	}
}

// Gather returns the runs that are to be folded next.
func (s *Step) Gather() (Gathering, error) {
	if s.Stage != Live {
		return Gathering{}, ErrNotNow
	}
	var p Page
	end := 0
	size := 0
	for position, r := range s.unfolded() {
		if len(p.Runs) == 0 {
			p.From = position
			end = position
		}
		unsaved := r.Kind == tipline.FromEditor && r.Seq >= s.Out.Saved
		if unsaved || position != end || size >= segmentSize {
			break
		}
		p.Runs = append(p.Runs, r)
		end += len(r.Texts)
		size += r.size()
	}
	if len(p.Runs) == 0 {
		if s.Over { // it waits for a return
			s.Unfolded = 0
			s.dirty = true
		}
		return Gathering{}, nil
	}
	s.needKey()
	if !s.hasGathered() { // saved before any segment is, so that deleting knows to look for some
		s.Seals = []Seal{{Key: s.Key}}
		if s.Key == NamingKey(s.world.Box) {
			s.Seals[0].Key = Key(format.NewDocumentKey())
		}
		s.dirty = true
	}
	index := len(s.Segments)
	if s.SealOf(index).Revocations < s.status.Revocations {
		s.Seals = append(s.Seals, Seal{index, s.status.Revocations, Key(format.NewDocumentKey())})
		s.dirty = true
	}
	return gathering(s.Key, s.SealOf(index).Key, index, p), nil
}

func gathering(key, seal Key, index int, p Page) Gathering {
	end, _ := p.Measure()
	plain := p.Encode()
	sum := sha256.Sum256(append(seal[:], plain...))
	return Gathering{key, seal, index, Segment{end, binary.BigEndian.Uint32(sum[:])}, plain}
}

// ListSegment puts a segment that the archive has in the place of its pages.
func (s *Step) ListSegment(g Gathering) error {
	if s.Stage != Live || s.Key != g.Key || len(s.Segments) != g.Index || s.SealOf(g.Index).Key != g.Seal {
		return ErrNotNow
	}
	end := g.Segment.End
	for position, r := range s.unfolded() {
		if position >= end {
			break
		}
		s.Unfolded = max(s.Unfolded-r.size(), 1) // what is left, if anything, is then looked at again
	}
	s.Segments = append(s.Segments, g.Segment)
	s.Seals = slices.DeleteFunc(s.Seals, func(later Seal) bool { return later.Key == s.Key })
	// A full page that the segment ends within stays whole, and readers pass over its start.
	for _, key := range s.tx.KeysAfter(LogTable, "", 2*segmentSize/pageSize) {
		if key <= PageKey(end) {
			s.tx.Delete(key)
		}
	}
	for p := s.openPage(); p.From < end; p.Runs = p.Runs[1:] {
		p.From += len(p.Runs[0].Texts)
	}
	s.dirty = true
	return nil
}
