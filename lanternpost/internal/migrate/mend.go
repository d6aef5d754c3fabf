package migrate

// Up to level 6 a salvage could leave any record out, or bring back an earlier value of it, and the newsroom mended that at
// its next start. This does so for one that has not had that start:
//
//  1. The head is taken from its spare, in the open page, if that is later, or made afresh if both are gone.
//  2. It is brought up to the last entry and document that there is any trace of.
//  3. If it was lost or behind, it may have missed a restriction. So only [conversation.Salvaged] may see the conversation.
//  4. If anything is missing, a note tells the editors.
//  5. The session ends, since its own state may be out of step. Its source returns, and offers again what is missing.
//
// Nothing that is sound is deleted, and no position is used twice.

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"

	"example.org/wick/internal/base/wire"
	"example.org/wick/internal/command/rewrite"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/offline"
)

const (
	noteHarmed    = "The newsroom's disk was damaged, and part of this conversation is lost, perhaps its latest replies and changes too. Its source must reconnect."
	noteRecovered = "This conversation's record was lost from the newsroom's disk, and has been made again from a spare. It may have lost its labels, its assignee and its latest entries, and its source must reconnect."
	noteRebuilt   = "This is what is left of a conversation whose record was lost from the newsroom's disk. No codename leads to it, so nothing written here can reach its source."
)

// spareIn returns the spare head in an open page, or nil.
func spareIn(page []byte) []byte {
	if spare := wire.NewReader(page).Blob(); len(spare) > 0 {
		return spare
	}
	return nil
}

// withSpare returns the stored form of an open page that has one.
func withSpare(p conversation.Page, spare []byte) []byte {
	return append(wire.AppendBlob(nil, spare), p.Encode()[1:]...)
}

func mendSalvage(w *rewrite.Rewrite) error {
	salvaged := wasSalvaged(w)
	mended := false
	err := w.EachSession(func(s *rewrite.Stored) error {
		if salvaged || s.Get(conversation.HeadKey) == nil { // the earliest salvages left no word of themselves
			mended = mendBox(w, s) || mended
		}
		return nil
	})
	if err != nil || !salvaged && !mended {
		return err
	}
	for key := range w.Entries(salvagedKey) {
		w.PutEntry(key, nil)
	}
	w.Report("This cell was salvaged from a damaged disk, and whole conversations may be lost. Any whose readers are in doubt is kept to the name “%s”. "+
		"To see those, an administrator invites an editor of that name.", conversation.Salvaged)
	return mendPointers(w)
}

// mendBox reports whether it has changed anything.
func mendBox(w *rewrite.Rewrite, stored *rewrite.Stored) bool {
	h, note := mendHead(w, stored)
	if h.Stage != conversation.Live {
		return false
	}
	s := offline.Reopen(w, stored, h)
	sound := mendLog(s, stored)
	sound = mendDocuments(s, stored) && sound
	if s.Entries > h.Entries || note == noteRebuilt { // one entry shows as lost, and stands for however many came last
		s.Entries++
		s.Arrived++
		s.Blurred = s.Entries // the head may have no key to their times
	}
	if note != "" || s.Entries > h.Entries || admitsMore(&h, stored) {
		s.Restrict([]string{conversation.Salvaged})
		sound = false
	}
	if !sound {
		s.Note(cmp.Or(note, noteHarmed))
		s.Active = w.Now
	}
	s.Over = true
	s.Save()
	return true
}

// mendHead replaces a head that is missing or behind its spare, and returns the note that says so.
func mendHead(w *rewrite.Rewrite, s *rewrite.Stored) (h conversation.Head, note string) {
	old, err := conversation.DecodeHead(s.Get(conversation.HeadKey))
	spare, _ := conversation.DecodeHead(spareIn(s.Get(conversation.OpenKey))) // there may be none
	switch {
	case err != nil: // a later step names it
		return h, ""
	case spare.Stage != conversation.Absent && behind(&old, &spare):
		spare.Spam = false // that may have been taken off since, and a purge would go by it
		spare.Aside = false
		spare.Labels = old.Labels
		spare.Stored = old.Stored
		spare.Recent = old.Recent
		spare.Uploads = old.Uploads
		return spare, noteRecovered
	case old.Stage == conversation.Live || old.Stage == conversation.Deleting:
		return old, ""
	case len(s.Keys(conversation.LogTable))+len(s.Keys(conversation.DocumentTable)) == 0:
		return old, ""
	}
	// Nothing says whether its source has voided the codename, or wants no history. So none leads here.
	summary := conversation.Summary{ID: s.ID, Opened: conversation.DayOf(w.Now), Apart: true, Seen: true}
	return conversation.Head{Summary: summary, Stage: conversation.Live}, noteRebuilt
}

// behind reports that a spare was saved after the head.
func behind(h, spare *conversation.Head) bool {
	if h.Stage != conversation.Live {
		return h.Stage != conversation.Deleting
	}
	if h.Key != (conversation.Key{}) && h.Key == spare.Key.StoredKey() { // the spare's segments are gone
		return false
	}
	refolded := h.Key != conversation.Key{} && spare.Key == h.Key.StoredKey()
	return spare.Entries > h.Entries || len(spare.Segments) > len(h.Segments) || spare.Returns > h.Returns || spare.NoHistory && !h.NoHistory || refolded
}

// admitsMore reports that a copy of the restriction, or the spare, keeps out an editor whom the head admits.
func admitsMore(h *conversation.Head, s *rewrite.Stored) bool {
	var copied conversation.Summary
	json.Unmarshal(s.Get(editorsKey), &copied.Editors) // one that cannot be read is as good as lost
	spare, _ := conversation.DecodeHead(spareIn(s.Get(conversation.OpenKey)))
	return slices.ContainsFunc([]*conversation.Summary{&copied, &spare.Summary}, func(other *conversation.Summary) bool {
		wider := !h.Restricted() || slices.ContainsFunc(h.Editors, func(editor string) bool { return !other.Admits(editor) })
		return other.Restricted() && wider
	})
}

// mendLog counts the entries that the head does not know of, and reports whether the spool has all that are not folded.
// If not, it gives up the IDs of the folded ones too, so that no source is told in error that a message is saved.
func mendLog(s *conversation.Step, stored *rewrite.Stored) (sound bool) {
	sound = true
	next := s.Folded()
	var sent []format.EntryID
	for _, key := range stored.Keys(conversation.LogTable) {
		p, _ := conversation.DecodePage(stored.Get(key)) // one that cannot be read is a gap
		for position, r := range p.RunsFrom(next) {
			sound = sound && position <= next
			next = position + len(r.Texts)
			recount(s, position, r)
			for i := 0; i < len(r.Texts) && r.Kind == lanternpost.FromSource && r.Entry != 0; i++ {
				sent = append(sent, r.Entry+format.EntryID(i))
			}
		}
	}
	sound = sound && next >= s.Entries
	if !sound {
		s.Sent = nil
		s.SentMoved = 0
	}
	for _, id := range sent {
		s.NoteSent(id)
	}
	return sound
}

// recount counts a run, if it is beyond the head's last.
func recount(s *conversation.Step, position int, r conversation.Run) {
	if position < s.Entries {
		return
	}
	s.Entries = position
	if r.Kind == lanternpost.FromSource || r.Kind == lanternpost.FromEditor || r.Kind == lanternpost.Note {
		s.Count[r.Kind] = max(s.Count[r.Kind], r.Seq)
	}
	for _, text := range r.Texts {
		s.Recount(&r, text)
	}
}

// mendDocuments counts the documents that the head does not know of, and gives up those that cannot go on
// arriving. It reports whether every document was as the head had it.
func mendDocuments(s *conversation.Step, stored *rewrite.Stored) (sound bool) {
	keys := stored.Keys(conversation.DocumentTable)
	sound = len(keys) == s.Count[lanternpost.Upload]
	var arriving []conversation.Upload
	for _, key := range keys {
		recount(s, positionIn(key), conversation.Run{Kind: lanternpost.Upload, Texts: [][]byte{nil}})
		d, err := conversation.DecodeDocument(stored.Get(key))
		if err != nil {
			continue
		}
		s.Index(&d)
		i := slices.IndexFunc(s.Uploads, func(u conversation.Upload) bool { return u.Position == d.Position })
		switch {
		case d.Document.Verdict != lanternpost.Unfinished, d.Document.Paused && i < 0:
		case i >= 0 && !d.Document.Paused && s.Uploads[i].Size-s.Uploads[i].Left == d.Document.Saved:
			arriving = append(arriving, s.Uploads[i])
		default:
			sound = false
			s.Stored = max(s.Stored-max(d.Document.Size, minStored), 0) + max(d.Document.Saved, minStored)
			d.Document.Verdict = lanternpost.Damaged
			d.Document.Paused = false
			stored.Put(key, d.Encode())
		}
	}
	sound = sound && len(arriving) == len(s.Uploads)
	s.Uploads = arriving
	s.Count[lanternpost.Upload] = max(s.Count[lanternpost.Upload], len(keys))
	return sound
}

// mendPointers leaves a pointer for each name that a head has, and no other. Of two conversations, the later keeps a codename.
func mendPointers(w *rewrite.Rewrite) error {
	claims, beaten, err := gatherClaims(w, func(c, other claim) bool { return c.opened > other.opened })
	for _, box := range beaten {
		err = errors.Join(err, w.Session(box, func(stored *rewrite.Stored) error {
			h, err := conversation.DecodeHead(stored.Get(conversation.HeadKey))
			s := offline.Reopen(w, stored, h)
			s.Displace(h.Lookup)
			s.Over = true
			s.Save()
			return err
		}))
	}
	setPointers(w, claims)
	return err
}
