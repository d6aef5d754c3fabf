package newsroom

// A blank conversation may be what is left of a beginning that its source gave up, before it began again in
// another cell. Whatever an editor did to it would be confirmed, and miss the one that has the tips. A return would find
// no history, and take the codename from that one. So it is shown, changed or returned to only once the other cells
// have said that they have none, or its source has shown that it is still there.

import (
	"context"
	"slices"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/fanout"
	"example.org/wick/lanternpost/internal/format"
)

// hailPatience is how long a source has to show that it is there: several round trips.
const hailPatience = 20 * time.Second

// maxInsisting is the most jobs that wait at once for a cell which counts as silent.
const maxInsisting = maxSettling / 8

// reachToChange is reach, for an attempt that must not meet a blank twin.
func (n *Newsroom) reachToChange(ctx context.Context, id lanternpost.ID, try attempt) (wick.SessionID, error) {
	return n.reach(ctx, id, func(session wick.SessionID) error {
		if err := n.dispelDoubt(ctx, Ref{id, session}, hailPatience); err != nil {
			return err
		}
		return try(session)
	})
}

// dispelDoubt returns nil if a session is no blank twin, errMoved if it had a twin, and otherwise the cells that did not say.
// It waits so long for those, or for the source. A job does not wait, since it is tried again.
func (n *Newsroom) dispelDoubt(ctx context.Context, r Ref, wait time.Duration) error {
	if !n.cells.Several() || n.isUndoubted(r) {
		return nil
	}
	others := slices.DeleteFunc(n.cells.All(), func(cell wick.Cell) bool { return cell == r.Session.Cell() })
	giveUp := time.Now().Add(wait)
	var silent fanout.Silence
	patience := fanout.Patience // so that an editor does not wait long for the hail to go
	if wait == 0 {
		patience = claimPatience // a slow cell that is taken for silent has no second chance
	}
	for ; ; patience = claimPatience {
		hail := len(silent) > 0
		doubted, err := callDoubt.ask(ctx, n, r.Session, hail)
		switch {
		case err != nil && ctx.Err() != nil && hail:
			return silent
		case err != nil:
			return err
		case doubted == nil:
			n.noteUndoubted(r.Session)
			return nil
		}
		var claims []*claim
		claims, silent = n.gatherClaims(ctx, others, r.ID, patience, hail && wait == 0)
		for _, twin := range claims {
			if twin != nil {
				n.yieldWeaker(ctx, r.ID, doubted, twin) // if that fails, the next attempt finds them again
				return errMoved
			}
		}
		if len(silent) == 0 {
			return nil
		}
		if hail && time.Now().After(giveUp) || sleep(ctx, locateAgain) != nil {
			return silent
		}
	}
}

// gatherClaims asks some cells for their claims. If it is to insist, it asks even those that count as silent, since a cell that is
// too slow for a probe may still answer. Only a few do so at once, or a dead cell would have them take every job's place.
func (n *Newsroom) gatherClaims(ctx context.Context, cells []wick.Cell, id lanternpost.ID, patience time.Duration, insist bool) ([]*claim, fanout.Silence) {
	way := n.cells
	if insist {
		defer n.insisting.Add(-1)
		place := n.insisting.Add(1)
		if place <= maxInsisting {
			way = way.Insisting()
		}
	}
	return fanout.Gather(ctx, way, cells, claimMethod, id, patience)
}

// doubtLine is dispelDoubt, for a return that is about to take a place in a line.
func (n *Newsroom) doubtLine(ctx context.Context, l line) error {
	if n.isOnlyCell() {
		return nil
	}
	for _, session := range l.sessions {
		h, err := n.headOf(ctx, session)
		if err == nil && h.ID == l.id && n.holdBack(h) != nil {
			return errUnsure
		}
		if err == nil && h.ID == l.id && h.filing() && h.blank() {
			err = n.dispelDoubt(ctx, Ref{l.id, session}, 0)
		}
		if unlessAbsent(err) != nil {
			return err
		}
	}
	return nil
}

// doubt returns the session's claim if it is blank, and its source has not answered a hail. It hails if it is asked to:
// a source that has not given its beginning up saves a welcome, as it would anything else.
func (s *step) doubt(hail bool) (*claim, error) {
	if s.Stage == joining {
		return nil, errMoved
	}
	chat, _ := s.tx.Stream(s.Chat)
	if s.Stage != live || !s.blank() || chat.Saved > 0 {
		return nil, nil
	}
	if hail && chat.Written == 0 {
		s.tx.Write(s.Chat, format.Encode(format.Welcome{Known: true})) // if it cannot be written, the doubt stays
	}
	return claimOf(s.session, &s.head), nil
}

// isUndoubted reports that this node knows, without asking, that there is no doubt of a session.
func (n *Newsroom) isUndoubted(r Ref) bool {
	if card := n.catalogue.Card(r.ID); card != nil && card.Session == r.Session && card.Entries > 0 {
		return true
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.undoubted[r.Session]
}

func (n *Newsroom) noteUndoubted(session wick.SessionID) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.undoubted) >= maxRemembered {
		clear(n.undoubted)
	}
	n.undoubted[session] = true
}
