package keystore

import (
	"context"

	"example.org/wick/lanternpost/sealing"
)

// Teams is a list with its personnel. The zero value is that of no list.
type Teams struct {
	List      *sealing.List
	Personnel *sealing.Personnel
	// Last is the highest number that a team has had, even one that has ended.
	Last uint16
}

func teamsOf(l list) *Teams {
	keys, personnel, err := parse(l)
	if err != nil {
		return new(Teams)
	}
	return &Teams{List: keys, Personnel: personnel, Last: personnel.LastTeam()}
}

func parse(l list) (*sealing.List, *sealing.Personnel, error) {
	keys, err := sealing.ParseList(l.Text)
	if err != nil {
		return nil, nil, err
	}
	personnel, err := sealing.ParsePersonnel(l.Personnel, keys)
	return keys, personnel, err
}

func (t *Teams) has(key sealing.KeyID) bool { return t.List != nil && t.List.HasKey(key) }

// A membership is what [Store.Members] last worked out, and from what.
type membership struct {
	saved        *snapshot
	root, serial uint64 // of the view's list
	members      map[string][]uint16
}

// Members returns the teams of each account that has ever been enrolled. One whose key is removed has none. The result is shared.
//
// It goes by the view's list if that is later than the cell's, as in a cell that is cut off from the others, or was restored.
func (s *Store) Members(ctx context.Context) (map[string][]uint16, error) {
	card := s.node.Card()
	if card.Delegate != [32]byte{} && !s.loaded.Load() {
		if err := s.CatchUp(ctx); err != nil {
			return nil, err
		}
	}
	saved := s.latest.Load()
	if m := s.membership.Load(); m != nil && m.saved == saved && m.root == card.Serial && m.serial == card.DelegatedSerial {
		return m.members, nil
	}
	teams := *saved.teams
	savedSerial, _, _ := s.node.ReadDelegated(saved.signed) // zero if another key signed it
	if card.DelegatedSerial > savedSerial {
		published, err := sealing.ParseList(card.Delegated)
		if err != nil {
			return nil, err
		}
		teams.List = published
	}
	m := &membership{saved, card.Serial, card.DelegatedSerial, teams.List.Members(teams.Personnel)}
	s.membership.Store(m)
	return m.members, nil
}
