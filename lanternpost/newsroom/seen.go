package newsroom

import (
	"context"

	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/tipline"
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

const callDeleteSeen order[act[conversation.Deletion]] = "newsroom.delete-seen/1"

func (n *Newsroom) serveActs() {
	callShred.serve(n, func(s *step, a act[int]) error { return s.DeleteDocumentSeen(a.Asker, a.What, a.Seen) })
	change := func(s *step, a act[Change]) error {
		if a.What.Signed != nil {
			return s.ChangeSigned(a.Asker, a.What, a.Seen)
		}
		return s.ChangeSeen(a.Asker, a.What, a.Seen)
	}
	callChange.serve(n, change)
	callDeleteSeen.serve(n, func(s *step, a act[conversation.Deletion]) error { return s.DeleteSeen(a.Asker, a.What, a.Seen) })
}

// sendChange has a conversation's owner make a change.
func (n *Newsroom) sendChange(ctx context.Context, id tipline.ID, c Change) error {
	if c.Signed != nil {
		messages, err := prepare(*c.Signed)
		if err != nil {
			return err
		}
		c.Signed = &messages
	}
	box, err := n.reach(ctx, id, callChange.to(ctx, n, act[Change]{about(ctx, n, id, c), seenIn(ctx)}))
	if err == nil && c.Editors != nil {
		n.confirm(ctx, box, false)
	}
	return err
}

// deletion returns the attempt to delete a conversation for the context's editor.
func (n *Newsroom) deletion(ctx context.Context, id tipline.ID, g Grounds) attempt {
	request := about(ctx, n, id, conversation.Deletion{Grounds: g})
	if seen := seenIn(ctx); !seen.IsZero() {
		return callDeleteSeen.to(ctx, n, act[conversation.Deletion]{request, seen})
	}
	return callDelete.to(ctx, n, request)
}
