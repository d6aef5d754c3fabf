package conversation

// An editor's id must find its message for as long as the conversation lasts, so that a retry is taken once, and
// must do so without the archive. So the spool keeps a mark of each. The head, which is read and written
// anyway, has the latest. They move to records of their own when there are maxRecent, and in most
// conversations there never are.

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"slices"

	"example.org/wick"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/tipline"
)

const (
	maxRecent = 16
	markSize  = 8 + 8 + 4
	// marksPerRecord is a multiple of maxRecent.
	marksPerRecord = 4096
)

// A mark is a hash of an editor's id, the ID of the entry that it gave, and that entry's position.
type mark struct {
	id       [8]byte
	entry    format.EntryID
	position int
}

func (m mark) append(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, m.id[:]...), uint64(m.entry))
	return binary.BigEndian.AppendUint32(b, uint32(m.position))
}

func readMark(b []byte) mark {
	return mark{[8]byte(b), format.EntryID(binary.BigEndian.Uint64(b[8:])), int(binary.BigEndian.Uint32(b[16:]))}
}

// entryID returns that of an editor's message. It follows from the message, so that one which is sent again after
// a restore is the same entry to its source. It is keyed, so that it tells nobody else of the id or the text.
// A sealed message comes with such an ID.
func (h *Head) entryID(m Message) format.EntryID {
	if m.Entry != 0 {
		return format.EntryID(m.Entry)
	}
	mac := hmac.New(sha256.New, h.Key[:])
	if m.Attachment != nil {
		d, _ := DecodeDocument(m.Attachment) // the newsroom has just made it
		fmt.Fprintf(mac, "lanternpost 5 attachment %s ", d.Document.Hash)
	}
	fmt.Fprintf(mac, "lanternpost 3 reply %t %q ", m.Note, m.ID)
	mac.Write(m.Text)
	return format.HashedID(mac.Sum(nil))
}

// A mark from before the spool's level 5 has a checksum of its text, where the entry's ID would be.
const checksumFlag = 1 << 63

// ErrCompare means that a message has the id and the checksum of such a mark. Only the history can tell whether it is a retry.
var ErrCompare = errors.New("an earlier message has this id: compare their texts")

func checksumOf(m Message) format.EntryID {
	sum := crc32.ChecksumIEEE(m.Text)
	if m.Note {
		sum = ^sum
	}
	return checksumFlag | format.EntryID(sum)
}

// marksMoved returns how many marks have left the head. It counts Lanternpost's own notes too, which does no harm.
func (h *Head) marksMoved() int {
	written := h.Count[tipline.FromEditor] + h.Count[tipline.Note] + h.Unshown
	return written - len(h.Recent)/markSize
}

// marks yields the head's, and those of the records that are wanted.
func (s *Step) marks(wanted func(record int) bool) iter.Seq[mark] {
	return func(yield func(mark) bool) {
		b := s.Recent
		for record := 0; ; record++ {
			for ; len(b) >= markSize; b = b[markSize:] {
				if !yield(readMark(b)) {
					return
				}
			}
			if record*marksPerRecord >= s.marksMoved() {
				return
			}
			if wanted(record) {
				b = s.tx.Get(marksKey(record))
			}
		}
	}
}

// A MarkIndex has the start of each id in a conversation's records of marks, so that a new message need read none of those. It is only
// kept in memory, and never changes. Marks are only added, so an index of what has been saved stays true within its era.
type MarkIndex struct {
	era     uint32
	moved   int        // see marksMoved
	records [][]uint32 // by the record's number
}

// Len returns about how many marks it has.
func (x MarkIndex) Len() int { return x.moved }

// MarkIndexes has the indexes that saved steps have left: see [Effects].
type MarkIndexes interface {
	Of(box wick.SessionID) MarkIndex
}

// markIndex returns one that is up to date. It reads only the records that have been added to since the last.
func (s *Step) markIndex() MarkIndex {
	var x MarkIndex
	moved := s.marksMoved()
	if s.MarkIndex != nil {
		x = *s.MarkIndex
	} else if moved > 0 && s.world.Indexes != nil {
		x = s.world.Indexes.Of(s.world.Box)
	}
	if x.era != s.Era || x.moved > moved {
		x = MarkIndex{era: s.Era}
	}
	if x.moved == moved {
		return x
	}
	x.records = slices.Clone(x.records[:x.moved/marksPerRecord])
	for record := len(x.records); record*marksPerRecord < moved; record++ {
		stored := s.tx.Get(marksKey(record))
		starts := make([]uint32, len(stored)/markSize)
		for i := range starts {
			starts[i] = binary.BigEndian.Uint32(stored[i*markSize:])
		}
		x.records = append(x.records, starts)
	}
	x.moved = moved
	s.MarkIndex = new(x)
	return x
}

// markOf returns the mark that a message is to have, if it is filed next.
func (h *Head) markOf(m Message) mark {
	id := sha256.Sum256([]byte(m.ID))
	return mark{[8]byte(id[:]), h.entryID(m), h.Entries}
}

// findMessage returns the position of the message that has a mark's id, or -1. It gives [filing.ErrIDTaken] unless that is m itself.
func (s *Step) findMessage(m Message, wanted mark) (position int, err error) {
	index := s.markIndex()
	start := binary.BigEndian.Uint32(wanted.id[:])
	for found := range s.marks(func(record int) bool { return slices.Contains(index.records[record], start) }) {
		switch {
		case found.id != wanted.id:
		case found.entry == wanted.entry:
			return found.position, nil
		case found.entry == checksumOf(m):
			return found.position, ErrCompare
		default:
			return -1, filing.ErrIDTaken
		}
	}
	return -1, nil
}

// endOfReply returns the position after a reply. If no mark has its ID, that is the position after all that
// it could be: those whose marks have no ID, and those that a restore has lost.
func (s *Step) endOfReply(id format.EntryID) int {
	end := s.RestoredAt
	for m := range s.marks(func(int) bool { return true }) {
		if m.entry == id {
			return m.position + 1
		}
		if m.entry&checksumFlag != 0 {
			end = max(end, m.position+1)
		}
	}
	return end
}

func (s *Step) keepMark(m mark) {
	if len(s.Recent) == maxRecent*markSize {
		key := marksKey(s.marksMoved() / marksPerRecord)
		s.tx.Put(key, slices.Concat(s.tx.Get(key), s.Recent))
		s.Recent = nil
	}
	s.Recent = m.append(slices.Clone(s.Recent))
}
