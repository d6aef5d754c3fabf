package filing

import (
	"encoding/binary"
	"slices"
)

// Teams is a list of teams' numbers, in a form that can be compared.
type Teams string

func teamsOf(numbers []uint16) Teams {
	var b []byte
	for _, number := range numbers {
		b = binary.BigEndian.AppendUint16(b, number)
	}
	return Teams(b)
}

// Admit reports whether a conversation of these teams may be seen by an editor to whom some teams are closed.
func (teams Teams) Admit(closed []uint16) bool {
	for rest := []byte(teams); len(rest) > 0; rest = rest[2:] {
		if !slices.Contains(closed, binary.BigEndian.Uint16(rest)) {
			return true
		}
	}
	return teams == ""
}

// TeamsAdmit is [Teams.Admit].
func (s *Summary) TeamsAdmit(closed []uint16) bool {
	return len(closed) == 0 || teamsOf(s.Teams).Admit(closed)
}
