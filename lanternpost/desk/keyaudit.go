package desk

// What the audit log says of keys. The desk works that out from the keys themselves, and takes no program's word for it.

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"example.org/wick/internal/network/directory"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/readers"
	"example.org/wick/lanternpost/sealing"
)

// maxKeyDetail keeps a line short, even if it is about every editor.
const maxKeyDetail = 2000

type keyList struct {
	list      *sealing.List
	personnel *sealing.Personnel
}

// keyListOf returns a store's latest. One that is missing or unsound is empty.
func keyListOf(store filing.KeyStore) keyList {
	empty := keyList{new(sealing.List), new(sealing.Personnel)}
	signed, err := directory.ParseCharter(store.List)
	if err != nil || len(store.Personnel) == 0 {
		return empty
	}
	list, err := sealing.ParseList(signed.Card)
	if err != nil {
		return empty
	}
	personnel, err := sealing.ParsePersonnel(store.Personnel[0], list)
	if err != nil {
		return empty
	}
	return keyList{list, personnel}
}

// beyond names the editors who have a key in a team, which the other list does not have there.
func (k keyList) beyond(other keyList, team uint16) (names []string) {
	for _, editor := range k.personnel.Editors {
		if f := editor.Identity.Fingerprint(); k.list.Member(f, team) && !other.list.Member(f, team) {
			names = append(names, editor.Name)
		}
	}
	return names
}

// describeList says whose keys have joined and left the newsroom, and each team.
func describeList(was, next keyList) string {
	var parts []string
	say := func(k, other keyList, ofNewsroom, ofTeam string) {
		for _, team := range k.list.Teams {
			verb := ofNewsroom
			if team.Number != readers.AllEditors {
				verb = ofTeam + " " + team.Name
			}
			if names := k.beyond(other, team.Number); len(names) > 0 {
				parts = append(parts, verb+": "+strings.Join(names, ", "))
			}
		}
	}
	say(next, was, "enrolled", "joined")
	say(was, next, "key removed", "left")
	return shortDetail(strings.Join(parts, "; "))
}

// describeWraps names those who are given keys that teams have had already, and so their past.
func describeWraps(store filing.KeyStore, wraps []filing.Wrap) string {
	personnel := keyListOf(store).personnel
	names := map[sealing.Fingerprint]string{}
	for _, a := range store.Applicants {
		names[sealing.Identity(a.Identity).Fingerprint()] = screens.NameOf(a.Account)
	}
	for _, editor := range personnel.Editors {
		names[editor.Identity.Fingerprint()] = editor.Name
	}
	earlier := map[sealing.KeyID]bool{}
	for _, key := range personnel.Keys {
		earlier[key.Key.ID()] = true
	}
	given := map[string]bool{}
	for _, w := range wraps {
		if earlier[w.Key] {
			given[cmp.Or(names[w.To], "the key "+sealing.Fingerprint(w.To).String())] = true
		}
	}
	if len(given) == 0 {
		return ""
	}
	return shortDetail("the past, for " + strings.Join(slices.Sorted(maps.Keys(given)), ", "))
}

func shortDetail(detail string) string {
	if len(detail) <= maxKeyDetail {
		return detail
	}
	return strings.ToValidUTF8(detail[:maxKeyDetail], "") + "…"
}
