package conversation

// An editor's file is a reply, whose run has no text. Its body and its parts' key are in a document's record, so that it can be
// deleted as one. Its bytes are in the archive before it is filed, and leave only when its source asks, on a bulk stream.
//
// A download has no record. Its request stays on its stream until all is saved, and the stream says how far it has got.

import (
	"crypto/rand"
	"errors"

	"example.org/wick"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/tipline"
)

// ErrUnreserved refuses a file whose parts were given up before it could be filed.
var ErrUnreserved = errors.New("the file took too long to arrive: send it again")

// NewAttachment returns the record of a file of which nothing has come. Note a [ChoreReserve] for it before any part is put.
func NewAttachment(sealed bool) *Document {
	return &Document{
		Entry: tipline.Entry{Kind: tipline.FromEditor, Document: &tipline.Document{Sealed: sealed}},
		Parts: &Parts{Name: rand.Text(), Key: format.NewDocumentKey(), Archived: true},
	}
}

// Complete says that the archive has all the parts that [Document.Seal] has given.
func (d *Document) Complete(hash tipline.Hash) {
	d.Document.Size = d.Document.Saved
	d.Document.Hash = hash
	d.Document.Verdict = tipline.Verified
	d.Parts.Hashing = nil
}

// Abandon has a name's parts removed, unless they have been filed.
func (s *Step) Abandon(name string) {
	if s.reserved(name) {
		s.Owe(Errand{name, Sweep(wick.SessionID{})})
	}
}

func (s *Step) reserved(name string) bool { return Chore(s.tx.Get(ChoreTable+name)) == ChoreReserve }

// attach moves a reply's body into the record of its file, which is to be filed next.
func (s *Step) attach(r *Run, record []byte) error {
	d, err := DecodeDocument(record)
	switch {
	case err != nil:
		return err
	case !s.reserved(d.Parts.Name):
		return ErrUnreserved
	case s.Stored+d.stored() > maxStored:
		return tipline.ErrFull
	}
	s.tx.Delete(ChoreTable + d.Parts.Name)
	d.Position = s.Entries
	d.Seq = s.Count[r.Kind]
	d.Header = r.Header
	s.keepBody(&d, r.Texts[0])
	r.Texts = [][]byte{nil}
	s.Stored += d.stored()
	s.saveDocument(&d)
	s.index(&d)
	return nil
}

// HasRecord reports that an entry of the log only marks the place of a document's record: see [Describe].
func HasRecord(kind tipline.Kind, text []byte) bool {
	return kind == tipline.Upload || kind == tipline.FromEditor && len(text) == 0
}

func (r *Run) hasRecord() bool { return len(r.Texts) > 0 && HasRecord(r.Kind, r.Texts[0]) }

// request returns what a stream's source asks for, if the stream is a download's.
func (s *Step) request(st wick.StreamStatus) (request format.State, size int, asked bool) {
	if st.Class != wick.Bulk || st.Released > 0 {
		return request, 0, false
	}
	frame, size, _ := format.Decode(s.tx.PeekFirst(st.ID, format.MaxFrame))
	request, asked = frame.(format.State)
	return request, size, asked
}

// A Download is where a stream has got to in a file's bytes.
type Download struct {
	Stream   wick.StreamID
	Written  int64
	Offset   int64
	Room     int64 // for its next bytes
	Document Document
}

// takeDownload has a stream fed once less than a load of it waits to leave, so that the spool holds little more than is in flight.
// In a spool that has no room for a whole load, it is fed once half of its room is free. A source can have no bytes but those of an editor's file.
func (s *Step) takeDownload(st wick.StreamStatus, request format.State, size int) error {
	if st.Received > int64(size) {
		return format.ErrMalformed
	}
	done := st.WriteClosed && st.Saved == st.Written
	wanted := min(maxLoad, max(st.Written-st.Saved, minCut))
	hungry := !st.WriteClosed && int64(st.Room) >= wanted // a fast source makes blocks only for what is written
	if !done && !hungry && !s.dirty {                     // as at most acknowledgements
		return nil
	}
	d, found := s.findDocument(request.Span.First)
	offered := found && d.Kind == tipline.FromEditor && d.Parts != nil
	offset := request.Fate.Offset + st.Written
	switch {
	case s.Stored > 2*maxStored:
		return format.ErrMalformed
	case offered && request.Fate.Offset == d.Document.Size && !d.Document.Fetched: // an earlier session brought it all
		d.Document.Fetched = true
		s.saveDocument(&d)
		fallthrough
	case !offered || s.Void || st.Refused || request.Fate.Offset >= d.Document.Size:
		return errors.Join(s.chargeControl(), s.tx.Reset(st.ID))
	case done:
		d.Document.Fetched = true
		s.saveDocument(&d)
		return s.tx.Release(st.ID, size)
	case hungry:
		s.Download = &Download{st.ID, st.Written, offset, int64(st.Room), d}
	}
	return nil
}

// NextDownload returns what [Effects.Download] would ask for now, or nil.
func (s *Step) NextDownload() *Download {
	s.catchUp() // the rest of the step meets any error again
	return s.Download
}

// Starts returns where the parts begin that have the download's next load.
func (dl *Download) Starts() (starts []int64) {
	first := dl.Offset - dl.Offset%format.PartSize
	for from := first; from < min(first+maxLoad, dl.Offset+dl.Room, dl.Document.Document.Size); from += format.PartSize {
		starts = append(starts, from)
	}
	return starts
}

// Feed writes what there is room for of those parts, unless the stream has changed since. With none, the archive has lost them, and the stream is reset.
func (s *Step) Feed(dl Download, parts []byte) error {
	s.Stored += int64(len(parts)) // or a source could ask and reset for ever, at a packet for each load
	s.dirty = true
	st, open := s.tx.Stream(dl.Stream)
	if !open || st.Reset || st.Refused || st.Written != dl.Written || s.over() {
		return nil
	}
	defer func() { s.status.Streams = s.tx.Status().Streams }()
	if parts == nil {
		return s.tx.Reset(dl.Stream)
	}
	parts = parts[dl.Offset%format.PartSize:]
	parts = parts[:min(len(parts), st.Room)]
	_, err := s.tx.Write(dl.Stream, parts)
	if err == nil && dl.Offset+int64(len(parts)) == dl.Document.Document.Size {
		err = s.tx.CloseWrite(dl.Stream)
	}
	return err
}
