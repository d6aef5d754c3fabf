package editor

import (
	"cmp"
	"slices"

	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
)

// checkSeen refuses to give a conversation to some accounts, if that would show anyone what the change's maker has not
// seen. The program checks this, and not a desk, since it hands out the keys of just the entries that it has now.
// With no version, a change may be older than the readers that stand, so it may not replace those.
func (c *conversation) checkSeen(k *keyring, change screens.Change, accounts []string) error {
	widens := filing.Widens(c.namedAccounts(k), accounts) || filing.Widens(c.row.Editors, accounts) // nobody may have signed the desk's
	switch {
	case change.Seen.IsZero() && (widens || c.thread.Audience.Serial > 0 && !slices.Equal(accounts, sorted(c.audience(k)))):
		return screens.ErrUnseen
	case !change.Seen.IsZero() && widens && change.Seen != c.row.AllSeen():
		return screens.ErrChanged
	}
	return nil
}

// namedAccounts returns those of the signed restriction, even if their keys have been replaced, or nil if there is none.
func (c *conversation) namedAccounts(k *keyring) (accounts []string) {
	if !c.thread.Restricted() {
		return nil
	}
	for _, editor := range c.thread.Audience.Named {
		accounts = append(accounts, cmp.Or(k.people[editor.Fingerprint()].Account, editor.Fingerprint().String()))
	}
	return accounts
}
