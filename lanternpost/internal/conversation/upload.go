package conversation

// A document's bytes go through the cluster's log once. With an archive they wait in their stream,
// where Wick has saved them, until the mover has put them in the archive. With none, the
// step that receives them turns them into records, and so Wick never saves them as the stream's.

import (
	"bytes"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/tipline"
)

const (
	// maxStored bounds one conversation's documents, each counted as at least
	// minStored, so that neither large nor empty ones are free to a flooder.
	maxStored = format.MaxSealed
	minStored = 1 << 20
	// resumeSlack is what the frames of a long upload's many sessions may have been counted for.
	resumeSlack = 1 << 30
	// maxDocuments is somewhat more than fit, so that those which are declined are filed too. Their index must fit a record.
	maxDocuments = maxStored/minStored + 1024

	// maxOthers allows for one download, for some whose resets are still on their way, and for every upload.
	maxOthers = 2 * format.MaxUploads
	// requestSize is that of a download's request at its longest. An offer is longer.
	requestSize = 22

	// minSpooled is the least that is worth a record, unless it ends the document. Wick
	// delivers a busy upload in larger pieces than this.
	minSpooled = 64 << 10
	// maxSpooled is what one step turns into records. The next step goes on from there.
	maxSpooled = 2 << 20
	// A document keeps its conversation from expiring while it arrives. Editors are told of each touch, so they are few.
	touchEvery = time.Hour
)

// takeUploads reads offers, and sends on their way the bytes that have arrived.
func (s *Step) takeUploads() error {
	if s.over() {
		return nil // closeUploads takes it from here
	}
	open := 0
	others := 0 // downloads, and streams that have yet to show which they are
	for _, st := range s.status.Streams {
		var err error
		request, size, asked := s.request(st)
		switch {
		case st.ID == s.Chat:
		case st.Reset:
			err = s.abandon(st)
		case asked && others < maxOthers:
			others++
			err = s.takeDownload(st, request, size)
		case st.Class == wick.Bulk && st.Received < requestSize && !st.EOF && others < maxOthers:
			others++
		case st.WriteClosed: // it has its receipt
			err = s.tx.Release(st.ID, int(held(s.tx, st.ID)))
		case st.Class != wick.Bulk || open == format.MaxUploads:
			err = format.ErrMalformed
		default:
			open++
			err = s.takeUpload(st)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// abandon gives up a stream that its source has reset. A document that had no verdict is cancelled,
// and nothing of it is kept.
func (s *Step) abandon(st wick.StreamStatus) error {
	if i := s.findUpload(st.ID); i >= 0 {
		d, err := s.document(s.Uploads[i].Position)
		if err != nil {
			return err
		}
		d.Document.Cancelled = true
		s.shred(&d, s.Uploads[i].Size-s.Uploads[i].Left+held(s.tx, st.ID)) // or cancelling would be a way round every quota
		if err := s.finish(i, &d, tipline.Damaged); err != nil {
			return err
		}
	}
	if st.WriteClosed && st.Received == st.Released {
		return nil
	}
	return s.tx.Reset(st.ID)
}

func (s *Step) findUpload(stream wick.StreamID) int {
	return slices.IndexFunc(s.Uploads, func(u Upload) bool { return u.Stream == stream })
}

func (s *Step) uploadAt(position int) int {
	return slices.IndexFunc(s.Uploads, func(u Upload) bool { return u.Position == position })
}

func (s *Step) takeUpload(st wick.StreamStatus) error {
	if s.findUpload(st.ID) < 0 {
		if err := s.takeOffer(st); err != nil {
			return err
		}
	}
	i := s.findUpload(st.ID)
	if i < 0 {
		return nil
	}
	if err := s.renewKey(&s.Uploads[i]); err != nil {
		return err
	}
	u := s.Uploads[i]
	held := held(s.tx, st.ID)
	switch {
	case st.EOF && held < u.Left:
		return s.giveUp(i)
	case !u.Archived && held >= min(u.Left, minSpooled):
		return s.spool(i)
	}
	_, loadable := s.nextLoad(u)
	s.Move = s.Move || loadable
	return nil
}

func (s *Step) takeOffer(st wick.StreamStatus) error {
	frame, n, err := format.Decode(s.tx.PeekFirst(st.ID, format.MaxFrame))
	if frame == nil && err == nil && !st.EOF {
		return nil
	}
	e, ok := frame.(format.Entry)
	if !ok || e.Kind != format.Document || e.ID.Legacy() {
		return format.ErrMalformed
	}
	d, found := s.findDocument(e.ID)
	if found && s.awaitsReceipt(&d) {
		return nil // the offer stays on its stream until then
	}
	if err := s.tx.Release(st.ID, n); err != nil {
		return err
	}
	switch {
	case found && !d.Document.Paused:
		return errors.Join(s.chargeControl(), s.receipt(st.ID, s.state(&d)))
	case found:
		return s.takeUp(st.ID, &d, e, maxStored+resumeSlack)
	case s.Count[tipline.Upload] >= maxDocuments:
		return s.receipt(st.ID, stateOf(e.ID, format.Fate{Verdict: format.Declined}))
	}
	d = s.fileDocument(e)
	return s.takeUp(st.ID, &d, e, maxStored)
}

// fileDocument adds a document of which nothing has come. Even one that is to be declined is filed, so that every device is told.
func (s *Step) fileDocument(e format.Entry) Document {
	f := e.File
	d := Document{
		Entry: tipline.Entry{
			Kind: tipline.Upload, Seq: int(e.Number),
			Document: &tipline.Document{Size: f.Size, Hash: f.Hash, Sealed: f.Sealed, Paused: true},
		},
		Header: Header{e.ID, e.Refers, e.Format}, Original: f.Original,
		Parts: &Parts{Name: rand.Text(), Key: format.NewDocumentKey(), Archived: true, Revocations: s.status.Revocations},
	}
	s.Stored += d.stored()
	s.noteSealed(e)
	s.keepBody(&d, e.Body)
	d.Position = s.file(Run{Kind: tipline.Upload, Seq: d.Seq, Texts: [][]byte{nil}, Header: Header{Format: e.Format}})[0].Position
	s.preview(e.Format, []byte(d.Document.Name))
	s.index(&d)
	return d
}

func (s *Step) keepBody(d *Document, body []byte) {
	switch d.Header.Format {
	case format.Plain:
		d.Document.Name = string(body)
	case format.Sealed:
		d.Text = s.maskWrap(d.Kind, d.Seq, body)
	default:
		d.Text = bytes.Clone(body)
	}
}

// takeUp has a paused document go on from a stream, unless the conversation would then store more than a limit.
func (s *Step) takeUp(stream wick.StreamID, d *Document, offer format.Entry, limit int64) error {
	f := offer.File
	doc := d.Document
	s.reckon(d, func() { doc.Paused = false })
	d.Parts.Era = s.Era
	s.Uploads = append(s.Uploads, Upload{
		Stream: stream, Position: d.Position, Size: doc.Size, Left: doc.Size - doc.Saved,
		Archived: d.Parts.Archived, Cuts: len(d.Parts.Cuts), Revocations: d.Parts.Revocations,
	})
	i := len(s.Uploads) - 1
	earlier, superseded := s.partialSending(d.Header.Refers)
	if superseded {
		limit += earlier.Document.Saved
	}
	switch {
	case s.Spam || s.Stored > limit:
		return s.finish(i, d, tipline.Declined)
	case f.Size != doc.Size || f.Hash != doc.Hash || f.Fate.Offset != doc.Saved:
		return s.finish(i, d, tipline.Damaged)
	}
	s.saveDocument(d)
	if superseded {
		s.discard(&earlier, 0, tipline.Damaged)
	}
	return nil
}

// partialSending finds the beginning of a document that has been sent again as another entry. Nobody can ever read it.
func (s *Step) partialSending(id format.EntryID) (d Document, found bool) {
	if id == 0 || id.Legacy() {
		return d, false
	}
	d, found = s.findDocument(id)
	return d, found && d.partial()
}

// renewKey gives the rest of an upload a new key after a revocation, since whoever stole the spool has the old one.
func (s *Step) renewKey(u *Upload) error {
	if u.Revocations >= s.status.Revocations {
		return nil
	}
	d, err := s.document(u.Position)
	if err != nil {
		return err
	}
	d.Parts.Earlier = append(d.Parts.Earlier, EarlierKey{d.Document.Saved, d.Parts.Key})
	d.Parts.Key = format.NewDocumentKey()
	s.saveDocument(&d)
	u.Revocations = s.status.Revocations
	s.dirty = true
	return nil
}

// spool turns the bytes that the ith upload has on its stream into records, as far as one step may.
func (s *Step) spool(i int) error {
	u := s.Uploads[i]
	d, err := s.document(u.Position)
	if err != nil {
		return err
	}
	arrived := s.tx.PeekFirst(u.Stream, int(min(u.Left, maxSpooled-s.spooled)))
	used := 0
	for used < len(arrived) {
		size := min(len(arrived)-used, format.PartSize)
		if u.Archived && size < d.ArchivedSize(d.Document.Saved) {
			break // it has a whole part's room in the next step
		} else if u.Archived {
			size = d.ArchivedSize(d.Document.Saved)
		}
		part, err := d.Seal(arrived[used : used+size])
		if err != nil {
			return err
		}
		s.tx.Put(PartKey(d.Parts.Name, part.From), part.Bytes)
		d.Parts.Spool = s.world.Box
		used += size
	}
	s.spooled += int64(used)
	if u.Archived && used > 0 {
		s.Owe(Errand{d.Parts.Name, ChoreMove})
	}
	return s.release(i, &d, used)
}

// release takes n bytes, which d now counts as saved, off the ith upload's stream. After the last
// it gives the verdict.
func (s *Step) release(i int, d *Document, n int) error {
	u := &s.Uploads[i]
	if err := s.tx.Release(u.Stream, n); err != nil {
		return err
	}
	u.Left -= int64(n)
	u.Cuts = len(d.Parts.Cuts)
	s.dirty = true
	if u.Left == 0 || s.world.Now().Sub(s.Active) > touchEvery {
		s.touch(s.stamp())
	}
	if u.Left == 0 {
		return s.finish(i, d, d.verdict())
	}
	s.saveDocument(d)
	return nil
}

func (s *Step) receipt(stream wick.StreamID, state format.State) error {
	if st, ok := s.tx.Stream(stream); !ok || st.Reset || st.Refused || s.status.State != wick.Open {
		return nil
	}
	// Wick has room for so short an answer even when the spool is full.
	if _, err := s.tx.Write(stream, format.Encode(state)); err != nil {
		return err
	}
	return s.tx.CloseWrite(stream)
}

// finish gives the ith upload, whose record is d, its verdict.
func (s *Step) finish(i int, d *Document, verdict tipline.Verdict) error {
	stream := s.Uploads[i].Stream
	s.Uploads = slices.Delete(s.Uploads, i, i+1)
	s.dirty = true
	s.FiledDocument = s.FiledDocument || verdict == tipline.Verified
	if d.Parts != nil {
		d.Parts.Hashing = nil
		s.reckon(d, func() { d.Document.Verdict = verdict })
	} else {
		d.Document.Verdict = verdict
	}
	s.saveDocument(d)
	s.Received = append(s.Received, d.Described())
	err := s.receipt(stream, s.state(d))
	s.status.Streams = s.tx.Status().Streams
	return err
}

// giveUp finishes the ith upload, which can never be whole.
func (s *Step) giveUp(i int) error {
	d, err := s.document(s.Uploads[i].Position)
	if err != nil {
		return err
	}
	s.Stored += held(s.tx, s.Uploads[i].Stream) / minStored * minStored // what came and was not saved counts, in a round figure
	return s.finish(i, &d, tipline.Damaged)
}

// closeUploads finishes or pauses every document of a session that is over, in as many steps as that
// takes. The streams go with the session, and the archive may be down for days. So what they
// hold becomes records, for the archive to take when it can (chore.go).
func (s *Step) closeUploads() error {
	if err := s.takeLastOffers(); err != nil {
		return err
	}
	for _, u := range slices.Clone(s.Uploads) {
		var err error
		switch i := s.findUpload(u.Stream); {
		case s.Stage == Live && held(s.tx, u.Stream) >= u.Left:
			err = s.spool(i)
		case s.Stage == Live && !s.Apart:
			err = s.pause(i)
		default:
			err = s.giveUp(i)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// takeLastOffers reads the offers that came too late for takeUploads.
func (s *Step) takeLastOffers() error {
	for _, st := range s.tx.Status().Streams {
		unread := st.Class == wick.Bulk && st.Released == 0 && st.Received > 0 && !st.Reset
		if !unread || s.Stage != Live || len(s.Uploads) == format.MaxUploads {
			continue
		}
		if err := s.takeOffer(st); err != nil && !errors.Is(err, format.ErrMalformed) {
			return err
		}
	}
	return nil
}
