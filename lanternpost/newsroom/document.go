package newsroom

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"
	"time"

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
	// archiveTimeout gives up on a part, to try again, when the archive hangs.
	archiveTimeout = time.Minute
)

// ErrDamaged means that a document was not received whole, or has been altered since.
var ErrDamaged = errors.New("the document is incomplete or does not match its hash: ask the source to send it again")

// A record is an entry as the log holds it.
type record struct {
	lanternpost.Entry
	Parts *parts `json:",omitempty"`
}

// parts says where a document's bytes are.
type parts struct {
	Name string // random
	Key  format.DocumentKey
	// Spool is the session whose records hold them, or zero if the archive does.
	// They stay with that session even when the conversation moves on.
	Spool wick.SessionID `json:",omitzero"`
	// Hashing is SHA-256's state after the parts so far.
	Hashing []byte `json:",omitempty"`
}

func (p *parts) inSpool() bool    { return p.Spool != wick.SessionID{} }
func (p *parts) prefix() string   { return "part/" + p.Name + "/" }
func (p *parts) key(n int) string { return fmt.Sprintf("%s%04x", p.prefix(), n) }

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
		&parts{Name: newID(), Key: format.NewDocumentKey()},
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

// move takes one part of each of a session's uploads out of its stream. The
// part is released, and so leaves the spool, only after the archive has it.
func (n *Newsroom) move(ctx context.Context, session *wick.Session) error {
	type load struct {
		upload
		record
		part []byte
	}
	var loads []load
	err := session.Update(ctx, func(tx *wick.Tx) error {
		var h head
		_, err := ledger.Get(tx, ledger.Head, &h)
		for _, u := range h.Uploads {
			if arrived := tx.Peek(u.Stream); len(arrived) >= u.next() {
				l := load{upload: u, part: bytes.Clone(arrived[:u.next()])}
				err = errors.Join(err, ledger.Entry(tx, u.Position, &l.record))
				loads = append(loads, l)
			}
		}
		return err
	})
	for _, l := range loads {
		if err == nil {
			err = n.movePart(ctx, session, l.upload, &l.record, l.part)
		}
	}
	if errors.Is(err, wick.ErrClosed) {
		return nil // the session's new owner carries on
	}
	return err
}

func (n *Newsroom) movePart(ctx context.Context, session *wick.Session, u upload, r *record, part []byte) (err error) {
	hash := sha256.New()
	if r.Parts.Hashing != nil {
		if err := hash.(encoding.BinaryUnmarshaler).UnmarshalBinary(r.Parts.Hashing); err != nil {
			return err
		}
	}
	hash.Write(part)
	if r.Parts.Hashing, err = hash.(encoding.BinaryMarshaler).MarshalBinary(); err != nil {
		return err
	}
	number := format.Parts(r.Document.Saved)
	sealed := r.Parts.Key.Seal(number, part)
	if !r.Parts.inSpool() {
		if err := n.archive(ctx, func(ctx context.Context, a Archive) error { return a.Put(ctx, r.Parts.Name, number, sealed) }); err != nil {
			return err
		}
	}
	var deleted bool
	err = session.Update(ctx, func(tx *wick.Tx) error {
		return n.step(tx, func(s *step) error {
			deleted = s.Stage == deleting
			i := slices.Index(s.Uploads, u)
			if i < 0 || len(tx.Peek(u.Stream)) < len(part) || ledger.Over(s.status) {
				return nil
			}
			if r.Parts.inSpool() {
				tx.Put(r.Parts.key(number), sealed)
			}
			if err := tx.Release(u.Stream, len(part)); err != nil {
				return err
			}
			r.Document.Saved += int64(len(part))
			s.Uploads[i].Left -= int64(len(part))
			switch s.dirty = true; {
			case s.Uploads[i].Left > 0:
				ledger.Put(tx, ledger.Key(r.Position), r)
				return nil
			case lanternpost.Hash(hash.Sum(nil)) == r.Document.Hash:
				return s.finish(i, r, lanternpost.Verified)
			default:
				return s.finish(i, r, lanternpost.Damaged)
			}
		})
	})
	if deleted && !r.Parts.inSpool() { // the part may have landed after the others were removed
		return n.archive(ctx, func(ctx context.Context, a Archive) error { return a.Delete(ctx, r.Parts.Name) })
	}
	return err
}

func (n *Newsroom) archive(ctx context.Context, fn func(context.Context, Archive) error) error {
	if n.cfg.Archive == nil {
		return errors.New("the document is in an archive, and this node has none: give every node the same one")
	}
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	if err := fn(ctx, n.cfg.Archive); err != nil {
		return fmt.Errorf("the archive: %w", err)
	}
	return nil
}

// deleteDocuments removes the parts of every document in a session's log.
func (n *Newsroom) deleteDocuments(ctx context.Context, session wick.SessionID) error {
	for stored, err := range n.node.Records(ctx, session, ledger.Log) {
		var r record
		if err == nil {
			err = json.Unmarshal(stored.Value, &r)
		}
		switch {
		case err != nil || r.Parts == nil:
		case r.Parts.inSpool():
			err = n.repeat(ctx, r.Parts.Spool, request{Op: opDrop, Prefix: r.Parts.prefix()})
		default:
			err = n.archive(ctx, func(ctx context.Context, a Archive) error { return a.Delete(ctx, r.Parts.Name) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Document returns the verified document at a position in a conversation's
// history, and a reader of it that holds one part at a time. The reader checks
// the hash again, and gives [ErrDamaged] rather than the last part if it is
// wrong, so whoever has read it all has the right bytes.
func (n *Newsroom) Document(ctx context.Context, id lanternpost.ID, position int) (lanternpost.Document, io.Reader, error) {
	var r record
	v, err := n.Look(ctx, id)
	if err != nil {
		return lanternpost.Document{}, nil, err
	}
	b, err := n.node.Record(ctx, v.Session, ledger.Key(position))
	if err == nil && b != nil {
		err = json.Unmarshal(b, &r)
	}
	switch {
	case err != nil:
		return lanternpost.Document{}, nil, err
	case r.Parts == nil:
		return lanternpost.Document{}, nil, ErrNotFound
	case r.Document.Verdict != lanternpost.Verified:
		return *r.Document, nil, ErrDamaged
	}
	return *r.Document, &reader{ctx: ctx, n: n, record: r, hash: sha256.New()}, nil
}

type reader struct {
	ctx context.Context
	n   *Newsroom
	record
	hash   hash.Hash
	number int
	part   []byte
	err    error
}

func (r *reader) Read(p []byte) (int, error) {
	if len(r.part) == 0 && r.err == nil {
		r.part, r.err = r.load()
	}
	if r.err != nil {
		return 0, r.err
	}
	n := copy(p, r.part)
	r.part = r.part[n:]
	return n, nil
}

func (r *reader) load() (part []byte, err error) {
	count := format.Parts(r.Document.Size)
	if r.number == count {
		return nil, io.EOF
	}
	var sealed []byte
	if r.Parts.inSpool() {
		sealed, err = r.n.node.Record(r.ctx, r.Parts.Spool, r.Parts.key(r.number))
	} else {
		err = r.n.archive(r.ctx, func(ctx context.Context, a Archive) (err error) {
			sealed, err = a.Get(ctx, r.Parts.Name, r.number)
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	if part, err = r.Parts.Key.Open(r.number, sealed); err != nil {
		return nil, errors.Join(ErrDamaged, err)
	}
	r.hash.Write(part)
	if r.number++; r.number == count && lanternpost.Hash(r.hash.Sum(nil)) != r.Document.Hash {
		return nil, ErrDamaged
	}
	return part, nil
}
