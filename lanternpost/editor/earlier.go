package editor

// What releases before the spool's level 7 have left in a folder or a history, which only an editor's key can put right.

import (
	"context"
	"slices"
	"strings"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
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

// A miss is an audience entry that had no wrap for a source with a key. The source then goes by the audience before it,
// and believes only the safe and the editors of that one.
type miss struct {
	serial uint32 // of the last such entry; zero if there is none
	// believed are the accounts that are known to be among those editors. It is nil after an entry of the safe's, whose serial is beyond their reach.
	believed []string
}

// missedAudience returns the miss that no later entry has got past.
func (c *conversation) missedAudience(k *keyring) (m miss) {
	keyed := false
	heard := accountsOf(present(k.List, k.Personnel))
	for i, it := range c.items {
		audience, found := c.audienceAt(i)
		bySource := it.Kind.Sealed().FromSource() && it.Format == lanternpost.SealedBody
		keyed = keyed || bySource
		wrap, _ := format.SourceWrap(audience.Body)
		signer := k.people[it.Signer].Account
		switch unheard := keyed && len(wrap) == 0; {
		case bySource && it.Serial >= m.serial:
			m = miss{}
		case it.Kind != lanternpost.Audience:
		case !found:
			heard = nil
		case unheard && signer == "":
			m = miss{serial: audience.Serial}
		case unheard && m.serial == 0:
			m = miss{audience.Serial, sorted(append(heard, signer))}
		case unheard:
			m.serial = audience.Serial
		case m.serial == 0 || signer == "" || slices.Contains(m.believed, signer):
			m = miss{}
			heard = k.accountsIn(sealing.ParseAudience(it.Text))
		}
	}
	if c.row.Void {
		return miss{}
	}
	return m
}

// accountsIn returns those that an audience names, or every editor's if it names nobody.
func (k *keyring) accountsIn(named []sealing.Identity) (accounts []string) {
	if len(named) == 0 {
		return accountsOf(present(k.List, k.Personnel))
	}
	for _, editor := range named {
		accounts = append(accounts, k.people[editor.Fingerprint()].Account)
	}
	return accounts
}

func (c *conversation) sourceMissedAudience(k *keyring) bool { return c.missedAudience(k).serial > 0 }

// adviceOnMiss says who can get a source past a miss, or is empty if there is none.
func (c *conversation) adviceOnMiss(k *keyring) string {
	m := c.missedAudience(k)
	if m.serial == 0 {
		return ""
	}
	advice := "ask the safe, with --hand-over, and then set the readers again."
	able := slices.DeleteFunc(c.readers(k), func(account string) bool { return !slices.Contains(m.believed, account) })
	if len(able) > 0 {
		advice = "have " + strings.Join(screens.NamesOf(able), " or ") + " set who may read it again. Otherwise " + advice
	}
	return "An earlier release changed this conversation's readers in a way that its source could not see. Before you write, " + advice
}

// readers returns the accounts that both the audience and the desk admit.
func (c *conversation) readers(k *keyring) []string {
	return accountsOf(slices.DeleteFunc(present(k.List, k.Personnel), func(e sealing.Person) bool { return !c.hasReader(k, e) }))
}

// repeatMissedAudience signs again a standing audience that the source missed, once the source's key is at hand. It does so only for one that
// this very key signed. A desk can take the wrap off any entry, and could otherwise have a shut-out editor's audience signed.
func (p *Program) repeatMissedAudience(ctx context.Context, id lanternpost.ID) error {
	var change screens.Change
	err := p.with(id, func(c *conversation) error {
		k := p.keyring.Load()
		end := c.afterAudience()
		own := end > 0 && c.items[end-1].Signer == p.me.Identity().Fingerprint()
		if !own || !c.sourceUntold() || !slices.Contains(c.missedAudience(k).believed, c.account) || p.checkReaders(k, c) != nil {
			return nil
		}
		named := k.accountsIn(c.thread.Audience.Named)
		editors := slices.DeleteFunc(c.readers(k), func(account string) bool { return !slices.Contains(named, account) })
		if len(c.thread.Audience.Named) == 0 && !c.row.Restricted() {
			editors = []string{}
		} else if !slices.Contains(editors, c.account) {
			return nil
		}
		change = screens.Change{Target: screens.Target{ID: id, Seen: c.row.AllSeen()}}
		change.Editors = &editors
		return nil
	})
	if err != nil || change.Editors == nil {
		return err
	}
	if err := p.restrict(ctx, change); err != nil && !screens.Untold(err) {
		return err
	}
	return p.catchUp(ctx, id)
}

var errTeamDropped = conflict("The source chose a team, but the safe has since signed this conversation over to all editors. " +
	"Restrict it to members of that team, and lift that only once the safe has put the team back: ask it with --hand-over.")

// teamDropped reports that the desk keeps a conversation to a team, while the last audience has its source seal to all editors.
func (c *conversation) teamDropped() bool {
	chosen := len(c.row.Teams) > 0 && !slices.Contains(c.row.Teams, readers.AllEditors)
	return chosen && c.thread.Fixed && c.thread.Team == readers.AllEditors && c.thread.Audience.Serial > 0 && !c.row.Void
}

// sourcesTeam returns the last that the source has written to, if that is not all editors. With no such entry it takes the
// desk's word, which can only narrow the readers from all editors.
func sourcesTeam(items []item, signed uint16, desks []uint16) uint16 {
	for _, it := range slices.Backward(items) {
		if it.Kind == lanternpost.FromSource && it.Verdict == sealing.Verified && it.Team != readers.AllEditors {
			return it.Team
		}
	}
	if signed == readers.AllEditors && len(desks) == 1 {
		return desks[0]
	}
	return signed
}
