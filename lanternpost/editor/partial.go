package editor

// A history may be known only in part: entries are closed, deleted, lost or in an archive that is down, or came after a
// request for the safe was made. This file keeps an audience from being signed, filed or passed over on the strength of such a part.

import (
	"context"
	"errors"
	"slices"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/readers"
	"example.org/wick/lanternpost/sealing"
)

// audienceAt returns the verified audience entry at a position, if there is one.
func (c *conversation) audienceAt(position int) (copied, bool) {
	if it := &c.items[position]; it.Kind == lanternpost.Audience && it.Verdict == sealing.Verified {
		for _, kept := range c.Copies {
			if kept.Kind == it.Kind && kept.ID == it.ID {
				return kept, true
			}
		}
	}
	return copied{}, false
}

// afterAudience returns the position after the audience entry that stands, or 0 if the history does not show one.
func (c *conversation) afterAudience() int {
	for i := range c.items {
		if kept, found := c.audienceAt(i); found && kept.Serial == c.thread.Audience.Serial {
			return i + 1
		}
	}
	return 0
}

// audienceClosed reports that an audience entry after the standing one has a team's key that this program lacks.
// A later entry does not show what that says, since its writer may not have heard of it. But if the source has gone on
// to write to another team, the entry does not bind that team, which can never open it.
func (c *conversation) audienceClosed(k *keyring) bool {
	followed := false
	for _, it := range slices.Backward(c.items[c.afterAudience():]) {
		followed = followed || it.Verdict == sealing.Verified && it.Kind != lanternpost.Audience
		if it.Kind != lanternpost.Audience || it.Verdict != sealing.NoKey || len(it.Recipients) != 1 || !k.teamKeys[it.Recipients[0]] {
			continue
		}
		ours := func(key sealing.TeamKey) bool {
			return (key.Team == c.thread.Team || key.Team == readers.AllEditors) && key.Key.ID() == it.Recipients[0]
		}
		if !followed || slices.ContainsFunc(k.Personnel.Keys, ours) {
			return true
		}
	}
	return false
}

// audienceArchived reports that an audience entry after the standing one may be among those that the archive has not given.
func (c *conversation) audienceArchived() bool {
	unseen := c.row.Unshown
	for i := range c.items {
		if unshown(c.items[i].Kind) {
			unseen--
		}
	}
	return unseen > 0 && slices.ContainsFunc(c.items[c.afterAudience():], func(it item) bool { return it.Kind == lanternpost.Unavailable })
}

func audienceEntry(id lanternpost.EntryID, body []byte) sealing.Entry {
	return sealing.Entry{ID: sealing.EntryID(id), Kind: sealing.KindAudience, Format: sealing.FormatSealed, Body: body}
}

// retakeAudience judges again a verified audience entry whose serial was too far ahead, since those before it may hold by now.
func (c *conversation) retakeAudience(k *keyring, position int) {
	kept, found := c.audienceAt(position)
	if found && kept.Serial > c.thread.Audience.Serial && c.thread.Open(&k.Trust, audienceEntry(kept.ID, kept.Body)).Applied {
		c.touch(len(c.items))
	}
}

// settleTeam gives the safe's thread its team, if no message or document has: that of the standing audience, or the desk's word,
// which can only narrow the readers from all editors. It returns why the safe can sign no audience, if it cannot.
func settleTeam(thread *sealing.Thread, c requested) (doubt string) {
	if !thread.Fixed {
		teams := append([]uint16{readers.AllEditors, thread.Audience.Team}, c.Teams...)
		teams = slices.Compact(slices.Sorted(slices.Values(teams)))
		thread.Team = slices.Max(teams)
		if len(teams) > 2 {
			doubt = "nothing that opens says which team the source chose"
		}
	}
	if thread.Source == (sealing.Identity{}) && (c.Keyed || thread.Anchor != sealing.Fingerprint{}) {
		doubt = "nothing that opens has the source's key"
	}
	return doubt
}

var errOvertaken = errors.New("the conversation's readers have changed since the safe was asked")

// fileAnswered files the safe's entries for one conversation. A desk cannot tell whether an audience entry holds, and
// restricts as it is told. So one is filed only if it holds here, and if no other has come since the request.
func (p *Program) fileAnswered(ctx context.Context, a answered) error {
	s := screens.Submission{Target: screens.Target{ID: a.ID}, Messages: a.Messages, FromSafe: true}
	if len(a.Messages) > 0 && a.Messages[0].Kind == lanternpost.Audience {
		if err := p.catchUp(ctx, a.ID); err != nil {
			return err
		}
		if err := p.with(a.ID, func(c *conversation) error { return c.bindAnswer(p.keyring.Load(), &s.Messages[0]) }); err != nil {
			return err
		}
	}
	defer p.refresh(ctx, a.ID)
	err := p.submitAll(ctx, s)
	if err == screens.ErrChanged {
		return errOvertaken
	}
	return err
}

// bindAnswer checks the safe's audience entry against this history, and has the desk refuse it if that is behind.
func (c *conversation) bindAnswer(k *keyring, m *filing.Message) error {
	if m.Known == nil || *m.Known > len(c.items) {
		m.Known = new(len(c.items))
	}
	letter := c.unseal(k, audienceEntry(m.Entry, m.Text))
	switch {
	case slices.ContainsFunc(c.items, func(it item) bool { return it.Kind == m.Kind && it.ID == m.Entry }): // a repeat changes nothing
		return nil
	case !k.InDate():
		return errExpired
	case c.audienceArchived():
		return errReadersArchived
	case !c.thread.With(c.thread.State).Take(&k.Trust, letter).Applied:
		return errOvertaken
	}
	return nil
}
