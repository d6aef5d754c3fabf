package editor

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/sealing"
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
	virtual.Test(t, testATeamStaysClosedUntilItsMemberHasANewKey)
}

func testATeamStaysClosedUntilItsMemberHasANewKey(t *testing.T) {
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
		virtual.Run(t, name, func(t *testing.T) {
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
	virtual.Test(t, testATeamsTipIsAssignedOnlyToAMember)
}

func testATeamsTipIsAssignedOnlyToAMember(t *testing.T) {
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

func TestANewcomerSignsNoAudienceBeforeKnowingTheTeam(t *testing.T) {
	virtual.Test(t, testANewcomerSignsNoAudienceBeforeKnowingTheTeam)
}

func testANewcomerSignsNoAudienceBeforeKnowingTheTeam(t *testing.T) {
	w, mara := sealed(t)
	lena := mara.hire("lena", true)
	mara.staff("Courts", "mara")
	s := w.tip(1, "tip")
	mara.staff("Courts", "mara", "lena")
	lena.reads(s, "no_key")
	lena.call(409, "PATCH", path(s), object{"editors": []string{}})
	if !strings.Contains(lena.browse("/c/"+s.ID.String()), "Visible to Courts") {
		t.Error("the page does not say whose conversation it is")
	}

	// A program that signs one for all editors all the same does not open it.
	lena.signsUnchecked(s)
	mara.hire("kim", true).reads(s, "404")
}

func TestAMembersProgramClosesWhatTheDesksShowToAll(t *testing.T) {
	virtual.Test(t, testAMembersProgramClosesWhatTheDesksShowToAll)
}

func testAMembersProgramClosesWhatTheDesksShowToAll(t *testing.T) {
	w, mara := sealed(t)
	kim := mara.hire("kim", true)
	mara.staff("Courts", "mara")
	s := w.tip(1, "tip")
	mara.stop()
	room := w.Rooms[0]
	must.Succeed(t, room.HandOver(t.Context(), s.ID, must.Get(room.Look(t.Context(), s.ID))(t).Version(), "kim"))
	must.Succeed(t, room.Change(t.Context(), s.ID, filing.Change{Editors: &[]string{}}))
	kim.reads(s, "no_key")
	mara.start()
	w.until("true", func() string { return fmt.Sprint(strings.Contains(fmt.Sprint(mara.keys().Notices), s.ID.String())) })
	kim.reads(s, "404")
	mara.reads(s, "tip")
}

func TestARefusedChangeOpensNothing(t *testing.T) {
	virtual.Test(t, testARefusedChangeOpensNothing)
}

func testARefusedChangeOpensNothing(t *testing.T) {
	w, mara := sealed(t)
	omar := mara.hire("omar", true)
	s := w.tip(0, "tip")
	mara.restrict(s, "mara")
	for i := range filing.MaxLabels {
		mara.call(204, "PATCH", path(s), object{"label": fmt.Sprint("label ", i)})
	}
	for _, change := range []object{{"assignee": "omarr"}, {"label": " "}, {"label": "one more"}, {"unlabel": strings.Repeat("x", 65)}, {"read": true, "length": -1}} {
		change["editors"] = []string{}
		mara.call(400, "PATCH", path(s)+"?version="+mara.version(s), change)
		omar.call(404, "GET", path(s), nil)
	}
	mara.call(204, "PATCH", path(s)+"?version="+mara.version(s), object{"editors": []string{}, "assignee": "omar", "label": "Label 1"})
}

// sharedTip returns a conversation that is restricted to some editors, of whom this one has answered.
func (l *laptop) sharedTip(editors ...string) *rig.Source {
	s := l.tip(0, "tip")
	l.restrict(s, editors...)
	l.reply(s, "go on")
	l.hears(s, "go on")
	return s
}

func TestMendingOneLostLaptopShutsNoColleagueOut(t *testing.T) {
	virtual.Test(t, testMendingOneLostLaptopShutsNoColleagueOut)
}

func testMendingOneLostLaptopShutsNoColleagueOut(t *testing.T) {
	w, mara := sealed(t)
	lost := mara.hire("omar", true)
	mara.hire("lena", true)
	three := lost.sharedTip("mara", "omar", "lena")
	two := lost.sharedTip("omar", "lena")
	omar := mara.hire("omar", false)
	lena := mara.hire("lena", false)

	omar.recover(false)
	omar.reads(two, "tip", "former go on")
	omar.reply(two, "I am back")
	w.hears(two, "I am back")
	mara.call(200, "GET", path(three), nil)
	for _, pair := range [][2]*laptop{{mara, omar}, {mara, lena}, {omar, lena}} {
		w.until(fmt.Sprint(mara.keys().Serial), func() string { return fmt.Sprint(pair[0].keys().Serial) })
		pair[0].call(204, "POST", "/api/keys/share", object{"name": pair[1].editor, "code": pair[1].keys().Code})
	}
	for _, s := range []*rig.Source{two, three} {
		w.awaits("lena has the past", func() bool { return slices.Contains(lena.opens(s), "go on") })
		lena.reply(s, "from lena")
		omar.reply(s, "from omar")
		w.hears(s, "from lena")
		w.hears(s, "from omar")
	}
}

func TestTheSafeGivesWhatASourceWroteAfterALaptopWasLost(t *testing.T) {
	virtual.Test(t, testTheSafeGivesWhatASourceWroteAfterALaptopWasLost)
}

// Nobody writes under the restriction, so only its digest in the source's entry says whom that was for.
func testTheSafeGivesWhatASourceWroteAfterALaptopWasLost(t *testing.T) {
	w, mara := sealed(t)
	s := w.tip(0, "tip")
	mara.hire("omar", true).restrict(s, "omar")
	mara.call(204, "POST", "/api/keys/remove", object{"name": "omar"})
	w.until("true", func() string { return fmt.Sprint(s.Status(t.Context()).Readers.OnlyRecovery) })
	w.say(s, "my name")
	omar := mara.hire("omar", true)
	omar.reads(s, "tip", "no_key")
	if report := omar.recover(false); len(report.Withheld) > 0 {
		t.Fatalf("the safe reports %+v", report)
	}
	omar.reads(s, "tip", "my name")
}

func TestARestrictionSignedForTheWrongTeamEndsWithMembership(t *testing.T) {
	virtual.Test(t, testARestrictionSignedForTheWrongTeamEndsWithMembership)
}

func testARestrictionSignedForTheWrongTeamEndsWithMembership(t *testing.T) {
	w := unsealed(t)
	mara := w.laptop("mara")
	w.name(mara)
	lena := mara.join().awaitReady().hire("lena", true)
	mara.staff("Courts", "mara")
	s := w.tip(1, "tip")

	// This leaves the head as an earlier release did after the audience entry below: with both teams, and restricted to lena.
	room := w.Rooms[0]
	must.Succeed(t, room.HandOver(t.Context(), s.ID, must.Get(room.Look(t.Context(), s.ID))(t).Version(), "lena"))
	mara.staff("Courts", "mara", "lena")
	lena.reads(s, "no_key")
	lena.signsUnchecked(s, lena.program.person())

	mara.staff("Courts", "mara")
	w.say(s, "more")
	if _, err := room.Look(newsroom.As(t.Context(), "lena"), s.ID); err == nil {
		t.Error("lena has left the team, and still sees its conversation")
	}
	mara.stranded("[{lena/1 lena, team 1 1 [mara]}]")
}

func TestWhatASourceWritesAtOnceAfterARecoveryNeedsNoSafe(t *testing.T) {
	virtual.Test(t, testWhatASourceWritesAtOnceAfterARecoveryNeedsNoSafe)
}

func testWhatASourceWritesAtOnceAfterARecoveryNeedsNoSafe(t *testing.T) {
	w := inCells(t, 1)
	mara := w.enrolling()
	s := mara.hire("omar", true).sharedTip("omar")
	heir := mara.heirOf("omar", "lena")
	w.awaits("the source knows of the loss", func() bool { return s.Status(t.Context()).Readers.OnlyRecovery })
	s.Close()
	heir.sees(s)
	heir.recover(true)
	connect := s.ResumeOffline()
	s.Say("my name")
	connect()
	w.awaits("the heir reads it", heir.canRead(s, "my name"))
}

func TestATeamAnswersASourceWhoseOnlyDocumentWasCancelled(t *testing.T) {
	virtual.Test(t, testATeamAnswersASourceWhoseOnlyDocumentWasCancelled)
}

func testATeamAnswersASourceWhoseOnlyDocumentWasCancelled(t *testing.T) {
	w := inCells(t, 1)
	mara := w.enrolling()
	mara.staff("Legal", "mara")
	mara.stop()
	s := w.tip(1)
	document := must.Get(s.Upload(t.Context(), "", "ledger", bytes.NewReader(make([]byte, 32<<20))))(t)
	w.awaits("it is offered", func() bool { return len(w.history(s)) == 1 })
	must.Succeed(t, s.Cancel(t.Context(), document.Position))
	w.awaits("it is cancelled", func() bool { return w.history(s)[0].Document.Cancelled })
	s.Close()
	mara.start()
	status, answer, err := mara.awaitReady().try("POST", path(s)+"/messages", object{"id": "a", "text": "go on"})
	if status == 409 {
		t.Fatalf("a member with every key cannot answer: %s", answer)
	}
	if status != 200 {
		t.Errorf("the reply gives %d, %v", status, err)
	}
}

func TestTheSafesHandOverOutlastsItsKey(t *testing.T) {
	virtual.Test(t, testTheSafesHandOverOutlastsItsKey)
}

func testTheSafesHandOverOutlastsItsKey(t *testing.T) {
	w := inCells(t, 1)
	mara := w.enrolling()
	s := mara.hire("omar", true).sharedTip("omar")
	must.Succeed(t, mara.program.ChangeAccount(mara.context(), screens.AccountChange{Do: "remove", Of: "omar"}))
	must.Succeed(t, mara.handOver("omar", "mara"))
	mara.sees(s)
	mara.recover(true)
	mara.reply(s, "I have taken over")
	w.hears(s, "I have taken over")
	w.say(s, "good")
	serial := mara.keys().Serial
	w.recovery = sealing.NewSeed()
	w.name(mara)
	w.awaits("the list is renewed", func() bool { return mara.keys().Serial > serial })
	s = w.returns(s, 1)
	w.hears(s, "good")
	w.say(s, "my name")
	w.awaits("the heir reads it", mara.canRead(s, "my name"))
}

func TestASourceThatCannotBearOutAHandOverWritesToNobodyWhomItShutOut(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		w := inCells(t, 1)
		mara := w.enrolling()
		omar := mara.hire("omar", true)
		s := omar.sharedTip("omar")
		must.Succeed(t, w.Rooms[0].Change(t.Context(), s.ID, filing.Change{Editors: &[]string{"mara"}}))
		mara.sees(s)
		mara.recover(true)
		mara.reply(s, "I have taken over")
		w.hears(s, "I have taken over")
		serial := mara.keys().Serial
		old := w.recovery
		w.recovery = sealing.NewSeed()
		w.name(mara)
		w.awaits("the list is renewed", func() bool { return mara.keys().Serial > serial })
		s = w.returns(s, 1)
		w.hears(s, "tip")
		w.say(s, "my name")
		history := requested{ID: s.ID}
		must.Succeed(t, mara.program.sealedHistory(mara.context(), &history))
		thread := sealing.NewThread(omar.program.me, sealing.Editor, s.ID, func(sealing.KeyID) *sealing.Keys { return nil })
		if o := thread.Open(&mara.program.keyring.Load().Trust, history.Entries[len(history.Entries)-1]); o.Verdict != sealing.NoKey {
			t.Errorf("the editor who had it before opens %q", o.Text)
		}
		safe := mara.safe(true)
		safe.Keys = append(safe.Keys, old)
		answer, _, err := safe.Answer(mara.call(200, "GET", "/api/keys/request", nil))
		mara.call(204, "POST", "/api/keys/answer", must.Get(answer, err)(t))
		w.awaits("the heir reads it", mara.canRead(s, "my name"))
		mara.reply(s, "thank you")
		w.hears(s, "thank you")
		w.say(s, "my address")
		w.awaits("the heir reads the next", mara.canRead(s, "my address"))
	})
}

// signsUnchecked files an audience entry that the program would refuse to sign.
func (l *laptop) signsUnchecked(s *rig.Source, named ...sealing.Person) {
	b := batch{Submission: screens.Submission{Target: screens.Target{ID: s.ID}, Messages: []filing.Message{audienceMessage(named)}}}
	must.Succeed(l.t, l.program.with(s.ID, func(c *conversation) error {
		b.Seen = c.row.AllSeen()
		return b.seal(&l.program.keyring.Load().Trust, l.program.me, c.thread)
	}))
	must.Succeed(l.t, l.program.submitAll(l.context(), b.Submission))
}

func TestNobodyChangesTheReadersWithoutTellingTheSource(t *testing.T) {
	virtual.Test(t, testNobodyChangesTheReadersWithoutTellingTheSource)
}

func testNobodyChangesTheReadersWithoutTellingTheSource(t *testing.T) {
	mara := inCells(t, 1).enrolling()
	s := mara.tip(0, "tip")
	nina := mara.hire("nina", false)
	nina.reads(s, "no_key")
	nina.call(409, "PATCH", path(s), object{"editors": []string{"nina"}})

	mara.call(204, "POST", "/api/keys/share", object{"name": "nina", "code": nina.keys().Code})
	nina.reads(s, "tip")
	nina.restrict(s, "nina")
	mara.awaits("the source has heard", func() bool { return s.Status(t.Context()).Readers.Restricted })
}
