package keystore

import (
	"slices"

	"example.org/wick/lanternpost/sealing"
)

// Teams says which accounts a list has in which teams. The zero value is that of no list.
type Teams struct {
	List      *sealing.List
	Personnel *sealing.Personnel

	staffed []uint16            // all that have a member, but for team 0
	closed  map[string][]uint16 // by account, those of them that it is not in
}

func teamsOf(l list) *Teams {
	t := &Teams{closed: map[string][]uint16{}}
	var err error
	t.List, t.Personnel, err = parse(l)
	if err != nil {
		return new(Teams)
	}
	joined := map[string][]uint16{}
	for _, editor := range t.List.Editors {
		if person, known := t.Personnel.Person(editor.Fingerprint); known {
			joined[person.Account] = append(joined[person.Account], editor.Teams...)
			t.staffed = append(t.staffed, editor.Teams...)
		}
	}
	slices.Sort(t.staffed)
	t.staffed = without(slices.Compact(t.staffed), 0)
	for account, teams := range joined {
		t.closed[account] = without(t.staffed, teams...)
	}
	return t
}

func without(teams []uint16, unwanted ...uint16) []uint16 {
	return slices.DeleteFunc(slices.Clone(teams), func(team uint16) bool { return slices.Contains(unwanted, team) })
}

func parse(l list) (*sealing.List, *sealing.Personnel, error) {
	keys, err := sealing.ParseList(l.Text)
	if err != nil {
		return nil, nil, err
	}
	personnel, err := sealing.ParsePersonnel(l.Personnel, keys)
	return keys, personnel, err
}

// ClosedTo returns the teams whose conversations an account may not see. The result is shared. A team that has
// gone, or has no member, is closed to nobody, since some editor must take its conversations to the safe.
func (t *Teams) ClosedTo(account string) []uint16 {
	if closed, enrolled := t.closed[account]; enrolled {
		return closed
	}
	return t.staffed
}

func (t *Teams) has(key sealing.KeyID) bool { return t.List != nil && t.List.HasKey(key) }
