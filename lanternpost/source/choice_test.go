package source

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"filippo.io/age"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func failSession(t *testing.T, c *Client) {
	must.Succeed(t, c.current().conversation.Session().Update(t.Context(), func(tx *wick.Tx) error {
		tx.Abort("the test")
		return nil
	}))
}

func TestReconnectSendsASealedDocumentAsItIs(t *testing.T) {
	virtual.Test(t, testReconnectSendsASealedDocumentAsItIs)
}

func testReconnectSendsASealedDocumentAsItIs(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	ctx := t.Context()
	key := r.Seal()
	c := New(t.TempDir(), r.Network)
	t.Cleanup(c.Lock)
	must.Succeed(t, c.Enter(ctx, Entrance{Address: r.Address}.Draw()))
	r.Stop(0)
	for _, name := range []string{"wrong", "right"} {
		must.Get(c.current().conversation.Upload(ctx, "", name, strings.NewReader("the "+name+" file")))(t)
	}
	must.Succeed(t, c.Cancel(ctx, must.Get(c.View(ctx))(t).Items[0].Key))
	failSession(t, c)
	r.Restart(0)
	must.Succeed(t, c.Reconnect(ctx))
	must.Succeed(t, c.current().conversation.WaitSent(ctx))

	view := must.Get(c.View(ctx))(t)
	id := c.current().conversation.ID()
	if last := view.Items[len(view.Items)-1]; last.Receipt == "" || !last.Sealed || last.Name != "right" || !view.Masthead.Seals() {
		t.Errorf("the source sees %+v", view)
	}
	history := must.Get(r.Rooms[0].History(ctx, id))(t)
	_, sealed, err := r.Rooms[0].Document(ctx, id, len(history)-1)
	must.Succeed(t, err)
	if plain := must.Get(io.ReadAll(must.Get(age.Decrypt(sealed, key))(t)))(t); string(plain) != "the right file" {
		t.Errorf("it opens as %q", plain)
	}

	// Editors download it and delete it, which is no reason to send it again.
	must.Succeed(t, r.Rooms[0].DeleteDocument(ctx, id, len(history)-1))
	failSession(t, c)
	must.Succeed(t, c.Reconnect(ctx))
	for _, item := range must.Get(c.View(ctx))(t).Items {
		if item.Unsent {
			t.Errorf("the source is asked to send %+v", item)
		}
	}
}

// A seized server can end a session whenever it likes, and must gain nothing by the new one.
func TestReconnectNeverGoesBackToAnEarlierMasthead(t *testing.T) {
	virtual.Test(t, testReconnectNeverGoesBackToAnEarlierMasthead)
}

func testReconnectNeverGoesBackToAnEarlierMasthead(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	ctx := t.Context()
	unsealed := must.Get(os.ReadFile(r.KeyFile()))(t)
	r.Seal()
	c := New(t.TempDir(), r.Network)
	t.Cleanup(c.Lock)
	must.Succeed(t, c.Enter(ctx, Entrance{Address: r.Address}.Draw()))

	r.RollBack(unsealed)
	for range 2 { // the second session passes on what it was given
		failSession(t, c)
		must.Succeed(t, c.Reconnect(ctx))
		if view := must.Get(c.View(ctx))(t); !view.Masthead.Seals() {
			t.Fatalf("the masthead is now %+v", view.Masthead)
		}
	}
}

func TestReconnectKeepsAWithheldHistoryHere(t *testing.T) {
	virtual.Test(t, testReconnectKeepsAWithheldHistoryHere)
}

func testReconnectKeepsAWithheldHistoryHere(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	ctx := t.Context()
	c := New(t.TempDir(), r.Network)
	e := Entrance{Address: r.Address, NoHistory: true}.Draw()
	t.Cleanup(c.Lock)
	must.Succeed(t, c.Enter(ctx, e))
	must.Succeed(t, c.Send(ctx, "", "the tip"))
	must.Succeed(t, c.current().conversation.WaitSent(ctx))
	failSession(t, c)
	must.Succeed(t, c.Reconnect(ctx))
	view := must.Get(c.View(ctx))(t)
	if !view.NoHistory || len(view.Items) != 1 || view.Items[0].Text != "the tip" || view.Items[0].Tone != Good {
		t.Errorf("the source sees %+v", view)
	}

	must.Succeed(t, c.Void(ctx))
	e.Return = true
	if err := c.Enter(ctx, e); !errors.Is(err, lanternpost.ErrUnknown) || c.Stored() {
		t.Errorf("after voiding: %v", err)
	}
}

func TestCancellingADocumentDeletesWhatAnEarlierSessionSentOfIt(t *testing.T) {
	t.Parallel()
	for name, how := range map[string]struct{ noHistory, beforeReconnecting bool }{
		"after":              {},
		"before":             {beforeReconnecting: true},
		"after, no history":  {noHistory: true},
		"before, no history": {noHistory: true, beforeReconnecting: true},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			ctx := t.Context()
			archive := t.TempDir()
			parts := func() (n int) {
				filepath.WalkDir(archive, func(path string, _ fs.DirEntry, _ error) error {
					if info, err := os.Stat(path); err == nil && info.Size() > 100<<10 && !strings.HasPrefix(path, archive+"/log/") {
						n++
					}
					return nil
				})
				return n
			}
			r := rig.Start(t, 1, 0, newsroom.Config{Archive: newsroom.Folder(archive)})
			c := newPerson(t, r.Network, r.Address).enter(t.TempDir(), Entrance{NoHistory: how.noHistory})
			cancel := func() {
				items := must.Get(c.View(ctx))(t).Items
				must.Succeed(t, c.Cancel(ctx, items[slices.IndexFunc(items, func(item Item) bool { return item.Cancellable })].Key))
			}
			must.Get(c.current().conversation.Upload(ctx, "", "payroll", bytes.NewReader(make([]byte, 30<<20))))(t)
			testnet.Eventually(t, "a part to be in the archive", func() bool { return parts() > 0 })
			failSession(t, c)
			if how.beforeReconnecting {
				cancel()
			}
			must.Succeed(t, c.Reconnect(ctx))
			if !how.beforeReconnecting {
				cancel()
			}
			must.Succeed(t, c.current().conversation.WaitSent(ctx))

			if err := c.CheckSent(); err != nil {
				t.Errorf("the source is told %v", err)
			}
			history := must.Get(r.Rooms[0].History(ctx, c.current().conversation.ID()))(t)
			first := history[slices.IndexFunc(history, func(e lanternpost.Entry) bool { return e.Document != nil })]
			if d := *first.Document; d != (lanternpost.Document{Verdict: lanternpost.Damaged, Cancelled: true, Deleted: true}) {
				t.Fatalf("at the newsroom: %+v", d)
			}
			testnet.Eventually(t, "the archive to be empty", func() bool { return parts() == 0 })
		})
	}
}

// All of it has left, and the session has ended with no receipt.
func TestCancellingADocumentThatHasLeftSaysThatItMayHaveArrivedUntilTheNewsroomAnswers(t *testing.T) {
	virtual.Test(t, testCancellingADocumentThatHasLeftSaysThatItMayHaveArrivedUntilTheNewsroomAnswers)
}

func testCancellingADocumentThatHasLeftSaysThatItMayHaveArrivedUntilTheNewsroomAnswers(t *testing.T) {
	ctx := t.Context()
	r := rig.Start(t, 1, 0, newsroom.Config{})
	c := newPerson(t, r.Network, r.Address).enter(t.TempDir(), Entrance{NoHistory: true})
	r.Stop(0)
	uploadAs(t, c, "left", "all of it")
	size := len(format.Encode(format.Entry{Kind: format.Document, File: &format.File{}, Body: []byte("left")})) + len("all of it")
	testnet.Eventually(t, "all of it to leave", func() bool {
		return slices.ContainsFunc(c.current().conversation.Session().Status().Streams, func(st wick.StreamStatus) bool {
			return st.Class == wick.Bulk && st.Sent == int64(size)
		})
	})
	failSession(t, c)
	result := reconnecting(ctx, t, c)
	must.Succeed(t, c.Cancel(ctx, "entry-0"))
	if item := must.Get(c.View(ctx))(t).Items[0]; !item.MayHaveArrived || c.CheckSent() != ErrCancelUnheard {
		t.Errorf("the source is told %q, and %v", item.State, c.CheckSent())
	}
	r.Restart(0)
	must.Succeed(t, result())
	settle(t, c)
	if item := must.Get(c.View(ctx))(t).Items[0]; item.State != "Cancelled" || c.CheckSent() != nil {
		t.Errorf("once the newsroom has answered, the source is told %q, and %v", item.State, c.CheckSent())
	}
}

func TestASourceIsToldThatTheNewsroomHasNotHeardOfACancellation(t *testing.T) {
	virtual.Test(t, testASourceIsToldThatTheNewsroomHasNotHeardOfACancellation)
}

func testASourceIsToldThatTheNewsroomHasNotHeardOfACancellation(t *testing.T) {
	ctx := t.Context()
	s := newSender(t, newsroom.Config{})
	s.upload(8 << 20)
	testnet.Eventually(t, "its offer to arrive", func() bool { return len(s.filed()) > 0 })
	s.rig.Stop(0)
	must.Succeed(t, s.Cancel(ctx, "entry-0"))
	v := must.Get(s.View(ctx))(t)
	v.Connection.Tone = Good // as it is until the silence is noticed
	if !strings.Contains(v.Items[0].State, "has not heard yet") || v.Tone() == Good {
		t.Errorf("the source is told %q", v.Items[0].State)
	}
	must.Succeed(t, s.Erase())
	if err := s.CheckSent(); err != ErrCancelUnheard {
		t.Errorf("erasing says %v", err)
	}
}

// The keys are those of a page from before the session's end.
func TestADocumentThatIsCancelledAroundAReconnectionDoesNotGo(t *testing.T) {
	t.Parallel()
	for name, during := range map[string]bool{"before": false, "during": true} {
		virtual.Run(t, name, func(t *testing.T) {
			ctx := t.Context()
			r := rig.Start(t, 1, 0, newsroom.Config{})
			p := newPerson(t, r.Network, r.Address)
			c := p.enter(t.TempDir(), Entrance{})
			r.Stop(0)
			must.Succeed(t, c.Send(ctx, "", "a tip"))
			uploadAs(t, c, "wrong", "the same bytes")
			uploadAs(t, c, "right", "the same bytes")
			key := must.Get(c.View(ctx))(t).Items[1].Key
			failSession(t, c)
			if !during {
				must.Succeed(t, c.Cancel(ctx, key))
			}
			result := reconnecting(ctx, t, c)
			must.Succeed(t, c.Cancel(ctx, key))
			r.Restart(0)
			must.Succeed(t, result())
			settle(t, c)
			for _, item := range must.Get(c.View(ctx))(t).Items {
				if item.Cancelled != (item.Name == "wrong") || item.Unsent {
					t.Errorf("%s is shown as %q", item.Name, item.State)
				}
			}
			for _, e := range must.Get(r.Rooms[0].History(ctx, *p.id))(t) {
				if e.Document != nil && e.Document.Name != "right" {
					t.Errorf("the newsroom has %+v", e.Document)
				}
			}
		})
	}
}

// The source may send a document again because the editors' copy has been damaged.
func TestASecondSendingIsHandedOverThoughTheFirstArrived(t *testing.T) {
	virtual.Test(t, testASecondSendingIsHandedOverThoughTheFirstArrived)
}

func testASecondSendingIsHandedOverThoughTheFirstArrived(t *testing.T) {
	ctx := t.Context()
	r := rig.Start(t, 1, 0, newsroom.Config{})
	p := newPerson(t, r.Network, r.Address)
	c := p.enter(t.TempDir(), Entrance{})
	must.Get(c.current().conversation.Upload(ctx, "", "proof", strings.NewReader("the only copy")))(t)
	must.Succeed(t, c.current().conversation.WaitSent(ctx))
	strand(t, r, c)
	must.Succeed(t, c.Reconnect(ctx))
	must.Succeed(t, c.current().conversation.WaitSent(ctx))
	if got := p.sees(c); got != "proof, proof" {
		t.Errorf("the source sees %q", got)
	}
}

func TestReconnectingBeginsNothingUnderACodenameThatWasVoidedElsewhere(t *testing.T) {
	virtual.Test(t, testReconnectingBeginsNothingUnderACodenameThatWasVoidedElsewhere)
}

func testReconnectingBeginsNothingUnderACodenameThatWasVoidedElsewhere(t *testing.T) {
	ctx := t.Context()
	r := rig.Start(t, 1, 0, newsroom.Config{})
	p := newPerson(t, r.Network, r.Address)
	c := p.enter(t.TempDir(), Entrance{})
	must.Succeed(t, c.Send(ctx, "", "a tip"))
	settle(t, c)
	must.Succeed(t, p.enter(t.TempDir(), Entrance{Return: true}).Void(ctx))
	awaitEnd(t, c)
	if advice := must.Get(c.View(ctx))(t).Connection.Advice; !strings.Contains(advice, "voided") {
		t.Errorf("the causes of the end are given as %q", advice)
	}
	for _, deleted := range []bool{false, true} {
		if deleted {
			must.Succeed(t, r.Rooms[0].Delete(ctx, *p.id))
		}
		must.Succeed(t, c.Reconnect(ctx))
		if v := must.Get(c.View(ctx))(t); v.Connection.Title != "Your codename is void" || v.Items[0].Unsent || v.Items[0].Resendable {
			t.Errorf("the source is shown %+v", v)
		}
		if err := c.Send(ctx, "", "more"); err != ErrVoidElsewhere {
			t.Errorf("sending gives %v", err)
		}
	}
	other := p.start(t.TempDir())
	if err := other.Enter(ctx, p.prepare(other, Entrance{Return: true})); !errors.Is(err, lanternpost.ErrUnknown) {
		t.Errorf("the codename gives %v", err)
	}
}

func TestOnlyASourceWhoHasBeenToldBeginsADeletedConversationAgain(t *testing.T) {
	virtual.Test(t, testOnlyASourceWhoHasBeenToldBeginsADeletedConversationAgain)
}

func testOnlyASourceWhoHasBeenToldBeginsADeletedConversationAgain(t *testing.T) {
	ctx := t.Context()
	r := rig.Start(t, 1, 0, newsroom.Config{})
	p := newPerson(t, r.Network, r.Address)
	dir := t.TempDir()
	c := p.enter(dir, Entrance{NoHistory: true})
	must.Succeed(t, r.Rooms[0].Delete(ctx, *p.id))
	awaitEnd(t, c)
	must.Succeed(t, c.Reconnect(ctx))
	c.Lock()
	other := p.start(t.TempDir())
	if err := other.Enter(ctx, p.prepare(other, Entrance{Return: true})); !errors.Is(err, lanternpost.ErrUnknown) {
		t.Errorf("after a reconnection, the codename gives %v", err)
	}
	c = p.unlock(dir)
	if err := c.Send(ctx, "", "unwarned"); err == nil || !must.Get(c.View(ctx))(t).Connection.Over {
		t.Errorf("sending with no word of that gives %v", err)
	}
	must.Succeed(t, c.Reconnect(ctx))
	if told := must.Get(c.View(ctx))(t).Connection; !told.Gone || !strings.Contains(told.Advice, "works again for anyone") {
		t.Errorf("the source is told %+v", told)
	}
	must.Succeed(t, c.Send(ctx, "", "again"))
	settle(t, c)
	testnet.Eventually(t, "the choice is confirmed again", func() bool { return must.Get(c.View(ctx))(t).NoHistory })
	if v := must.Get(c.View(ctx))(t); v.Tone() != Good || c.current().conversation.ID() == *p.id {
		t.Errorf("the source is shown %+v", v)
	}
}

func TestAVoidingThatWasGivenUpGoesOnAndSaysHowItEnded(t *testing.T) {
	t.Parallel()
	for name, ends := range map[string]bool{"in its session": false, "after a restart and a reconnection": true} {
		virtual.Run(t, name, func(t *testing.T) {
			r := rig.Start(t, 1, 0, newsroom.Config{})
			p := newPerson(t, r.Network, r.Address)
			dir := t.TempDir()
			c := p.enter(dir, Entrance{})
			r.Stop(0)
			voiding, giveUp := context.WithCancel(t.Context())
			gaveUp := make(chan error)
			go func() { gaveUp <- c.Void(voiding) }()
			testnet.Eventually(t, "the choice to be made", func() bool { return must.Get(c.View(t.Context()))(t).Voiding })
			giveUp()
			if <-gaveUp == nil || c.Voided() {
				t.Fatal("it is void with the newsroom down")
			}
			if ends {
				failSession(t, c)
				c.Lock()
				c = p.unlock(dir)
			}
			r.Restart(0)
			if ends {
				must.Succeed(t, c.Reconnect(t.Context()))
			}
			testnet.Eventually(t, "the outcome", func() bool { return c.Voided() && !c.Stored() })
		})
	}
}

func TestEditorsAreToldOfAReplyThatAVoidingErasedUnseen(t *testing.T) {
	virtual.Test(t, testEditorsAreToldOfAReplyThatAVoidingErasedUnseen)
}

func testEditorsAreToldOfAReplyThatAVoidingErasedUnseen(t *testing.T) {
	ctx := t.Context()
	r := rig.Start(t, 1, 0, newsroom.Config{})
	p := newPerson(t, r.Network, r.Address)
	c := p.enter(t.TempDir(), Entrance{})
	reply := func(text string) lanternpost.EntryID {
		p.awaitSaved(r.Rooms[0], must.Get(r.Rooms[0].Send(ctx, *p.id, newsroom.Message{Text: []byte(text)}))(t))
		return must.Get(c.View(ctx))(t).LastReply
	}
	shown := reply("thank you")
	reply("stay away")
	must.Succeed(t, c.VoidAfter(ctx, shown))
	for _, e := range must.Get(r.Rooms[0].History(ctx, *p.id))(t) {
		if e.Unseen != (string(e.Text) == "stay away") {
			t.Errorf("%q is unseen: %v", e.Text, e.Unseen)
		}
	}
}
