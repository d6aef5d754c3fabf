package newsroom

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"
	"strings"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/ledger"
)

const (
	// archiveTimeout gives up on a part, to try again, when the archive hangs.
	archiveTimeout = time.Minute
	// deletePatience is how long the deletion of a conversation waits for the archive.
	deletePatience = 5 * time.Second
)

// ErrArchive means that the archive did not do what it was asked.
var ErrArchive = errors.New("the archive failed")

// ErrDamaged means that a document was not received whole, or has been altered since.
var ErrDamaged = errors.New("the document is incomplete or does not match its hash: ask the source to send it again")

// archive runs fn on the archive, and gives up if that hangs.
func (n *Newsroom) archive(ctx context.Context, fn func(context.Context, Archive) error) error {
	if n.cfg.Archive == nil {
		return errors.New("the document is in an archive, and this node has none: give every node the same one")
	}
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	if err := fn(ctx, n.cfg.Archive); err != nil {
		n.health.errors.Add(1)
		return fmt.Errorf("%w: %w", ErrArchive, err)
	}
	return nil
}

// put stores one part in the archive.
func (n *Newsroom) put(ctx context.Context, document string, number int, sealed []byte) error {
	err := n.archive(ctx, func(ctx context.Context, a Archive) error { return a.Put(ctx, document, number, sealed) })
	n.health.putFailed.Store(err != nil)
	return err
}

func (n *Newsroom) deleteArchived(ctx context.Context, document string) error {
	return n.archive(ctx, func(ctx context.Context, a Archive) error { return a.Delete(ctx, document) })
}

// deleteDocuments removes the parts of every document in a session's log. What the archive does
// not remove promptly is left as a chore. The keys go with the log, so nothing can be read meanwhile.
func (n *Newsroom) deleteDocuments(ctx context.Context, session wick.SessionID) error {
	promptly, cancel := context.WithTimeout(ctx, deletePatience)
	defer cancel()
	for stored, err := range n.node.Records(ctx, session, ledger.Log) {
		var r record
		if err == nil {
			err = json.Unmarshal(stored.Value, &r)
		}
		if err == nil && r.Parts != nil {
			err = n.deleteParts(ctx, promptly, session, r.Parts)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// deleteParts removes one document's parts. It waits for the archive only until promptly ends.
func (n *Newsroom) deleteParts(ctx, promptly context.Context, session wick.SessionID, p *parts) error {
	if p.inSpool() && p.Archived {
		// A chore may be moving parts even now. This one takes its place, and so comes after it.
		if err := n.askChore(ctx, p.Spool, p.Name, choreDelete); err != nil {
			return err
		}
	}
	if p.inSpool() {
		if err := n.repeat(ctx, p.Spool, request{Op: opDrop, Prefix: partPrefix(p.Name)}); err != nil {
			return err
		}
	}
	// The chore above is not enough: a session that has given up its last part is soon forgotten, and takes none.
	if !p.Archived || n.deleteArchived(promptly, p.Name) == nil {
		return nil
	}
	return n.askChore(ctx, session, p.Name, choreDelete)
}

// DeleteDocument removes the document at a position in a conversation's history, with its name, size
// and hash. Its entry stays, marked Deleted. One that is still arriving is declined. When it returns,
// the document's key is gone, and the parts will follow even if this node dies. Deleting twice is harmless.
func (n *Newsroom) DeleteDocument(ctx context.Context, id lanternpost.ID, position int) error {
	_, _, err := n.ask(ctx, id, request{Op: opShred, Position: position})
	return err
}

func (s *step) deleteDocument(position int) error {
	var r record
	if _, err := ledger.Get(s.tx, ledger.Key(position), &r); err != nil {
		return err
	}
	if r.Document == nil {
		return errNoDocument
	}
	if r.Document.Deleted {
		return nil
	}
	s.shred(&r)
	i := slices.IndexFunc(s.Uploads, func(u upload) bool { return u.Position == position })
	if i >= 0 {
		return s.finish(i, &r, lanternpost.Declined)
	}
	ledger.Put(s.tx, ledger.Key(position), r)
	return nil
}

// shred takes out of a document's record all that tells of it, its key included, and leaves a chore
// to remove its parts.
func (s *step) shred(r *record) {
	if p := r.Parts; p.inSpool() || p.Archived {
		s.owe(p.Name, sweepChore(p))
	}
	if s.Last == lanternpost.Upload && strings.HasPrefix(r.Document.Name, string(s.Preview)) {
		s.Preview = nil
	}
	r.Parts = nil
	r.Document = &lanternpost.Document{Verdict: r.Document.Verdict, Cancelled: r.Document.Cancelled, Deleted: true}
	s.dirty = true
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
	hash hash.Hash
	from int64 // where the next part starts
	part []byte
	err  error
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

func (r *reader) load() ([]byte, error) {
	if r.from == r.Document.Size {
		return nil, io.EOF
	}
	sealed, err := r.fetch()
	if err != nil {
		return nil, err
	}
	part, err := r.Parts.Key.Open(partNumber(r.from, len(sealed)-format.SealOverhead), sealed)
	if err != nil {
		return nil, errors.Join(ErrDamaged, err)
	}
	r.hash.Write(part)
	r.from += int64(len(part))
	if r.from == r.Document.Size && lanternpost.Hash(r.hash.Sum(nil)) != r.Document.Hash {
		return nil, ErrDamaged
	}
	return part, nil
}

// fetch returns the next part, as it is stored. The spool comes first, since a part that is on its
// way leaves the spool only after it has reached the archive.
func (r *reader) fetch() (sealed []byte, err error) {
	if r.Parts.inSpool() {
		sealed, err = r.n.node.Record(r.ctx, r.Parts.Spool, partKey(r.Parts.Name, r.from))
	}
	if err != nil || sealed != nil || !r.Parts.Archived {
		return sealed, err
	}
	err = r.n.archive(r.ctx, func(ctx context.Context, a Archive) (err error) {
		sealed, err = a.Get(ctx, r.Parts.Name, partNumber(r.from, r.archivedSize(r.from)))
		return err
	})
	return sealed, err
}
