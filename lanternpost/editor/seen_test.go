package editor

import (
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/rig"
)

func (l *laptop) sees(s *rig.Source) *screens.Conversation {
	return must.Get(l.program.Look(l.context(), screens.Looking{Target: screens.Target{ID: s.ID}}))(l.t)
}

func TestAnotherSourcesFingerprintStopsEveryAct(t *testing.T) {
	virtual.Test(t, testAnotherSourcesFingerprintStopsEveryAct)
}

func testAnotherSourcesFingerprintStopsEveryAct(t *testing.T) {
	w, mara := sealed(t)
	s := w.tip(0, "the ledger")
	must.Get(s.Upload(t.Context(), "", "memo", strings.NewReader("a memo")))(t)
	act := func(status int, fingerprint lanternpost.ID) {
		t.Helper()
		query := "?fingerprint=" + fingerprint.String()
		mara.call(status, "POST", path(s)+"/answering"+query, nil)
		mara.call(status, "PATCH", path(s)+query, object{"spam": true})
		mara.call(status, "DELETE", path(s)+"/documents/1"+query+"&version="+mara.version(s), nil)
		mara.call(status, "DELETE", path(s)+query+"&version="+mara.version(s), nil)
	}
	act(409, lanternpost.ID{1})
	act(204, mara.sees(s).Fingerprint)
}

func TestTheProgramLetsNobodyInOnWhatItsEditorHasNotSeen(t *testing.T) {
	virtual.Test(t, testTheProgramLetsNobodyInOnWhatItsEditorHasNotSeen)
}

func testTheProgramLetsNobodyInOnWhatItsEditorHasNotSeen(t *testing.T) {
	w, mara := sealed(t)
	omar := mara.hire("omar", true)
	s := w.tip(0, "the ledger")
	seenBy := func(l *laptop) string { return path(s) + "?version=" + l.version(s) }
	open := object{"editors": []string{}}

	earlier := seenBy(mara)
	w.say(s, "and the memo")
	mara.call(204, "PATCH", earlier, object{"editors": []string{"mara", "omar"}}) // that lets nobody in
	omar.call(428, "PATCH", path(s), open)

	earlier = seenBy(mara)
	w.say(s, "my name is Dana")
	mara.call(409, "PATCH", earlier, open)
	mara.call(409, "DELETE", earlier, nil)
	mara.call(428, "DELETE", path(s), nil)
	mara.call(204, "PATCH", seenBy(mara), object{"editors": []string{}, "spam": true})
}

func TestAChangeWithAFreshVersionAndLengthIsMadeWhole(t *testing.T) {
	virtual.Test(t, testAChangeWithAFreshVersionAndLengthIsMadeWhole)
}

func testAChangeWithAFreshVersionAndLengthIsMadeWhole(t *testing.T) {
	w, mara := sealed(t)
	s := w.tip(0, "the ledger")
	mara.reads(s, "the ledger")
	seen := must.Get(filing.ParseSeen(mara.version(s)))(t)
	mara.call(204, "PATCH", path(s)+"?version="+seen.String(), object{"editors": []string{"mara"}, "spam": true, "read": true, "length": seen.Entries})
	seen = must.Get(filing.ParseSeen(mara.version(s)))(t)
	mara.call(204, "PATCH", path(s)+"?version="+seen.Version.String(), object{"editors": []string{"mara"}, "label": "port"})
}

// To the program, a request that was held up is one that was written earlier, and comes last.
func TestALateOpeningWithNoVersionLiftsNoRestriction(t *testing.T) {
	virtual.Test(t, testALateOpeningWithNoVersionLiftsNoRestriction)
}

func testALateOpeningWithNoVersionLiftsNoRestriction(t *testing.T) {
	w, mara := sealed(t)
	s := w.tip(0, "the ledger")
	mara.restrict(s, "mara")
	if status, _, _ := mara.try("PATCH", path(s), object{"editors": []string{}}); status < 400 {
		t.Error("the late request has lifted the restriction")
	}
}
