package newsroom

// A message's ID must find it for as long as the conversation lasts, so that a retry is taken once, and
// must do so without the archive. So the spool keeps a mark of each. The head, which is read and written
// anyway, has the latest. They move to records of their own when there are maxRecent, and in most
// conversations there never are.

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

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

// confirmMessage compares m's text with that at a position, if the spool has it: two texts may have one checksum.
func (s *step) confirmMessage(m Message, position int) (int, error) {
	p, _ := s.pageAfter(position) // without it, the checksum must do
	for at, r := range p.runs(position) {
		if at == position && r.ID == m.ID && !bytes.Equal(r.Texts[0], m.Text) {
			return -1, ErrIDTaken
		}
	}
	return position, nil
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
