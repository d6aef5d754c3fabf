package source

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// withTeams starts a newsroom in which cy is the one member of team 5.
func withTeams(t *testing.T) (*rig.Rig, *rig.Office, person) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	office := r.SealMessages(false)
	office.Publish(map[uint16][]string{0: {"ana", "cy"}, 5: {"cy"}})
	return r, office, newPerson(t, r.Network, r.Address)
}

func (p person) beginWithNoHistory() *Client {
	c := p.enter(p.t.TempDir(), Entrance{})
	must.Succeed(p.t, c.WithholdHistory(p.t.Context()))
	return c
}

func TestAWaitingDocumentOutlastsTheQuestionOfItsTeam(t *testing.T) {
	virtual.Test(t, testAWaitingDocumentOutlastsTheQuestionOfItsTeam)
}

func testAWaitingDocumentOutlastsTheQuestionOfItsTeam(t *testing.T) {
	r, _, p := withTeams(t)
	c := p.beginWithNoHistory()
	strand(t, r, c)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	must.Succeed(t, c.Reconnect(ctx))
	if got := p.offered(c); got != "proof" {
		t.Fatalf("the source is offered %q", got)
	}
	must.Succeed(t, c.ChooseTeam(ctx, 5))
	must.Succeed(t, c.current().conversation.Resend(ctx, 0))
	settle(t, c)
	must.Succeed(t, c.CheckSent())
}

func TestAVoidingErasesNoMessageThatAwaitsItsTeam(t *testing.T) {
	virtual.Test(t, testAVoidingErasesNoMessageThatAwaitsItsTeam)
}

func testAVoidingErasesNoMessageThatAwaitsItsTeam(t *testing.T) {
	ctx := t.Context()
	r, office, p := withTeams(t)
	c := p.beginWithNoHistory()
	strandMessage(t, r, c, "a tip")
	r.Restart(0)
	must.Succeed(t, c.Reconnect(ctx))
	if err := c.Void(ctx); !errors.Is(err, lanternpost.ErrVoidingStopped) || !c.Stored() {
		t.Fatalf("the voiding gave %v", err)
	}
	if view := must.Get(c.View(ctx))(t); view.Voiding || !strings.Contains(view.Connection.Advice, "is not void") {
		t.Errorf("the source is told %q", view.Connection.Advice)
	}
	must.Succeed(t, c.ChooseTeam(ctx, 0))
	must.Succeed(t, c.Send(ctx, "", "a tip"))
	settle(t, c)
	if got := office.Editor("ana").Read(*p.id); !slices.Equal(got, []string{"verified: a tip"}) {
		t.Errorf("ana has %q", got)
	}
	must.Succeed(t, c.Void(ctx))
}

func TestChoosingATeamBeginsNoConversation(t *testing.T) {
	virtual.Test(t, testChoosingATeamBeginsNoConversation)
}

func testChoosingATeamBeginsNoConversation(t *testing.T) {
	ctx := t.Context()
	r, office, p := withTeams(t)
	c := p.enter(t.TempDir(), Entrance{})
	must.Succeed(t, c.Send(ctx, "", "first"))
	settle(t, c)
	testnet.Eventually(t, "the deletion", func() bool { return r.Rooms[0].Delete(ctx, *p.id) == nil })
	awaitEnd(t, c)
	must.Succeed(t, c.Reconnect(ctx))
	must.Succeed(t, c.ChooseTeam(ctx, 5))
	must.Succeed(t, c.Reconnect(ctx))
	want := func(gone bool) {
		t.Helper()
		if view := must.Get(c.View(ctx))(t); view.Connection.Gone != gone || view.Readers.Who != "Encrypted for team 5 to read." {
			t.Fatalf("the source is told %q and %q", view.Connection.Title, view.Readers.Who)
		}
	}
	want(true)
	must.Succeed(t, c.Send(ctx, "", "second"))
	settle(t, c)
	want(false)
	if got := office.Editor("cy").Read(c.current().conversation.ID()); !slices.Equal(got, []string{"verified: second"}) {
		t.Errorf("cy has %q", got)
	}
}

func TestAConversationOfAllTheEditorsTakesNoTeam(t *testing.T) {
	virtual.Test(t, testAConversationOfAllTheEditorsTakesNoTeam)
}

func testAConversationOfAllTheEditorsTakesNoTeam(t *testing.T) {
	ctx := t.Context()
	_, _, p := withTeams(t)
	c := p.enter(t.TempDir(), Entrance{})
	must.Succeed(t, c.WithholdHistory(ctx))
	must.Succeed(t, c.Send(ctx, "", "first"))
	settle(t, c)
	other := p.enter(t.TempDir(), Entrance{Return: true})
	if err := other.ChooseTeam(ctx, 5); !errors.Is(err, lanternpost.ErrTeamFixed) {
		t.Errorf("a team gives %v", err)
	}
	must.Succeed(t, other.ChooseTeam(ctx, 0))
}
