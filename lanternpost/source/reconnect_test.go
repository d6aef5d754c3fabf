package source

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/source/timeline"
	"example.org/wick/lanternpost/words"
)

// offered returns what a client shows as left behind by an earlier session.
func (p person) offered(c *Client) string {
	p.t.Helper()
	var all []string
	for _, item := range must.Get(c.View(p.t.Context()))(p.t).Items {
		if item.Unsent {
			all = append(all, item.Text+item.Name)
		}
	}
	return strings.Join(all, ", ")
}

func uploadAs(t *testing.T, c *Client, name, content string) {
	t.Helper()
	d := must.Get(c.Stage(name, strings.NewReader(content)))(t)
	defer d.Close()
	must.Succeed(t, c.Upload(t.Context(), d, name))
}

// settle waits until nothing is on its way, as nothing is to a newsroom that has no such conversation.
func settle(t *testing.T, c *Client) {
	t.Helper()
	if err := c.current().conversation.WaitSent(t.Context()); !errors.Is(err, lanternpost.ErrUnknown) && err != lanternpost.ErrMissing {
		must.Succeed(t, err)
	}
}

func TestWhatIsLostStaysUntilItIsItselfSentAgain(t *testing.T) {
	virtual.Test(t, testWhatIsLostStaysUntilItIsItselfSentAgain)
}

func testWhatIsLostStaysUntilItIsItselfSentAgain(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	ctx := t.Context()
	p := newPerson(t, r.Network, r.Address)
	c := p.enter(t.TempDir(), Entrance{})
	upload := func(name string) {
		uploadAs(t, c, name, "the same bytes")
	}
	want := func(when, want string) {
		t.Helper()
		settle(t, c)
		if got := p.offered(c); got != want {
			t.Errorf("%s, the source is offered %q", when, got)
		}
	}
	must.Succeed(t, c.Send(ctx, "", "yes"))
	must.Succeed(t, c.Send(ctx, "", "yes"))
	upload("first")
	want("at first", "")
	testnet.Eventually(t, "the deletion", func() bool { return r.Rooms[0].Delete(ctx, *p.id) == nil })
	awaitEnd(t, c)
	must.Succeed(t, c.Reconnect(ctx))
	want("once the newsroom has lost them", "yes, yes, first")

	upload("second")
	must.Succeed(t, c.Send(ctx, "", "yes"))
	want("with one typed again, and those bytes under another name", "yes, first")
	failSession(t, c)
	must.Succeed(t, c.Reconnect(ctx))
	want("after another reconnection", "yes, first")

	upload("first")
	must.Succeed(t, c.Send(ctx, "", "yes"))
	want("with all sent again", "")
}

func TestADocumentIsHandedOverThoughAnotherHasItsBytes(t *testing.T) {
	virtual.Test(t, testADocumentIsHandedOverThoughAnotherHasItsBytes)
}

func testADocumentIsHandedOverThoughAnotherHasItsBytes(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	ctx := t.Context()
	p := newPerson(t, r.Network, r.Address)
	c := p.enter(t.TempDir(), Entrance{})
	must.Get(c.current().conversation.Upload(ctx, "", "twin", strings.NewReader("the only copy")))(t)
	must.Succeed(t, c.current().conversation.WaitSent(ctx))
	strand(t, r, c)
	must.Succeed(t, c.Reconnect(ctx))
	must.Succeed(t, c.current().conversation.WaitSent(ctx))
	if got := p.sees(c); got != "twin, proof" || c.CheckSent() != nil {
		t.Errorf("the source sees %q, and is told %v", got, c.CheckSent())
	}
}

func TestOnlyTheSourcesOwnSendingMakesUpForAFailure(t *testing.T) {
	for name, items := range map[string][]Item{
		"a reply of the same words": {{Mine: true, Text: "yes", Tone: Bad}, {Text: "yes"}},
		"a copy that was cancelled": {{Mine: true, Name: "a", Tone: Bad}, {Mine: true, Name: "a", Tone: Bad, Cancelled: true}},
	} {
		if view := (View{Items: items}); !view.Missing() {
			t.Errorf("%s does", name)
		}
	}
}

func TestOnlyTheSameDocumentMakesUpForOneThatFailed(t *testing.T) {
	type document = lanternpost.Document
	one := lanternpost.Hash{1}
	other := lanternpost.Hash{2}
	for name, c := range map[string]struct {
		failed, later document
		missing       bool
	}{
		"the same":                      {document{Size: 2e6, Hash: one}, document{Size: 2e6, Hash: one}, false},
		"other bytes":                   {document{Size: 2e6, Hash: one}, document{Size: 2e6, Hash: other}, true},
		"sealed again":                  {document{Size: 2e6, Sealed: true, Hash: one, Original: one}, document{Size: 2e6, Sealed: true, Hash: other, Original: one}, false},
		"another, sealed":               {document{Size: 2e6, Sealed: true, Original: one}, document{Size: 2e6, Sealed: true, Original: other}, true},
		"after a return":                {document{Size: 2e6, Sealed: true, Hash: one}, document{Size: 2e6, Sealed: true, Hash: other, Original: other}, false},
		"after a return, nearly as big": {document{Size: 2e6, Sealed: true}, document{Size: 2e6 + 1, Sealed: true, Original: other}, true},
	} {
		c.failed.Name = "document-1.pdf"
		c.later.Name = c.failed.Name
		c.later.Verdict = lanternpost.Verified
		view := View{Items: []Item{
			timeline.Describe(words.English, lanternpost.Entry{Kind: lanternpost.Upload, Document: &c.failed, Delivery: wick.DeliveryFailed, Standing: lanternpost.Failed}, lanternpost.Status{}),
			timeline.Describe(words.English, lanternpost.Entry{Kind: lanternpost.Upload, Document: &c.later, Delivery: wick.DeliverySaved, Standing: lanternpost.Arrived}, lanternpost.Status{}),
		}}
		if view.Missing() != c.missing {
			t.Errorf("%s: missing is %v", name, view.Missing())
		}
	}
}

// The same verdict comes when an editor deletes one document as it arrives.
func TestADeclinedDocumentDoesNotSayThatNoOtherIsTaken(t *testing.T) {
	declined := lanternpost.Entry{Kind: lanternpost.Upload, Document: &lanternpost.Document{Verdict: lanternpost.Declined}, Delivery: wick.DeliveryFailed}
	remains := lanternpost.Entry{Kind: lanternpost.Upload, Document: &lanternpost.Document{Verdict: lanternpost.Damaged, Deleted: true}}
	if state := timeline.Describe(words.English, remains, lanternpost.Status{}).State; !strings.HasPrefix(state, "Not taken") {
		t.Errorf("of one that was cut off and then deleted, the source is told %q", state)
	}
	if state := timeline.Describe(words.English, declined, lanternpost.Status{}).State; !strings.Contains(state, "this document") {
		t.Errorf("the source is told %q", state)
	}
}

func TestAViewThatAReconnectionOvertakesHasTheWholeConversation(t *testing.T) {
	virtual.Test(t, testAViewThatAReconnectionOvertakesHasTheWholeConversation)
}

func testAViewThatAReconnectionOvertakesHasTheWholeConversation(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	ctx := t.Context()
	c := newPerson(t, r.Network, r.Address).enter(t.TempDir(), Entrance{})
	must.Succeed(t, c.Send(ctx, "", "tip"))
	must.Succeed(t, c.current().conversation.WaitSent(ctx))
	failSession(t, c)
	begun := c.unlocked()
	must.Succeed(t, c.Reconnect(ctx))
	if v := must.Get(c.glanceFrom(ctx, begun, 0))(t); len(v.Items) != 1 || v.Connection.Over {
		t.Errorf("it has %d items, and says %q", len(v.Items), v.Connection.Title)
	}
}

// Each session that was cut off has left its remains in the history. Then the newsroom loses all of them.
func TestADocumentThatWasCutOffBeforeIsLeftBehindOnce(t *testing.T) {
	virtual.Test(t, testADocumentThatWasCutOffBeforeIsLeftBehindOnce)
}

func testADocumentThatWasCutOffBeforeIsLeftBehindOnce(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: newsroom.Folder(t.TempDir())})
	ctx := t.Context()
	p := newPerson(t, r.Network, r.Address)
	c := p.enter(t.TempDir(), Entrance{})
	must.Get(c.current().conversation.Upload(ctx, "", "payroll", bytes.NewReader(make([]byte, 30<<20))))(t)
	testnet.Eventually(t, "its offer to arrive", func() bool {
		history, _ := r.Rooms[0].History(ctx, *p.id)
		return len(history) > 0
	})
	failSession(t, c)
	must.Succeed(t, c.Reconnect(ctx))
	testnet.Eventually(t, "the deletion", func() bool { return r.Rooms[0].Delete(ctx, *p.id) == nil })
	awaitEnd(t, c)
	must.Succeed(t, c.Reconnect(ctx))
	items := must.Get(c.View(ctx))(t).Items
	if len(items) != 1 || !items[0].Unsent || !items[0].Resendable {
		t.Fatalf("the source is shown %+v", items)
	}
	must.Succeed(t, c.Resend(ctx, items[0].Key))
	if got := p.offered(c); got != "" || p.sees(c) != "payroll" {
		t.Errorf("while it is on its way, the source sees %q, and is offered %q", p.sees(c), got)
	}
}

// strandMessage ends the session with a message that has not arrived.
func strandMessage(t *testing.T, r *rig.Rig, c *Client, text string) {
	r.Stop(0)
	must.Succeed(t, c.Send(t.Context(), "", text))
	failSession(t, c)
}

// A withheld history counts from nothing, and a restore then undoes the choice.
func TestAMessageFromBeforeAChoiceDoesNotPassForOneThatNeverArrived(t *testing.T) {
	virtual.Test(t, testAMessageFromBeforeAChoiceDoesNotPassForOneThatNeverArrived)
}

func testAMessageFromBeforeAChoiceDoesNotPassForOneThatNeverArrived(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	ctx := t.Context()
	p := newPerson(t, r.Network, r.Address)
	first := p.enter(t.TempDir(), Entrance{})
	must.Succeed(t, first.Send(ctx, "", "yes"))
	must.Succeed(t, first.current().conversation.WaitSent(ctx))
	restore := r.EndLog(0)
	must.Succeed(t, first.WithholdHistory(ctx))
	c := p.enter(t.TempDir(), Entrance{Return: true})
	strandMessage(t, r, c, "yes")
	restore()
	must.Succeed(t, c.Reconnect(ctx))
	settle(t, c)
	if history := must.Get(r.Rooms[0].History(ctx, *p.id))(t); len(slices.DeleteFunc(history, isNote)) != 2 || p.sees(c) != "yes, yes" || c.CheckSent() != nil {
		t.Errorf("the source sees %q, and the newsroom has %+v", p.sees(c), history)
	}
}

func TestAMessageThatIsTypedAgainCountsThoughTheNewsroomHasGoneBack(t *testing.T) {
	virtual.Test(t, testAMessageThatIsTypedAgainCountsThoughTheNewsroomHasGoneBack)
}

func testAMessageThatIsTypedAgainCountsThoughTheNewsroomHasGoneBack(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	ctx := t.Context()
	p := newPerson(t, r.Network, r.Address)
	c := p.enter(t.TempDir(), Entrance{})
	restore := r.EndLog(0)
	must.Succeed(t, c.Send(ctx, "", "hello"))
	must.Succeed(t, c.current().conversation.WaitSent(ctx))
	strandMessage(t, r, c, "the tip")
	restore()
	must.Succeed(t, c.Reconnect(ctx))
	settle(t, c)
	if got := p.offered(c); got != "hello" {
		t.Errorf("the source is offered %q", got)
	}
	must.Succeed(t, c.Send(ctx, "", "hello"))
	settle(t, c)
	if got := p.sees(c); got != "the tip, hello" || c.CheckSent() != nil {
		t.Errorf("the source sees %q, and is told %v", got, c.CheckSent())
	}
}

func isNote(e lanternpost.Entry) bool { return e.Kind == lanternpost.Note }

// A sender is a source at a newsroom that seals documents.
type sender struct {
	person
	*Client
	rig *rig.Rig
}

func newSender(t *testing.T, cfg newsroom.Config) sender {
	r := rig.Start(t, 1, 0, cfg)
	r.Seal()
	p := newPerson(t, r.Network, r.Address)
	s := sender{p, p.enter(t.TempDir(), Entrance{}), r}
	s.spam(false)
	return s
}

func (s sender) spam(is bool) {
	testnet.Eventually(s.t, "the filing", func() bool {
		return s.rig.Rooms[0].Change(s.t.Context(), *s.id, newsroom.Change{Spam: &is}) == nil
	})
}

func (s sender) upload(size int) {
	uploadAs(s.t, s.Client, "proof", strings.Repeat("x", size))
}

func (s sender) settle() {
	settle(s.t, s.Client)
	*s.id = cmp.Or(s.current().conversation.ID(), *s.id)
}

func (s sender) reconnect() {
	if s.current().conversation.Session().Err() == nil {
		failSession(s.t, s.Client)
	}
	must.Succeed(s.t, s.Reconnect(s.t.Context()))
	s.settle()
}

func (s sender) filed() []lanternpost.Entry {
	history, _ := s.rig.Rooms[0].History(s.t.Context(), *s.id)
	return slices.DeleteFunc(history, isNote)
}

func (s sender) shred(position int) {
	testnet.Eventually(s.t, "the document to be verified", func() bool {
		filed := s.filed()
		return len(filed) > position && filed[position].Document.Verdict == lanternpost.Verified
	})
	must.Succeed(s.t, s.rig.Rooms[0].DeleteDocument(s.t.Context(), *s.id, s.filed()[position].Position))
}

func (s sender) want(sees string, told error) {
	s.t.Helper()
	if got := s.sees(s.Client); got != sees || s.CheckSent() != told {
		s.t.Errorf("the source sees %q, and is told %v", got, s.CheckSent())
	}
}

func TestADeclinedDocumentThatWasTakenLaterIsNotCalledUndelivered(t *testing.T) {
	virtual.Test(t, testADeclinedDocumentThatWasTakenLaterIsNotCalledUndelivered)
}

func testADeclinedDocumentThatWasTakenLaterIsNotCalledUndelivered(t *testing.T) {
	s := newSender(t, newsroom.Config{})
	for _, declined := range []bool{true, true, false} {
		s.spam(declined)
		s.upload(10)
		s.settle()
	}
	s.reconnect()
	s.want("proof", nil)
}

func TestASealedDocumentThatCameBackAndWasLostCanBeSentAgain(t *testing.T) {
	virtual.Test(t, testASealedDocumentThatCameBackAndWasLostCanBeSentAgain)
}

func testASealedDocumentThatCameBackAndWasLostCanBeSentAgain(t *testing.T) {
	s := newSender(t, newsroom.Config{})
	s.upload(10)
	s.settle()
	s.reconnect()
	must.Succeed(t, s.rig.Rooms[0].Delete(t.Context(), *s.id))
	awaitEnd(t, s.Client)
	s.reconnect()
	s.want("proof", ErrMissing)
	s.upload(10)
	s.settle()
	s.want("proof", nil)
}

// A fullArchive takes no large part, and so holds up a document's receipt until its session is over.
type fullArchive struct{ newsroom.Folder }

func (a fullArchive) Put(ctx context.Context, name string, n int, part []byte) error {
	if len(part) > 5000 {
		return errors.New("full")
	}
	return a.Folder.Put(ctx, name, n, part)
}

func TestADocumentThatArrivedAndWasDeletedDoesNotGoAgain(t *testing.T) {
	virtual.Test(t, testADocumentThatArrivedAndWasDeletedDoesNotGoAgain)
}

func testADocumentThatArrivedAndWasDeletedDoesNotGoAgain(t *testing.T) {
	s := newSender(t, newsroom.Config{Archive: fullArchive{newsroom.Folder(t.TempDir())}})
	s.upload(10_000)
	testnet.Eventually(t, "all of it to be saved", func() bool { return must.Get(s.View(t.Context()))(t).Items[0].Percent == 100 })
	failSession(t, s.Client)
	s.shred(0)
	must.Succeed(t, s.Reconnect(t.Context()))
	s.want("proof", nil)
}

func TestAnotherDevicesDeletedDocumentDoesNotPassForOneThatNeverArrived(t *testing.T) {
	virtual.Test(t, testAnotherDevicesDeletedDocumentDoesNotPassForOneThatNeverArrived)
}

func testAnotherDevicesDeletedDocumentDoesNotPassForOneThatNeverArrived(t *testing.T) {
	s := newSender(t, newsroom.Config{})
	strand(t, s.rig, s.Client)
	other := sender{s.person, s.enter(t.TempDir(), Entrance{Return: true}), s.rig}
	other.upload(10)
	other.shred(0)
	s.reconnect()
	s.want("A document, proof", ErrMissing) // it may be the one that was deleted
	must.Succeed(t, s.Resend(t.Context(), must.Get(s.View(t.Context()))(t).Items[1].Key))
	s.settle()
	s.want("A document, proof", nil)
	if filed := s.filed(); len(filed) != 2 || filed[1].Document.Verdict != lanternpost.Verified {
		t.Errorf("the newsroom has %+v", filed)
	}
}

func TestADeletedDocumentMakesUpOnlyForSendingsBeforeIt(t *testing.T) {
	virtual.Test(t, testADeletedDocumentMakesUpOnlyForSendingsBeforeIt)
}

func testADeletedDocumentMakesUpOnlyForSendingsBeforeIt(t *testing.T) {
	s := newSender(t, newsroom.Config{})
	s.upload(300 << 10)
	testnet.Eventually(t, "its offer to arrive", func() bool { return len(s.filed()) > 0 })
	s.reconnect()
	sendings := len(s.filed()) // two, unless it was too quick to be cut off
	s.shred(sendings - 1)
	for range 2 {
		s.reconnect()
		s.want("proof", nil)
	}
	s.spam(true)
	s.upload(300 << 10)
	s.settle()
	s.reconnect()
	s.want("proof, proof", ErrMissing)
}

// The copy of the folder stands for a source that was closed before it heard anything of its document.
func TestADeletedDocumentThatWasNeverAcknowledgedDoesNotGoAgain(t *testing.T) {
	virtual.Test(t, testADeletedDocumentThatWasNeverAcknowledgedDoesNotGoAgain)
}

func testADeletedDocumentThatWasNeverAcknowledgedDoesNotGoAgain(t *testing.T) {
	s := newSender(t, newsroom.Config{})
	dir := s.dir
	unaware := t.TempDir()
	s.rig.Stop(0)
	s.upload(10)
	s.Lock()
	must.Succeed(t, os.CopyFS(unaware, os.DirFS(dir)))
	s.rig.Restart(0)
	s.Client = s.person.unlock(dir)
	s.shred(0)
	s.Lock()
	s.Client = s.person.unlock(unaware)
	s.reconnect()
	s.want("proof", nil)
	if filed := s.filed(); len(filed) != 1 || !filed[0].Document.Deleted {
		t.Errorf("the newsroom has %+v", filed)
	}
}

func TestASealedDocumentFromAnotherDeviceThatWasLostCanBeSentAgain(t *testing.T) {
	virtual.Test(t, testASealedDocumentFromAnotherDeviceThatWasLostCanBeSentAgain)
}

func testASealedDocumentFromAnotherDeviceThatWasLostCanBeSentAgain(t *testing.T) {
	s := newSender(t, newsroom.Config{})
	s.upload(10)
	s.settle()
	s.Client = s.enter(t.TempDir(), Entrance{Return: true})
	testnet.Eventually(t, "the deletion", func() bool { return s.rig.Rooms[0].Delete(t.Context(), *s.id) == nil })
	awaitEnd(t, s.Client)
	s.reconnect()
	s.upload(10)
	s.settle()
	s.want("proof", nil)
}

// The conversation is deleted and begun again, so its numbers are used twice with no restore.
func TestADocumentThatWasCutOffIsNotTakenForADeletedOneOfItsNumber(t *testing.T) {
	virtual.Test(t, testADocumentThatWasCutOffIsNotTakenForADeletedOneOfItsNumber)
}

func testADocumentThatWasCutOffIsNotTakenForADeletedOneOfItsNumber(t *testing.T) {
	s := newSender(t, newsroom.Config{})
	s.upload(900 << 10)
	testnet.Eventually(t, "some of it to be saved", func() bool { return must.Get(s.View(t.Context()))(t).Items[0].Percent > 0 })
	s.Lock()
	other := sender{s.person, s.enter(t.TempDir(), Entrance{Return: true}), s.rig}
	if other.filed()[0].Document.Verdict == lanternpost.Verified {
		t.Skip("it was too quick to be cut off")
	}
	must.Succeed(t, s.rig.Rooms[0].Delete(t.Context(), *s.id))
	awaitEnd(t, other.Client)
	other.reconnect()
	other.upload(10)
	other.settle()
	other.shred(0)
	s.Client = s.person.unlock(s.dir)
	s.reconnect()
	s.want("proof, A document", ErrMissing) // it was written for another conversation, so the source decides
	must.Succeed(t, s.Resend(t.Context(), must.Get(s.View(t.Context()))(t).Items[0].Key))
	s.settle()
	s.want("A document, proof", nil)
}

func TestAnotherDevicesDeletedDocumentDoesNotHideOneThatARestoreLost(t *testing.T) {
	virtual.Test(t, testAnotherDevicesDeletedDocumentDoesNotHideOneThatARestoreLost)
}

func testAnotherDevicesDeletedDocumentDoesNotHideOneThatARestoreLost(t *testing.T) {
	s := newSender(t, newsroom.Config{})
	restore := s.rig.EndLog(0)
	s.upload(10)
	s.settle()
	failSession(t, s.Client)
	restore()
	other := sender{s.person, s.enter(t.TempDir(), Entrance{Return: true}), s.rig}
	other.upload(20)
	other.shred(0)
	s.reconnect()
	s.want("proof, A document", ErrMissing)
}

func TestASourceIsToldOfADeletedDocumentWithinItsSession(t *testing.T) {
	virtual.Test(t, testASourceIsToldOfADeletedDocumentWithinItsSession)
}

func testASourceIsToldOfADeletedDocumentWithinItsSession(t *testing.T) {
	s := newSender(t, newsroom.Config{})
	s.upload(10)
	s.settle()
	s.shred(0)
	must.Get(s.rig.Rooms[0].Send(t.Context(), *s.id, newsroom.Message{Text: []byte("later")}))(t)
	testnet.Eventually(t, "a later reply", func() bool { return s.sees(s.Client) == "proof, later" })
	if item := must.Get(s.View(t.Context()))(t).Items[0]; !item.Deleted {
		t.Errorf("the source is told %q", item.State)
	}
}

func TestADocumentThatWasSentAgainFromAnotherDeviceDoesNotGoAgain(t *testing.T) {
	t.Parallel()
	for name, offered := range map[string]bool{"it was cut off": true, "nothing of it had arrived": false} {
		virtual.Run(t, name, func(t *testing.T) {
			const size = 900 << 10
			s := newSender(t, newsroom.Config{})
			if !offered {
				s.rig.Stop(0)
			}
			s.upload(size)
			testnet.Eventually(t, "its offer to arrive", func() bool { return !offered || len(s.filed()) > 0 })
			s.Lock()
			if !offered {
				s.rig.Restart(0)
			}
			other := sender{s.person, s.enter(t.TempDir(), Entrance{Return: true}), s.rig}
			must.Succeed(t, other.SetPacing(t.Context(), wick.Fast))
			other.upload(size)
			other.settle()
			other.want("proof", nil)
			sendings := len(s.filed())

			s.Client = s.person.unlock(s.dir)
			s.reconnect()
			s.want("proof", nil)
			testnet.Eventually(t, "the copy to be removed", func() bool {
				return !lanternpost.HasOutbox(filepath.Join(s.dir, s.current().settings.Folder))
			})
			if filed := s.filed(); len(filed) != sendings {
				t.Errorf("the newsroom has %+v", filed)
			}
		})
	}
}

func TestACancelledAndADeclinedDocumentReadTheSameAfterAReturn(t *testing.T) {
	virtual.Test(t, testACancelledAndADeclinedDocumentReadTheSameAfterAReturn)
}

func testACancelledAndADeclinedDocumentReadTheSameAfterAReturn(t *testing.T) {
	s := newSender(t, newsroom.Config{})
	states := func(c *Client) (states []string) {
		for _, item := range must.Get(c.View(t.Context()))(t).Items {
			states = append(states, strings.Split(item.State, ":")[0])
		}
		return states
	}
	s.upload(8 << 20)
	testnet.Eventually(t, "its offer to arrive", func() bool { return len(s.filed()) > 0 })
	must.Succeed(t, s.Cancel(t.Context(), "entry-0"))
	s.settle()
	s.upload(8 << 20)
	testnet.Eventually(t, "the next offer to arrive", func() bool { return len(s.filed()) > 1 })
	must.Succeed(t, s.rig.Rooms[0].DeleteDocument(t.Context(), *s.id, 1)) // which declines it
	s.settle()
	want := []string{"Cancelled", "Not taken"}
	if got := states(s.enter(t.TempDir(), Entrance{Return: true})); !slices.Equal(got, want) {
		t.Errorf("another device shows %q", got)
	}
	s.reconnect()
	if got := states(s.Client); !slices.Equal(got, want) {
		t.Errorf("the first device shows %q", got)
	}
	s.want("proof, proof", ErrMissing)
	s.upload(8 << 20)
	s.want("proof, proof", ErrUnsent)
	if v := must.Get(s.View(t.Context()))(t); v.Missing() {
		t.Errorf("with the declined one on its way again, it shows %+v", v.Items)
	}
}

func TestACoveringMessageIsFiledAfterItsDocuments(t *testing.T) {
	virtual.Test(t, testACoveringMessageIsFiledAfterItsDocuments)
}

func testACoveringMessageIsFiledAfterItsDocuments(t *testing.T) {
	s := newSender(t, newsroom.Config{})
	const documents = format.MaxUploads + 2
	s.rig.Stop(0)
	for size := range documents {
		s.upload(size + 1)
	}
	must.Succeed(t, s.Send(t.Context(), Covering("1"), "these are they"))
	s.rig.Restart(0)
	s.settle()
	if filed := s.filed(); len(filed) != documents+1 || filed[documents].Kind != lanternpost.FromSource {
		t.Errorf("the newsroom has %+v", filed)
	}
}

func TestAWaitingDocumentGoesThoughAnotherDeviceSentItsBytesUnderAnotherName(t *testing.T) {
	virtual.Test(t, testAWaitingDocumentGoesThoughAnotherDeviceSentItsBytesUnderAnotherName)
}

func testAWaitingDocumentGoesThoughAnotherDeviceSentItsBytesUnderAnotherName(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	r.SealMessages(false).Publish(map[uint16][]string{0: {"ana"}})
	p := newPerson(t, r.Network, r.Address)
	first := sender{p, p.enter(t.TempDir(), Entrance{}), r}
	first.Lock()
	second := first.elsewhere()
	uploadAs(t, second.Client, "invoice", "the same bytes")
	second.settle()
	second.Lock()

	r.Stop(0) // so that the first has yet to hear that its session has ended
	first.Client = p.unlock(first.dir)
	uploadAs(t, first.Client, "as filed", "the same bytes")
	r.Restart(0)
	first.reconnect()
	if got := p.sees(first.Client); !strings.Contains(got, "as filed") || len(first.filed()) != 2 {
		t.Errorf("the waiting document has vanished: the source sees %q, and the newsroom has %d", got, len(first.filed()))
	}
}

func TestAWaitingDocumentThatAnotherDeviceHasSealedAndSentDoesNotGo(t *testing.T) {
	virtual.Test(t, testAWaitingDocumentThatAnotherDeviceHasSealedAndSentDoesNotGo)
}

func testAWaitingDocumentThatAnotherDeviceHasSealedAndSentDoesNotGo(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	r.SealMessages(false).Publish(map[uint16][]string{0: {"ana"}})
	p := newPerson(t, r.Network, r.Address)
	first := sender{p, p.enter(t.TempDir(), Entrance{}), r}
	first.Lock()
	second := first.elsewhere()
	uploadAs(t, second.Client, "invoice", "the same bytes")
	second.settle()
	second.Lock()

	r.Stop(0) // so that the first has yet to hear that its session has ended
	first.Client = p.unlock(first.dir)
	uploadAs(t, first.Client, "invoice", "the same bytes")
	r.Restart(0)
	first.reconnect()
	first.want("invoice", nil)
	if filed := first.filed(); len(filed) != 1 {
		t.Errorf("the newsroom has %d", len(filed))
	}
}

func TestEveryDeviceMissesADocumentThatWasDeletedAsItArrived(t *testing.T) {
	virtual.Test(t, testEveryDeviceMissesADocumentThatWasDeletedAsItArrived)
}

func testEveryDeviceMissesADocumentThatWasDeletedAsItArrived(t *testing.T) {
	s := newSender(t, newsroom.Config{})
	s.upload(16 << 20) // which takes minutes
	testnet.Eventually(t, "the document to be arriving", func() bool { return len(s.filed()) == 1 })
	other := s.elsewhere()
	awaitEnd(t, s.Client)
	must.Succeed(t, s.Reconnect(t.Context()))
	testnet.Eventually(t, "it to go on", func() bool { return !s.filed()[0].Document.Paused })
	must.Succeed(t, s.rig.Rooms[0].DeleteDocument(t.Context(), *s.id, s.filed()[0].Position))
	s.settle()
	if !must.Get(s.View(t.Context()))(t).Missing() {
		t.Fatal("the sender misses nothing")
	}
	other.reconnect()
	if !must.Get(other.View(t.Context()))(t).Missing() {
		t.Error("the other device misses nothing")
	}
}
