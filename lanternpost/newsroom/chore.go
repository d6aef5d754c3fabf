package newsroom

// Ending a session and deleting a conversation must not wait for the archive, since they free room
// just when a failing archive has made it short. What they need of it is noted as a chore: a
// record named after the document or the segments, which every node watches for and the session's owner carries out.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"strconv"
	"strings"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/lanternpost/internal/format"
)

const (
	choreTable = "chore"
	// deletePatience is how long an editor's deletion waits for the archive.
	deletePatience = 5 * time.Second
	// passedOnPatience is how long a chore waits for one that it has passed on. It is short, since that may need its permit.
	passedOnPatience = time.Second
)

// A chore is what a document still needs of the archive: one of these, or else a sweep.
type chore string

const (
	// choreMove takes the parts that are in the session's records.
	choreMove chore = "move"
	// choreMemo puts an empty memo under the name.
	choreMemo chore = "memo"
)

// sweep returns the chore that removes all of a name's parts, from the archive and from a session's records, if any.
func sweep(spool wick.SessionID) chore { return chore(spool.String()) }

var (
	errNotOurs = errors.New("another node has the chore")
	errMoving  = errors.New("a part may still be on its way to the archive")
)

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

// A dropping names the next of a document's parts to take out of a session's records.
type dropping struct{ Prefix, After string }

func (s *step) drop(d dropping) (last string, err error) {
	return s.remove(d.Prefix, d.After, partsPerRemoval), nil
}

func (n *Newsroom) dropParts(ctx context.Context, session wick.SessionID, prefix string) error {
	return repeat(func(after string) (string, error) { return callDrop.ask(ctx, n, session, dropping{prefix, after}) })
}

// watchChores keeps the rota up to date, until the newsroom closes.
func (n *Newsroom) watchChores() {
	for {
		err := n.node.Watch(n.ctx, choreTable, func(r intake.Record) {
			n.rota.note(choreID{r.Session, strings.TrimPrefix(r.Key, choreKey(""))}, r.Value != nil)
		})
		if sleep(n.ctx, maxRetry) != nil {
			return
		}
		n.cfg.Log.Warn("could not watch for the archive's chores, and will try again", "err", err)
		n.rota.forget()
	}
}

// doChores returns nil once a document has no chore.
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

func (n *Newsroom) doChore(ctx context.Context, session wick.SessionID, name string, c chore) error {
	if c == choreMove {
		return n.moveSpooled(ctx, session, name)
	}
	if c == choreMemo {
		return n.put(ctx, name, 0, nil)
	}
	spool, err := wick.ParseSessionID(string(c))
	if err == nil && spool != (wick.SessionID{}) {
		if spool != session { // it may be moving parts even now. This takes that chore's place, and so comes after it.
			err = unlessAbsent(callOwe.tell(ctx, n, spool, errand{name, c}))
			defer n.awaitChores(ctx, spool, passedOnPatience) // or a deletion would return before that one is done
		}
		err = cmp.Or(err, n.dropParts(ctx, spool, partPrefix(name)))
	}
	switch {
	case err != nil || !n.HasArchive():
		return err
	case n.isMoving(session):
		return errMoving
	}
	return n.Remove(ctx, name)
}

// awaitChores waits a while for a session's chores to be done, unless the archive is known to fail.
func (n *Newsroom) awaitChores(ctx context.Context, session wick.SessionID, patience time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for left := true; left && !n.health.failing() && !n.health.heldBack.Load(); {
		left = false
		for range n.node.Records(ctx, session, choreKey("")) {
			left = sleep(ctx, askAgain) == nil
			break
		}
	}
}

// moveSpooled moves a document's parts from a session's records to the archive.
func (n *Newsroom) moveSpooled(ctx context.Context, session wick.SessionID, document string) error {
	status, err := n.node.Status(ctx, session)
	if err != nil {
		return err
	}
	prefix := partPrefix(document)
	for part, err := range n.node.Records(ctx, session, prefix) {
		if err != nil {
			return err
		}
		from, err := strconv.ParseInt(strings.TrimPrefix(part.Key, prefix), 16, 64)
		if err != nil {
			return err
		}
		number := partNumber(from, len(part.Value)-format.SealOverhead)
		if status.Revocations > 0 { // until the first, every copy of the spool has the same key for it
			if err := n.checkReplaceable(ctx, document, number, part.Value, bytes.Equal); err != nil {
				return err
			}
		}
		if err := n.put(ctx, document, number, part.Value); err != nil {
			return err
		}
		if err := n.dropParts(ctx, session, part.Key); err != nil {
			return err
		}
	}
	return nil
}
