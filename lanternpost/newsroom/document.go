package newsroom

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/ledger"
)

// archiveTimeout gives up on a part, to try again, when the archive hangs.
const archiveTimeout = time.Minute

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

// archive runs fn on the archive, and gives up if that hangs.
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
		if err == nil && r.Parts != nil {
			err = n.deleteParts(ctx, r.Parts)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (n *Newsroom) deleteParts(ctx context.Context, p *parts) error {
	if p.inSpool() {
		return n.repeat(ctx, p.Spool, request{Op: opDrop, Prefix: p.prefix()})
	}
	return n.archive(ctx, func(ctx context.Context, a Archive) error { return a.Delete(ctx, p.Name) })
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
