package screens

import (
	"net/url"
	"slices"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/source"
)

func TestNothingGoesToOthersThanThoseOnTheScreen(t *testing.T) {
	virtual.Test(t, testNothingGoesToOthersThanThoseOnTheScreen)
}

func testNothingGoesToOthersThanThoseOnTheScreen(t *testing.T) {
	ctx := t.Context()
	r := rig.Start(t, 1, 0, newsroom.Config{})
	office := r.SealMessages(false)
	office.Publish(map[uint16][]string{0: {"ana", "cy"}, 5: {"cy"}, 6: {"ana"}})
	entrance := source.Entrance{Address: r.Address, NoHistory: true}.Draw()
	v := visit(t, r, t.TempDir(), "")
	must.Succeed(t, v.client.Enter(ctx, entrance))
	sent := func() bool { return v.client.CheckSent() == nil }

	v.want(v.settle(""), "Who is to read this?", `value="0" autocomplete="off">`, "All the editors", "team 5", "spare key")
	v.want(v.press("show", "team", "5"), `value="5" autocomplete="off" checked`)
	if page := v.press("send", "team", "5", "text", "for cy"); strings.Contains(page, `name="team"`) {
		t.Error("the choice is still offered")
	}
	v.want(v.Thread(ctx, ""), "for cy", "Encrypted for team 5 to read.")
	v.want(v.press("send", "team", "6", "text", "from another tab"), "already has its readers", "from another tab")
	testnet.Eventually(t, "it is sent", sent)

	v = visit(t, r, t.TempDir(), "")
	must.Succeed(t, v.client.Enter(ctx, source.Entrance{Address: r.Address, Codename: entrance.Codename, Return: true}))
	page := v.press("send", "text", "to whom?")
	v.want(page, "cannot tell whom you wrote to", `name="team"`, "to whom?")
	if strings.Contains(page, " checked") {
		t.Error("a new device assumes a team")
	}
	for _, other := range []string{"0", "6"} {
		v.want(v.press("send", "team", other, "text", "for others"), "Choose the same readers as before", "for others</textarea>")
	}
	v.press("send", "team", "5", "text", "for cy again")
	testnet.Eventually(t, "it is sent", sent)
	if got := office.Editor("cy").Read(r.Find(entrance.Codename)); !slices.Equal(got, []string{"verified: for cy", "verified: for cy again"}) {
		t.Errorf("cy has %q", got)
	}
}

func TestOnlySendingChoosesATeam(t *testing.T) {
	virtual.Test(t, testOnlySendingChoosesATeam)
}

func testOnlySendingChoosesATeam(t *testing.T) {
	ctx := t.Context()
	r := rig.Start(t, 1, 0, newsroom.Config{})
	office := r.SealMessages(false)
	office.Publish(map[uint16][]string{0: {"ana", "cy"}, 5: {"cy"}})
	for _, c := range []struct{ ticked, chosen, told string }{{"0", "5", "Encrypted for team 5 to read."}, {"5", "0", "Encrypted for all the editors to read."}} {
		entrance := source.Entrance{Address: r.Address}.Draw()
		laptop := visit(t, r, t.TempDir(), "")
		must.Succeed(t, laptop.client.Enter(ctx, entrance))
		phone := visit(t, r, t.TempDir(), "")
		must.Succeed(t, phone.client.Enter(ctx, source.Entrance{Address: r.Address, Codename: entrance.Codename, Return: true}))
		phone.press("send", "team", c.chosen, "text", "one")
		testnet.Eventually(t, "it is sent", func() bool { return phone.client.CheckSent() == nil })

		laptop.awaitInThread(`formaction="reconnect"`)
		laptop.press("reconnect", "team", c.ticked)
		laptop.awaitInThread(c.told)
		laptop.press("send", "text", "two")
		testnet.Eventually(t, "it is sent", func() bool { return laptop.client.CheckSent() == nil })
		if got := office.Editor("cy").Read(r.Find(entrance.Codename)); !slices.Equal(got, []string{"verified: one", "verified: two"}) {
			t.Errorf("cy has %q", got)
		}
		laptop.awaitInThread(c.told)
	}
}

func (v *visitor) awaitInThread(text string) {
	v.t.Helper()
	testnet.Eventually(v.t, "the thread has "+text, func() bool { return strings.Contains(v.Thread(v.t.Context(), ""), text) })
}

func TestADocumentIsHeldToTheTeamThatWasTicked(t *testing.T) {
	virtual.Test(t, testADocumentIsHeldToTheTeamThatWasTicked)
}

func testADocumentIsHeldToTheTeamThatWasTicked(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	office := r.SealMessages(false)
	office.Publish(map[uint16][]string{0: {"ana", "cy"}, 5: {"cy"}})
	v := visit(t, r, t.TempDir(), "")
	must.Succeed(t, v.client.Enter(t.Context(), source.Entrance{Address: r.Address}.Draw()))
	v.awaitInThread("until you have chosen")
	office.Publish(map[uint16][]string{0: {"ana"}})
	v.awaitInThread("Encrypted for all the editors to read.")

	f := Form{Values: url.Values{"team": {"5"}, "text": {"for cy"}}}
	stager := v.client.NewStager()
	document, err := stager.Stage("a.txt", strings.NewReader("the minutes"))
	stager.Close()
	f.Attach("a.txt", document, err)
	review := v.settle(v.Do(t.Context(), "send", f))
	v.want(v.press("document", "document", documentOn(review), "name", "a"), "no such team")
}

func TestATeamThatComesOrGoesIsAskedAbout(t *testing.T) {
	virtual.Test(t, testATeamThatComesOrGoesIsAskedAbout)
}

func testATeamThatComesOrGoesIsAskedAbout(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	office := r.SealMessages(false)
	office.Publish(map[uint16][]string{0: {"ana", "cy"}})
	v := visit(t, r, t.TempDir(), "")
	must.Succeed(t, v.client.Enter(t.Context(), source.Entrance{Address: r.Address}.Draw()))
	v.awaitInThread("Encrypted for all the editors to read.")

	office.Publish(map[uint16][]string{0: {"ana", "cy"}, 5: {"cy"}})
	v.awaitInThread("until you have chosen")
	v.want(v.press("send", "text", "a tip"), "Nothing was sent.", `name="team"`, "a tip")

	must.Succeed(t, v.client.ChooseTeam(t.Context(), 5))
	office.Publish(map[uint16][]string{0: {"ana", "cy"}})
	testnet.Eventually(t, "the team has gone", func() bool { return !strings.Contains(v.settle(""), "team 5") })
	v.want(v.press("send", "team", "5", "text", "a tip"), "no such team")
	v.want(v.press("send", "text", "a tip"), "Nothing was sent.", `name="team"`)
	if err := v.client.Send(t.Context(), "", "a tip"); err != lanternpost.ErrNoSuchTeam {
		t.Errorf("writing to a team that has gone gives %v", err)
	}
	if thread := v.Thread(t.Context(), ""); strings.Contains(thread, "a tip") || strings.Contains(thread, "spare key alone") {
		t.Errorf("the thread is %s", thread)
	}
	v.press("send", "team", "0", "text", "a tip")
	v.awaitInThread("Saved by the newsroom")
}

func TestADocumentThatWasReviewedAsSealedNeverGoesUnsealed(t *testing.T) {
	virtual.Test(t, testADocumentThatWasReviewedAsSealedNeverGoesUnsealed)
}

func testADocumentThatWasReviewedAsSealedNeverGoesUnsealed(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	r.Seal()
	v := visit(t, r, t.TempDir(), "")
	must.Succeed(t, v.client.Enter(t.Context(), source.Entrance{Address: r.Address}.Draw()))
	review := v.choose("", "a.txt")
	v.want(review, "Documents are sealed", `name="sealed"`)
	r.SignMasthead(lanternpost.Masthead{Name: "The Daily Example"})
	testnet.Eventually(t, "the masthead has come", func() bool { return !strings.Contains(v.settle(""), `name="sealed"`) })
	v.want(v.press("document", "document", documentOn(review), "name", "a.txt", "sealed", "yes"), "Check this document", "has stopped sealing")
	v.press("document", "document", documentOn(review), "name", "a.txt")
	v.awaitInThread("Received in full")
}
