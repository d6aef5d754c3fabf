package newsroom

import (
	"context"
	"slices"

	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/keystore"
	"example.org/wick/lanternpost/sealing"
	"example.org/wick/lanternpost/tipline"
)

// Members returns the teams of each account that has ever been enrolled, for [Filing.OpenTo]. An account whose key
// is removed has none. The result is shared.
func (n *Newsroom) Members(ctx context.Context) (map[string][]uint16, error) {
	return n.keys.Members(ctx)
}

// closedTo returns the teams that the context's editor is not known to be in.
func (n *Newsroom) closedTo(ctx context.Context) conversation.Closed {
	editor := editorOf(ctx)
	if editor == "" {
		return nil
	}
	members, _ := n.Members(ctx) // a node that cannot read its cell closes every team
	return conversation.AllBut(members[editor])
}

// HandOver restricts a conversation that nobody can read to an heir, even one outside its team. It gives no keys.
// It gives [ErrChanged] unless the conversation still has the version in which it was found so.
func (n *Newsroom) HandOver(ctx context.Context, id tipline.ID, found Version, heir string) error {
	request := about(As(ctx, heir), n, id, none{})
	request.Shown = found
	box, err := n.reach(ctx, id, callHandOver.to(ctx, n, request))
	if err == nil {
		n.confirm(ctx, box, false)
	}
	return err
}

// checkAssignee refuses an assignee outside the conversation's team. The owner checks the restriction.
func (n *Newsroom) checkAssignee(ctx context.Context, id tipline.ID, assignee *string) error {
	if assignee == nil || *assignee == "" || !n.Sealed() {
		return nil
	}
	members, err := n.Members(ctx)
	if err != nil {
		return err
	}
	_, h, err := n.headFor(ctx, id)
	if err != nil {
		return err
	}
	if team := (Summary{Teams: h.Teams}); !team.OpenTo(*assignee, members[*assignee]) {
		return ErrShutOut
	}
	return nil
}

// checkDocument refuses a team's document to an editor who has the conversation from before that team did.
// Once the team has no member, the document goes with the conversation to whom the safe hands that over.
func (n *Newsroom) checkDocument(ctx context.Context, v *View, position int, d *conversation.Document) error {
	editor := editorOf(ctx)
	team, kept := v.head.KeptTo(d)
	if !kept || editor == "" {
		return nil
	}
	members, err := n.Members(ctx)
	if err != nil || slices.Contains(members[editor], team) {
		return err
	}
	if team > n.keys.Teams().Last || (keyList{n.keys}).Staffed(team) {
		return ErrNotFound
	}
	if v.head.Restricted() {
		return nil
	}
	left, err := conversation.LeftItsTeam(position, func(key string) ([]byte, error) { return n.node.Record(ctx, v.Box, key) })
	if err == nil && !left {
		return ErrNotFound
	}
	return err
}

// A keyList is the cell's latest, as [conversation.Keys].
type keyList struct{ store *keystore.Store }

func (k keyList) Identities(accounts []string) (identities [][64]byte) {
	teams := k.store.Teams()
	if teams.List == nil {
		return nil
	}
	for _, identity := range keysOf(&sealing.Trust{List: teams.List, Personnel: teams.Personnel}, accounts) {
		identities = append(identities, identity)
	}
	return identities
}

func (k keyList) Staffed(team uint16) bool {
	list := k.store.Teams().List
	return list != nil && slices.ContainsFunc(list.Editors, func(e sealing.Listed) bool { return slices.Contains(e.Teams, team) })
}
