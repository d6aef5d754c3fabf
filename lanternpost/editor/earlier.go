package editor

// What releases before the spool's level 7 have left in a folder or a history, which only an editor's key can put right.

import (
	"context"
	"slices"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/readers"
	"example.org/wick/lanternpost/sealing"
)

// lacksSerials reports items from a folder of version 1, which kept none. No audience entry has the serial zero.
func (c *conversation) lacksSerials() bool {
	return slices.ContainsFunc(c.items, func(it item) bool { return it.Kind == lanternpost.Audience && it.signed() && it.Serial == 0 })
}

// recoverSerials opens such a conversation's history again. It fills in all at once, since an audience
// with a serial would pass for later than every entry that has none.
func (p *Program) recoverSerials(ctx context.Context, id lanternpost.ID) error {
	lacks := false
	err := p.with(id, func(c *conversation) error {
		lacks = c.lacksSerials()
		return nil
	})
	if !lacks {
		return err
	}
	history := requested{ID: id}
	if err := p.sealedHistory(ctx, &history); err != nil {
		return err
	}
	return p.with(id, func(c *conversation) error {
		opened := map[sealing.Shared]sealing.Letter{}
		for _, e := range history.Entries {
			letter := c.unseal(p.keyring.Load(), e)
			opened[letter.Shared] = letter
		}
		c.takeSerials(opened)
		return nil
	})
}

// takeSerials changes nothing unless each signed item is among the letters, or a desk could leave one out to widen its readers.
func (c *conversation) takeSerials(opened map[sealing.Shared]sealing.Letter) {
	if slices.ContainsFunc(c.items, func(it item) bool { return it.signed() && opened[it.Shared].Name != it.Name }) {
		return
	}
	for i := range c.items {
		if it := &c.items[i]; it.signed() {
			letter := opened[it.Shared]
			it.Serial = letter.Serial
			it.Under = letter.Under
			it.Team = letter.Team
		}
	}
	c.touch(0)
}

// sourceMissedAudience reports an audience entry that had no wrap for a source with a key, and that nothing of the source's
// or the safe's has got past. The source then goes by the audience before it, and refuses the editors of any later one.
func (c *conversation) sourceMissedAudience(k *keyring) bool {
	keyed := false
	var missed uint32
	for i, it := range c.items {
		audience, found := c.audienceAt(i)
		bySource := it.Kind.Sealed().FromSource() && it.Format == lanternpost.SealedBody
		keyed = keyed || bySource
		wrap, _ := format.SourceWrap(audience.Body)
		switch {
		case found && keyed && len(wrap) == 0:
			missed = audience.Serial
		case found && k.people[it.Signer].Account == "", bySource && it.Serial >= missed:
			missed = 0
		}
	}
	return missed > 0 && !c.row.Void
}

// sourcesTeam returns the last that the source has written to, if that is not all editors.
func sourcesTeam(items []item, otherwise uint16) uint16 {
	for _, it := range slices.Backward(items) {
		if it.Kind == lanternpost.FromSource && it.Verdict == sealing.Verified && it.Team != readers.AllEditors {
			return it.Team
		}
	}
	return otherwise
}
