package editor

// A new enrolment key's first list extends the old key's latest, whether the folder or the desks have that. A list that
// began from an earlier one would lose the keys of saved tips, and give a team's number to another team.

import (
	"encoding/hex"
	"slices"

	"example.org/wick/internal/network/directory"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/sealing"
)

// unseenTeams is how many numbers a new enrolment key passes over. After a restore, the old key may have
// made teams in lists that neither the folder nor the desks have. This allows for four lists of new teams alone.
const unseenTeams = 4 * sealing.MaxTeams

var errNeedsOldKey = screens.BadInput("This folder never saw the last key list, and the desks have none that is signed by a key that it knows. " +
	"Give the old enrolment key, as the masthead's file had it.")

// succeeding begins a new enrolment key's first revision. oldKey is as it was typed, and may be empty.
func (s *secrets) succeeding(store filing.KeyStore, oldKey string) (*revision, error) {
	later, earlier, err := s.lastEditions(store, oldKey)
	if err != nil {
		return nil, err
	}
	r, err := following(later)
	if err != nil {
		return nil, err
	}
	r.keepHistory(earlier.Personnel)
	r.personnel.Reserved = r.personnel.LastTeam() + unseenTeams
	r.serial = 0
	r.rekey = true
	return r, nil
}

// lastEditions puts the folder's list and the desks' in order. The desks' counts only if the folder knows
// its signer, or is told that key. It is passed over only if it has no team key that the folder's lacks.
func (s *secrets) lastEditions(store filing.KeyStore, oldKey string) (later, earlier edition, err error) {
	ours := s.Verified
	var theirs edition
	var sameSigner, named bool
	if signed, err := directory.ParseCharter(store.List); err == nil && len(store.Personnel) > 0 {
		theirs = edition{Serial: signed.Serial, List: signed.Card, Personnel: store.Personnel[0]}
		seen, err := directory.ParseCharter(ours.Signed)
		sameSigner = err == nil && seen.Address == signed.Address
		named = sameCode(oldKey, hex.EncodeToString(signed.Address[:]))
	}
	switch {
	case sameSigner && theirs.Serial > ours.Serial:
		return theirs, ours, nil
	case sameSigner:
		return ours, theirs, nil
	case ours.List != nil && len(keysBeyond(parsePersonnel(ours.Personnel), theirs.Personnel)) == 0:
		return ours, edition{}, nil
	case named:
		return theirs, ours, nil
	}
	return edition{}, edition{}, errNeedsOldKey
}

// keepHistory adds, as former ones, the team keys and the editors that only some other personnel have.
func (r *revision) keepHistory(other []byte) {
	editors := slices.DeleteFunc(parsePersonnel(other).Editors, func(e sealing.Person) bool {
		_, known := r.personnel.Person(e.Identity.Fingerprint())
		return known
	})
	r.personnel.Editors = slices.Concat(editors, r.personnel.Editors)
	r.personnel.Keys = slices.Concat(keysBeyond(r.personnel, other), r.personnel.Keys)
}

// keysBeyond returns the team keys that other personnel have and the known ones lack, without their members.
func keysBeyond(known *sealing.Personnel, other []byte) (keys []sealing.TeamKey) {
	had := map[sealing.PublicKey]bool{}
	for _, key := range known.Keys {
		had[key.Key] = true
	}
	for _, key := range parsePersonnel(other).Keys {
		if !had[key.Key] {
			keys = append(keys, sealing.TeamKey{Team: key.Team, Key: key.Key})
		}
	}
	return keys
}
