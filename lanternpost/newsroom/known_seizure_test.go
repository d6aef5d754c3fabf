//go:build slowbugs

package newsroom_test

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func TestASealedDeskCannotReadALabel(t *testing.T) {
	virtual.Test(t, testASealedDeskCannotReadALabel)
}

func testASealedDeskCannotReadALabel(t *testing.T) {
	if known.Bug(t, "K48", `the desk can read "cabinet"`) {
		return
	}
	r := rig.Start(t, 1, 0, newsroom.Config{})
	r.SealMessages(false).Publish(map[uint16][]string{0: {"ana"}})
	s := r.Begin()
	s.Say("the harbour")
	must.Succeed(t, s.WaitSent(testservice.Context(t)))
	must.Succeed(t, r.Rooms[0].Change(t.Context(), s.ID, newsroom.Change{Label: "cabinet"}))
	for _, text := range []string{"the harbour", "cabinet"} {
		if inTheClear(t, r, s, text) {
			t.Errorf("the desk can read %q", text)
		}
	}
}

func TestSealingWhatIsStoredReachesAReplyToASourceThatStaysAway(t *testing.T) {
	virtual.Test(t, testSealingWhatIsStoredReachesAReplyToASourceThatStaysAway)
}

func testSealingWhatIsStoredReachesAReplyToASourceThatStaysAway(t *testing.T) {
	if known.Bug(t, "K45", `the desk can read "on Friday"`) {
		return
	}
	r := rig.Start(t, 1, 0, newsroom.Config{})
	s := r.Begin()
	s.Say("the harbour")
	must.Succeed(t, s.WaitSent(testservice.Context(t)))
	s.Close()
	reply(t, r.Rooms[0], s.ID, "on Friday")
	turnSealingOn(t, r)
	for _, text := range []string{"the harbour", "on Friday"} {
		if inTheClear(t, r, s, text) {
			t.Errorf("the desk can read %q", text)
		}
	}
}

func TestSealingWhatIsStoredReachesAPlainDocument(t *testing.T) {
	virtual.Test(t, testSealingWhatIsStoredReachesAPlainDocument)
}

func testSealingWhatIsStoredReachesAPlainDocument(t *testing.T) {
	if known.Bug(t, "K46", "the desk can read the document") {
		return
	}
	r := rig.Start(t, 1, 0, newsroom.Config{})
	s := r.Begin()
	content := upload(t, s, 1000)
	must.Succeed(t, s.WaitSent(testservice.Context(t)))
	s.Close()
	turnSealingOn(t, r)
	_, stored, err := r.Rooms[0].Document(t.Context(), s.ID, 0)
	must.Succeed(t, err)
	if bytes.Equal(must.Get(io.ReadAll(stored))(t), content) {
		t.Error("the desk can read the document")
	}
}

func TestAReturnHasItsHistoryAfterWhatWasStoredIsSealed(t *testing.T) {
	virtual.Test(t, testAReturnHasItsHistoryAfterWhatWasStoredIsSealed)
}

func testAReturnHasItsHistoryAfterWhatWasStoredIsSealed(t *testing.T) {
	if known.Bug(t, "K141", "the return lacks its history") {
		return
	}
	r := rig.Start(t, 1, 0, newsroom.Config{})
	s := r.Begin()
	s.Say("the harbour")
	must.Succeed(t, s.WaitSent(testservice.Context(t)))
	s.Close()
	turnSealingOn(t, r)
	history := must.Get(must.Get(comeBack(t, r, s))(t).History(t.Context()))(t)
	if !slices.ContainsFunc(history, func(e lanternpost.Entry) bool { return string(e.Text) == "the harbour" }) {
		t.Error("the return lacks its history")
	}
}
