package editor

import (
	"fmt"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost/desk/screens"
)

func (l *laptop) staff(team string, members ...string) {
	l.t.Helper()
	l.call(204, "POST", "/api/keys/team", object{"name": team, "members": members})
}

// stranded waits until People offers these hand-overs.
func (l *laptop) stranded(want string) {
	l.t.Helper()
	l.until(want, func() string { return fmt.Sprint(must.Get(l.program.People(l.context()))(l.t).Stranded) })
}

func (l *laptop) handOver(key, heir string) error {
	_, err := l.program.HandOver(l.context(), screens.HandOver{Key: key, Heir: heir})
	return err
}

func TestATeamStaysClosedUntilItsMemberHasANewKey(t *testing.T) {
	w, mara := sealed(t)
	lost := mara.hire("omar", true)
	mara.staff("Omar", "omar")
	mara.staff("Courts", "omar", "mara")
	s := w.tip(1, "for omar")
	courts := w.tip(2, "for the courts")
	lost.stop()
	mara.call(204, "POST", "/api/keys/remove", object{"name": "omar"})
	mara.reads(s, "404")
	mara.stranded("[{/1 team 1 1 [mara]}]")
	mara.staff("Courts", "mara")

	omar := mara.hire("omar", true)
	omar.recover(false)
	omar.reads(s, "for omar")
	omar.reply(s, "I am back")
	w.hears(s, "I am back")
	omar.reads(courts, "404")
	mara.reads(s, "404")
	mara.stranded("[]")
}

func TestATeamsConversationIsHandedOverWithinTheTeam(t *testing.T) {
	t.Parallel()
	for name, leave := range map[string]func(*laptop){
		"moved": func(mara *laptop) { mara.staff("Courts", "lena") },
		"removed": func(mara *laptop) {
			must.Succeed(mara.t, mara.program.ChangeAccount(mara.context(), screens.AccountChange{Do: "remove", Of: "omar"}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, mara := sealed(t)
			omar := mara.hire("omar", true)
			lena := mara.hire("lena", true)
			mara.staff("Courts", "omar", "lena")
			s := w.tip(1, "tip")
			omar.reads(s, "tip")
			omar.restrict(s, "omar")
			omar.reply(s, "go on")
			w.hears(s, "go on")
			leave(mara)
			mara.stranded("[{omar/1 omar, team 1 1 [lena]}]")
			if mara.handOver("omar/1", "mara") == nil {
				t.Error("it is handed to an editor outside its team")
			}
			must.Succeed(t, mara.handOver("omar/1", "lena"))
			lena.lists("", "")
			lena.recover(true)
			lena.reply(s, "I have taken over")
			w.hears(s, "I have taken over")
			lena.restrict(s)
			mara.reads(s, "404")
		})
	}
}

func TestATeamsTipIsAssignedOnlyToAMember(t *testing.T) {
	w, mara := sealed(t)
	mara.hire("omar", true)
	mara.staff("Courts", "mara", "omar")
	s := w.tip(1, "tip")
	mara.call(204, "PATCH", path(s), object{"assignee": "omar"})
	mara.staff("Courts", "mara")
	mara.lists("view=unassigned", "tip")
	mara.call(400, "PATCH", path(s), object{"assignee": "omar"})
	if page := mara.browse("/c/" + s.ID.String()); strings.Contains(page, `<option value="omar"`) || !strings.Contains(page, `<option value="mara"`) {
		t.Error("the page does not offer the team's members alone")
	}
}
