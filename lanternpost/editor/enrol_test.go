package editor

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/sealing"
)

// opens returns what a laptop's keys make of all that the newsroom has of a conversation, as if a desk gave it.
func (l *laptop) opens(s *rig.Source) (texts []string) {
	k := l.program.keyring.Load()
	thread := sealing.NewThread(l.program.me, sealing.Editor, s.ID, func(id sealing.KeyID) *sealing.Keys { return k.teams[id] })
	history := l.history(s)
	for _, e := range history {
		if e.Kind == lanternpost.Share {
			thread.Shares = append(thread.Shares, sealing.ParseShare(thread.Unseal(&k.Trust, e.Travelled()).Text)...)
		}
	}
	for _, e := range history {
		if o := thread.Open(&k.Trust, e.Travelled()); o.Text != nil && e.Kind != lanternpost.Audience {
			texts = append(texts, string(o.Text))
		}
	}
	return texts
}

func TestHiringSharingAndRemoving(t *testing.T) {
	virtual.Test(t, testHiringSharingAndRemoving)
}

func testHiringSharingAndRemoving(t *testing.T) {
	w, mara := sealed(t)
	old := w.tip(0, "before omar")
	omar := w.laptop("omar").join()
	code := omar.keys().Code
	omar.reads(old, "409")
	if waiting := mara.keys().Waiting; !slices.Equal(waiting, []string{"omar"}) {
		t.Errorf("%v are waiting", waiting)
	}
	mara.call(400, "POST", "/api/keys/enrol", object{"name": "omar", "code": mara.keys().Code})
	omar.call(403, "POST", "/api/keys/enrol", object{"name": "omar", "code": code})
	for range 2 {
		mara.call(204, "POST", "/api/keys/enrol", object{"name": " Omar", "code": strings.ToUpper(strings.ReplaceAll(code, "-", " "))})
	}
	omar.awaitReady().reads(old, "no_key")
	mara.call(204, "POST", "/api/keys/share", object{"name": "omar", "code": code})
	omar.lists("q=before", "before omar")
	omar.reply(old, "from omar")
	w.hears(old, "from omar")
	mara.reads(old, "before omar", "from omar")

	mara.desks.holding.Store(true)
	ctx, cancel := context.WithTimeout(mara.context(), 2*time.Second)
	defer cancel()
	if err := mara.program.Remove(ctx, "omar"); err != errUnpublished || !slices.Contains(mara.keys().Notices, err.Error()) {
		t.Errorf("a removal that the desk held back gave %v, and the notices %q", err, mara.keys().Notices)
	}
	mara.stop()
	mara.desks.holding.Store(false)
	mara.start()
	mara.keys()
	omar.reads(old, "409")
	if got := omar.opens(w.tip(0, "after omar")); got != nil {
		t.Errorf("a removed key opens %q", got)
	}
	mara.reads(old, "before omar", "from omar")
	lena := mara.hire("lena", true)
	lena.reads(old, "before omar", "former from omar")
	lena.lists("q=from", "")
	mara.call(409, "POST", "/api/keys/enrol", object{"name": "omar", "code": code})
}

func TestTeamsAndRestrictions(t *testing.T) {
	virtual.Test(t, testTeamsAndRestrictions)
}

func testTeamsAndRestrictions(t *testing.T) {
	w, mara := sealed(t)
	omar := mara.hire("omar", true)
	mara.call(204, "POST", "/api/keys/team", object{"name": "Omar Aziz", "members": []string{"omar"}})
	his := w.tip(1, "only for omar")
	omar.reads(his, "only for omar")
	omar.reply(his, "it is me")
	w.hears(his, "it is me")
	mara.reads(his, "404")
	omar.call(400, "PATCH", path(his), object{"editors": []string{"omar", "mara"}})

	s := w.tip(0, "for all")
	omar.lists("q=all", "for all")
	mara.restrict(s, "mara")
	omar.lists("q=all")
	mara.reply(s, "between us")
	w.hears(s, "between us")
	w.say(s, "the names")
	if got := slices.Concat(mara.opens(his), omar.opens(s)); !slices.Equal(got, []string{"for all"}) {
		t.Errorf("those who are shut out open %q", got)
	}
	mara.call(204, "PATCH", path(s)+"?version="+mara.version(s), object{"editors": []string{"mara", "omar"}, "assignee": "omar"})
	omar.reads(s, "for all", "between us", "the names")
	omar.restrict(s)
	lena := mara.hire("lena", true)
	lena.reads(s, "for all", "between us", "the names")

	lena.desks.lie(func(l *filing.Log) {
		l.Summary.Editors = []string{"lena"}
		l.Summary.Changed = l.Summary.Changed.Add(1)
	})
	lena.reads(s, "for all", "between us", "the names")
	lena.refused(s, "no editor has signed")
}

func TestWhatComesAfterTheSharesIsSharedUnasked(t *testing.T) {
	virtual.Test(t, testWhatComesAfterTheSharesIsSharedUnasked)
}

func testWhatComesAfterTheSharesIsSharedUnasked(t *testing.T) {
	w, mara := sealed(t)
	omar := mara.hire("omar", true)
	lena := mara.hire("lena", true)
	s := w.tip(0, "tip")
	want := []string{"tip"}
	for i, readers := range [][]string{{"mara", "omar"}, nil} {
		mara.restrict(s, "mara")
		text := fmt.Sprint("late ", i)
		late := batch{Submission: screens.Submission{Target: screens.Target{ID: s.ID}, Messages: []filing.Message{{ID: text, Text: []byte(text)}}}}
		must.Succeed(t, mara.program.with(s.ID, func(c *conversation) error {
			return late.seal(&mara.program.keyring.Load().Trust, mara.program.me, c.thread)
		}))
		mara.restrict(s, readers...)
		must.Succeed(t, mara.program.submitAll(mara.context(), late.Submission))
		want = append(want, text)
		omar.reads(s, want...)
		w.until("", func() string { return mara.warnings(s) })
		if opens := slices.Contains(lena.opens(s), text); opens != (readers == nil) {
			t.Errorf("with the readers %v, lena opens it: %t", readers, opens)
		}
	}
}

func TestALostLaptop(t *testing.T) {
	virtual.Test(t, testALostLaptop)
}

func testALostLaptop(t *testing.T) {
	w, mara := sealed(t)
	lost := mara.hire("omar", true)
	mara.call(204, "POST", "/api/keys/team", object{"name": "Omar Aziz", "members": []string{"omar"}})
	sources := map[string]*rig.Source{"open": w.tip(0, "open"), "shared": w.tip(0, "shared"), "alone": w.tip(0, "alone"), "chosen": w.tip(1, "chosen")}
	lost.reads(sources["chosen"], "chosen")
	lost.restrict(sources["shared"], "omar", "mara")
	lost.restrict(sources["alone"], "omar")
	had := map[*rig.Source][]string{}
	for _, s := range sources {
		lost.reply(s, "go on")
		w.hears(s, "go on")
		w.say(s, "more")
		had[s] = lost.opens(s)
	}
	lost.stop()

	omar := mara.hire("omar", true)
	omar.reads(sources["shared"], "shared", "former go on", "more")
	omar.reads(sources["alone"], "alone", "no_key", "no_key")
	omar.reads(sources["chosen"], "no_key", "no_key", "no_key")
	request := omar.call(200, "GET", "/api/keys/request", nil)
	for why, spoil := range map[string]func(*Safe){
		"code":          func(s *Safe) { s.Code = mara.keys().Code },
		"enrolment key": func(s *Safe) { s.Enrolment[0]++ },
		"recovery key":  func(s *Safe) { s.Keys[0][0]++ },
		"clock":         func(s *Safe) { s.Now = s.Now.AddDate(0, 2, 0) },
	} {
		safe := omar.safe(false)
		spoil(&safe)
		if _, _, err := safe.Answer(request); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("with a wrong %s the safe gave %v", why, err)
		}
	}
	if report := omar.recover(false); len(report.Given) != 1 || len(report.Withheld) != 0 {
		t.Errorf("the safe reports %+v", report)
	}
	for first, s := range sources {
		omar.reads(s, first, "former go on", "more")
		omar.reply(s, "from my new laptop")
		w.hears(s, "from my new laptop")
		w.say(s, "the latest")
		omar.reads(s, first, "former go on", "more", "from my new laptop", "the latest")
		if got := lost.opens(s); !slices.Equal(got, had[s]) {
			t.Errorf("the lost laptop opens %q", got)
		}
	}

	// Then he leaves.
	must.Succeed(t, mara.program.ChangeAccount(mara.context(), screens.AccountChange{Do: "remove", Of: "omar"}))
	must.Get(mara.program.HandOver(mara.context(), screens.HandOver{Key: "omar", Heir: "mara"}))(t)
	must.Succeed(t, mara.handOver("/1", "mara"))
	mara.lists("", "", "", "the latest", "the latest")
	if report := mara.recover(false); len(report.Given) != 0 || len(report.Withheld) != 2 {
		t.Errorf("unasked, the safe reports %+v", report)
	}
	mara.recover(true)
	for _, first := range []string{"alone", "chosen"} {
		s := sources[first]
		mara.reply(s, "I have taken over")
		w.hears(s, "I have taken over")
		w.say(s, "good")
		mara.reads(s, first, "former go on", "more", "former from my new laptop", "the latest", "I have taken over", "good")
	}
}

func TestReplacingTheEnrolmentAndRecoveryKeys(t *testing.T) {
	virtual.Test(t, testReplacingTheEnrolmentAndRecoveryKeys)
}

func testReplacingTheEnrolmentAndRecoveryKeys(t *testing.T) {
	w, lost := sealed(t)
	omar := lost.hire("omar", true)
	thief := lost.hire("thief", true)
	s := w.tip(0, "before")
	lost.stop()

	mara := w.laptop("mara")
	old := fmt.Sprintf("%x", w.enrolment)
	w.name(mara)
	w.until("true", func() string { return fmt.Sprint(mara.folder.secrets().enrols()) })
	mara.join()
	w.until("true", func() string { return fmt.Sprint(mara.keys().Restart) })
	mara.call(409, "POST", "/api/keys/renew", object{})
	mara.call(400, "POST", "/api/keys/restart", object{})
	mara.call(400, "POST", "/api/keys/restart", object{"old_key": old, "codes": object{"omar": thief.keys().Code}})
	mara.call(204, "POST", "/api/keys/restart", object{"old_key": old, "codes": object{"omar": omar.keys().Code}})
	later := w.tip(0, "after")
	omar.reads(later, "after")
	if got := slices.Concat(thief.opens(later), lost.opens(later)); len(got) > 0 {
		t.Errorf("the old keys open %q", got)
	}
	mara.awaitReady().recover(false)
	mara.reads(s, "before")

	w.recovery = sealing.NewSeed()
	w.name(mara)
	w.until("2", func() string { return fmt.Sprint(omar.keys().Serial) })
	if report := omar.awaitReady().recover(false); report.TeamKeys != 1 {
		t.Errorf("the new recovery key gives %+v", report)
	}
}

func TestWhatARestoreLosesIsPutBack(t *testing.T) {
	virtual.Test(t, testWhatARestoreLosesIsPutBack)
}

func testWhatARestoreLosesIsPutBack(t *testing.T) {
	w, mara := sealed(t)
	omar := w.laptop("omar").join()
	lena := w.laptop("lena").join()
	s := w.tip(0, "kept")
	restore := w.EndLog(0)
	for _, l := range []*laptop{lena, omar} {
		mara.call(204, "POST", "/api/keys/enrol", object{"name": l.editor, "code": l.keys().Code, "earlier": true})
		lena.stop()
	}
	omar.awaitReady().restrict(s, "omar", "lena")
	omar.reply(s, "lost")
	omar.reads(s, "kept", "lost")
	omar.keys()
	s.Close()
	mara.stop()

	restore()
	w.startDesk()
	omar.reads(s, "kept")
	w.until("[lena omar]", func() string { return fmt.Sprint(must.Get(w.Rooms[0].Look(t.Context(), s.ID))(t).Editors) })
	w.awaitAudiences(s, 1)
	lena.start()
	lena.awaitReady().reply(s, "after")
	omar.reads(s, "kept", "after")
	if strings.Contains(omar.browse("/c/"+s.ID.String()), "learnt of the restriction") {
		t.Error("what came before the restriction raises an alarm")
	}
	if got := mara.opens(s); !slices.Equal(got, []string{"kept"}) {
		t.Errorf("an editor who was shut out opens %q", got)
	}
}
