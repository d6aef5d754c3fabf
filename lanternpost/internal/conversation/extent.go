package conversation

// A deletion that a restore makes again must take no more than it did. So its memo says what it took, and whatever
// holds more than that stays.

import (
	"bytes"
	"encoding/json"
	"slices"
	"time"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/format"
)

const (
	sparedKey = IDTable + "spared"

	// An extent lists at most so many spans and documents, to fit its chore. What it leaves out is not deleted again.
	maxExtentSpans     = 512
	maxExtentDocuments = 1024

	// NoteSpared is for editors, whose programs know it by its words.
	NoteSpared = "An editor deleted this conversation, or a document in it, before the newsroom was restored. " +
		"It is kept, since it may hold what they never saw. Read it, and delete it again if that is still right."
)

// An Extent is what one deletion took.
type Extent struct {
	// Restored is when its cell had last been restored, or zero.
	Restored time.Time `json:",omitzero"`
	// Count has the numbers of the source's messages, the replies and the documents.
	Count [lanternpost.Upload + 1]int
	// Sent has the IDs of the source's messages, and Whole those of the documents that had arrived whole.
	Sent  []format.Span    `json:",omitempty"`
	Whole []format.EntryID `json:",omitempty"`
}

// Deletions are those in one memo.
type Deletions struct {
	Extents []Extent
	// Unread says that there is also one whose extent cannot be read.
	Unread bool `json:",omitempty"`
}

// ReadDeletions returns those in a memo's parts that were made since the restore at some time, and whether there are any.
func ReadDeletions(parts [][]byte, since time.Time) (ds Deletions, found bool) {
	for _, part := range parts {
		var e Extent
		if json.Unmarshal(part, &e) != nil {
			ds.Unread = true
		} else if !e.Restored.Before(since) {
			ds.Extents = append(ds.Extents, e)
		}
	}
	return ds, ds.Unread || len(ds.Extents) > 0
}

func (e *Extent) add(d *Document) {
	if d.Document != nil && d.Document.Verdict == lanternpost.Verified {
		e.Whole = append(e.Whole, d.id())
	}
}

// within reports that a deletion took all of an extent.
func (e Extent) within(taken Extent) bool {
	for kind, count := range e.Count {
		if count > taken.Count[kind] {
			return false
		}
	}
	for _, span := range e.Sent {
		for i := range format.EntryID(span.Count) {
			if !slices.ContainsFunc(taken.Sent, func(t format.Span) bool { return t.Has(span.First + i) }) {
				return false
			}
		}
	}
	return !slices.ContainsFunc(e.Whole, func(id format.EntryID) bool { return !slices.Contains(taken.Whole, id) })
}

// extent returns the conversation's, as far as some of its documents' records.
func (s *Step) extent(documents []string) Extent {
	e := Extent{Sent: slices.Concat(s.movedSpans(), s.Sent)}
	copy(e.Count[:], s.Count[:])
	for _, key := range documents {
		d, _ := DecodeDocument(s.tx.Get(key)) // one that cannot be read has nothing to lose
		e.add(&d)
	}
	return e
}

// recordDeletion leaves a deletion's memo.
func (s *Step) recordDeletion(a Act, e Extent) {
	e.Restored = s.world.Restored
	e.Sent = e.Sent[:min(len(e.Sent), maxExtentSpans)]
	s.leaveMemo(a, choreDeleted, marshal(e))
}

// writtenSinceRestore reports that an editor has added a reply or a note since.
func (s *Step) writtenSinceRestore() bool {
	for position, r := range s.unfolded() {
		if position >= s.RestoredAt && (r.Kind == lanternpost.FromEditor || r.Kind == lanternpost.Note && r.Author != ownAuthor) {
			return true
		}
	}
	return false
}

// DeleteAgain makes a deletion that a restore has undone, unless the conversation holds more than that took.
func (s *Step) DeleteAgain(ds Deletions) error {
	if err := s.catchUp(); err != nil || s.Stage != Live {
		return err
	}
	if slices.ContainsFunc(ds.Extents, s.extent(s.tx.Keys(DocumentTable)).within) && !s.writtenSinceRestore() {
		s.beginDeleting()
	} else {
		s.keepDespite(ds)
	}
	return nil
}

// A Shredding has the deletions of the document at a position.
type Shredding struct {
	Position int
	Deletions
}

// ShredAgain deletes a document that a restore has brought back, unless it is whole, and was not when it was deleted.
func (s *Step) ShredAgain(sh Shredding) error {
	if err := s.catchUp(); err != nil || s.Stage != Live {
		return err
	}
	d, err := s.document(sh.Position)
	if err != nil || d.Parts == nil {
		return err
	}
	var held Extent
	held.add(&d)
	if slices.ContainsFunc(sh.Extents, held.within) {
		_, err = s.deleteDocument(sh.Position)
	} else {
		s.keepDespite(sh.Deletions)
	}
	return err
}

// keepDespite tells editors of a deletion that is not made again, once for each restore. If nobody knows what it took,
// only [Salvaged] is let in.
func (s *Step) keepDespite(ds Deletions) {
	era := marshal(s.Era)
	if bytes.Equal(bytes.TrimSpace(s.tx.Get(sparedKey)), era) { // level 6 padded it
		return
	}
	s.tx.Put(sparedKey, era)
	s.note(NoteSpared)
	if ds.Unread {
		s.RestrictAgain(Restriction{Editors: []string{Salvaged}})
	}
}
