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
func (n *Newsroom) doChores(ctx context.Context, box wick.SessionID, document string) error {
	for {
		noted, err := n.node.Record(ctx, box, choreKey(document))
		if err != nil || noted == nil {
			return err
		}
		if !n.node.Owns(box) {
			return errNotOurs
		}
		if err := n.doChore(ctx, box, document, conversation.Chore(noted)); err != nil {
			return err
		}
		if err := callDone.tell(ctx, n, box, conversation.Errand{Name: document, Chore: conversation.Chore(noted)}); err != nil {
			return err
		}
	}
}

func (n *Newsroom) doChore(ctx context.Context, box wick.SessionID, name string, c conversation.Chore) error {
	if c == conversation.ChoreMove {
		return n.moveSpooled(ctx, box, name)
	}
	if c.Deletes() {
		return n.archive.AddAsTenant(ctx, name, c.Part())
	}
	if part := c.Part(); part != nil {
		return n.archive.AddToMemo(ctx, name, part)
	}
	decision, isMemo := c.Memo()
	if decision != nil && strings.HasSuffix(name, conversation.RepeatSuffix) {
		return n.recordForEveryCell(ctx, *decision)
	}
	if decision != nil {
		if err := n.recordDecision(ctx, box, name, *decision); err != nil {
			return err
		}
	}
	if isMemo {
		return n.archive.Put(ctx, name, 0, nil)
	}
	spool, err := wick.ParseSessionID(string(c))
	if err == nil && spool != (wick.SessionID{}) {
		if spool != box { // it may be moving parts even now. This takes that chore's place, and so comes after it.
			err = unlessAbsent(callOwe.tell(ctx, n, spool, conversation.Errand{Name: name, Chore: c}))
			defer n.awaitChores(ctx, spool, passedOnPatience) // or a deletion would return before that one is done
		}
		err = cmp.Or(err, n.dropParts(ctx, spool, conversation.PartPrefix(name)))
	}
	switch {
	case err != nil || !n.HasArchive():
		return err
	case n.isMoving(box):
		return errMoving
	}
	return n.archive.Remove(ctx, name)
}

// awaitChores waits a while for a box's chores to be done, unless the archive is known to fail.
func (n *Newsroom) awaitChores(ctx context.Context, box wick.SessionID, patience time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for left := true; left && !n.archive.Failing() && !n.archive.HeldBack(); {
		left = false
		for range n.node.Records(ctx, box, choreKey("")) {
			left = sleep(ctx, askAgain) == nil
			break
		}
	}
}

// moveSpooled moves a document's parts from a box's records to the archive.
func (n *Newsroom) moveSpooled(ctx context.Context, box wick.SessionID, document string) error {
	status, err := n.node.Status(ctx, box)
	if err != nil {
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
		if status.Revocations > 0 { // until the first, every copy of the spool has the same key for it
			if err := n.archive.CheckReplaceable(ctx); err != nil {
				return err
			}
		}
		if err := n.archive.Put(ctx, document, number, part.Value); err != nil {
			return err
		}
		if err := n.dropParts(ctx, box, part.Key); err != nil {
			return err
		}
	}
	return nil
}
