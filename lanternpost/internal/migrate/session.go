package migrate

import (
	"cmp"
	"fmt"
	"time"

	"example.org/wick/internal/command/rewrite"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/ledger"
)

// The records of the table of marks that are none.
const (
	editorsKey = conversation.IDTable + "editors"
	hailKey    = conversation.IDTable + "hail"
)

const noteVoid = "The source has voided their codename. Nothing written here can reach them any more."

// A session is one that is being rewritten.
type session struct {
	*rewrite.Stored
	level       int
	now         time.Time
	revocations int
	hasArchive  bool
	era         uint32 // as heads have it; zero in a backup

	head head
	open *conversation.Page // once an entry has been added
}

func newSession(w *rewrite.Rewrite, stored *rewrite.Stored, hasArchive bool) *session {
	s := &session{Stored: stored, level: w.From, now: w.Now, revocations: w.Revocations, hasArchive: hasArchive}
	if w.Era != 0 {
		s.era = uint32(w.Era) | 1
	}
	return s
}

func (s *session) convert() (err error) {
	s.head, err = decodeHead(s.level, s.Get(conversation.HeadKey))
	if err != nil {
		return fmt.Errorf("the head of %x: %w", s.ID, err)
	}
	h := &s.head
	switch {
	case h.Stage <= mute && len(s.Keys(conversation.LogTable))+len(s.Keys(conversation.DocumentTable)) > 0: // a salvage has lost its head, which a later step makes again
		s.Delete(conversation.HeadKey)
		return s.convertRecords()
	case h.Stage <= mute:
		s.greet()
	}
	if !h.holding() && h.Stage != deleting {
		dropRecords(s.Stored)
		return nil
	}
	if err := s.convertRecords(); err != nil {
		return err
	}
	if h.holding() {
		if err := s.fileStreams(); err != nil {
			return err
		}
		if h.Voiding {
			h.Void = true
			s.setApart(noteVoid)
		}
	}
	s.nameArrivals()
	h.Head = s.current(*h)
	if h.Key == (conversation.Key{}) {
		h.Key = conversation.NamingKey(s.ID)
	}
	s.save()
	return nil
}

// current returns a head, or a spare, as level 5 has it.
func (s *session) current(old head) conversation.Head {
	h := old.Head
	h.Stage = conversation.Live
	h.Over = true
	h.Era = cmp.Or(h.Era, s.era)                 // levels 1 and 2 had none, and would pass for restored
	h.Mark = cmp.Or(h.Mark, h.Opened.UnixNano()) // which was its version already
	h.Out = ledger.Outbox{Saved: h.Out.Saved}
	h.Attachment = conversation.Attachment{Session: s.ID}
	if old.Stage == deleting {
		h.Stage = conversation.Deleting
		h.ID = s.ID
	} else if !h.Apart {
		h.Lookup = h.ID
	}
	h.PlainEnd = h.Entries
	return h
}

// convertRecords rewrites the marks, and the spare in the open page.
func (s *session) convertRecords() error {
	if s.level == 1 {
		return s.convertLevel1()
	}
	s.head.Recent = widenMarks(s.head.Recent)
	for _, key := range s.Keys(conversation.IDTable) {
		switch key {
		case editorsKey:
		case hailKey:
			s.Delete(key)
		default:
			s.Put(key, widenMarks(s.Get(key)))
		}
	}
	stored := spareIn(s.Get(conversation.OpenKey))
	open, err := conversation.DecodePage(s.Get(conversation.OpenKey))
	if err != nil || stored == nil { // one that cannot be read shows as lost, as it did
		return nil
	}
	spare, err := decodeHead(s.level, stored)
	stored = nil
	if err == nil && spare.holding() {
		stored = new(s.current(spare)).Encode()
	}
	s.Put(conversation.OpenKey, withSpare(open, stored))
	return nil
}

// widenMarks converts marks of level 4: a hash of the id (8 bytes), a checksum (4) and a position (4). From level 5
// the checksum has the place of an entry's ID, which is 8 bytes with the top bit set.
func widenMarks(old []byte) (marks []byte) {
	for ; len(old) >= 16; old = old[16:] {
		marks = append(append(marks, old[:8]...), 0x80, 0, 0, 0)
		marks = append(marks, old[8:16]...)
	}
	return marks
}

// setApart has no codename lead to the conversation. An ID that follows from the codename goes too.
func (s *session) setApart(note string) {
	s.head.Apart = true
	s.head.ID = s.ID
	s.head.Lookup = lanternpost.ID{}
	s.file(conversation.Run{Kind: lanternpost.Note, Author: "Lanternpost", Texts: [][]byte{[]byte(note)}})
}

// save writes the head, which must be current, and what goes with it.
func (s *session) save() {
	h := &s.head.Head
	h.PlainEnd = h.Entries
	if s.open != nil {
		s.Put(conversation.OpenKey, s.open.Encode())
	}
	s.Put(conversation.HeadKey, h.Encode())
}
