package editor

import (
	"slices"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
)

// checkSeen refuses to give a conversation to some accounts, if that would show anyone what the change's maker has not
// seen. The program checks this, and not a desk, since it hands out the keys of just the entries that it has now.
func (p *Program) checkSeen(k *keyring, c *conversation, change screens.Change, accounts []string) error {
	widens := filing.Widens(c.audience(k), accounts) || filing.Widens(c.row.Editors, accounts) // nobody may have signed the desk's
	spam := slices.Contains(change.Acts, screens.Act{Do: "spam"})                              // which would be refused only after the restriction
	switch {
	case change.Seen.IsZero() && widens && p.restrictedByColleague(k, c):
		return screens.ErrUnseen
	case !change.Seen.IsZero() && (widens || spam) && change.Seen != c.row.AllSeen():
		return screens.ErrChanged
	}
	return nil
}

// restrictedByColleague reports that another account signed the latest audience. The editor's own changes
// all pass through this program, in turn, so none of them can overtake another.
func (p *Program) restrictedByColleague(k *keyring, c *conversation) bool {
	for _, it := range slices.Backward(c.items) {
		if it.Kind == lanternpost.Audience && it.Verdict.Good() {
			signer, known := k.people[it.Signer]
			return known && signer.Account != p.folder.secrets().Account
		}
	}
	return false
}
