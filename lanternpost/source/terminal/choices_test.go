package terminal

import (
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/source"
	"example.org/wick/lanternpost/words"
)

// endSession returns on another device.
func (s script) endSession() {
	elsewhere := source.New(s.t.TempDir(), s.r.Network)
	must.Succeed(s.t, elsewhere.Enter(s.t.Context(), source.Entrance{Address: s.r.Address, Codename: lanternpost.Codename(s.codename), Return: true}))
	elsewhere.Lock()
}

func TestAScriptVoidsOverNoHiddenReply(t *testing.T) {
	virtual.Test(t, testAScriptVoidsOverNoHiddenReply)
}

func testAScriptVoidsOverNoHiddenReply(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	office := r.SealMessages(false)
	office.Publish(map[uint16][]string{0: {"ana", "cy"}})
	client := source.New(t.TempDir(), r.Network)
	first := beginWith(t, client, r.Address.String())
	codename := first.noteCodename()
	first.say("a tip")
	must.Succeed(t, first.end())
	s := script{t, r, client, string(codename), r.Find(codename)}
	office.Editor("cy").Read(s.id)
	office.Editor("cy").Write(s.id, lanternpost.FromEditor, "stay away")
	office.Publish(map[uint16][]string{0: {"ana"}})

	if output, err := s.give("/show"); err != nil || !strings.Contains(output, "stay away") {
		t.Errorf("/show ended with %v, after:\n%s", err, output)
	}
	if output, err := s.give("/void", "yes"); err == nil || !strings.Contains(err.Error(), "/show") || !client.Stored() {
		t.Fatalf("/void ended with %v, after:\n%s", err, output)
	}
	if output, err := s.give("/show", "/void", "yes"); err != nil || strings.Count(output, "stay away") != 1 || !client.Voided() {
		t.Errorf("both ended with %v, after:\n%s", err, output)
	}
	for _, e := range must.Get(r.Rooms[0].History(t.Context(), s.id))(t) {
		if e.Unseen {
			t.Error("editors are told that the reply which was shown was not seen")
		}
	}
}

func TestAnEndedSessionKeepsAChoiceOfNoHistoryAndNoScriptsVoiding(t *testing.T) {
	virtual.Test(t, testAnEndedSessionKeepsAChoiceOfNoHistoryAndNoScriptsVoiding)
}

func testAnEndedSessionKeepsAChoiceOfNoHistoryAndNoScriptsVoiding(t *testing.T) {
	s := newScript(t)
	s.endSession()
	if output, err := s.give("/void", "yes"); err != errEnded {
		t.Errorf("it ended with %v, after:\n%s", err, output)
	}
	must.Succeed(t, s.client.Unlock(t.Context(), lanternpost.Codename(s.codename)))
	if must.Get(s.client.View(t.Context()))(t).Voiding {
		t.Error("the next session would void the codename")
	}
	s.client.Lock()
	s.reconnectWithNoHistory()
}

func TestNoHistoryHoldsForAConversationThatBeginsAgain(t *testing.T) {
	virtual.Test(t, testNoHistoryHoldsForAConversationThatBeginsAgain)
}

func testNoHistoryHoldsForAConversationThatBeginsAgain(t *testing.T) {
	s := newScript(t)
	must.Succeed(t, s.r.Rooms[0].Delete(t.Context(), s.id))
	v := beginWith(t, s.client, "")
	v.say(s.codename)
	v.expect("This session has ended")
	v.say("/reconnect")
	v.expect("which has no conversation")
	v.end()
	s.reconnectWithNoHistory()
}

func (s script) reconnectWithNoHistory() {
	output, err := s.run(Options{NoHistory: true}, s.codename+"\n/reconnect\nmore\n")
	if err != nil || !strings.Contains(output, "Saved by the newsroom: “more”") || !strings.Contains(output, "Your codename brings back no history") {
		s.t.Fatalf("it ended with %v, after:\n%s", err, output)
	}
	id := s.r.Find(lanternpost.Codename(s.codename))
	testnet.Eventually(s.t, "the newsroom to have the choice", func() bool {
		view, err := s.r.Rooms[0].Look(s.t.Context(), id)
		return err == nil && view.NoHistory
	})
}

func TestALineOfAPasteDoesNotEndTheProgram(t *testing.T) {
	var said strings.Builder
	const up = "\x1b[A"
	talk := &terminal{screen: newConsole(strings.NewReader(pasteStart+"/quit\r"+pasteEnd+up+"\r"), &said), Language: words.English}
	for _, want := range []error{nil, errQuit} {
		l := <-talk.next()
		talk.taken()
		if err := talk.hear(t.Context(), nil, nil, l); err != want || !strings.Contains(said.String(), "paste") {
			t.Errorf("it gave %v, and not %v, after:\n%s", err, want, &said)
		}
	}
}
