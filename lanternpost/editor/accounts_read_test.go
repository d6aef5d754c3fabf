package editor

// An audience names accounts, and programs share what its readers lack.

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/sealing"
)

func TestANewLaptopChangesNoAudience(t *testing.T) {
	virtual.Test(t, testANewLaptopChangesNoAudience)
}

func testANewLaptopChangesNoAudience(t *testing.T) {
	w, mara := sealed(t)
	lost := mara.hire("omar", true)
	s := lost.sharedTip("omar")
	version := must.Get(w.Rooms[0].Look(t.Context(), s.ID))(t).Version()
	mara.hire("omar", true)
	omar := mara.hire("omar", true)
	s = w.returns(s, 1)
	omar.reply(s, "from my third laptop")
	w.hears(s, "from my third laptop")
	w.say(s, "my name")
	omar.reads(s, "tip", "no_key", "from my third laptop", "my name")
	if slices.Contains(lost.opens(s), "my name") || slices.Contains(mara.opens(s), "my name") {
		t.Error("someone else opens what the source wrote")
	}
	if must.Get(w.Rooms[0].Look(t.Context(), s.ID))(t).Version() != version {
		t.Error("the conversation has another version")
	}
}

// A thief of the enrolment key can put a key of his own under any name.
func TestANewKeyGetsThePastOnlyByItsCode(t *testing.T) {
	virtual.Test(t, testANewKeyGetsThePastOnlyByItsCode)
}

func testANewKeyGetsThePastOnlyByItsCode(t *testing.T) {
	w, mara := sealed(t)
	lena := mara.hire("lena", true)
	mara.hire("omar", true)
	s := lena.sharedTip("lena", "omar")
	omar := mara.hire("omar", true)
	omar.restrict(s, "lena", "omar") // which names the new key itself
	time.Sleep(10 * time.Second)
	omar.reads(s, "tip", "no_key")
	if warnings := lena.warnings(s); !strings.Contains(warnings, "share the past with them") {
		t.Errorf("lena is told %q", warnings)
	}
	lena.call(204, "POST", "/api/keys/share", object{"name": "omar", "code": omar.keys().Code})
	omar.reads(s, "tip", "go on")
	w.until("", func() string { return lena.warnings(s) })
}

func TestAnEditorEnrolledAfterARestrictedSourceWroteReadsThat(t *testing.T) {
	virtual.Test(t, testAnEditorEnrolledAfterARestrictedSourceWroteReadsThat)
}

func testAnEditorEnrolledAfterARestrictedSourceWroteReadsThat(t *testing.T) {
	mara, omar, s := withEarlierSource(t)
	cy := mara.laptop("cy").join()
	restrict := func(editors ...string) {
		must.Succeed(t, mara.Rooms[0].Change(t.Context(), s.ID, filing.Change{Editors: &editors}))
	}
	restrict("cy", "mara")
	s.Resume()
	mara.say(s, "before cy has a key")
	mara.reads(s, "plain an old tip", "before cy has a key")
	mara.call(204, "POST", "/api/keys/enrol", object{"name": "cy", "code": cy.keys().Code, "earlier": true})
	cy.awaitReady().reads(s, "plain an old tip", "before cy has a key")

	restrict("cy", "mara", "omar") // as a desk could
	time.Sleep(10 * time.Second)
	if slices.Contains(omar.opens(s), "before cy has a key") {
		t.Error("a desk's word has added a reader")
	}
}

func TestAHandOverFromAnEditorWhoCanStillReadOutlastsItsKey(t *testing.T) {
	for _, source := range []string{"writes", "is silent", "writes and withholds"} {
		virtual.Run(t, "the source "+source, func(t *testing.T) {
			w := inCells(t, 1)
			mara := w.enrolling()
			omar := mara.hire("omar", true)
			mara.staff("Courts", "omar")
			s := w.tip(1, "tip")
			omar.restrict(s, "omar")
			mara.staff("Courts", "mara")
			must.Succeed(t, mara.handOver("omar/1", "mara"))
			mara.sees(s)
			mara.recover(true)
			mara.reply(s, "I have taken over")
			w.hears(s, "I have taken over")
			if source != "is silent" {
				w.say(s, "good")
			}
			if source == "writes and withholds" {
				must.Succeed(t, s.WithholdHistory(t.Context()))
				w.awaits("the desk has the choice", func() bool { return mara.sees(s).NoHistory })
			}
			mara.staff("Courts", "mara", "omar")
			serial := mara.keys().Serial
			w.replacedSafes = append(w.replacedSafes, w.recovery)
			w.recovery = sealing.NewSeed()
			w.name(mara)
			w.awaits("the list is renewed", func() bool { return mara.keys().Serial > serial })
			if source != "writes" {
				if warnings := mara.awaitReady().warnings(s); !strings.Contains(warnings, "ask the safe") {
					t.Errorf("the heir is told %q", warnings)
				}
				mara.recover(true)
			}
			w.until("", func() string { return mara.warnings(s) })
			s = w.returns(s, 2)
			mara.reply(s, "it is still me")
			w.awaits("the source believes the heir", func() bool {
				history := must.Get(s.History(t.Context()))(t)
				doubted := slices.ContainsFunc(history, func(e lanternpost.Entry) bool { return e.Seal != sealing.Verified })
				return !doubted && len(history) > 0 && string(history[len(history)-1].Text) == "it is still me"
			})
			w.say(s, "my name")
			w.awaits("the heir reads it", mara.canRead(s, "my name"))
			if slices.Contains(omar.opens(s), "my name") {
				t.Error("the editor who had it reads on")
			}
		})
	}
}

func TestTheAuditLogTellsSharingAndTheSafeFromRestricting(t *testing.T) {
	virtual.Test(t, testTheAuditLogTellsSharingAndTheSafeFromRestricting)
}

func testTheAuditLogTellsSharingAndTheSafeFromRestricting(t *testing.T) {
	_, mara := sealed(t)
	mara.hire("omar", true).sharedTip("mara", "omar")
	alone := mara.hire("kim", true).sharedTip("kim")
	mara.hire("omar", true)
	must.Succeed(t, mara.program.ChangeAccount(mara.context(), screens.AccountChange{Do: "remove", Of: "kim"}))
	must.Succeed(t, mara.handOver("kim", "mara"))
	mara.sees(alone)
	mara.recover(true)
	log := string(mara.call(200, "GET", "/api/audit", nil))
	if strings.Count(log, `"action":"restricted"`) != 2 || !strings.Contains(log, "shared a conversation's keys") || !strings.Contains(log, "took the safe's answer") {
		t.Errorf("the log is %s", log)
	}
}

func TestAListLinksAsManyKeysAsItsCardHolds(t *testing.T) {
	s := newStory(t)
	r := must.Get(following(s.enroller.Verified))(t)
	const staff = 70
	for range 2 {
		for i := range staff {
			s.enrol(r, fmt.Sprint("editor ", i))
		}
	}
	s.publish(r)
	linked := slices.DeleteFunc(s.trust.List.Editors, func(e sealing.Listed) bool { return e.Next == sealing.Fingerprint{} })
	if size := len(s.enroller.Verified.List); size > wick.MaxCard || size <= wick.MaxCard-linkSize-linkKeySize || len(linked) >= staff {
		t.Errorf("it has %d bytes, and %d links", size, len(linked))
	}
}

func TestTheSafeRevivesNoRestrictionThatLevel6Lifted(t *testing.T) {
	virtual.Test(t, testTheSafeRevivesNoRestrictionThatLevel6Lifted)
}

func testTheSafeRevivesNoRestrictionThatLevel6Lifted(t *testing.T) {
	w, mara := sealed(t)
	lost := mara.hire("omar", true)
	mara.staff("Courts", "mara", "omar")
	s := lost.notedTooSoon("a note")
	lost.restrict(s, "omar")
	w.chooses(s, 1)
	must.Get(s.Upload(t.Context(), "", "ledger", strings.NewReader("the figures")))(t)
	w.say(s)
	w.liftAsLevel6(s)
	mara.reads(s, "a note", "ledger")
	mara.reply(s, "from mara")
	must.Succeed(t, w.Rooms[0].DeleteDocument(t.Context(), s.ID, len(w.history(s))-2))
	omar := mara.hire("omar", true)
	omar.sees(s)
	omar.recover(false)
	w.awaits("omar believes mara", omar.canRead(s, "from mara"))
	omar.reply(s, "from omar")
	w.hears(s, "from omar")
	w.awaits("mara still has it", mara.canRead(s, "from omar"))
}
