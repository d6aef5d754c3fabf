package mobile

import (
	"errors"
	"math"
	"slices"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/source/timeline"
	"example.org/wick/lanternpost/words"
)

// Readers says who can read what is sent next.
type Readers struct {
	// Who is a sentence in English.
	Who string

	choices []timeline.Choice
}

// A Team is some editors, or one journalist.
type Team struct {
	Number int
	Name   string
}

// Choices is how many teams the person can choose from. It is zero once that is settled.
func (r *Readers) Choices() int { return len(r.choices) }

// Choice returns one of those, counting from zero, or nil.
func (r *Readers) Choice(i int) *Team {
	if i < 0 || i >= len(r.choices) {
		return nil
	}
	return &Team{int(r.choices[i].Number), r.choices[i].Name}
}

// Readers needs no network.
func (c *Conversation) Readers() *Readers {
	status := c.conversation.Status(c.life)
	if status.Readers == nil && !status.Ready { // it may yet turn out to seal
		return new(Readers)
	}
	said := timeline.DescribeReaders(words.English, status.Readers)
	return &Readers{said.Who, said.Choices}
}

// ChooseTeam takes a [Team.Number]. A send needs that only if it has said that this device cannot tell who is to read.
func (c *Conversation) ChooseTeam(number int) error {
	if number < 0 || number > math.MaxUint16 {
		return lanternpost.ErrNoSuchTeam
	}
	return c.conversation.ChooseTeam(c.life, uint16(number))
}

// write has the first message of a conversation go to all the editors, unless the person has chosen.
func (c *Conversation) write(send func() error) error {
	err := send()
	if errors.Is(err, lanternpost.ErrChooseTeam) && c.unwritten() && c.ChooseTeam(0) == nil {
		return send()
	}
	return err
}

// unwritten reports that a whole history has nothing of the source's, so that no device has fixed a team.
func (c *Conversation) unwritten() bool {
	s := c.conversation.Status(c.life)
	history, err := c.conversation.History(c.life)
	whole := err == nil && s.Ready && !s.Withholding && !s.Withheld && !s.Lost && !s.Unavailable && !s.Stored && s.Restored.IsZero()
	fixes := func(e lanternpost.Entry) bool {
		return e.Kind != lanternpost.FromEditor && e.Standing != lanternpost.Undelivered
	}
	return whole && s.Readers != nil && !s.Readers.Fixed && s.Readers.Team.Number == 0 && !slices.ContainsFunc(history, fixes)
}
