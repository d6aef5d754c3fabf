package newsroom

// A salvage may leave any record out, or bring back an earlier value of it, and the session's own state is
// one more such record. So the first step after a restore trusts none of them, and holds each against the others:
//
//  1. The head is taken from its spare if that is later, or made afresh if both are gone.
//  2. It is brought up to the last entry, document and byte of chat that there is any trace of.
//  3. If anything is missing, a note tells the editors, and the session fails, which tells the source.
//
// Nothing that is sound is deleted, and no position is used twice.

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/ledger"
)

const (
	noteHarmed    = "The newsroom's disk was damaged, and part of this conversation is lost, perhaps its latest replies and changes too. Its source must reconnect."
	noteRecovered = "This conversation's record was lost from the newsroom's disk, and has been made again from a spare. It may have lost its labels, its assignee and its latest entries, and its source must reconnect."
	noteRebuilt   = "This is what is left of a conversation whose record was lost from the newsroom's disk. No codename leads to it, so nothing written here can reach its source."

	editorsKey = ledger.IDs + "editors"

	// pagesPerRead bounds what one read of a long log takes of memory.
	pagesPerRead = 64
)

// A bearing is where the cluster and the chat stood when a head was saved.
type bearing struct {
	Era uint32
	// Taken and Given are the chat's bytes that had been filed, and written, while the session was open.
	Taken, Given int64
	// Answered counts the bulk streams that were done with by then.
	Answered int
}

// bearingNow returns the bearing that the head is to have.
func (s *step) bearingNow() bearing {
	b := bearing{Era: s.n.era()}
	if chat, ok := s.tx.Stream(s.Chat); ok && !chat.Reset && !chat.Refused && s.filing() && !ledger.Over(s.status) {
		b.Taken = chat.Released
		b.Given = chat.Written
		b.Answered = s.countAnswered()
	}
	return b
}

func (s *step) countAnswered() int {
	count := intake.Uploads(s.tx)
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

// era is enough of the node's to tell that there has been a restore. It is never zero.
func (n *Newsroom) era() uint32 {
	<-n.started
	return uint32(n.node.Era()) | 1
}

// spare returns what a conversation cannot do without. It has nothing that deleting a document is to take away, and
// no time of day but that of its opening, which orders two conversations under one codename. Blurring saves it again for that.
func (h *head) spare(level int) []byte {
	spare := head{
		Summary: h.Summary, Stage: h.Stage, Weight: h.Weight, Key: h.Key, Seals: h.Seals, Segments: h.Segments, Blurred: h.Entries,
		Chat: h.Chat, Tidy: h.Tidy, Bearing: h.Bearing, Replayed: h.Replayed, Hearers: h.Hearers,
	}
	spare.Active = DayOf(h.Opened)
	if level < versionLevel { // it may be blurred by a node that leaves spares alone
		spare.Opened = spare.Active
	}
	spare.Changed = time.Time{}
	spare.Preview = nil
	spare.Read = nil
	spare.Labels = nil
	spare.Assignee = ""
	spare.Out.Saved = h.Out.Saved
	spare.Bearing.Answered = math.MaxInt32 // a receipt does not save the page, so the count would be behind
	return encode(spare.fields)
}

// leftOver reports that a session is over, and has no head. Any records that it has may be ones that a return
// has copied and a salvage has brought back, whose documents are another session's now.
func (s *step) leftOver() bool { return s.Stage == absent && ledger.Over(s.status) }

// seek mends even such a session, for one who has found it in a line.
func (s *step) seek() error {
	if !s.leftOver() {
		return nil
	}
	return s.mend()
}

// mend makes a session's records agree. It changes nothing if they do.
func (s *step) mend() error {
	note, err := s.mendHead()
	if err != nil || s.Stage == absent {
		return err
	}
	if s.filing() {
		s.mendRestriction()
		if note == noteRebuilt && ledger.Over(s.status) && !s.Restricted() {
			s.narrow([]string{scrapsEditor}) // it may have been deleted, and its restriction with it
		}
		known := s.Entries
		sound := s.mendLog()
		sound = s.mendDocuments() && sound
		inStep, skipped := s.mendChat()
		if skipped || s.Entries > known || note == noteRebuilt {
			s.countLost()
		}
		if note == "" && (!sound || !inStep || s.Entries > known) {
			note = noteHarmed
		}
	}
	if note != "" {
		s.abort(reasonLost)
		s.note(note)
		s.touch(s.n.now())
	}
	return nil
}

// countLost adds an entry that shows as lost, and stands for however many came last.
func (s *step) countLost() {
	s.Entries++
	s.Arrived++
	s.Blurred = s.Entries // the head may have no key to their times
}

// mendHead replaces a head that is missing or behind its spare, and returns the note that says so. Otherwise
// the session would pass for one that never said hello, and all that it has would be deleted.
func (s *step) mendHead() (note string, err error) {
	open, _ := decodePage(s.tx.Get(openKey)) // there may be none
	spare, err := decodeHead(open.Spare)
	switch old := s.head; {
	case err != nil:
		return "", err
	case spare.Stage != absent && old.behind(&spare):
		s.head = spare
		s.Spam = false // that may have been taken off since, and a purge would go by it
		s.Labels = old.Labels
		s.Stored = old.Stored
		s.Recent = old.Recent
		s.Uploads = old.Uploads
		return noteRecovered, nil
	case old.Stage != absent && old.Stage != mute:
		return "", nil
	}
	chat := slices.IndexFunc(s.status.Streams, func(st wick.StreamStatus) bool { return st.Class == wick.Interactive })
	greeted := chat >= 0 && s.status.Streams[chat].Released > 0
	if ledger.Over(s.status) { // it may have been purged, which releases all
		greeted = len(s.tx.KeysAfter(ledger.Log, "", 1)) > 0 || len(s.tx.KeysAfter(documentTable, "", 1)) > 0
	}
	if !greeted {
		return "", nil
	}
	// Nothing says whether its source has voided the codename, or wants no history. So none leads here.
	s.head = s.freshHead()
	if chat >= 0 {
		s.Chat = s.status.Streams[chat].ID
	}
	return noteRebuilt, nil
}

func (s *step) freshHead() head {
	return head{Summary: Summary{ID: apartID(s.session), Opened: DayOf(s.n.now()), Apart: true, Seen: true}, Stage: live}
}

// behind reports that a spare was saved after the head.
func (h *head) behind(spare *head) bool {
	switch h.Stage {
	case absent, mute:
		return true
	case joining:
		return spare.Stage == live || spare.Entries > h.Entries
	case live:
		return spare.Entries > h.Entries || len(spare.Segments) > len(h.Segments) || spare.NoHistory && !h.NoHistory
	}
	return false
}

// mendRestriction keeps a head that is behind, or made afresh, from showing the conversation to more editors.
func (s *step) mendRestriction() {
	var editors []string
	ledger.Get(s.tx, editorsKey, &editors) // one that cannot be read is as good as lost
	// Either may be the one that is behind, so it takes both to admit an editor.
	editors = slices.DeleteFunc(editors, func(editor string) bool { return !s.Admits(editor) })
	if len(editors) > 0 {
		s.restrict(editors)
	}
}

// saveRestriction keeps a copy of the list of editors. It is seldom written, and so seldom lies beside the head on the disk.
func (s *step) saveRestriction() {
	if s.Restricted() {
		ledger.Put(s.tx, editorsKey, s.Editors)
	} else {
		s.tx.Delete(editorsKey)
	}
}

// mendLog counts the entries that the head does not know of, and reports whether the spool has all that are not folded.
func (s *step) mendLog() (sound bool) {
	sound = true
	next := s.folded()
	for keys := s.tx.KeysAfter(ledger.Log, ledger.Key(next), pagesPerRead); len(keys) > 0; keys = s.tx.KeysAfter(ledger.Log, keys[len(keys)-1], pagesPerRead) {
		for _, key := range keys {
			p, _ := decodePage(s.tx.Get(key)) // one that cannot be read is a gap
			for position, r := range p.runs(next) {
				sound = sound && position <= next
				next = position + len(r.Texts)
				s.recount(position, r)
			}
		}
	}
	return sound && next >= s.Entries
}

// recount counts a run, if it is beyond the head's last.
func (s *step) recount(position int, r run) {
	if position < s.Entries {
		return
	}
	s.Entries = position
	if r.Kind != lanternpost.Upload {
		s.Count[r.Kind] = max(s.Count[r.Kind], r.Seq)
	}
	for _, text := range r.Texts {
		s.count(r.Kind, text, s.n.now())
	}
}

// mendDocuments counts the documents that the head does not know of, and gives up those that cannot go on
// arriving. It reports whether every document was as the head had it.
func (s *step) mendDocuments() (sound bool) {
	keys := s.tx.Keys(documentTable)
	sound = len(keys) == s.Count[lanternpost.Upload]
	var arriving []upload
	for _, key := range keys {
		position, _ := strconv.ParseInt(strings.TrimPrefix(key, documentTable), 16, 0) // documentKey wrote it
		s.recount(int(position), run{Kind: lanternpost.Upload, Texts: [][]byte{nil}})
		r, err := readRecord(s.tx, int(position))
		if err != nil || r.Document.Verdict != lanternpost.Unfinished {
			continue
		}
		i := slices.IndexFunc(s.Uploads, func(u upload) bool { return u.Position == r.Position && u.Size-u.Left == r.Document.Saved })
		if i >= 0 && !s.answered(s.Uploads[i].Stream) {
			arriving = append(arriving, s.Uploads[i])
			continue
		}
		sound = false
		r.Document.Verdict = lanternpost.Damaged
		s.saveRecord(&r)
	}
	sound = sound && len(arriving) == len(s.Uploads)
	s.Uploads = arriving
	s.Count[lanternpost.Upload] = max(s.Count[lanternpost.Upload], len(keys))
	return sound
}

// answered reports that an upload's source has been given a receipt, and may have let the document go.
func (s *step) answered(stream wick.StreamID) bool {
	st, ok := s.tx.Stream(stream)
	return ok && st.Written > 0 || !ok && !ledger.Over(s.status)
}

// mendChat reports whether the chat stands where the head left it, and whether the source has gone on to what the log lacks.
func (s *step) mendChat() (inStep, skipped bool) {
	was := s.Bearing
	now := s.bearingNow()
	if was.Taken == 0 || now.Taken == 0 {
		return true, false
	}
	if filed := was.Taken - now.Taken; filed > 0 { // or they would be filed twice
		s.tx.Release(s.Chat, int(min(filed, s.held(s.Chat)))) // it holds that many
	}
	return was.Taken == now.Taken && was.Given == now.Given, was.Taken < now.Taken || was.Answered < now.Answered
}
