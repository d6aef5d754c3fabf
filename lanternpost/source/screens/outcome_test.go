package screens

import (
	"context"
	"html"
	"regexp"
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

// A talker is a visitor who has begun a conversation.
type talker struct {
	visitor
	rig *rig.Rig
	id  lanternpost.ID
}

func newTalker(t *testing.T) talker {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	v := visit(t, r, t.TempDir(), r.Address.String())
	v.enter(r)
	v.settle("")
	return talker{v, r, must.Get(v.client.View(t.Context()))(t).ID}
}

func (k talker) await(text string) (thread string) {
	k.t.Helper()
	testnet.Eventually(k.t, "the thread to say "+text, func() bool {
		thread = k.Thread(k.t.Context(), "")
		return strings.Contains(html.UnescapeString(thread), text)
	})
	return thread
}

func (k talker) filed() []lanternpost.Entry {
	history, _ := k.rig.Rooms[0].History(k.t.Context(), k.id)
	return history
}

func TestThePageSaysHowAVoidingEndedAfterStopTrying(t *testing.T) {
	virtual.Test(t, testThePageSaysHowAVoidingEndedAfterStopTrying)
}

func testThePageSaysHowAVoidingEndedAfterStopTrying(t *testing.T) {
	k := newTalker(t)
	k.rig.Stop(0)
	k.Do(t.Context(), "void", Form{})
	k.await("not void yet")
	k.want(k.press("stop"), "has not confirmed")
	k.rig.Restart(0)
	k.want(k.await("Your codename is void, and"), "data-settled")
	testnet.Eventually(t, "the erasing", func() bool { return !k.client.Stored() })
	k.want(k.settle(""), "Your codename is void")
}

func TestThePageSaysThatTheNewsroomHasNotHeardOfACancellation(t *testing.T) {
	virtual.Test(t, testThePageSaysThatTheNewsroomHasNotHeardOfACancellation)
}

func testThePageSaysThatTheNewsroomHasNotHeardOfACancellation(t *testing.T) {
	k := newTalker(t)
	d := must.Get(k.client.Stage("payroll", strings.NewReader(strings.Repeat("x", 8<<20))))(t)
	defer d.Close()
	must.Succeed(t, k.client.Upload(t.Context(), d, d.Name))
	testnet.Eventually(t, "its offer to arrive", func() bool { return len(k.filed()) > 0 })
	k.rig.Stop(0)
	k.press("cancel", "item", "entry-0")
	k.want(k.await("has not heard yet"), "data-unsent")
	k.want(k.press("erase"), "has not heard yet that you cancelled")
}

func TestACoveringMessageFollowsItsDocumentsAndADeletionShowsAtOnce(t *testing.T) {
	virtual.Test(t, testACoveringMessageFollowsItsDocumentsAndADeletionShowsAtOnce)
}

func testACoveringMessageFollowsItsDocumentsAndADeletionShowsAtOnce(t *testing.T) {
	k := newTalker(t)
	k.rig.Stop(0)
	page := k.chooseEach("these two", "a.txt", "b.txt")
	for _, name := range []string{"one", "two"} {
		page = k.press("document", "document", documentOn(page), "name", name)
	}
	k.rig.Restart(0)
	k.await("Saved by the newsroom")
	if filed := k.filed(); len(filed) != 3 || filed[2].Kind != lanternpost.FromSource {
		t.Fatalf("the newsroom has %+v", filed)
	}
	testnet.Eventually(t, "the receipts", func() bool { return k.client.CheckSent() == nil })
	must.Succeed(t, k.rig.Rooms[0].DeleteDocument(t.Context(), k.id, 0))
	k.await("No longer on the newsroom's servers")
}

func TestOnlyAReplyThatABrowserHasDisplayedCountsAsSeenAtAVoiding(t *testing.T) {
	virtual.Test(t, testOnlyAReplyThatABrowserHasDisplayedCountsAsSeenAtAVoiding)
}

func testOnlyAReplyThatABrowserHasDisplayedCountsAsSeenAtAVoiding(t *testing.T) {
	k := newTalker(t)
	reply := func(text string) (thread string) {
		must.Get(k.rig.Rooms[0].Send(t.Context(), k.id, newsroom.Message{Text: []byte(text)}))(t)
		return k.await(text)
	}
	reply("thank you")
	testnet.Eventually(t, "a browser to show that, and ask for what follows", func() bool {
		version := regexp.MustCompile(`data-version="(\w+)"`).FindStringSubmatch(k.Thread(t.Context(), ""))[1]
		asked, leave := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer leave()
		k.Thread(asked, version)
		return k.now().shown != 0
	})
	reply("stay away")
	k.want(k.press("void"), "Your codename is void")
	if filed := k.filed(); filed[0].Unseen || !filed[1].Unseen {
		t.Errorf("editors see %+v", filed)
	}
}
