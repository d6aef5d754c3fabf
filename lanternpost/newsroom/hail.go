package newsroom

// A return that its source has given up may arrive late, and must not end the session that the source has opened
// since. No clock can tell which of the two came first. So a return takes the place of a session that is open only
// once its own source has saved something that was written after that session was seen in the line.

import (
	"context"
	"errors"

	"example.org/wick"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/ledger"
)

// hailKey has a returning session's hail, until it goes live.
const hailKey = ledger.IDs + "hail"

// A hail asks whether a returning source is still there.
type hail struct {
	Behind wick.SessionID // the session that was last in the line
	End    int64          // where on the chat it ends, or zero once the source has saved it
}

// isThere reports whether a return may take the next place in a line. If not, and there is no error, its
// source has been hailed. The job may then end, since the answer starts another.
func (n *Newsroom) isThere(ctx context.Context, session wick.SessionID, l line) (bool, error) {
	if len(l.sessions) == 0 {
		return true, nil
	}
	last := l.sessions[len(l.sessions)-1]
	h, err := n.headOf(ctx, last)
	switch {
	case err == errAbsent:
		return false, errors.Join(errMoved, n.leave(ctx, l.id, last))
	case err != nil:
		return false, err
	case h.Over && h.holding():
		return true, nil
	}
	return callHail.ask(ctx, n, session, last)
}

// unlessOver returns why a session has no place yet. But it refuses one that is over, for which nobody is waiting.
func (n *Newsroom) unlessOver(ctx context.Context, session wick.SessionID, h *head, why error) error {
	if h.Over {
		return callRefuse.tell(ctx, n, session, rejection{Queued: h.Queued, Busy: true})
	}
	return why
}

// hail reports whether the source has answered a hail since a session was seen in the line, and sends one if it has had none.
func (s *step) hail(behind wick.SessionID) (answered bool, err error) {
	if s.Stage != joining {
		return false, errMoved
	}
	var last hail
	ledger.Get(s.tx, hailKey, &last) // one that cannot be read is sent again
	switch {
	case last == hail{Behind: behind}:
		return true, nil
	case ledger.Over(s.status): // no answer will come
		return false, errMoved
	case last.Behind == behind:
		return false, nil
	}
	end, err := s.tx.Write(s.Chat, format.Encode(format.Heard{Era: uint32(s.n.node.Era())})) // with no marks, it says nothing
	if err != nil {
		s.abort(reasonBusy) // the chat has room, unless its source has broken the rules
		return false, errMoved
	}
	ledger.Put(s.tx, hailKey, hail{behind, end})
	return false, nil
}

// landHail notes that the source has saved its hail, and has the joining go on.
func (s *step) landHail() {
	chat, _ := s.tx.Stream(s.Chat)
	if s.Stage != joining || !s.Return || chat.Saved == 0 {
		return
	}
	var last hail
	ledger.Get(s.tx, hailKey, &last)
	if last.End == 0 || chat.Saved < last.End {
		return
	}
	ledger.Put(s.tx, hailKey, hail{Behind: last.Behind})
	session := s.session
	s.tx.OnSaved(func() {
		s.n.start(job{session: session, stage: joining, hail: last.End}, s.n.settling, func(ctx context.Context) error {
			return s.n.settle(ctx, session)
		})
	})
}
