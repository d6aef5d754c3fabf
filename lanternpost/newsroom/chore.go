package newsroom

// Every node watches for chores, and a box's owner carries out its own.

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"strings"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/format"
)

const (
	// deletePatience is how long an editor's deletion waits for the archive.
	deletePatience = 5 * time.Second
	// passedOnPatience is how long a chore waits for one that it has passed on. It is short, since that may need its permit.
	passedOnPatience = time.Second
)

var (
	errNotOurs = errors.New("another node has the chore")
	errMoving  = errors.New("a part may still be on its way to the archive")
)

func choreKey(document string) string { return conversation.ChoreTable + document }

// A dropping names the next of a document's parts to take out of a box's records.
type dropping struct{ Prefix, After string }

func (n *Newsroom) dropParts(ctx context.Context, box wick.SessionID, prefix string) error {
	return repeat(ctx, func(after string) (string, error) { return callDrop.ask(ctx, n, box, dropping{prefix, after}) })
}

// watchChores keeps the rota up to date, until the newsroom closes.
func (n *Newsroom) watchChores() {
	for {
		err := n.node.Watch(n.ctx, tableOf(conversation.ChoreTable), func(r intake.Record) {
			n.rota.note(choreID{r.Session, strings.TrimPrefix(r.Key, choreKey(""))}, conversation.Chore(r.Value))
		})
		if sleep(n.ctx, maxRetry) != nil {
			return
		}
		n.cfg.Log.Warn("could not watch for the archive's chores, and will try again", "err", err)
		n.rota.forget()
	}
}

// doChores returns nil once a name has no chore. seen is one that was saved before some time.
func (n *Newsroom) doChores(ctx context.Context, id choreID, seen sighting) error {
	for {
		noted, err := n.node.Record(ctx, id.box, choreKey(id.name))
		if err != nil || noted == nil {
			return err
		}
		if !n.node.Owns(id.box) {
			return errNotOurs
		}
		if conversation.Chore(noted) != seen.chore {
			seen = sighting{conversation.Chore(noted), time.Now()}
		}
		if err := n.doChore(ctx, id.box, id.name, seen); err != nil {
			return err
		}
		if err := callDone.tell(ctx, n, id.box, conversation.Errand{Name: id.name, Chore: seen.chore}); err != nil {
			return err
		}
		seen = sighting{}
	}
}

func (n *Newsroom) doChore(ctx context.Context, box wick.SessionID, name string, seen sighting) error {
	c := seen.chore
	switch c {
	case conversation.ChoreMove:
		return n.moveSpooled(ctx, box, name)
	case conversation.ChoreReserve:
		if time.Since(seen.at) < reservedFor {
			return errReserved
		}
		return callAbandon.tell(ctx, n, box, name)
	case conversation.ChoreConfirm:
		return n.archive.Archived(ctx, time.Now()) // the same chore may have been noted again
	}
	spool, err := wick.ParseSessionID(string(c))
	if err == nil && spool != (wick.SessionID{}) {
		if spool != box { // it may be moving parts even now. This takes that chore's place, and so comes after it.
			err = unlessAbsent(callOwe.tell(ctx, n, spool, conversation.Errand{Name: name, Chore: c}))
			defer n.awaitChores(ctx, passedOnPatience, spool) // or a deletion would return before that one is done
		}
		err = cmp.Or(err, n.dropParts(ctx, spool, conversation.PartPrefix(name)))
	}
	switch {
	case err != nil:
		return err
	case n.isMoving(box):
		return errMoving
	}
	return n.archive.RemoveDropped(ctx, name, seen.at)
}

// awaitChores waits a while for some boxes' chores to be done, unless the archive is known to fail.
func (n *Newsroom) awaitChores(ctx context.Context, patience time.Duration, boxes ...wick.SessionID) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, box := range boxes {
		n.outwait(ctx, box, func(c conversation.Chore) bool { return c != conversation.ChoreReserve })
	}
}

// moveSpooled moves a document's parts from a box's records to the archive.
func (n *Newsroom) moveSpooled(ctx context.Context, box wick.SessionID, document string) error {
	// For the parts' keys: a cluster that replaces this one must not draw others.
	if err := n.archive.Archived(ctx, time.Now()); err != nil {
		return err
	}
	prefix := conversation.PartPrefix(document)
	for part, err := range n.node.Records(ctx, box, prefix) {
		if err != nil {
			return err
		}
		from, err := strconv.ParseInt(strings.TrimPrefix(part.Key, prefix), 16, 64)
		if err != nil {
			return err
		}
		number := conversation.PartNumber(from, len(part.Value)-format.SealOverhead)
		if err := n.archive.Put(ctx, document, number, part.Value); err != nil {
			return err
		}
		if err := n.dropParts(ctx, box, part.Key); err != nil {
			return err
		}
	}
	return n.archive.Archived(ctx, time.Now()) // for the verdict, which comes with the last part
}

// awaitChore waits a while until a box has no chore of one kind, unless the archive is known to fail.
func (n *Newsroom) awaitChore(ctx context.Context, box wick.SessionID, kind conversation.Chore, patience time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	n.outwait(ctx, box, func(c conversation.Chore) bool { return c == kind })
}

func (n *Newsroom) outwait(ctx context.Context, box wick.SessionID, awaited func(conversation.Chore) bool) {
	for left := true; left && !n.archive.Failing(); {
		left = false
		for r, err := range n.node.Records(ctx, box, choreKey("")) {
			if err != nil || awaited(conversation.Chore(r.Value)) {
				left = sleep(ctx, askAgain) == nil
				break
			}
		}
	}
}
