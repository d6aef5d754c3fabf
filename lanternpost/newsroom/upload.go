package newsroom

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding"
	"errors"
	"slices"

	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/ledger"
)

const (
	// maxStored bounds one conversation's documents, each counted as at least
	// minStored, so that neither large nor empty ones are free to a flooder.
	maxStored = 16 << 30
	minStored = 1 << 20
)

// An upload is a document that is arriving.
type upload struct {
	Stream   wick.StreamID
	Position int
	Left     int64 // bytes not yet moved
}

// next returns the size of the upload's next part.
func (u upload) next() int { return int(min(u.Left, format.PartSize)) }

// takeUploads reads offers, and wakes the mover if a whole part has arrived.
func (s *step) takeUploads() error {
	// A source may abandon an upload. Once that is noted, the stream needs nothing more.
	err := s.dropUploads(func(u upload) bool {
		st, ok := s.tx.Stream(u.Stream)
		return !ok || st.Reset
	})
	open := 0
	for _, st := range s.status.Streams {
		switch {
		case err != nil || st.ID == s.Chat || st.Reset || ledger.Over(s.status):
		case st.WriteClosed: // it has its receipt
			if n := len(s.tx.Peek(st.ID)); n > 0 {
				err = s.tx.Release(st.ID, n)
			}
		case st.Class != wick.Bulk || open == format.MaxUploads:
			err = format.ErrMalformed
		default:
			open++
			err = s.takeUpload(st)
		}
	}
	return err
}

func (s *step) findUpload(stream wick.StreamID) int {
	return slices.IndexFunc(s.Uploads, func(u upload) bool { return u.Stream == stream })
}

func (s *step) takeUpload(st wick.StreamStatus) error {
	if s.findUpload(st.ID) < 0 {
		if err := s.takeOffer(st); err != nil {
			return err
		}
	}
	i := s.findUpload(st.ID)
	if i < 0 {
		return nil
	}
	u := s.Uploads[i]
	if st, _ = s.tx.Stream(st.ID); st.Received-st.Released >= int64(u.next()) {
		session := s.tx.Session()
		s.n.start(job{mover: session}, s.n.moving, func(ctx context.Context) error { return s.n.move(ctx, session) })
	} else if st.EOF {
		var r record
		if err := ledger.Entry(s.tx, u.Position, &r); err != nil {
			return err
		}
		return s.finish(i, &r, lanternpost.Damaged)
	}
	return nil
}

func (s *step) takeOffer(st wick.StreamStatus) error {
	frame, n, err := format.Decode(s.tx.Peek(st.ID))
	if frame == nil && err == nil && !st.EOF {
		return nil
	}
	o, ok := frame.(format.Offer)
	if !ok {
		return format.ErrMalformed
	}
	if err := s.tx.Release(st.ID, n); err != nil {
		return err
	}
	if s.Spam || s.Stored+max(o.Size, minStored) > maxStored {
		return s.receipt(st.ID, lanternpost.Declined)
	}
	s.Stored += max(o.Size, minStored)
	r := record{
		lanternpost.Entry{Kind: lanternpost.Upload, Seq: int(o.Seq), Document: &lanternpost.Document{Name: o.Name, Size: o.Size, Hash: o.Hash}},
		&parts{Name: rand.Text(), Key: format.NewDocumentKey()},
	}
	if s.n.cfg.Archive == nil {
		r.Parts.Spool = s.tx.Session().ID()
	}
	s.append(&r)
	s.Uploads = append(s.Uploads, upload{st.ID, r.Position, o.Size})
	return nil
}

func (s *step) receipt(stream wick.StreamID, verdict lanternpost.Verdict) error {
	if st, ok := s.tx.Stream(stream); !ok || st.Reset || s.status.State != wick.Open {
		return nil
	}
	if _, err := s.tx.Write(stream, format.Encode(format.Receipt{Verdict: verdict})); err != nil {
		return format.ErrMalformed // only a source that keeps its window shut has no room for four bytes
	}
	return s.tx.CloseWrite(stream)
}

// finish gives the ith upload, whose record is r, its verdict.
func (s *step) finish(i int, r *record, verdict lanternpost.Verdict) error {
	stream := s.Uploads[i].Stream
	s.Uploads, s.dirty = slices.Delete(s.Uploads, i, i+1), true
	r.Document.Verdict, r.Parts.Hashing = verdict, nil
	ledger.Put(s.tx, ledger.Key(r.Position), r)
	s.report(r.Entry)
	err := s.receipt(stream, verdict)
	s.status.Streams = s.tx.Status().Streams
	return err
}

// dropUploads gives up on the documents that are lost.
func (s *step) dropUploads(lost func(upload) bool) error {
	for i := slices.IndexFunc(s.Uploads, lost); i >= 0; i = slices.IndexFunc(s.Uploads, lost) {
		var r record
		if err := ledger.Entry(s.tx, s.Uploads[i].Position, &r); err != nil {
			return err
		}
		if err := s.finish(i, &r, lanternpost.Damaged); err != nil {
			return err
		}
	}
	return nil
}

// A load is an upload's next part, on its way out of the stream.
type load struct {
	upload
	record
	part   []byte
	number int
	sealed []byte
	sum    lanternpost.Hash // of the document up to the part's end
}

// move takes one part of each of a session's uploads out of its stream.
func (n *Newsroom) move(ctx context.Context, session *wick.Session) error {
	var loads []*load
	err := session.Update(ctx, func(tx *wick.Tx) error {
		var h head
		_, err := ledger.Get(tx, ledger.Head, &h)
		for _, u := range h.Uploads {
			if arrived := tx.Peek(u.Stream); len(arrived) >= u.next() {
				l := &load{upload: u, part: bytes.Clone(arrived[:u.next()])}
				err = errors.Join(err, ledger.Entry(tx, u.Position, &l.record))
				loads = append(loads, l)
			}
		}
		return err
	})
	for _, l := range loads {
		if err == nil {
			err = n.movePart(ctx, session, l)
		}
	}
	if errors.Is(err, wick.ErrClosed) {
		return nil // the session's new owner carries on
	}
	return err
}

// movePart releases a part, which so leaves the spool, only after the archive has it.
func (n *Newsroom) movePart(ctx context.Context, session *wick.Session, l *load) error {
	if err := l.seal(); err != nil {
		return err
	}
	if !l.Parts.inSpool() {
		put := func(ctx context.Context, a Archive) error { return a.Put(ctx, l.Parts.Name, l.number, l.sealed) }
		if err := n.archive(ctx, put); err != nil {
			return err
		}
	}
	var gone bool
	err := session.Update(ctx, func(tx *wick.Tx) error {
		return n.step(tx, func(s *step) error {
			gone = s.Stage == deleting || s.Stage == absent
			return s.release(l)
		})
	})
	if err == nil && gone { // the part may have landed after the others were removed
		return n.deleteParts(ctx, l.Parts)
	}
	return err
}

// seal hashes and encrypts the part.
func (l *load) seal() (err error) {
	hash := sha256.New()
	if l.Parts.Hashing != nil {
		if err := hash.(encoding.BinaryUnmarshaler).UnmarshalBinary(l.Parts.Hashing); err != nil {
			return err
		}
	}
	hash.Write(l.part)
	l.number, l.sum = format.Parts(l.Document.Saved), lanternpost.Hash(hash.Sum(nil))
	l.sealed = l.Parts.Key.Seal(l.number, l.part)
	l.Parts.Hashing, err = hash.(encoding.BinaryMarshaler).MarshalBinary()
	return err
}

// release takes a part off its stream, and after the last gives the verdict. It
// does nothing if the upload has been given up since the part was read.
func (s *step) release(l *load) error {
	i := slices.Index(s.Uploads, l.upload)
	if i < 0 || len(s.tx.Peek(l.Stream)) < len(l.part) || ledger.Over(s.status) {
		return nil
	}
	if l.Parts.inSpool() {
		s.tx.Put(l.Parts.key(l.number), l.sealed)
	}
	if err := s.tx.Release(l.Stream, len(l.part)); err != nil {
		return err
	}
	l.Document.Saved += int64(len(l.part))
	s.Uploads[i].Left -= int64(len(l.part))
	s.dirty = true
	switch {
	case s.Uploads[i].Left > 0:
		ledger.Put(s.tx, ledger.Key(l.upload.Position), l.record)
		return nil
	case l.sum == l.Document.Hash:
		return s.finish(i, &l.record, lanternpost.Verified)
	default:
		return s.finish(i, &l.record, lanternpost.Damaged)
	}
}
