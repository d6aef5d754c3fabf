package migrate

// At level 1 each entry, or run of a source's messages, had a record of JSON under its own position, with its time
// in the clear. A document's record was in the log too, and the table of IDs had a record for each.

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
)

const (
	// A head has up to maxRecent marks, and the others are marksPerRecord to a record.
	maxRecent      = 16
	marksPerRecord = 4096
)

type level1Record struct {
	conversation.Document
	// More is the source's messages that follow, as the frames that they came in.
	More []byte
}

// convertLevel1 writes the log and the marks afresh. The head's counts stay as they are.
func (s *session) convertLevel1() error {
	var records []level1Record
	for _, key := range s.Keys(conversation.LogTable) {
		var r level1Record
		if err := json.Unmarshal(s.Get(key), &r); err != nil {
			return fmt.Errorf("the record %s of %x: %w", key, s.ID, err)
		}
		records = append(records, r)
	}
	for _, key := range slices.Concat(s.Keys(conversation.LogTable), s.Keys(conversation.IDTable)) {
		s.Delete(key)
	}
	h := &s.head
	sharp := h.Sharp
	h.Sharp = time.Time{}
	if !sharp.IsZero() { // for its own times too
		s.stamp(sharp)
		s.stamp(h.Active)
	}
	h.Recent = nil
	written := 0
	s.open = new(conversation.Page)
	for _, r := range records {
		s.refile(r)
		if r.ID != "" {
			s.mark(r.Entry, written)
		}
		if r.Kind == lanternpost.FromEditor || r.Kind == lanternpost.Note {
			written++
		}
	}
	if h.Stage <= mute { // no head follows, and so no spare
		s.Put(conversation.OpenKey, s.open.Encode())
	}
	return nil
}

func (s *session) refile(r level1Record) {
	run := conversation.Run{Kind: r.Kind, Seq: r.Seq, ID: r.ID, Author: r.Author, Texts: [][]byte{r.Text}}
	for kind, text, rest := cutFrame(r.More); kind == kindText; kind, text, rest = cutFrame(rest) {
		run.Texts = append(run.Texts, text)
	}
	if end, _ := s.open.Measure(); end != r.Position { // a salvage has lost what came between
		if len(s.open.Runs) > 0 {
			s.closePage(end)
		}
		s.open.From = r.Position
	}
	if r.DayOnly {
		s.head.Blurred = max(s.head.Blurred, r.Position+len(run.Texts))
	}
	s.add(r.Position, run, r.Time)
	if r.Kind != lanternpost.Upload {
		return
	}
	if r.Document.Document != nil && r.Document.Document.Deleted {
		s.head.Shredded++
	}
	r.Time = time.Time{} // only its place in the log may have one, so that it can be forgotten
	r.DayOnly = false
	s.Put(conversation.DocumentKey(r.Position), r.Document.Encode())
}

// mark lets a retry find an editor's message, before which so many replies and notes were written.
func (s *session) mark(e lanternpost.Entry, written int) {
	id := sha256.Sum256([]byte(e.ID))
	sum := crc32.ChecksumIEEE(e.Text)
	if e.Kind == lanternpost.Note {
		sum = ^sum
	}
	mark := widenMarks(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(id[:8], sum), uint32(e.Position)))
	h := &s.head
	if len(h.Recent) == maxRecent*len(mark) {
		key := fmt.Sprintf("%s%x", conversation.IDTable, (written-maxRecent)/marksPerRecord)
		s.Put(key, slices.Concat(s.Get(key), h.Recent))
		h.Recent = nil
	}
	h.Recent = append(h.Recent, mark...)
}
