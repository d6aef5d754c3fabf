package terminal

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/source"
)

// tellSealing says what the newsroom's servers can read, whenever that has changed. A script gave its yes
// before it could be told, so nothing goes unsealed in a run that has once said otherwise.
func (t *terminal) tellSealing(s *shown, m lanternpost.Masthead) {
	said := source.Sealing(m).In(t.Language)
	if s.sealing != "" && said != s.sealing {
		t.say(said)
	}
	s.sealing = said
	if m.Seals() || t.console != nil {
		t.client.ToldSealed(m.Seals())
	}
}

// tellReaders says who will read, whenever that has changed.
func (t *terminal) tellReaders(s *shown, r source.Readers) {
	said := strings.Join(append([]string{r.Who}, r.Warnings...), " ")
	if said != s.readers {
		s.readers = said
		t.say(oneLine(said))
	}
	if len(r.Choices) > 0 && !s.teams {
		t.offerTeams(r)
	}
	s.teams = len(r.Choices) > 0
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
	number, err := r.Find(typed, unquote(typed))
	if err != nil {
		return err
	}
	return t.client.ChooseTeam(ctx, number)
}

// showDoubted prints the replies that are not shown unasked.
func (t *terminal) showDoubted(ctx context.Context, s *shown) error {
	view, err := t.client.View(ctx)
	if err != nil {
		return err
	}
	s.revealed = map[string]bool{}
	t.reveal(s, view)
	if !slices.ContainsFunc(view.Items, hidden) {
		t.say(t.Say("No reply is hidden."))
	}
	return nil
}

func hidden(item source.Item) bool { return item.Doubted != "" }

// reveal prints the hidden replies that the last /show has not.
func (t *terminal) reveal(s *shown, view *source.View) {
	for _, item := range view.Items {
		if hidden(item) && !s.revealed[item.Key] {
			s.revealed[item.Key] = true
			t.write(t.wrap("", item.When(t.Language)+": "+item.Text) + t.wrap("  │ ", item.Doubted))
		}
	}
}
