package editor

import (
	"errors"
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
	"example.org/wick/lanternpost/newsroom"
)

// withEarlierSource returns a newsroom that has begun to seal, where omar is the team Legal, and a source from before that, who is away.
func withEarlierSource(t *testing.T) (mara, omar *laptop, s *rig.Source) {
	w := inCells(t, 1)
	s = w.tip(0, "an old tip")
	s.Close()
	mara = w.laptop("mara").join()
	w.converted = newsroom.DayOf(time.Now())
	w.name(mara)
	omar = mara.awaitReady().hire("omar", true)
	mara.staff("Legal", "omar")
	return mara, omar, s
}

// inCells is unsealed with a stand-in for the authority, which publishes a list sooner.
func inCells(t *testing.T, cells int) *world {
	return unsealedOn(t, func(t testing.TB, cfg newsroom.Config) *rig.Rig { return rig.StartCells(t, cells, 1, cfg) })
}

func (w *world) chooses(s *rig.Source, team uint16) {
	w.until("<nil>", func() string { return fmt.Sprint(s.ChooseTeam(w.t.Context(), team)) })
}

func TestAnEarlierSourcesDocumentIsKeptToItsTeam(t *testing.T) {
	virtual.Test(t, testAnEarlierSourcesDocumentIsKeptToItsTeam)
}

func testAnEarlierSourcesDocumentIsKeptToItsTeam(t *testing.T) {
	mara, omar, s := withEarlierSource(t)
	s.Resume()
	mara.chooses(s, 1)
	must.Get(s.Upload(t.Context(), "", "ledger.txt", strings.NewReader("the figures")))(t)
	mara.say(s)
	part := screens.Part{Target: screens.Target{ID: s.ID}, Position: len(mara.history(s)) - 1}
	_, content, err := omar.desks.Document(omar.context(), part)
	must.Succeed(t, err)
	content.Close()
	_, content, err = mara.desks.Document(mara.context(), part)
	if err == nil {
		content.Close()
		t.Fatal("an editor outside the team fetches the document")
	}
	if err != screens.ErrNoPage {
		t.Errorf("the desk gives %v", err)
	}
}

func TestATeamsDocumentFollowsOnlyAHandOver(t *testing.T) {
	virtual.Test(t, testATeamsDocumentFollowsOnlyAHandOver)
}

func testATeamsDocumentFollowsOnlyAHandOver(t *testing.T) {
	mara, omar, s := withEarlierSource(t)
	s.Resume()
	mara.chooses(s, 1)
	mara.say(s, "for the lawyers")
	must.Get(s.Upload(t.Context(), "", "ledger.txt", strings.NewReader("the figures")))(t)
	mara.say(s)
	part := screens.Part{Target: screens.Target{ID: s.ID}, Position: len(mara.history(s)) - 1}
	fetches := func(when string, want error) {
		_, content, err := mara.desks.Document(mara.context(), part)
		if err == nil {
			content.Close()
		}
		if err != want {
			t.Errorf("%s the desk gives %v", when, err)
		}
	}
	omar.reads(s, "plain an old tip", "for the lawyers", "ledger.txt")
	omar.restrict(s, "omar")
	omar.restrict(s)
	must.Succeed(t, mara.program.ChangeAccount(mara.context(), screens.AccountChange{Do: "remove", Of: "omar"}))
	mara.sees(s)
	fetches("before the hand-over", screens.ErrNoPage)
	mara.recover(true)
	fetches("after the hand-over", nil)
	mara.restrict(s)
	fetches("once the heir has let all editors in", nil)
}

func TestARestrictionFromBeforeSealingBindsItsSource(t *testing.T) {
	virtual.Test(t, testARestrictionFromBeforeSealingBindsItsSource)
}

func testARestrictionFromBeforeSealingBindsItsSource(t *testing.T) {
	mara, omar, s := withEarlierSource(t)
	must.Succeed(t, mara.Rooms[0].Change(t.Context(), s.ID, filing.Change{Editors: &[]string{"mara"}}))
	s.Resume()
	mara.say(s, "at once")
	s = mara.returns(s, 2)
	mara.say(s, "from another device")
	mara.reads(s, "plain an old tip", "at once", "from another device")
	if got := omar.opens(s); slices.Contains(got, "at once") || slices.Contains(got, "from another device") {
		t.Errorf("the editor who is shut out opens %q", got)
	}

	mara.restrict(s)
	mara.awaits("the source has heard", func() bool { return !s.Status(t.Context()).Readers.Restricted })
	mara.say(s, "for all")
	omar.reads(s, "plain an old tip", "at once", "from another device", "for all")
}

func TestAnEarlierRestrictedSourceSendsNothingToATeamThatIsShutOut(t *testing.T) {
	virtual.Test(t, testAnEarlierRestrictedSourceSendsNothingToATeamThatIsShutOut)
}

func testAnEarlierRestrictedSourceSendsNothingToATeamThatIsShutOut(t *testing.T) {
	mara, omar, s := withEarlierSource(t)
	s.Resume()
	mara.chooses(s, 1)
	s.Close()
	mara.restrict(s, "mara")
	connect := s.ResumeOffline()
	s.Say("for the lawyers")
	connect()
	mara.sayWith(lanternpost.ErrMissing, s)
	if slices.ContainsFunc(mara.history(s)[1:], func(e lanternpost.Entry) bool { return e.Kind == lanternpost.FromSource }) {
		t.Fatal("the tip is saved for a team that is not shown it")
	}
	if err := s.ChooseTeam(t.Context(), 1); !errors.Is(err, lanternpost.ErrTeamFixed) {
		t.Errorf("choosing the team again gives %v", err)
	}
	if _, err := s.Send(t.Context(), "", []byte("unasked")); !errors.Is(err, lanternpost.ErrChooseTeam) {
		t.Errorf("writing gives %v", err)
	}
	mara.chooses(s, 0)
	mara.sayWith(lanternpost.ErrMissing, s, "for you, then")
	mara.reads(s, "plain an old tip", "for you, then")
	omar.reads(s, "404")
}

func TestTheSafeNamesAnEarlierConversationAsTheInboxDoes(t *testing.T) {
	virtual.Test(t, testTheSafeNamesAnEarlierConversationAsTheInboxDoes)
}

func testTheSafeNamesAnEarlierConversationAsTheInboxDoes(t *testing.T) {
	mara, omar, s := withEarlierSource(t)
	omar.restrict(s, "omar")
	mara.awaits("the desk has the list", func() bool { return mara.Rooms[0].Node().Card().DelegatedSerial == mara.keys().Serial })
	must.Get(mara.Rooms[0].SealStored(t.Context()))(t)
	omar = mara.hire("omar", true)
	nickname := omar.sees(s).Nickname()
	report := fmt.Sprint(omar.recover(false))
	if !strings.Contains(report, s.ID.String()) {
		t.Fatalf("the safe reports %s", report)
	}
	if !strings.Contains(report, nickname) {
		t.Errorf("the safe has another name for %s: %s", nickname, report)
	}
}

func TestLiftingARestrictionFromBeforeSealingShowsNothingUnseen(t *testing.T) {
	virtual.Test(t, testLiftingARestrictionFromBeforeSealingShowsNothingUnseen)
}

func testLiftingARestrictionFromBeforeSealingShowsNothingUnseen(t *testing.T) {
	mara, omar, s := withEarlierSource(t)
	must.Succeed(t, mara.Rooms[0].Change(t.Context(), s.ID, filing.Change{Editors: &[]string{"mara"}}))
	seen := mara.version(s)
	s.Resume()
	mara.say(s, "omar is the mole")
	mara.call(409, "PATCH", path(s)+"?version="+seen, object{"editors": []string{}})
	omar.reads(s, "404")
}

func TestAnEditorLetsInATeamThatAnEarlierRestrictionShutsOut(t *testing.T) {
	virtual.Test(t, testAnEditorLetsInATeamThatAnEarlierRestrictionShutsOut)
}

func testAnEditorLetsInATeamThatAnEarlierRestrictionShutsOut(t *testing.T) {
	mara, omar, s := withEarlierSource(t)
	s.Resume()
	mara.chooses(s, 1)
	mara.say(s, "for the lawyers")
	must.Succeed(t, mara.Rooms[0].Change(t.Context(), s.ID, filing.Change{Editors: &[]string{"mara"}}))
	mara.call(409, "PATCH", path(s), object{"editors": []string{"mara"}})
	mara.refused(s, "none of its members has")
	mara.restrict(s, "mara", "omar")
	omar.reads(s, "plain an old tip", "for the lawyers")
}
