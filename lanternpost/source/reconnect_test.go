package source

import (
	"bytes"
	"context"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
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

func TestWhatIsLostStaysUntilItIsItselfSentAgain(t *testing.T) {
	t.Parallel()
	r := rig.Start(t, 1, 0, newsroom.Config{})
	ctx := t.Context()
	p := newPerson(t, r.Network, r.Address)
	c := p.enter(t.TempDir(), Entrance{})
	upload := func(name string) {
		must.Get(c.current().conversation.Upload(ctx, "", name, strings.NewReader("the same bytes")))(t)
	}
	want := func(when, want string) {
		t.Helper()
		must.Succeed(t, c.current().conversation.WaitSent(ctx))
		if got := p.offered(c); got != want {
			t.Errorf("%s, the source is offered %q", when, got)
		}
	}
	must.Succeed(t, c.Send(ctx, "", "yes"))
	must.Succeed(t, c.Send(ctx, "", "yes"))
	upload("first")
	want("at first", "")
	testnet.Eventually(t, "the deletion", func() bool { return r.Rooms[0].Delete(ctx, p.secret.ID()) == nil })
	testnet.Eventually(t, "the session's end", func() bool { return c.current().conversation.Session().Err() != nil })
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
	t.Parallel()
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

// A return brings back no hash of what a document was before it was sealed.
func TestSealedDocumentsThatCameBackAreNotAllAlike(t *testing.T) {
	sealed := func(hash byte) []lanternpost.Entry {
		return []lanternpost.Entry{{Kind: lanternpost.Upload, ID: string('a' + hash), Document: &lanternpost.Document{Name: "scan", Sealed: true, Hash: lanternpost.Hash{hash}}}}
	}
	if len(missing(sealed(1), sealed(2))) != 1 {
		t.Error("one is taken for the other")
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

func TestACopyThatWasCancelledDoesNotMakeUpForALostDocument(t *testing.T) {
	upload := func(id string, verdict lanternpost.Verdict, cancelled bool) []lanternpost.Entry {
		return []lanternpost.Entry{{ID: id, Kind: lanternpost.Upload, Document: &lanternpost.Document{Name: "a", Cancelled: cancelled, Verdict: verdict}}}
	}
	if len(missing(upload("lost", lanternpost.Verified, false), upload("again", lanternpost.Unfinished, true))) != 1 {
		t.Error("it does")
	}
	if len(missing(upload("lost", lanternpost.Verified, false), upload("again", lanternpost.Unfinished, false))) != 0 {
		t.Error("nor does one that is on its way")
	}
}

// A reconnection sends such a document again unasked, so its source must be able to stop that for good.
func TestCancellingADocumentThatNeverArrivedSettlesIt(t *testing.T) {
	unsent := []lanternpost.Entry{{ID: "old", Kind: lanternpost.Upload, Document: &lanternpost.Document{Name: "a"}}}
	history := []lanternpost.Entry{{ID: "again", Kind: lanternpost.Upload, Document: &lanternpost.Document{Name: "a", Cancelled: true}}}
	if len(missing(unsent, history)) != 0 {
		t.Error("it is still offered")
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
		client := new(Client)
		view := View{Items: []Item{
			client.item(lanternpost.Entry{Kind: lanternpost.Upload, Document: &c.failed, Delivery: wick.DeliveryFailed}, time.Now()),
			client.item(lanternpost.Entry{Kind: lanternpost.Upload, Document: &c.later, Delivery: wick.DeliverySaved}, time.Now()),
		}}
		if view.Missing() != c.missing {
			t.Errorf("%s: missing is %v", name, view.Missing())
		}
	}
}

// The same verdict comes when an editor deletes one document as it arrives.
func TestADeclinedDocumentDoesNotSayThatNoOtherIsTaken(t *testing.T) {
	declined := lanternpost.Entry{Kind: lanternpost.Upload, Document: &lanternpost.Document{Verdict: lanternpost.Declined}, Delivery: wick.DeliveryFailed}
	if state := new(Client).item(declined, time.Now()).State; !strings.Contains(state, "this document") {
		t.Errorf("the source is told %q", state)
	}
}

func TestAViewThatAReconnectionOvertakesHasTheWholeConversation(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: newsroom.Folder(t.TempDir())})
	ctx := t.Context()
	p := newPerson(t, r.Network, r.Address)
	c := p.enter(t.TempDir(), Entrance{})
	must.Get(c.current().conversation.Upload(ctx, "", "payroll", bytes.NewReader(make([]byte, 30<<20))))(t)
	testnet.Eventually(t, "its offer to arrive", func() bool {
		history, _ := r.Rooms[0].History(ctx, p.secret.ID())
		return len(history) > 0
	})
	failSession(t, c)
	must.Succeed(t, c.Reconnect(ctx))
	testnet.Eventually(t, "the deletion", func() bool { return r.Rooms[0].Delete(ctx, p.secret.ID()) == nil })
	testnet.Eventually(t, "the session's end", func() bool { return c.current().conversation.Session().Err() != nil })
	must.Succeed(t, c.Reconnect(ctx))
	if got := p.offered(c); got != "" {
		t.Errorf("while it is on its way, the source is offered %q", got)
	}
}

func TestOnlyALaterSendingStandsForOneThatFailed(t *testing.T) {
	sending := func(name string, verdict lanternpost.Verdict) lanternpost.Entry {
		e := lanternpost.Entry{Kind: lanternpost.Upload, Document: &lanternpost.Document{Name: name, Verdict: verdict}, Delivery: wick.DeliveryFailed}
		if verdict == lanternpost.Verified {
			e.Delivery = wick.DeliverySaved
		}
		return e
	}
	cut := sending("a", lanternpost.Damaged)
	whole := sending("a", lanternpost.Verified)
	waiting := sending("a", lanternpost.Unfinished)
	for name, c := range map[string]struct {
		history []lanternpost.Entry
		left    int
	}{
		"it arrived later":      {[]lanternpost.Entry{cut, cut, whole}, 0},
		"it never arrived":      {[]lanternpost.Entry{cut, cut, waiting}, 1},
		"it arrived earlier":    {[]lanternpost.Entry{whole, cut}, 1},
		"another arrived":       {[]lanternpost.Entry{cut, sending("b", lanternpost.Verified)}, 1},
		"two were on their way": {[]lanternpost.Entry{waiting, waiting}, 2},
	} {
		if left := len(leftBehind(nil, c.history)); left != c.left {
			t.Errorf("%s: %d are left behind", name, left)
		}
	}
}

// All that the session had saved is in a gap, and the next return has no gap.
func TestAMessageInAGapDoesNotPassForOneThatNeverArrived(t *testing.T) {
	yes := func(seq int, d wick.Delivery) []lanternpost.Entry {
		return []lanternpost.Entry{{Seq: seq, Text: []byte("yes"), Delivery: d}}
	}
	unsent := leftBehind(nil, yes(3, wick.DeliveryFailed))
	for name, left := range map[string][]lanternpost.Entry{"at once": unsent, "after another gap": leftBehind(unsent, nil)} {
		if len(missing(left, yes(2, wick.DeliverySaved))) != 1 {
			t.Errorf("%s, an earlier one passes for it", name)
		}
		if len(missing(left, yes(3, wick.DeliverySaved))) != 0 {
			t.Errorf("%s, it is not known when it turns up", name)
		}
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
	t.Parallel()
	r := rig.Start(t, 1, 0, newsroom.Config{})
	ctx := t.Context()
	p := newPerson(t, r.Network, r.Address)
	first := p.enter(t.TempDir(), Entrance{})
	must.Succeed(t, first.Send(ctx, "", "yes"))
	must.Succeed(t, first.current().conversation.WaitSent(ctx))
	restore := r.BackUp(0)
	must.Succeed(t, first.WithholdHistory(ctx))
	c := p.enter(t.TempDir(), Entrance{Return: true})
	strandMessage(t, r, c, "yes")
	restore()
	must.Succeed(t, c.Reconnect(ctx))
	if got := p.offered(c); got != "yes" {
		t.Errorf("the source is offered %q", got)
	}
}

func TestAMessageThatIsTypedAgainCountsThoughTheNewsroomHasGoneBack(t *testing.T) {
	t.Parallel()
	r := rig.Start(t, 1, 0, newsroom.Config{})
	ctx := t.Context()
	p := newPerson(t, r.Network, r.Address)
	c := p.enter(t.TempDir(), Entrance{})
	restore := r.BackUp(0)
	must.Succeed(t, c.Send(ctx, "", "hello"))
	must.Succeed(t, c.current().conversation.WaitSent(ctx))
	strandMessage(t, r, c, "the tip")
	restore()
	must.Succeed(t, c.Reconnect(ctx))
	must.Succeed(t, c.Send(ctx, "", "the tip"))
	if got := p.offered(c); got != "hello" {
		t.Errorf("the source is offered %q", got)
	}
}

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
		return s.rig.Rooms[0].Change(s.t.Context(), s.secret.ID(), newsroom.Change{Spam: &is}) == nil
	})
}

func (s sender) upload(size int) {
	must.Get(s.current().conversation.Upload(s.t.Context(), "", "proof", bytes.NewReader(make([]byte, size))))(s.t)
}

func (s sender) settle() { must.Succeed(s.t, s.current().conversation.WaitSent(s.t.Context())) }

func (s sender) reconnect() {
	if s.current().conversation.Session().Err() == nil {
		failSession(s.t, s.Client)
	}
	must.Succeed(s.t, s.Reconnect(s.t.Context()))
	s.settle()
}

func (s sender) filed() []lanternpost.Entry {
	history, _ := s.rig.Rooms[0].History(s.t.Context(), s.secret.ID())
	return history
}

func (s sender) shred(position int) {
	testnet.Eventually(s.t, "the document to be verified", func() bool {
		filed := s.filed()
		return len(filed) > position && filed[position].Document.Verdict == lanternpost.Verified
	})
	must.Succeed(s.t, s.rig.Rooms[0].DeleteDocument(s.t.Context(), s.secret.ID(), position))
}

func (s sender) want(sees string, told error) {
	s.t.Helper()
	if got := s.sees(s.Client); got != sees || s.CheckSent() != told {
		s.t.Errorf("the source sees %q, and is told %v", got, s.CheckSent())
	}
}

func TestADeclinedDocumentThatWasTakenLaterIsNotCalledUndelivered(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	s := newSender(t, newsroom.Config{})
	s.upload(10)
	s.settle()
	s.reconnect()
	must.Succeed(t, s.rig.Rooms[0].Delete(t.Context(), s.secret.ID()))
	testnet.Eventually(t, "the session's end", func() bool { return s.current().conversation.Session().Err() != nil })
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
	t.Parallel()
	s := newSender(t, newsroom.Config{Archive: fullArchive{newsroom.Folder(t.TempDir())}})
	s.upload(10_000)
	testnet.Eventually(t, "all of it to be saved", func() bool { return must.Get(s.View(t.Context()))(t).Items[0].Percent == 100 })
	failSession(t, s.Client)
	s.shred(0)
	must.Succeed(t, s.Reconnect(t.Context()))
	s.want("proof", nil)
}

func TestAnotherDevicesDeletedDocumentDoesNotPassForOneThatNeverArrived(t *testing.T) {
	t.Parallel()
	s := newSender(t, newsroom.Config{})
	strand(t, s.rig, s.Client)
	other := sender{s.person, s.enter(t.TempDir(), Entrance{Return: true}), s.rig}
	other.upload(10)
	other.shred(0)
	s.reconnect()
	s.want("A document, proof", nil)
}

func TestADeletedDocumentMakesUpOnlyForSendingsBeforeIt(t *testing.T) {
	t.Parallel()
	s := newSender(t, newsroom.Config{})
	s.upload(300 << 10)
	testnet.Eventually(t, "its offer to arrive", func() bool { return len(s.filed()) > 0 })
	s.reconnect()
	sendings := len(s.filed()) // two, unless it was too quick to be cut off
	s.shred(sendings - 1)
	for range 2 {
		s.reconnect()
		s.want(strings.Repeat("proof, ", sendings-1)+"proof", nil)
	}
	s.spam(true)
	s.upload(300 << 10)
	s.settle()
	s.reconnect()
	s.want(strings.Repeat("proof, ", sendings)+"proof", ErrMissing)
}

// The copy of the folder stands for a source that was closed before it heard anything of its document.
func TestADeletedDocumentThatWasNeverAcknowledgedDoesNotGoAgain(t *testing.T) {
	t.Parallel()
	if known.Bug(t, 792) {
		return
	}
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
}

func TestASealedDocumentFromAnotherDeviceThatWasLostCanBeSentAgain(t *testing.T) {
	t.Parallel()
	if known.Bug(t, 793) {
		return
	}
	s := newSender(t, newsroom.Config{})
	s.upload(10)
	s.settle()
	s.Client = s.enter(t.TempDir(), Entrance{Return: true})
	testnet.Eventually(t, "the deletion", func() bool { return s.rig.Rooms[0].Delete(t.Context(), s.secret.ID()) == nil })
	testnet.Eventually(t, "the session's end", func() bool { return s.current().conversation.Session().Err() != nil })
	s.reconnect()
	s.upload(10)
	s.settle()
	s.want("proof", nil)
}

// The conversation is deleted and begun again, so its numbers are used twice with no restore.
func TestADocumentThatWasCutOffIsNotTakenForADeletedOneOfItsNumber(t *testing.T) {
	t.Parallel()
	s := newSender(t, newsroom.Config{})
	s.upload(900 << 10)
	testnet.Eventually(t, "some of it to be saved", func() bool { return must.Get(s.View(t.Context()))(t).Items[0].Percent > 0 })
	s.Lock()
	other := sender{s.person, s.enter(t.TempDir(), Entrance{Return: true}), s.rig}
	if other.filed()[0].Document.Verdict == lanternpost.Verified {
		t.Skip("it was too quick to be cut off")
	}
	must.Succeed(t, s.rig.Rooms[0].Delete(t.Context(), s.secret.ID()))
	testnet.Eventually(t, "the session's end", func() bool { return other.current().conversation.Session().Err() != nil })
	other.reconnect()
	other.upload(10)
	other.shred(0)
	s.Client = s.person.unlock(s.dir)
	s.reconnect()
	s.want("A document, proof", nil)
}

func TestAnotherDevicesDeletedDocumentDoesNotHideOneThatARestoreLost(t *testing.T) {
	t.Parallel()
	if known.Bug(t, 693) {
		return
	}
	s := newSender(t, newsroom.Config{})
	restore := s.rig.BackUp(0)
	s.upload(10)
	s.settle()
	failSession(t, s.Client)
	restore()
	other := sender{s.person, s.enter(t.TempDir(), Entrance{Return: true}), s.rig}
	other.upload(20)
	other.shred(0)
	s.reconnect()
	s.want("A document, proof", ErrMissing)
}

func TestASourceIsToldOfADeletedDocumentWithinItsSession(t *testing.T) {
	t.Parallel()
	if known.Bug(t, 794) {
		return
	}
	s := newSender(t, newsroom.Config{})
	s.upload(10)
	s.settle()
	s.shred(0)
	must.Get(s.rig.Rooms[0].Send(t.Context(), s.secret.ID(), newsroom.Message{Text: []byte("later")}))(t)
	testnet.Eventually(t, "a later reply", func() bool { return s.sees(s.Client) == "proof, later" })
	if item := must.Get(s.View(t.Context()))(t).Items[0]; !item.Deleted {
		t.Errorf("the source is told %q", item.State)
	}
}
