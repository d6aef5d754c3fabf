package conversation

// A restore takes all records back together, so both ends need only be told of it. A salvage may leave any record
// out, or bring back an earlier value of it, and the session's own state is one more such record. So the first step
// of a new era trusts none of them, and holds each against the others:
//
//  1. The head is taken from its spare if that is later, or made afresh if both are gone.
//  2. It is brought up to the last entry, document and byte of chat that there is any trace of.
//  3. If it was lost or behind, it may have missed a restriction. So only [Salvaged] may see the conversation.
//  4. If anything is missing, a note tells the editors, and the session fails, which tells the source.
//
// Nothing that is sound is deleted, and no position is used twice.

import (
	"bytes"
	"encoding/json"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/format"
)

const (
	// Salvaged is the name that a conversation is kept to if a salvage has left its restriction in doubt.
	// An administrator can take it, like any other, and the audit log says so.
	Salvaged = "salvaged"

	noteHarmed    = "The newsroom's disk was damaged, and part of this conversation is lost, perhaps its latest replies and changes too. Its source must reconnect."
	noteRecovered = "This conversation's record was lost from the newsroom's disk, and has been made again from a spare. It may have lost its labels, its assignee and its latest entries, and its source must reconnect."
	noteRebuilt   = "This is what is left of a conversation whose record was lost from the newsroom's disk. No codename leads to it, so nothing written here can reach its source."

	// pagesPerRead bounds what one read of a long log takes of memory.
	pagesPerRead = 64
)

// Spare returns what a conversation cannot do without. It has nothing that deleting a document is to take away, and
// no time of day but that of its opening, which orders two conversations under one codename. Blurring saves it again for that.
func (h *Head) Spare() []byte {
	spare := Head{
		Summary: h.Summary, Stage: h.Stage, Lookup: h.Lookup, Weight: h.Weight, Blurred: h.Entries,
		Key: h.Key, Seals: h.Seals, Segments: h.Segments, Sent: h.Sent, SentMoved: h.SentMoved, Unseen: h.Unseen, Handed: h.Handed,
		Spoken: h.Spoken, AudienceEnd: h.AudienceEnd, PlainEnd: h.PlainEnd, Converted: h.Converted, Masks: h.Masks,
		Attachment: Attachment{Session: h.Session, Chat: h.Chat, Bearing: h.Bearing},
	}
	spare.Active = DayOf(h.Opened)
	spare.Changed = time.Time{}
	spare.Preview = nil
	spare.Introduction = filing.Introduction{} // the source must reconnect, and then sends another
	spare.Read = nil
	spare.ReadTo = nil
	spare.Labels = nil
	spare.Assignee = ""
	spare.Out.Saved = h.Out.Saved
	spare.Bearing.Answered = math.MaxInt32 // a receipt does not save the page, so the count would be behind
	return spare.Encode()
}

// Recover makes a head again for a box that a salvage has left with entries and none.
func (s *Step) Recover() error {
	if s.Stage != Absent {
		return nil
	}
	return s.mend()
}

// Announce gives an empty box a conversation that has only a note, for all editors.
func (s *Step) Announce(note string) {
	if s.Stage == Absent {
		s.Head = s.freshHead()
		s.countLost()
		s.note(note)
		s.touch(s.world.Now())
	}
}

// mend makes a box's records agree, and notes the restore.
func (s *Step) mend() error {
	note, err := s.mendHead()
	if err != nil {
		return err
	}
	if s.Stage == Absent {
		s.abort(reasonLost)
		s.Detach = s.attached()
		return nil
	}
	s.Era = s.world.Era
	s.dirty = true
	stranger := s.attached() && s.Session != s.world.Session // the head or the link is from before a return
	if stranger {
		s.Attachment = Attachment{Session: s.world.Session, Chat: s.firstChat()}
		s.Out.Flight = nil
	}
	if s.Stage == Claiming { // it has no key, and so could not find the memo of a voiding that came later
		s.abort(reasonLost)
	}
	if s.Stage != Live {
		return nil
	}
	known := s.Entries
	sound := s.mendLog()
	s.mendSent(sound)
	sound = s.mendDocuments() && sound
	inStep, skipped := s.mendChat()
	if skipped || stranger || s.Entries > known || note == noteRebuilt {
		s.countLost()
	}
	behind := note != "" || stranger || skipped || s.Entries > known || !s.restrictionAgrees()
	if behind {
		s.restrict([]string{Salvaged})
		s.saveRestriction()
	}
	s.noteRestore(s.world)
	s.notify(s.restoredFrame())
	if note == "" && (behind || !sound || !inStep) {
		note = noteHarmed
	}
	if note != "" {
		s.abort(reasonLost)
		s.note(note)
		s.touch(s.world.Now())
	}
	return nil
}

// noteRestore says that whatever followed the conversation's present end may be lost.
func (h *Head) noteRestore(w World) {
	at := w.Restored
	if at.IsZero() {
		at = DayOf(w.Now())
	}
	h.Restored = at.UTC().Truncate(time.Millisecond)
	h.RestoredAt = h.Entries
}

// ReadHead is [DecodeHead], for whoever shows a head without taking a step. A conversation that has no session takes
// none until it is wanted, so its head is given the word of a restore that its first step will save.
func ReadHead(stored []byte, w World) (Head, error) {
	h, err := DecodeHead(stored)
	if err == nil && h.Stage == Live && h.Era != w.Era {
		h.noteRestore(w)
	}
	return h, err
}

// mendHead replaces a head that is missing or behind its spare, and returns the note that says so.
func (s *Step) mendHead() (note string, err error) {
	open, _ := DecodePage(s.tx.Get(OpenKey)) // there may be none
	spare, err := DecodeHead(open.Spare)
	switch old := s.Head; {
	case err != nil:
		return "", err
	case spare.Stage != Absent && old.behind(&spare):
		s.Head = spare
		s.Spam = false // that may have been taken off since, and a purge would go by it
		s.Aside = false
		s.Labels = old.Labels
		s.Stored = old.Stored
		s.Recent = old.Recent
		s.Uploads = old.Uploads
		return noteRecovered, nil
	case old.Stage == Live || old.Stage == Deleting:
		return "", nil
	case len(s.tx.KeysAfter(LogTable, "", 1)) == 0 && len(s.tx.KeysAfter(DocumentTable, "", 1)) == 0:
		return "", nil
	}
	// Nothing says whether its source has voided the codename, or wants no history. So none leads here.
	s.Head = s.freshHead()
	return noteRebuilt, nil
}

func (s *Step) firstChat() wick.StreamID {
	for _, st := range s.status.Streams {
		if st.Class == wick.Interactive {
			return st.ID
		}
	}
	return 0
}

func (s *Step) freshHead() Head {
	summary := Summary{ID: lanternpost.ID(s.world.Box), Opened: DayOf(s.world.Now()), Apart: true, Seen: true}
	return Head{Summary: summary, Stage: Live, Era: s.world.Era}
}

// behind reports that a spare was saved after the head.
func (h *Head) behind(spare *Head) bool {
	if h.Stage != Live {
		return h.Stage != Deleting
	}
	if h.Key != (Key{}) && h.Key == spare.Key.StoredKey() { // the spare's segments are gone
		return false
	}
	refolded := h.Key != Key{} && spare.Key == h.Key.StoredKey()
	return spare.Entries > h.Entries || len(spare.Segments) > len(h.Segments) || spare.Returns > h.Returns || spare.NoHistory && !h.NoHistory || refolded
}

// saveRestriction keeps a copy of the list of editors. It is seldom written, and so seldom lies beside the head on the disk.
func (s *Step) saveRestriction() {
	if s.Restricted() {
		s.tx.Put(editorsKey, marshal(s.Editors))
	} else {
		s.tx.Delete(editorsKey)
	}
}

// restrictionAgrees reports that neither the copy nor the spare keeps out an editor whom the head admits.
func (s *Step) restrictionAgrees() bool {
	var copied Summary
	json.Unmarshal(s.tx.Get(editorsKey), &copied.Editors) // one that cannot be read is as good as lost
	open, _ := DecodePage(s.tx.Get(OpenKey))
	spare, _ := DecodeHead(open.Spare)
	for _, other := range []*Summary{&copied, &spare.Summary} {
		wider := !s.Restricted() || slices.ContainsFunc(s.Editors, func(editor string) bool { return !other.Admits(editor) })
		if other.Restricted() && wider {
			return false
		}
	}
	return true
}

// bearingNow returns the bearing that the head is to have.
func (s *Step) bearingNow() Bearing {
	b := Bearing{}
	if chat, ok := s.tx.Stream(s.Chat); ok && !chat.Reset && !chat.Refused && s.Stage == Live && !s.over() {
		b.Taken = chat.Released
		b.Given = chat.Written
		b.Answered = s.countAnswered()
	}
	return b
}

func (s *Step) countAnswered() int {
	count := s.world.Uploads
	if count == 0 {
		return 0
	}
	for _, st := range s.tx.Status().Streams {
		if st.Class == wick.Bulk && !st.WriteClosed && !st.Reset {
			count--
		}
	}
	return count
}

// countLost adds an entry that shows as lost, and stands for however many came last.
func (s *Step) countLost() {
	s.Entries++
	s.Arrived++
	s.Blurred = s.Entries // the head may have no key to their times
}

// mendLog counts the entries that the head does not know of, and reports whether the spool has all that are not folded.
func (s *Step) mendLog() (sound bool) {
	sound = true
	next := s.Folded()
	for keys := s.tx.KeysAfter(LogTable, PageKey(next), pagesPerRead); len(keys) > 0; keys = s.tx.KeysAfter(LogTable, keys[len(keys)-1], pagesPerRead) {
		for _, key := range keys {
			p, _ := DecodePage(s.tx.Get(key)) // one that cannot be read is a gap
			for position, r := range p.RunsFrom(next) {
				sound = sound && position <= next
				next = position + len(r.Texts)
				s.recount(position, r)
			}
		}
	}
	return sound && next >= s.Entries
}

// recount counts a run, if it is beyond the head's last.
func (s *Step) recount(position int, r Run) {
	if position < s.Entries {
		return
	}
	s.Entries = position
	if r.Kind != lanternpost.Upload && !unshown(r.Kind) {
		s.Count[r.Kind] = max(s.Count[r.Kind], r.Seq)
	}
	for _, text := range r.Texts {
		s.count(&r, text, s.world.Now())
	}
}

// mendSent has the spans agree with the log, since a source whose history is withheld has only them to go by. Which
// IDs are folded is not known here. So if any entry is lost those are given up too, and none is called saved in error.
func (s *Step) mendSent(sound bool) {
	afresh := !sound || s.Folded() == 0
	if afresh {
		s.Sent = nil
		s.SentMoved = 0
		s.tx.Delete(sentKey)
	}
	for _, r := range s.unfolded() {
		if r.Kind != lanternpost.FromSource || r.Entry == 0 {
			continue
		}
		for i := range format.EntryID(len(r.Texts)) {
			if id := r.Entry + i; afresh || !s.hasSent(id) {
				s.noteSent(id)
			}
		}
	}
	s.saveMovedSpans()
}

// mendDocuments counts the documents that the head does not know of, and gives up those that cannot go on
// arriving. It reports whether every document was as the head had it.
func (s *Step) mendDocuments() (sound bool) {
	keys := s.tx.Keys(DocumentTable)
	sound = len(keys) == s.Count[lanternpost.Upload]
	var arriving []Upload
	var index []byte
	for _, key := range keys {
		position, _ := strconv.ParseInt(strings.TrimPrefix(key, DocumentTable), 16, 0) // DocumentKey wrote it
		s.recount(int(position), Run{Kind: lanternpost.Upload, Texts: [][]byte{nil}})
		r, err := s.document(int(position))
		if err == nil && r.Header.Entry != 0 {
			index = r.appendIndex(index)
		}
		if err != nil || r.Document.Verdict != lanternpost.Unfinished {
			continue
		}
		if r.Document.Paused && s.uploadAt(r.Position) < 0 {
			s.rewind(&r)
			s.saveDocument(&r)
			continue
		}
		i := slices.IndexFunc(s.Uploads, func(u Upload) bool {
			return !r.Document.Paused && u.Position == r.Position && u.Size-u.Left == r.Document.Saved
		})
		if i >= 0 && !s.answered(s.Uploads[i].Stream) {
			arriving = append(arriving, s.Uploads[i])
			continue
		}
		sound = false
		s.reckon(&r, func() { r.Document.Verdict = lanternpost.Damaged })
		r.Document.Paused = false
		s.saveDocument(&r)
	}
	if !bytes.Equal(index, s.tx.Get(documentsKey)) {
		s.tx.Put(documentsKey, index)
	}
	sound = sound && len(arriving) == len(s.Uploads)
	s.Uploads = arriving
	s.Count[lanternpost.Upload] = max(s.Count[lanternpost.Upload], len(keys))
	return sound
}

// answered reports that an upload's source has been given a receipt, and may have let the document go.
func (s *Step) answered(stream wick.StreamID) bool {
	st, ok := s.tx.Stream(stream)
	return ok && st.Written > 0 || !ok && !s.over()
}

// mendChat reports whether the chat stands where the head left it, and whether the source has gone on to what the log lacks.
func (s *Step) mendChat() (inStep, skipped bool) {
	was := s.Bearing
	now := s.bearingNow()
	if was.Taken == 0 || now.Taken == 0 {
		return true, false
	}
	if filed := was.Taken - now.Taken; filed > 0 { // or they would be filed twice
		s.tx.Release(s.Chat, int(min(filed, held(s.tx, s.Chat)))) // it holds that many
	}
	return was.Taken == now.Taken && was.Given == now.Given, was.Taken < now.Taken || was.Answered < now.Answered
}
