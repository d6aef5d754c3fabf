package editor

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/sealing"
)

func TestLiftingARestrictionLetsBackTheEditorsFromBeforeSealing(t *testing.T) {
	virtual.Test(t, testLiftingARestrictionLetsBackTheEditorsFromBeforeSealing)
}

func testLiftingARestrictionLetsBackTheEditorsFromBeforeSealing(t *testing.T) {
	w := unsealed(t)
	s := w.tip(0, "plain")
	w.converted = newsroom.DayOf(time.Now())
	mara := w.laptop("mara")
	w.name(mara)
	mara.join().awaitReady()
	omar := mara.hire("omar", true)
	mara.staff("Legal", "omar")
	w.until("<nil>", func() string { return fmt.Sprint(s.ChooseTeam(t.Context(), 1)) })
	w.say(s, "for the lawyer")
	omar.awaitText(path(s), "for the lawyer")
	omar.restrict(s, "omar")
	mara.call(404, "GET", path(s), nil)
	omar.restrict(s)
	mara.call(200, "GET", path(s), nil)
}

func (l *laptop) awaitText(route, text string) {
	l.t.Helper()
	l.until(text, func() string {
		_, answer, _ := l.try("GET", route, nil)
		if strings.Contains(string(answer), text) {
			return text
		}
		return string(answer)
	})
}

// heedless desks run a function after each submission, before they answer.
type heedless struct {
	Desks
	after func()
}

func (d heedless) Submit(ctx context.Context, s screens.Submission) ([]int, error) {
	positions, err := d.Desks.Submit(ctx, s)
	if err == nil {
		d.after()
	}
	return positions, err
}

func TestAProgramGoesOnClosingAConversationUntilTheDesksHave(t *testing.T) {
	virtual.Test(t, testAProgramGoesOnClosingAConversationUntilTheDesksHave)
}

func testAProgramGoesOnClosingAConversationUntilTheDesksHave(t *testing.T) {
	w, mara := sealed(t)
	kim := mara.hire("kim", true)
	mara.staff("Courts", "mara")
	s := w.tip(1, "tip")
	mara.stop()
	room := w.Rooms[0]
	expose := func() error {
		view, err := room.Look(t.Context(), s.ID)
		if err != nil {
			return err
		}
		return errors.Join(room.HandOver(t.Context(), s.ID, view.Version(), "kim"), room.Change(t.Context(), s.ID, filing.Change{Editors: &[]string{}}))
	}
	must.Succeed(t, expose())
	undone := make(chan error, 1)
	mara.desks = &liar{Desks: heedless{mara.desks.Desks, sync.OnceFunc(func() { undone <- expose() })}}
	mara.start()
	mara.awaitText("/api/keys", s.ID.String())
	must.Succeed(t, <-undone)
	kim.reads(s, "404")
	entries := len(w.history(s))
	notices := strings.Count(fmt.Sprint(mara.keys().Notices), s.ID.String())
	if entries != 2 || notices != 1 {
		t.Errorf("it has %d entries and %d notices, want the tip, one share and one notice", entries, notices)
	}
}

// teamless desks do not say who is in which team.
type teamless struct{ Desks }

func dropTeams(r screens.Roster) {
	for name, person := range r {
		person.Teams = nil
		r[name] = person
	}
}

func (d teamless) List(ctx context.Context, req screens.ListRequest) (screens.Page, error) {
	page, err := d.Desks.List(ctx, req)
	dropTeams(page.Roster)
	return page, err
}

func TestAProgramTakesMembershipFromTheSignedList(t *testing.T) {
	virtual.Test(t, testAProgramTakesMembershipFromTheSignedList)
}

func testAProgramTakesMembershipFromTheSignedList(t *testing.T) {
	w, mara := sealed(t)
	mara.hire("omar", true)
	mara.hire("kim", true)
	mara.staff("Courts", "mara", "omar")
	s := w.tip(1, "tip")
	mara.stop()
	mara.desks = &liar{Desks: teamless{mara.desks.Desks}}
	mara.desks.look.Store(new(func(c *screens.Conversation) { dropTeams(c.Roster) }))
	mara.start()
	mara.awaitReady()
	mara.call(204, "PATCH", path(s), object{"editors": []string{"mara", "omar"}, "assignee": "mara"})
	mara.awaitText("/api/conversations?view=mine", `"assignee":"mara"`)
	if page := mara.browse("/c/" + s.ID.String()); !strings.Contains(page, `<option value="omar"`) || strings.Contains(page, `<option value="kim"`) {
		t.Error("the page does not offer just the team's members as assignees")
	}
}

func TestADormantTeamKeepsItsPlaceInTheList(t *testing.T) {
	virtual.Test(t, testADormantTeamKeepsItsPlaceInTheList)
}

func testADormantTeamKeepsItsPlaceInTheList(t *testing.T) {
	_, mara := sealed(t)
	mara.hire("omar", true)
	mara.staff("Omar", "omar")
	must.Succeed(t, mara.program.revise(mara.context(), mara.program.latest, func(r *revision, _ filing.KeyStore) error {
		me := mara.program.me.Identity()
		for number := uint16(2); number < sealing.MaxTeams; number++ {
			r.list.Teams = append(r.list.Teams, sealing.Team{Number: number, Name: fmt.Sprint("Team ", number)})
			r.setTeams(me, append(r.teamsOf(me), number))
		}
		return nil
	}))
	mara.call(204, "POST", "/api/keys/remove", object{"name": "omar"})
	mara.call(400, "POST", "/api/keys/team", object{"name": "Stand-in", "members": []string{"mara"}})
	mara.staff("Team 2", "mara")
	mara.hire("omar", false)
}
