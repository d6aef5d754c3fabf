package newsroom

// A return is a job of its session's owner. It finds the codename's box, has the session that is there file what it
// has acknowledged and leave, and attaches its own. A crash in between leaves a whole conversation with no session.

import (
	"context"
	"errors"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/tipline"
)

// longestRest is how long a return waits for its conversation to have rested. It is otherwise failed, or a
// flood of them would keep the node asking for ever.
const longestRest = time.Minute

func (n *Newsroom) startReturning(session wick.SessionID) {
	n.start(job{kind: returningJob, id: session}, n.settling, func(ctx context.Context) error {
		if !n.node.Owns(session) {
			return nil // its next owner begins again
		}
		return unlessAbsent(n.admit(ctx, session))
	})
}

// admit answers a return. It may end once it has sent a probe, since the source's answer starts it again.
func (n *Newsroom) admit(ctx context.Context, session wick.SessionID) error {
	now, err := n.node.AsOfNow(ctx)
	if err != nil {
		return err
	}
	stored, err := n.node.Record(now, session, conversation.VisitKey)
	v := conversation.DecodeVisit(stored)
	if v == nil || v.Stage != conversation.Returning {
		return err
	}
	p, h, err := n.follow(now, v.Lookup)
	switch {
	case err != nil:
		return err
	case h == nil:
		return n.turnAway(ctx, session, v)
	case p.Box.Shard() != session.Shard():
		return callTurnAway.tell(ctx, n, session, format.Encode(conversation.Elsewhere(p.Box)))
	}
	if rest := h.Rest(n.now()); rest > 0 && rest+n.now().Sub(v.Opened) < longestRest {
		return errNotNow
	} else if rest > 0 {
		return callRefuse.tell(ctx, n, session, none{})
	}
	if err := n.partBeforeReturn(ctx, h); err != nil {
		return err
	}
	if answered := v.Behind == h.Session && v.Probe == 0; !h.Over && !answered {
		if answered, err := callProbe.ask(ctx, n, session, h.Session); !answered {
			return err
		}
	}
	return n.takeOver(ctx, session, p.Box, yielding{v.Lookup, h.Session})
}

// A yielding names the codename that a return has proved, and the session that it may end.
type yielding struct {
	Lookup tipline.ID
	Behind wick.SessionID
}

func (n *Newsroom) takeOver(ctx context.Context, session, box wick.SessionID, y yielding) error {
	if err := callYield.tell(ctx, n, box, y); err != nil {
		return errors.Join(errNotNow, err)
	}
	// A document that came whole as its session ended has had no receipt, and the return gives it once that is archived.
	n.awaitChore(ctx, box, conversation.ChoreMove, returnPatience)
	err := n.node.Attach(session, box, func(tx *wick.Tx) error {
		s, err := conversation.Resume(tx, n.world(tx, box), y.Lookup)
		if err != nil {
			return err
		}
		s.WithholdRestored()
		return n.finish(tx, box, s)
	})
	if errors.Is(err, intake.ErrNoSession) {
		return nil
	}
	return err
}

// turnAway answers a return for which this cell has no conversation. It names the cell that has, and says that there is
// none only once every cell has.
func (n *Newsroom) turnAway(ctx context.Context, session wick.SessionID, v *conversation.Visit) error {
	found, serial, err := n.findElsewhere(ctx, v.Lookup)
	if err != nil {
		return err
	}
	if found.exists() {
		return callTurnAway.tell(ctx, n, session, format.Encode(conversation.Elsewhere(found.Box)))
	}
	unknown := format.Unknown{Serial: serial}
	if restored := latest(found.Restored, n.restores.Time); !restored.IsZero() {
		unknown.Restored = DayOf(restored)
	}
	unknown.Voided, err = n.isVoidForGood(ctx, v.Known)
	if err == nil && !unknown.Voided {
		unknown.Voided, err = n.voidIfAsked(ctx, session)
	}
	if err != nil {
		return err
	}
	return callTurnAway.tell(ctx, n, session, format.Encode(unknown))
}

// voidIfAsked confirms the voiding that a return has asked for, once no restore could bring back a conversation that was deleted.
func (n *Newsroom) voidIfAsked(ctx context.Context, session wick.SessionID) (void bool, err error) {
	asked, err := n.node.Record(ctx, session, conversation.VoidingKey)
	if err != nil || asked == nil {
		return false, err
	}
	err = n.Archived(ctx)
	return err == nil, err
}

// isVoidForGood reports that a box of this cell has a conversation whose codename is void. Its source would take
// that as certain, so until the archives have it, it gives errUnsure.
func (n *Newsroom) isVoidForGood(ctx context.Context, box wick.SessionID) (bool, error) {
	if box == (wick.SessionID{}) || box.Cell() != n.node.Cell() {
		return false, nil
	}
	h, err := n.savedHead(ctx, box)
	if err != nil || !h.Void {
		return false, err
	}
	unconfirmed, err := n.node.Record(ctx, box, choreKey(conversation.ChoiceName(format.Void)))
	if unconfirmed != nil {
		return false, errUnsure
	}
	return true, err
}

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
