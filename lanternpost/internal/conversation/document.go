package conversation

// A document keeps its record and its ID for as long as the conversation lasts, even once it is deleted. So a
// source can always be told what became of it, whatever has become of the archive.

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/tipline"
)

const (
	// indexSize is that of an ID and a position, in the list of documents.
	indexSize = 8 + 4
	// legacySearched is how many of the last documents are looked through for one that the list lacks.
	legacySearched = 256
	// controlCost is what a frame that files nothing counts for towards twice maxStored.
	controlCost = 64 << 10
	// shreddedFile is more than the documents that a conversation can ever have had, each of which counts for minStored.
	shreddedFile = 1 << 16
)

// ErrNoDocument is filing.ErrNotFound to an editor.
var ErrNoDocument = fmt.Errorf("no document is there: %w", filing.ErrNotFound)

func (s *Step) document(position int) (Document, error) {
	return DecodeDocument(s.tx.Get(DocumentKey(position)))
}

func (s *Step) saveDocument(d *Document) { s.tx.Put(DocumentKey(d.Position), d.Encode()) }

func (s *Step) index(d *Document) {
	s.tx.Put(documentsKey, slices.Concat(s.tx.Get(documentsKey), d.appendIndex(nil)))
}

func (d *Document) appendIndex(b []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, uint64(d.id())), uint32(d.Position))
}

// findDocument passes over a record that is lost.
func (s *Step) findDocument(id format.EntryID) (d Document, found bool) {
	var keys []string
	if id.Legacy() {
		s.Stored += minStored
		keys = s.tx.Keys(DocumentTable)
		keys = keys[max(len(keys)-legacySearched, 0):]
	}
	for index := s.tx.Get(documentsKey); len(index) >= indexSize; index = index[indexSize:] {
		if format.EntryID(binary.BigEndian.Uint64(index)) == id {
			keys = append(keys, DocumentKey(int(binary.BigEndian.Uint32(index[8:]))))
		}
	}
	for _, key := range keys {
		if d, err := DecodeDocument(s.tx.Get(key)); err == nil && d.id() == id {
			return d, true
		}
	}
	return Document{}, false
}

func (d *Document) id() format.EntryID {
	if d.Header.Entry == 0 {
		return format.LegacyID(format.Document, d.Seq, d.Document.Hash[:])
	}
	return d.Header.Entry
}

func (d *Document) fate() format.Fate {
	if d.Document.Paused {
		return format.Fate{Offset: d.Document.Saved}
	}
	return format.Fate{Verdict: format.Verdict(d.Document.Verdict), Deleted: d.Document.Deleted, Cancelled: d.Document.Cancelled}
}

func stateOf(id format.EntryID, fate format.Fate) format.State {
	return format.State{Span: format.Span{First: id, Count: 1}, Fate: fate}
}

// Described returns the document's entry, with its header.
func (d *Document) Described() tipline.Entry {
	e := d.Entry
	d.Header.describe(&e, 0)
	return e
}

// frame returns the document as a history has it.
func (d *Document) frame(at time.Time, fate format.Fate) format.Entry {
	return format.Entry{
		ID: d.id(), Kind: frameKinds[d.Kind], Format: d.Header.Format, Refers: d.Header.Refers, Number: uint32(d.Seq), Time: at,
		File: &format.File{Size: d.Document.Size, Hash: d.Document.Hash, Sealed: d.Document.Sealed, Original: d.Original, Fate: fate},
		Body: append([]byte(d.Document.Name), d.Text...),
	}
}

// chargeControl keeps frames that file nothing from being free to a flooder.
func (s *Step) chargeControl() error {
	if s.Stored > 2*maxStored {
		return format.ErrMalformed
	}
	s.Stored += controlCost
	s.dirty = true
	return nil
}

// cancel deletes a document that has not arrived whole, and tells its source how it stands.
func (s *Step) cancel(id format.EntryID) (err error) {
	d, found := s.findDocument(id)
	if !found || id.Legacy() && s.NoHistory && d.Document.Verdict == tipline.Verified { // or guesses at one could be tested
		s.notify(stateOf(id, format.Fate{Verdict: format.Damaged, Deleted: true, Cancelled: true}))
		return nil
	}
	if d.Parts != nil && d.Document.Verdict != tipline.Verified {
		d.Document.Cancelled = true
		err = s.destroy(&d, d.Document.Saved, tipline.Damaged) // or cancelling would be a way round every quota
	} else if d.Document.Verdict != tipline.Verified && !d.Document.Cancelled { // an editor, or a later sending, has freed it already
		d.Document.Cancelled = true
		s.saveDocument(&d)
	}
	if !s.awaitsReceipt(&d) { // or it would seem to be cancelled in time. Its receipt is the answer.
		s.notify(s.state(&d))
	}
	return err
}

// cancelRemains deletes what there is of the documents that were cut off, by any of the source's devices.
func (s *Step) cancelRemains() {
	for _, key := range s.tx.Keys(DocumentTable) {
		d, err := DecodeDocument(s.tx.Get(key))
		if err == nil && d.partial() {
			d.Document.Cancelled = true
			s.discard(&d, d.Document.Saved, tipline.Damaged)
		}
	}
}

// DeleteDocument removes the document at a position, with its name, size and hash, and tells its source.
// One that is still arriving is declined.
func (s *Step) DeleteDocument(a Asker, position int) error {
	if err := s.Check(a); err != nil {
		return err
	}
	stored := s.tx.Get(DocumentKey(position))
	if stored == nil {
		return ErrNoDocument
	}
	d, err := DecodeDocument(stored)
	if err != nil || d.Parts == nil {
		return err
	}
	err = s.destroy(&d, 0, tipline.Declined)
	s.tellState(&d)
	return err
}

// destroy shreds a document, and gives it a verdict if it has none.
func (s *Step) destroy(d *Document, counted int64, verdict tipline.Verdict) error {
	i := s.uploadAt(d.Position)
	if i < 0 {
		s.discard(d, counted, verdict)
		return nil
	}
	s.shred(d, counted)
	return s.finish(i, d, verdict)
}

// discard is destroy, for a document that is not arriving.
func (s *Step) discard(d *Document, counted int64, verdict tipline.Verdict) {
	s.shred(d, counted)
	d.Document.Verdict = cmp.Or(d.Document.Verdict, verdict)
	s.saveDocument(d)
}

// recountShredded mends a head from an earlier release, which counted an editor's file as one of the source's documents.
func (s *Step) recountShredded() {
	if s.Shredded%shreddedFile == 0 || s.Count[tipline.FromEditor] == 0 {
		return
	}
	miscounted := -s.Shredded / shreddedFile
	for _, key := range s.tx.Keys(DocumentTable) {
		if d, err := DecodeDocument(s.tx.Get(key)); err == nil && d.Kind == tipline.FromEditor && d.Document.Deleted {
			miscounted++
		}
	}
	s.Shredded += min(max(miscounted, 0), s.Shredded%shreddedFile) * (shreddedFile - 1)
}

// shred takes out of a document's record all that tells of it, its key included, and leaves a chore
// to remove its parts. The conversation's total would tell its size, so that keeps only a round figure for
// the bytes that are still to count.
func (s *Step) shred(d *Document, counted int64) {
	s.Stored = max(s.Stored-d.stored(), 0) // a head that was made again may not count it
	s.Stored += (counted/minStored + 1) * minStored
	s.Owe(Errand{d.Parts.Name, Sweep(d.Parts.Spool)})
	if s.Last == d.Kind && strings.HasPrefix(d.Document.Name, string(s.Preview)) {
		s.Preview = nil
	}
	if d.Kind == tipline.FromEditor {
		s.Shredded += shreddedFile
	} else {
		s.Shredded++
	}
	d.Header.Entry = d.id()
	d.Original = tipline.Hash{}
	d.Parts = nil
	d.Text = nil
	d.Document = &tipline.Document{Verdict: d.Document.Verdict, Cancelled: d.Document.Cancelled, Fetched: d.Document.Fetched, Deleted: true}
	s.dirty = true
}
