package editor

import (
	"encoding/hex"
	"slices"

	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/sealing"
)

// A seenKey is the key that a form of the page of keys showed: an editor's, or a team's, which changes with its members.
// A script has none, and gives nil.
type seenKey string

// noTeam is what the form for a new team has seen.
const noTeam seenKey = "none"

var errKeysChanged = conflict("Nothing was done, because that has changed since your page was shown. Look at it again.")

func keyOfTeam(team sealing.Team) seenKey { return seenKey(hex.EncodeToString(team.Key[:])) }

func (seen *seenKey) checkEditor(r *revision, name string) error {
	editor, listed := called(screens.PlainName(name), r.present())
	if seen != nil && *seen != "" && listed && string(*seen) != editor.Identity.Fingerprint().String() {
		return errKeysChanged
	}
	return nil
}

// checkTeam lets a form that names no key only take members out. A repeat changes nothing, and so needs no fresh page.
func (seen *seenKey) checkTeam(r *revision, name string, members []sealing.Person) error {
	if seen == nil {
		return nil
	}
	now := noTeam
	var had []string
	if i := r.teamCalled(name); i >= 0 {
		now = keyOfTeam(r.list.Teams[i])
		had = accountsOf(r.members(r.list.Teams[i].Number))
	}
	newcomer := func(e sealing.Person) bool { return !slices.Contains(had, e.Account) }
	widens := now != noTeam && slices.ContainsFunc(members, newcomer)
	switch {
	case *seen == now, slices.Equal(had, accountsOf(members)), *seen == "" && !widens:
		return nil
	case *seen == noTeam:
		return conflict("There is a team of that name already. Choose another name, or set that team's members.")
	}
	return errKeysChanged
}
