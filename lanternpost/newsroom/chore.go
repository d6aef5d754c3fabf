package newsroom

// Ending a session and deleting a conversation must not wait for the archive, since they free room
// just when a failing archive has made it short. What they leave undone is noted as a chore: a
// record named after the document, which every node watches for and the session's owner carries out.

import (
	"context"
	"encoding/hex"
	"errors"
	"strconv"
	"strings"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/lanternpost/internal/format"
)

const choreTable = "chore"

// A chore is what a document still needs of the archive.
type chore string

const (
	choreMove   chore = "move"   // take the parts that are in the session's records
	choreDelete chore = "delete" // remove all its parts
	// Followed by a session's ID, these remove its parts from that session's records, or from those and the archive.
	choreDrop  chore = "drop "
	choreSweep chore = "sweep "
)

// sweepChore returns the chore that removes a document's parts, wherever they are.
func sweepChore(p *parts) chore {
	spool := chore(hex.EncodeToString(p.Spool[:]))
	switch {
	case !p.inSpool():
		return choreDelete
	case p.Archived:
		return choreSweep + spool
	}
	return choreDrop + spool
}

var errNotOurs = errors.New("another node has the chore")

func choreKey(document string) string { return choreTable + "/" + document }

// An errand is a chore, and the document or other name in the archive that it is for.
type errand struct {
	Name  string
	Chore chore
}

// owe notes a chore, in place of any other for that name. Like a document's parts, it outlives the session's head.
func (s *step) owe(e errand) error {
	s.tx.Put(choreKey(e.Name), []byte(e.Chore))
	return nil
}

// discharge removes a chore that is done, unless more has been asked meanwhile.
func (s *step) discharge(done errand) error {
	moreParts := done.Chore == choreMove && len(s.tx.KeysAfter(partPrefix(done.Name), "", 1)) > 0
	if chore(s.tx.Get(choreKey(done.Name))) == done.Chore && !moreParts {
		s.tx.Delete(choreKey(done.Name))
	}
	return nil
}

func (n *Newsroom) askChore(ctx context.Context, session wick.SessionID, document string, c chore) error {
	return unlessAbsent(callOwe.tell(ctx, n, session, errand{document, c}))
}

// A dropping names the next of a document's parts to take out of a session's records.
type dropping struct{ Prefix, After string }

func (s *step) drop(d dropping) (last string, err error) {
	return s.remove(d.Prefix, d.After, partsPerRemoval), nil
}

func (n *Newsroom) dropParts(ctx context.Context, session wick.SessionID, prefix string) error {
	return repeat(func(after string) (string, error) { return callDrop.ask(ctx, n, session, dropping{prefix, after}) })
}

// watchChores starts a job for every chore, until the newsroom closes.
func (n *Newsroom) watchChores() {
	for {
		err := n.node.Watch(n.ctx, choreTable, func(r intake.Record) {
			if r.Value == nil {
				return
			}
			session := r.Session
			document := strings.TrimPrefix(r.Key, choreKey(""))
			n.start(job{session: session, document: document}, n.moving, func(ctx context.Context) error {
				return n.doChores(ctx, session, document)
			})
		})
		if sleep(n.ctx, maxRetry) != nil {
			return
		}
		n.cfg.Log.Warn("could not watch for the archive's chores, and will try again", "err", err)
	}
}

// doChores returns nil once a document has no chore. A node that does not own the session keeps
// looking, in case the owner dies.
func (n *Newsroom) doChores(ctx context.Context, session wick.SessionID, document string) error {
	for {
		noted, err := n.node.Record(ctx, session, choreKey(document))
		if err != nil || noted == nil {
			return err
		}
		if !n.node.Owns(session) {
			return errNotOurs
		}
		if err := n.doChore(ctx, session, document, chore(noted)); err != nil {
			return err
		}
		if err := callDone.tell(ctx, n, session, errand{document, chore(noted)}); err != nil {
			return err
		}
	}
}

func (n *Newsroom) doChore(ctx context.Context, session wick.SessionID, document string, c chore) error {
	switch c {
	case choreMove:
		return n.moveSpooled(ctx, session, document)
	case choreDelete:
		return n.Remove(ctx, document)
	}
	_, digits, _ := strings.Cut(string(c), " ")
	id, err := hex.DecodeString(digits)
	if err != nil || len(id) != len(wick.SessionID{}) {
		return errors.New("this node does not know the chore: run one version on all nodes")
	}
	spool := wick.SessionID(id)
	archived := strings.HasPrefix(string(c), string(choreSweep))
	if archived && spool != session { // as in deleteParts
		if err := n.askChore(ctx, spool, document, choreDelete); err != nil {
			return err
		}
	}
	err = n.dropParts(ctx, spool, partPrefix(document))
	if err != nil || !archived {
		return err
	}
	return n.Remove(ctx, document)
}

// moveSpooled moves a document's parts from a session's records to the archive.
func (n *Newsroom) moveSpooled(ctx context.Context, session wick.SessionID, document string) error {
	prefix := partPrefix(document)
	for part, err := range n.node.Records(ctx, session, prefix) {
		if err != nil {
			return err
		}
		from, err := strconv.ParseInt(strings.TrimPrefix(part.Key, prefix), 16, 64)
		if err != nil {
			return err
		}
		if err := n.put(ctx, document, partNumber(from, len(part.Value)-format.SealOverhead), part.Value); err != nil {
			return err
		}
		if err := n.dropParts(ctx, session, part.Key); err != nil {
			return err
		}
	}
	return nil
}
