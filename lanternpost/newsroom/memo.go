package newsroom

// A restore takes the spool back to before whatever was chosen since its backup. The archive is not taken back.
// So what must not be undone leaves a memo there, which a restored cluster heeds before it lets anyone in.
//
// A source's choice leaves an empty one. Its name follows from the conversation's key, and so says nothing of a codename,
// and nothing at all once the conversation is deleted. It outlives that, since a restore brings the conversation back.
// The choice also leaves a decision, for any earlier conversation of its codename: see decision.go.

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/format"
)

// OnRestore sets what heeds the caller's own memos. [Newsroom.Watch] calls it after a restore, until it succeeds.
func (n *Newsroom) OnRestore(heed func(context.Context) error) { n.heedOwn.Store(&heed) }

// MemosWait reports that the cell has been restored, and has yet to heed all memos.
func (n *Newsroom) MemosWait(ctx context.Context) (bool, error) {
	if n.heeded.Load() || !n.HasArchive() {
		return false, nil
	}
	last, err := n.node.Get(ctx, checkedKey)
	if err == nil && last.Value == nil { // the cluster is new, or a salvage has lost that
		last, err = n.node.Get(ctx, archive.MarkedKey)
	}
	if err != nil || last.Value != nil && string(last.Value) != n.noteText() {
		return err == nil, err
	}
	n.heeded.Store(true)
	return false, nil
}

// heedMemos heeds them all, if they wait.
func (n *Newsroom) heedMemos(ctx context.Context) error {
	wait, err := n.MemosWait(ctx)
	if !wait {
		return err
	}
	if heed := n.heedOwn.Load(); heed != nil {
		if err := (*heed)(ctx); err != nil {
			return err
		}
	}
	late, err := n.lateDecisions(ctx)
	for _, decisions := range late {
		err = cmp.Or(n.heedDecisions(ctx, decisions), err)
	}
	if err != nil {
		return err
	}
	names, err := n.archive.Memos(ctx)
	if err != nil || len(names) == 0 {
		return err
	}
	listed := func(name string) (bool, error) { return names[name], nil }
	var chosen []wick.SessionID
	err = n.readTable(ctx, conversation.HeadKey, func(r intake.Record) {
		h, _ := conversation.DecodeHead(r.Value) // one that cannot be read has no key
		if slices.ContainsFunc(conversation.Options, func(o format.Option) bool { return names[h.Key.MemoKey(o).MemoName()] }) {
			chosen = append(chosen, r.Session)
		}
	})
	for _, box := range chosen {
		err = cmp.Or(n.heedChoices(ctx, box, listed), err)
	}
	return err
}

// heedBeforeReturn heeds the memos of a conversation that a source is about to return to, if they may still wait.
// An archive with no mark may be gone for good, and so keeps no source waiting.
func (n *Newsroom) heedBeforeReturn(ctx context.Context, p conversation.Pointer) error {
	wait, err := n.MemosWait(ctx)
	if !wait {
		return err
	}
	err = n.heedChoices(ctx, p.Box, func(name string) (bool, error) {
		_, found, err := n.archive.FindMemo(ctx, name)
		return found, err
	})
	if errors.Is(err, ErrOtherArchive) {
		return nil
	}
	if err != nil {
		return err
	}
	late, err := n.lateDecisions(ctx)
	if err != nil && !errors.Is(err, ErrOtherArchive) {
		return err
	}
	return n.heedDecisions(ctx, late[p.Name])
}

// heedChoices makes again the choices of a conversation's source that have left a memo.
func (n *Newsroom) heedChoices(ctx context.Context, box wick.SessionID, exists func(name string) (bool, error)) error {
	h, err := n.savedHead(ctx, box)
	if err != nil || h.Stage != conversation.Live || h.Key == (conversation.Key{}) {
		return err
	}
	for _, choice := range conversation.Options {
		found, err := exists(h.Key.MemoKey(choice).MemoName())
		if found && !h.HasChosen(choice) {
			err = unlessAbsent(callChoose.tell(ctx, n, box, choice))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
