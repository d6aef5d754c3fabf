package timeline

import (
	"slices"
	"strconv"
	"strings"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/words"
)

// Readers says who can read what the source writes next.
type Readers struct {
	// Who is a sentence, and so is each of the Warnings.
	Who      string
	Warnings []string
	// Unknown says that Who is a request to choose, since this device cannot tell.
	Unknown bool
	// Choices are empty unless there is still a choice to be made.
	Choices []Choice
	// Teams are all that the newsroom offers, whether or not there is still a choice.
	Teams []Choice
}

// A Choice is a team or a journalist.
type Choice struct {
	Number uint16
	Name   string
}

// DescribeReaders takes [lanternpost.Status.Readers].
func DescribeReaders(l *words.Language, r *lanternpost.Readers) (said Readers) {
	if r == nil {
		return Readers{Who: l.Say("Messages are not sealed: the newsroom's servers can read them.")}
	}
	ended := !r.Fixed && r.Team.Number != 0 && !slices.Contains(r.Teams, r.Team)
	switch {
	case r.Undecided && !r.Fixed:
		said.Unknown = true
		said.Who = l.Say("This device cannot tell whom you wrote to before. Choose who is to read.")
	case ended:
		said.Who = NoSuchTeam.In(l)
	case r.OnlyRecovery:
		said.Who = l.Say("Sealed to the newsroom's spare key alone.")
		said.Warnings = append(said.Warnings, l.Say("No editor's key can be used just now. You can still write, but an answer may be slow."))
	case r.Team.Number == 0 && r.Restricted:
		said.Who = l.Say("Encrypted for some of the editors, who have kept this conversation to themselves.")
	case r.Team.Number == 0:
		said.Who = l.Say("Encrypted for all the editors to read.")
	case r.Restricted:
		said.Who = l.Say("Encrypted for some of {team}, who have kept this conversation to themselves.", r.Team.Name)
	default:
		said.Who = l.Say("Encrypted for {team} to read.", r.Team.Name)
	}
	if r.Missing {
		said.Warnings = append(said.Warnings, l.Say("The editors have changed who may read, but that change has not reached this device. What you write now may go to more of them, or to others."))
	}
	if r.HandedOver {
		said.Warnings = append(said.Warnings, l.Say("An editor who no longer has this conversation chose who reads it now."))
	}
	if r.Undecided && r.Fixed {
		said.Warnings = append(said.Warnings, l.Say("That was settled earlier, and is not what you chose here. Nothing is sent until you choose the same."))
	}
	said.Teams = []Choice{{0, l.Say("All the editors")}}
	for _, team := range r.Teams {
		if team.Number != 0 {
			said.Teams = append(said.Teams, Choice(team))
		}
	}
	if r.Undecided && r.Team.Number != 0 && !slices.Contains(r.Teams, r.Team) {
		said.Teams = append(said.Teams, Choice{r.Team.Number, l.Say("A team or journalist that is no longer offered")})
	}
	if r.Undecided || ended || !r.Fixed && len(r.Teams) > 1 {
		said.Choices = said.Teams
	}
	return said
}

// NoSuchTeam is for [lanternpost.ErrNoSuchTeam].
var NoSuchTeam = words.New("The newsroom offers no such team or journalist. Choose again.")

// ErrAmbiguousTeam is from [Readers.Find].
var ErrAmbiguousTeam error = words.New("That could mean more than one team or journalist. Type the number, or the exact name in quotation marks.")

// Find returns the one team that some words mean: by its number, by its name, or failing those by its name in another case.
// The name is what was typed, without any quotation marks.
func (r Readers) Find(typed, name string) (uint16, error) {
	number, err := strconv.ParseUint(typed, 10, 16)
	var exact, similar []uint16
	for _, team := range r.Teams {
		switch {
		case err == nil && uint16(number) == team.Number, team.Name == name:
			exact = append(exact, team.Number)
		case strings.EqualFold(team.Name, name):
			similar = append(similar, team.Number)
		}
	}
	found := exact
	if len(exact) == 0 {
		found = similar
	}
	switch {
	case len(found) > 1:
		return 0, ErrAmbiguousTeam
	case len(found) == 1:
		return found[0], nil
	case err == nil: // the conversation's own team may no longer be offered
		return uint16(number), nil
	}
	return 0, lanternpost.ErrNoSuchTeam
}
