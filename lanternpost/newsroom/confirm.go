package newsroom

// An editor's deletion or restriction holds at once, and is confirmed only once the archive has its memo.

import (
	"context"
	"sync/atomic"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost/internal/conversation"
)

// memoPatience is how long an editor waits for that.
const memoPatience = 10 * time.Second

// asEditor is the frame of an editor's request, within a step.
func (n *Newsroom) asEditor(s *step, request func() error) error {
	if n.cfg.Watched && n.replaying.Load() {
		return errNotNow
	}
	defer s.RecordRestriction(s.Restriction())
	return request()
}

type unrecordedKey struct{}

// Recording returns a context for deletions and restrictions. The function reports whether any of them has returned
// before the archive had its memo, so that a restore could still undo it. The newsroom goes on trying.
func Recording(ctx context.Context) (_ context.Context, unrecorded func() bool) {
	flag := new(atomic.Bool)
	return context.WithValue(ctx, unrecordedKey{}, flag), flag.Load
}

// awaitMemo waits a while for a box's memos, unless the archive is known not to take them.
func (n *Newsroom) awaitMemo(ctx context.Context, box wick.SessionID) {
	ctx, cancel := context.WithTimeout(ctx, memoPatience)
	defer cancel()
	for n.HasArchive() {
		owed, err := n.owedMemo(ctx, box)
		if owed == "" && err == nil {
			return
		}
		heldBack := owed.Deletes() && box.Cell() == n.node.Cell() && n.archive.HeldBack()
		if heldBack || n.archive.Failing() || sleep(ctx, askAgain) != nil {
			if flag, wanted := ctx.Value(unrecordedKey{}).(*atomic.Bool); wanted {
				flag.Store(true)
			}
			return
		}
	}
}

// owedMemo returns one of a box's chores that is a memo's, if it has any.
func (n *Newsroom) owedMemo(ctx context.Context, box wick.SessionID) (conversation.Chore, error) {
	for r, err := range n.node.Records(ctx, box, choreKey("")) {
		if _, isMemo := conversation.Chore(r.Value).Memo(); isMemo || err != nil {
			return conversation.Chore(r.Value), err
		}
	}
	return "", nil
}
