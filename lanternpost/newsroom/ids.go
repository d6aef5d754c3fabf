package newsroom

// A message's ID must find it for as long as the conversation lasts, so that a retry is taken once, and
// must do so without the archive. So the spool keeps a mark of each. The head, which is read and written
// anyway, has the latest. They move to records of their own when there are maxRecent, and in most
// conversations there never are.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/ledger"
)

const (
	maxRecent = 16
	// A mark is a hash of the message's ID, a checksum of its text, and its position.
	idSize   = 8
	sumSize  = 4
	markSize = idSize + sumSize + 4
	// marksPerRecord is a multiple of maxRecent.
	marksPerRecord = 4096
	// sumsLast is how long a node remembers what the archive said of a segment. It is enough for a batch whose every message is in another.
	sumsLast = MaxBatch*fetchTimeout + 10*time.Second
)

func markOf(m Message, position int) []byte {
	id := sha256.Sum256([]byte(m.ID))
	sum := crc32.ChecksumIEEE(m.Text)
	if m.Note {
		sum = ^sum
	}
	mark := binary.BigEndian.AppendUint32(id[:idSize], sum)
	return binary.BigEndian.AppendUint32(mark, uint32(position))
}

func marksKey(record int) string { return fmt.Sprintf("%s%x", ledger.IDs, record) }

// marksMoved returns how many marks have left the head. It counts Lanternpost's own notes too, which does no harm.
func (h *head) marksMoved() int {
	written := h.Count[lanternpost.FromEditor] + h.Count[lanternpost.Note]
	return written - len(h.Recent)/markSize
}

// findMessage returns the position of the message that has m's ID, or -1. It gives [ErrIDTaken] unless that is m itself.
func (s *step) findMessage(m Message) (position int, err error) {
	wanted := markOf(m, 0)
	lists := [][]byte{s.Recent}
	for record := 0; record*marksPerRecord < s.marksMoved(); record++ {
		lists = append(lists, s.tx.Get(marksKey(record)))
	}
	for _, marks := range lists {
		for mark := range slices.Chunk(marks, markSize) {
			switch {
			case bytes.HasPrefix(mark, wanted[:idSize+sumSize]):
				return s.confirmMessage(m, int(binary.BigEndian.Uint32(mark[idSize+sumSize:])))
			case bytes.HasPrefix(mark, wanted[:idSize]):
				return -1, ErrIDTaken
			}
		}
	}
	return -1, nil
}

// confirmMessage compares m's text with that at a position: two texts may have one checksum. If that cannot be read, the checksum must do.
func (s *step) confirmMessage(m Message, position int) (int, error) {
	p, _ := s.pageAfter(position)
	sums := sumsOf(p)
	if position < s.folded() {
		var read bool
		sums, read = s.foldedSums(position)
		if !read {
			return -1, errMoved // so the caller asks again
		}
	}
	if sum, known := sums[position]; known && sum != sha256.Sum256(m.Text) {
		return -1, ErrIDTaken
	}
	return position, nil
}

// textSums has the hashes of some messages' texts, by position.
type textSums map[int][sha256.Size]byte

func sumsOf(p page) textSums {
	sums := textSums{}
	for position, r := range p.runs(0) {
		if r.ID != "" {
			sums[position] = sha256.Sum256(r.Texts[0])
		}
	}
	return sums
}

// foldedSums returns those of the segment that has a position, or none if the archive did not give it.
// A step cannot wait for the archive. So unless that has just been asked, it only has a job do so.
func (s *step) foldedSums(position int) (sums textSums, read bool) {
	index := slices.IndexFunc(s.Segments, func(seg segment) bool { return seg.End > position })
	part := Part{Name: s.Key.Name(), Number: segmentNumber(index, s.Segments[index])}
	n := s.n
	if found, ok := n.segmentSums.Load(part); ok {
		return found.(textSums), true
	}
	key := s.sealOf(index).Key
	fetch := func(ctx context.Context) error {
		var p page
		if plain, err := n.fetch(ctx, part.Name, key, part.Number); err == nil {
			p, _ = decodePage(plain) // it was sealed, and so is whole
		}
		n.segmentSums.Store(part, sumsOf(p))
		time.AfterFunc(sumsLast, func() { n.segmentSums.Delete(part) })
		return nil
	}
	s.tx.OnSaved(func() { n.start(job{segment: part}, n.fetching, fetch) })
	return nil, false
}

// markMessage lets findMessage find a message that is about to be filed.
func (s *step) markMessage(m Message) {
	if len(s.Recent) == maxRecent*markSize {
		key := marksKey(s.marksMoved() / marksPerRecord)
		s.tx.Put(key, slices.Concat(s.tx.Get(key), s.Recent))
		s.Recent = nil
	}
	s.Recent = slices.Concat(s.Recent, markOf(m, s.Entries))
}
