package terminal

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/source"
)

// tellReaders says who will read, whenever that has changed.
func (t *terminal) tellReaders(s *shown, r source.Readers) {
	said := strings.Join(append([]string{r.Who}, r.Warnings...), " ")
	if said != s.readers {
		s.readers = said
		t.say(oneLine(said))
	}
	if len(r.Choices) > 0 && !s.teams {
		s.teams = true
		t.offerTeams(r)
	}
}

func (t *terminal) offerTeams(r source.Readers) {
	t.say(t.Say("To choose who is to read, type one of these."))
	for _, choice := range r.Choices {
		t.write(t.wrap("  ", fmt.Sprintf("/to %-10d%s", choice.Number, oneLine(choice.Name))))
	}
	t.tell(source.ChoiceMeans)
}

// chooseTeam takes a team's number or its name.
func (t *terminal) chooseTeam(ctx context.Context, r source.Readers, typed string) error {
	if typed == "" {
		t.tellReaders(new(shown), r)
		return nil
	}
	number, err := strconv.ParseUint(typed, 10, 16)
	if err == nil {
		return t.client.ChooseTeam(ctx, uint16(number))
	}
	for _, choice := range r.Choices {
		if strings.EqualFold(choice.Name, unquote(typed)) {
			return t.client.ChooseTeam(ctx, choice.Number)
		}
	}
	return lanternpost.ErrNoSuchTeam
}

// showDoubted prints the replies that are not shown unasked.
func (t *terminal) showDoubted(ctx context.Context) error {
	view, err := t.client.View(ctx)
	if err != nil {
		return err
	}
	none := true
	for _, item := range view.Items {
		if item.Doubted != "" {
			none = false
			t.write(t.wrap("", item.When(t.Language)+": "+item.Text) + t.wrap("  │ ", item.Doubted))
		}
	}
	if none {
		t.say(t.Say("No reply is hidden."))
	}
	return nil
}
