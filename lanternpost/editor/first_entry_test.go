package editor

import (
	"strings"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	stored "example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/rig"
)

func TestNoNoteOrRestrictionComesBeforeTheFirstEntry(t *testing.T) {
	virtual.Test(t, testNoNoteOrRestrictionComesBeforeTheFirstEntry)
}

func testNoNoteOrRestrictionComesBeforeTheFirstEntry(t *testing.T) {
	w, mara := sealed(t)
	omar := mara.hire("omar", true)
	mara.staff("Courts", "omar")
	s := w.tip(0)
	note := object{"id": "a", "text": "a note", "note": true}
	for _, refusal := range [][]byte{mara.call(409, "POST", path(s)+"/messages", note), mara.call(409, "PATCH", path(s), object{"editors": []string{"mara"}})} {
		if !strings.Contains(string(refusal), screens.ErrTooSoon.Text) {
			t.Errorf("the refusal is %s", refusal)
		}
	}
	mara.reply(s, "welcome")
	w.chooses(s, 1)
	w.say(s, "tip")
	omar.call(200, "POST", path(s)+"/messages", note)
	omar.restrict(s, "omar")
	omar.reads(s, "welcome", "tip", "a note")
}

// notedTooSoon returns a silent conversation as level 6 could leave it: with a note under all editors' key, and then kept to this editor.
func (l *laptop) notedTooSoon(text string) *rig.Source {
	s := l.tip(0)
	must.Succeed(l.t, l.Rooms[0].Change(l.t.Context(), s.ID, filing.Change{Editors: &[]string{l.editor}}))
	l.sees(s)
	b := batch{Submission: screens.Submission{Target: screens.Target{ID: s.ID}, Messages: []filing.Message{{ID: "a", Text: []byte(text), Note: true}}}}
	must.Succeed(l.t, l.program.with(s.ID, func(c *conversation) error { return b.seal(&l.program.keyring.Load().Trust, l.program.me, c.thread) }))
	must.Succeed(l.t, l.program.submitAll(l.context(), b.Submission))
	return s
}

func TestAChoiceOfTeamLiftsNoRestriction(t *testing.T) {
	virtual.Test(t, testAChoiceOfTeamLiftsNoRestriction)
}

func testAChoiceOfTeamLiftsNoRestriction(t *testing.T) {
	w, mara := sealed(t)
	omar := mara.hire("omar", true)
	mara.staff("Courts", "omar")
	omar.stop() // or his program fetches the note while it is still his
	s := mara.notedTooSoon("not for omar")
	w.chooses(s, 1)
	w.say(s, "tip")
	omar.start()
	omar.reads(s, "404")
	mara.stranded("[{mara/1 mara, team 1 1 [omar]}]")
	must.Succeed(t, mara.handOver("mara/1", "omar"))
	omar.reads(s, "not for omar", "tip")
	omar.restrict(s, "omar")
	omar.reply(s, "go on")
	w.hears(s, "go on")
}

func TestNotesThatWereHeldOpenOnceTheirEditorAllowsOrHasLeft(t *testing.T) {
	for name, release := range map[string]func(mara, lena, omar *laptop, s *rig.Source){
		"allows": func(_, lena, _ *laptop, s *rig.Source) { lena.restrict(s) },
		"has left": func(mara, _, omar *laptop, s *rig.Source) {
			must.Succeed(mara.t, mara.program.ChangeAccount(mara.context(), screens.AccountChange{Do: "remove", Of: "lena"}))
			omar.awaits("omar has the list", func() bool { return omar.keys().Serial == mara.keys().Serial })
			omar.awaitReady().restrict(s)
		},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			w, mara := sealed(t)
			lena := mara.hire("lena", true)
			omar := mara.hire("omar", true)
			mara.staff("Courts", "lena", "omar")
			omar.stop()
			s := lena.notedTooSoon("not for omar")
			w.chooses(s, 1)
			w.say(s, "tip")
			w.liftAsLevel6(s, stored.Hold{End: 1, Editors: []string{"lena"}})
			omar.start()
			omar.awaitReady().restrict(s)
			omar.reads(s, "no_key", "tip")
			if !strings.Contains(omar.warnings(s), "holds some notes") {
				t.Error("the page does not say why the note is closed")
			}
			lena.reads(s, "not for omar", "tip")
			release(mara, lena, omar, s)
			w.awaits("omar has the note", func() bool {
				_, answer, _ := omar.try("GET", path(s), nil)
				return strings.Contains(string(answer), "not for omar")
			})
		})
	}
}

func (w *world) liftAsLevel6(s *rig.Source, hold stored.Hold) {
	const put intake.SessionMethod[[]byte, bool] = "test.hold"
	node := w.Rooms[0].Node()
	put.Serve(node, func(tx *wick.Tx, record []byte) (bool, error) {
		tx.Put(stored.HoldKey, record)
		return true, nil
	})
	must.Get(put.Ask(w.t.Context(), node, s.Box(), encoded(hold)))(w.t)
	must.Succeed(w.t, w.Rooms[0].Change(w.t.Context(), s.ID, filing.Change{Editors: &[]string{}}))
}
