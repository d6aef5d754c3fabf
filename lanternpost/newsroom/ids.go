package newsroom

// A message's ID must find it for as long as the conversation lasts, so that a retry is taken once.
// An index with a record for each ID would cost every message a read of the store, and a key on every
// node. So the head, which is read and written anyway, lists the latest messages. One goes into the
// index only when it drops off that list, and in most conversations none ever does.

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/ledger"
)

const (
	// maxRecent messages are listed in the head.
	maxRecent = 16
	// recentSize is the checksum of a message's ID, and then its position: four bytes each.
	recentSize = 8
)

func checksum(id string) uint32 { return crc32.ChecksumIEEE([]byte(id)) }

func parseRecent(item []byte) (sum uint32, position int) {
	return binary.BigEndian.Uint32(item), int(binary.BigEndian.Uint32(item[4:]))
}

func (h *head) recentIsFull() bool { return len(h.Recent) == maxRecent*recentSize }

// findMessage returns the editor's message that has an ID, or nil.
func (s *step) findMessage(id string) (*lanternpost.Entry, error) {
	wanted := checksum(id)
	for item := range slices.Chunk(s.Recent, recentSize) {
		sum, position := parseRecent(item)
		if sum != wanted {
			continue
		}
		e, err := s.messageAt(position)
		if err != nil || e.ID == id { // two IDs may have one checksum
			return e, err
		}
	}
	if !s.recentIsFull() {
		return nil, nil // the index is still empty
	}
	position, indexed := ledger.Find(s.tx, id)
	if !indexed {
		return nil, nil
	}
	return s.messageAt(position)
}

// listMessage lets findMessage find a message that has just been filed.
func (s *step) listMessage(id string, position int) error {
	if s.recentIsFull() {
		_, oldest := parseRecent(s.Recent)
		e, err := s.messageAt(oldest)
		if err != nil {
			return err
		}
		ledger.Tie(s.tx, e.ID, oldest)
		s.Recent = s.Recent[recentSize:]
	}
	s.Recent = binary.BigEndian.AppendUint32(s.Recent, checksum(id))
	s.Recent = binary.BigEndian.AppendUint32(s.Recent, uint32(position))
	s.dirty = true
	return nil
}

func (s *step) messageAt(position int) (*lanternpost.Entry, error) {
	e := new(lanternpost.Entry)
	err := ledger.Entry(s.tx, position, e)
	return e, err
}
