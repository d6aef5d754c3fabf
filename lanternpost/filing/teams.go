package filing

import (
	"encoding/binary"
	"slices"

	"example.org/wick/lanternpost/internal/readers"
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

// Numbers returns the list.
func (teams Teams) Numbers() (numbers []uint16) {
	for number := range slices.Chunk([]byte(teams), 2) {
		numbers = append(numbers, binary.BigEndian.Uint16(number))
	}
	return numbers
}

// OpenTo reports whether an account, whose key is in some teams, may see the conversation.
// Every account is one of all editors, who have a conversation until its source has sealed something to a team.
func (s *Summary) OpenTo(account string, teams []uint16) bool {
	r := readers.Readers[string]{Teams: s.Teams, EveryMember: !s.Restricted(), Named: s.Editors}
	if len(s.Teams) == 0 {
		r.Teams = []uint16{readers.AllEditors}
	}
	return r.Admits(account, append([]uint16{readers.AllEditors}, teams...))
}

// AwaitsFirstEntry reports that all editors have the conversation only until its source's first entry fixes the team.
// Nobody can know yet who would read a note, or whom a restriction would have to keep out.
func (s *Summary) AwaitsFirstEntry() bool {
	return s.Arrived == 0 && len(s.Teams) == 0 && !s.Restricted()
}

// OpenTo is [Summary.OpenTo].
func (f Filing) OpenTo(account string, teams []uint16) bool {
	s := Summary{Teams: f.Teams.Numbers(), Editors: slices.Collect(f.Editors.All())}
	return s.OpenTo(account, teams)
}
