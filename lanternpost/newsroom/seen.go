package newsroom

import (
	"context"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/conversation"
)

// Seen names all that an editor was shown of a conversation.
type Seen = filing.Seen

type seenKey struct{}

// Saw is [Shown], and also names what the conversation held. A deletion, a mark as spam and a change that admits more
// editors then give [ErrChanged] if anyone has added to it since. A Read of seen.Entries leaves unread just what the source has added.
func Saw(ctx context.Context, seen Seen) context.Context {
	return context.WithValue(Shown(ctx, seen.Version), seenKey{}, seen)
}

func seenIn(ctx context.Context) Seen {
	seen, _ := ctx.Value(seenKey{}).(Seen)
	return seen
}

// An act is an editor's request, with all that its maker saw.
type act[What any] struct {
	asking[What]
	Seen Seen `json:",omitzero"`
}

// While nodes are upgraded, an owner may not know of Seen, and passes over it in callChange. That can only leave too much
// unread. What must be held to Seen, or leave a memo, has these names, which such an owner does not serve.
const (
	callChangeSeen order[act[Change]]                = "newsroom.change-seen/1"
	callDeleteSeen order[act[conversation.Deletion]] = "newsroom.delete-seen/1"
)

// callEarlierShred is what a desk asks that awaits its upgrade.
const callEarlierShred order[act[int]] = "newsroom.shred/2"

func (n *Newsroom) serveActs() {
	shred := func(s *step, a act[int]) error { return s.DeleteDocumentSeen(a.Asker, a.What, a.Seen) }
	callShred.serve(n, shred)
	callEarlierShred.serve(n, shred)
	change := func(s *step, a act[Change]) error {
		if a.What.Signed != nil {
			return s.ChangeSigned(a.Asker, a.What, a.Seen)
		}
		return s.ChangeSeen(a.Asker, a.What, a.Seen)
	}
	restrictMethod.Serve(n.node, n.takeSubmission)
	callChange.serve(n, change)
	callChangeSeen.serve(n, change)
	callDeleteSeen.serve(n, func(s *step, a act[conversation.Deletion]) error { return s.DeleteSeen(a.Asker, a.What, a.Seen) })
}

// sendChange has a conversation's owner make a change.
func (n *Newsroom) sendChange(ctx context.Context, id lanternpost.ID, c Change) error {
	if c.Signed != nil {
		messages, err := prepare(*c.Signed)
		if err != nil {
			return err
		}
		c.Signed = &messages
	}
	seen := seenIn(ctx)
	method := callChange
	if c.Editors != nil || c.NeedsAllSeen(nil) && !seen.IsZero() {
		method = callChangeSeen
	}
	box, err := n.reach(ctx, id, method.to(ctx, n, act[Change]{about(ctx, n, id, c), seen}))
	if err == nil && c.Editors != nil {
		n.awaitMemo(ctx, box)
	}
	return err
}

// deletion returns the attempt to delete a conversation for the context's editor.
func (n *Newsroom) deletion(ctx context.Context, id lanternpost.ID, g Grounds) attempt {
	request := about(ctx, n, id, conversation.Deletion{Grounds: g})
	if seen := seenIn(ctx); !seen.IsZero() {
		return callDeleteSeen.to(ctx, n, act[conversation.Deletion]{request, seen})
	}
	return callDelete.to(ctx, n, request)
}
