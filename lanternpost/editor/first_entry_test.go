package editor

import (
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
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

// wick-convert restricts again what level 6 had lifted. The team's programs have had the conversation meanwhile.
func TestNotesFromBeforeAChoiceOpenOnceTheirEditorAllowsOrAfterAHandOver(t *testing.T) {
	for name, c := range map[string]struct {
		team    []string
		note    string
		release func(mara, lena *laptop, s *rig.Source)
	}{
		"allows":    {[]string{"lena", "omar"}, "not for omar", func(_, lena *laptop, s *rig.Source) { lena.restrict(s) }},
		"hand-over": {[]string{"omar"}, "former not for omar", func(mara, _ *laptop, _ *rig.Source) { must.Succeed(mara.t, mara.handOver("lena/1", "omar")) }},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			w, mara := sealed(t)
			lena := mara.hire("lena", true)
			omar := mara.hire("omar", true)
			mara.staff("Courts", c.team...)
			s := lena.notedTooSoon("not for omar")
			w.chooses(s, 1)
			w.say(s, "tip")
			w.liftAsLevel6(s)
			omar.sees(s)
			must.Succeed(t, w.Rooms[0].Change(t.Context(), s.ID, filing.Change{Editors: &[]string{"lena"}}))
			omar.reads(s, "404")
			c.release(mara, lena, s)
			omar.reads(s, c.note, "tip")
		})
	}
}

func (w *world) liftAsLevel6(s *rig.Source) {
	must.Succeed(w.t, w.Rooms[0].Change(w.t.Context(), s.ID, filing.Change{Editors: &[]string{}}))
}
