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
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"filippo.io/age"

	"example.org/wick"
	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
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
	t.Parallel()
	r := rig.Start(t, 1, 0, newsroom.Config{})
	ctx := t.Context()
	key := r.Seal()
	c := New(t.TempDir(), r.Network)
	t.Cleanup(c.Lock)
	must.Succeed(t, c.Enter(ctx, Entrance{Address: r.Address, Codename: lanternpost.NewCodename()}))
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
	id := c.current().settings.Secret.ID()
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
	t.Parallel()
	r := rig.Start(t, 1, 0, newsroom.Config{})
	ctx := t.Context()
	unsealed := must.Get(os.ReadFile(r.KeyFile()))(t)
	r.Seal()
	c := New(t.TempDir(), r.Network)
	t.Cleanup(c.Lock)
	codename := lanternpost.NewCodename()
	must.Succeed(t, c.Enter(ctx, Entrance{Address: r.Address, Codename: codename}))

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
	t.Parallel()
	r := rig.Start(t, 1, 0, newsroom.Config{})
	ctx := t.Context()
	c := New(t.TempDir(), r.Network)
	e := Entrance{Address: r.Address, Codename: lanternpost.NewCodename(), NoHistory: true}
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

// The newsroom sends again the replies whose acknowledgements it never got, and numbers them afresh.
func TestAWithheldReturnShowsNoReplyTwice(t *testing.T) {
	start := time.Now()
	replies := func(at time.Time, texts ...string) (entries []lanternpost.Entry) {
		for _, text := range texts {
			entries = append(entries, lanternpost.Entry{Kind: lanternpost.FromEditor, Text: []byte(text), Time: at})
		}
		return entries
	}
	tip := lanternpost.Entry{Kind: lanternpost.FromSource, Text: []byte("tip")}
	history := append(replies(start, "a", "b", "c"), tip)
	for want, returned := range map[string][]lanternpost.Entry{
		"a tip":     replies(start, "b", "c", "d"),
		"a b tip":   replies(start, "c"),
		"a b c tip": replies(start.Add(time.Hour), "c"), // the same words, written later
	} {
		var kept []string
		for _, e := range (record{entries: history}).before(record{entries: returned}) {
			kept = append(kept, string(e.Text))
		}
		if got := strings.Join(kept, " "); got != want {
			t.Errorf("kept %q, not %q", got, want)
		}
	}
}

func replyAt(text string, second int64) lanternpost.Entry {
	return lanternpost.Entry{Kind: lanternpost.FromEditor, Text: []byte(text), Time: time.Unix(second, 0)}
}

// The reply has gone to more sessions than the newsroom can speak of, and this one has no mark.
func TestAReplyShowsOnceHoweverManyReturnsHadIt(t *testing.T) {
	last := record{[]lanternpost.Entry{replyAt("yes", 1)}, lanternpost.Tally{Era: 1, Session: wick.SessionID{1}}}
	for written, want := range map[int64]int{1: 0, 2: 1} {
		next := record{[]lanternpost.Entry{replyAt("yes", written)}, lanternpost.Tally{Era: 1, Heard: [8]uint64{1}}}
		if kept := len(last.before(next)); kept != want {
			t.Errorf("before a reply of second %d, %d are kept", written, kept)
		}
	}
}

// before returns what is still shown of r, beside a withheld history.
func (r record) before(next record) []lanternpost.Entry {
	var s settings
	kept := s.dropRepeats(r, next, true)
	return append(kept, s.Lost...)
}

// The backup has the first of two replies, and had not seen it saved. Since then an editor has written the first's words again.
func TestAReplyShowsOnceAcrossARestore(t *testing.T) {
	session := wick.SessionID{1}
	for name, c := range map[string]struct {
		live  int
		heard uint64
		again lanternpost.Entry
	}{
		"they came by themselves, on a slow clock":   {2, format.Mark(session, 0), replyAt("a", 1000)},
		"in a session that the backup does not have": {0, 1, replyAt("a", 2)},
		"and the time of day is now forgotten":       {0, 1, blurred(replyAt("a", 2))},
	} {
		last := record{[]lanternpost.Entry{replyAt("a", 2), replyAt("b", 3)}, lanternpost.Tally{Era: 1, Session: session, Live: c.live}}
		next := record{[]lanternpost.Entry{c.again, replyAt("a", 4)}, lanternpost.Tally{Era: 2, Heard: [8]uint64{c.heard}}}
		if kept := last.before(next); len(kept) != 1 || string(kept[0].Text) != "b" {
			t.Errorf("%s: %v is kept", name, kept)
		}
		next.entries = next.entries[1:]
		next.tally.Heard[0] = 1 // the backup is older than all of them
		if kept := last.before(next); len(kept) != 2 {
			t.Errorf("%s: beside a new reply, %v is kept", name, kept)
		}
	}
}

func blurred(e lanternpost.Entry) lanternpost.Entry {
	e.Time = e.Time.Truncate(24 * time.Hour)
	e.DayOnly = true
	return e
}

// The first came in a history, and was seen saved. The second is of the same day, and another session's.
func TestAReplyOfASettledSessionIsNotTakenForAnotherOfItsDay(t *testing.T) {
	session := wick.SessionID{1}
	last := record{[]lanternpost.Entry{replyAt("yes", 2)}, lanternpost.Tally{Era: 1, Session: session}}
	told := wick.SessionID{2}
	next := record{[]lanternpost.Entry{blurred(replyAt("yes", 3600))}, lanternpost.Tally{Era: 2, Session: told, Heard: [8]uint64{format.SettledMark(session, told)}}}
	if len(last.before(next)) != 1 {
		t.Error("they are shown as one")
	}
}

// The same, but the first session has no mark any more. One of a later session shows that the history begins after its reply.
func TestAReplyBeforeOneOfAMarkedSessionIsNotTakenForAnotherOfItsDay(t *testing.T) {
	named := func(text string, session wick.SessionID) []lanternpost.Entry {
		return record{[]lanternpost.Entry{replyAt(text, 2)}, lanternpost.Tally{Era: 1, Session: session}}.named().entries
	}
	marked := wick.SessionID{2}
	told := wick.SessionID{3}
	yes := named("yes", wick.SessionID{1})
	other := named("other", marked)
	settled := format.SettledMark(marked, told)
	for name, c := range map[string]struct {
		settings
		mark     uint64
		repeated bool
	}{
		"the later is settled":       {settings{Earlier: slices.Concat(yes, other)}, settled, false},
		"the history begins with it": {settings{Earlier: slices.Concat(yes, other)}, format.Mark(marked, -1), false},
		"it begins sooner":           {settings{Earlier: slices.Concat(yes, other)}, format.Mark(marked, -2), true},
		"an earlier one is settled":  {settings{Earlier: slices.Concat(other, yes)}, settled, true},
		"a restore had lost it":      {settings{Lost: yes, Earlier: other}, settled, true},
	} {
		again := []lanternpost.Entry{blurred(replyAt("yes", 3600)), blurred(replyAt("other", 3600))}
		next := record{again, lanternpost.Tally{Era: 2, Session: told, Heard: [8]uint64{c.mark}}}
		c.dropRepeats(record{tally: lanternpost.Tally{Era: 1, Session: marked}}, next, true)
		kept := slices.ContainsFunc(slices.Concat(c.Lost, c.Earlier), func(e lanternpost.Entry) bool { return e.ID == yes[0].ID })
		if kept == c.repeated {
			t.Errorf("%s: kept is %v", name, kept)
		}
	}
}

// The same, but all the sessions that have marks were another device's.
func TestTwoRepliesOfOneDayStayTwoAcrossARestoreAndABlurring(t *testing.T) {
	if known.Bug(t, 216) {
		return
	}
	last := record{[]lanternpost.Entry{replyAt("yes", 2)}, lanternpost.Tally{Era: 1, Session: wick.SessionID{1}}}
	next := record{[]lanternpost.Entry{blurred(replyAt("yes", 3600))}, lanternpost.Tally{Era: 2, Heard: [8]uint64{1}}}
	if len(last.before(next)) != 1 {
		t.Error("they are shown as one")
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
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx := t.Context()
			archive := t.TempDir()
			parts := func() (n int) {
				filepath.WalkDir(archive, func(path string, _ fs.DirEntry, _ error) error {
					if info, err := os.Stat(path); err == nil && info.Size() > 100<<10 {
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
			history := must.Get(r.Rooms[0].History(ctx, c.current().settings.Secret.ID()))(t)
			first := history[slices.IndexFunc(history, func(e lanternpost.Entry) bool { return e.Document != nil })]
			if d := *first.Document; d != (lanternpost.Document{Verdict: lanternpost.Damaged, Cancelled: true, Deleted: true}) {
				t.Fatalf("at the newsroom: %+v", d)
			}
			testnet.Eventually(t, "the archive to be empty", func() bool { return parts() == 0 })
		})
	}
}

// With no history, a document whose receipt was lost goes again.
func TestCancellingASecondCopySaysThatTheFirstMayHaveArrived(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	r := rig.Start(t, 1, 0, newsroom.Config{})
	c := newPerson(t, r.Network, r.Address).enter(t.TempDir(), Entrance{NoHistory: true})
	r.Stop(0)
	first := c.current().conversation
	must.Get(first.Upload(ctx, "", "left", strings.NewReader("all of it")))(t)
	testnet.Eventually(t, "all of it to leave", func() bool {
		return slices.ContainsFunc(first.Session().Status().Streams, func(st wick.StreamStatus) bool {
			return st.Class == wick.Bulk && st.Sent == int64(len(format.Encode(format.Offer{Name: "left"}))+len("all of it"))
		})
	})
	failSession(t, c)
	r.Restart(0)
	next := r.Open(lanternpost.Config{Secret: c.current().settings.Secret, Return: true})
	must.Succeed(t, next.WaitReady(ctx))
	r.Stop(0)
	must.Succeed(t, first.HandOver(ctx, next.Conversation))
	if d := must.Get(next.History(ctx))(t)[0].Document; !d.MayHaveArrived {
		t.Errorf("the second copy is %+v", d)
	}
}

func TestADocumentThatIsCancelledAsItIsHandedOverDoesNotGo(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	r := rig.Start(t, 1, 0, newsroom.Config{})
	dir := t.TempDir()
	c := newPerson(t, r.Network, r.Address).enter(dir, Entrance{})
	r.Stop(0)
	for _, name := range []string{"wrong", "right"} {
		must.Get(c.current().conversation.Upload(ctx, "", name, strings.NewReader("the "+name+" file")))(t)
	}
	failSession(t, c)
	r.Restart(0)
	key := must.Get(c.View(ctx))(t).Items[0].Key
	cancelled := make(chan error, 1)
	stop := sync.OnceFunc(func() { r.Stop(0) })
	cancel := sync.OnceFunc(func() {
		var begun atomic.Bool
		go func() { cancelled <- c.Cancel(watchedContext{ctx, func() { begun.Store(true) }}, key) }()
		testnet.Eventually(t, "the cancellation to begin", func() bool { return begun.Load() || len(cancelled) > 0 })
	})
	must.Succeed(t, c.Reconnect(watchedContext{ctx, func() {
		switch copies, _ := filepath.Glob(filepath.Join(dir, "*", "outbox", "*")); len(copies) {
		case 3:
			stop()
		case 4: // the first is on its way again
			cancel()
		}
	}}))
	must.Succeed(t, <-cancelled)
	for _, item := range must.Get(c.View(ctx))(t).Items {
		if item.Cancelled != (item.Name == "wrong") {
			t.Errorf("%s is shown as %q", item.Name, item.State)
		}
	}
}

func TestWhatIsCancelledAsAReconnectionDialsIsNotOfferedAgain(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	r := rig.Start(t, 1, 0, newsroom.Config{})
	p := newPerson(t, r.Network, r.Address)
	dir := t.TempDir()
	c := p.enter(dir, Entrance{})
	strand(t, r, c)
	c.handing.Lock() // which holds it up before it copies anything
	reconnected := make(chan error, 1)
	go func() { reconnected <- c.Reconnect(ctx) }()
	testnet.Eventually(t, "the new session's folder", func() bool {
		return len(must.Get(filepath.Glob(filepath.Join(dir, folderPrefix+"*")))(t)) > 1
	})
	err := c.current().conversation.Cancel(ctx, 0)
	c.handing.Unlock()
	must.Succeed(t, err)
	must.Succeed(t, <-reconnected)
	if got := p.offered(c); got != "" {
		t.Errorf("the source is offered %q", got)
	}
}

// The source may send a document again because the editors' copy has been damaged.
func TestASecondSendingIsHandedOverThoughTheFirstArrived(t *testing.T) {
	t.Parallel()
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

// A void codename is like one never used, so this device cannot tell it from a deletion.
func TestAVoidingElsewhereIsNotCalledALoss(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	r := rig.Start(t, 1, 0, newsroom.Config{})
	p := newPerson(t, r.Network, r.Address)
	c := p.enter(t.TempDir(), Entrance{})
	must.Succeed(t, c.Send(ctx, "", "a tip"))
	must.Succeed(t, c.current().conversation.WaitSent(ctx))
	must.Succeed(t, p.enter(t.TempDir(), Entrance{Return: true}).Void(ctx))
	testnet.Eventually(t, "the session's end", func() bool { return c.current().conversation.Session().Err() != nil })
	must.Succeed(t, c.Reconnect(ctx))
	if state := must.Get(c.View(ctx))(t).Items[0].State; !strings.HasSuffix(state, "under your codename") {
		t.Errorf("the source is told %q", state)
	}
}

func TestAPageFromBeforeAReconnectionCancelsTheDocumentThatItShowed(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	r := rig.Start(t, 1, 0, newsroom.Config{})
	dir := t.TempDir()
	c := newPerson(t, r.Network, r.Address).enter(dir, Entrance{})
	r.Stop(0)
	must.Succeed(t, c.Send(ctx, "", "this never arrives, so the documents move up"))
	for _, name := range []string{"wrong", "right"} {
		must.Get(c.current().conversation.Upload(ctx, "", name, strings.NewReader("the same bytes")))(t)
	}
	key := must.Get(c.View(ctx))(t).Items[1].Key
	failSession(t, c)
	r.Restart(0)
	stop := sync.OnceFunc(func() { r.Stop(0) })
	must.Succeed(t, c.Reconnect(duringTheCopies(ctx, dir, 3, stop)))
	for range 2 {
		must.Succeed(t, c.Cancel(ctx, key))
	}
	for _, item := range must.Get(c.View(ctx))(t).Items {
		if item.Cancelled != (item.Name == "wrong") {
			t.Errorf("%s is shown as %q", item.Name, item.State)
		}
	}
}

// duringTheCopies returns a context that runs do whenever it is asked while the outboxes hold n copies.
func duringTheCopies(ctx context.Context, dir string, n int, do func()) context.Context {
	return watchedContext{ctx, func() {
		if copies, _ := filepath.Glob(filepath.Join(dir, "*", "outbox", "*")); len(copies) == n {
			do()
		}
	}}
}

// A reconnection that was given up may have sent it under a lower number.
func TestADocumentThatArrivedUnderAnotherNumberIsNotHandedOverAgain(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	r := rig.Start(t, 1, 0, newsroom.Config{})
	p := newPerson(t, r.Network, r.Address)
	c := p.enter(t.TempDir(), Entrance{})
	r.Stop(0)
	for _, name := range []string{"wrong", "proof"} {
		must.Get(c.current().conversation.Upload(ctx, "", name, strings.NewReader(name)))(t)
	}
	must.Succeed(t, c.current().conversation.Cancel(ctx, 0))
	failSession(t, c)
	r.Restart(0)
	givenUp := p.enter(t.TempDir(), Entrance{Return: true})
	must.Succeed(t, c.current().conversation.HandOver(ctx, givenUp.current().conversation))
	must.Succeed(t, givenUp.current().conversation.WaitSent(ctx))
	givenUp.Lock()
	must.Succeed(t, c.Reconnect(ctx))
	if got := p.sees(c); got != "proof" {
		t.Errorf("the source sees %q", got)
	}
}

func TestCancellingWhatAGivenUpReconnectionSentSaysThatItMayHaveArrived(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	r := rig.Start(t, 1, 0, newsroom.Config{})
	p := newPerson(t, r.Network, r.Address)
	dir := t.TempDir()
	c := p.enter(dir, Entrance{})
	r.Stop(0)
	for i := range format.MaxUploads { // they keep their turns, so nothing of the next two leaves
		must.Get(c.current().conversation.Upload(ctx, "", "other", strings.NewReader("other")))(t)
		must.Succeed(t, c.current().conversation.Cancel(ctx, i))
	}
	for _, name := range []string{"wrong", "right"} {
		must.Get(c.current().conversation.Upload(ctx, "", name, strings.NewReader(name)))(t)
	}
	failSession(t, c)
	r.Restart(0)
	outboxes := filepath.Join(dir, "*", "outbox", "*")
	before := must.Get(filepath.Glob(outboxes))(t)
	copies := map[string]bool{}
	trying, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var mu sync.Mutex
	c.Reconnect(watchedContext{trying, func() {
		mu.Lock()
		defer mu.Unlock()
		now, _ := filepath.Glob(outboxes)
		for _, name := range now {
			if !slices.Contains(before, name) {
				copies[name] = true
			}
		}
		if len(copies) == 2 {
			testnet.Eventually(t, "the first to arrive", func() bool {
				history, _ := r.Rooms[0].History(ctx, p.secret.ID())
				return slices.ContainsFunc(history, func(e lanternpost.Entry) bool { return e.Document.Verdict == lanternpost.Verified })
			})
			giveUp()
		}
	}})
	must.Succeed(t, c.Cancel(ctx, must.Get(c.View(ctx))(t).Items[format.MaxUploads].Key))
	if item := must.Get(c.View(ctx))(t).Items[format.MaxUploads]; !item.MayHaveArrived {
		t.Errorf("%s is shown as %q", item.Name, item.State)
	}
}

// With no history, nothing shows the next session what the newsroom has.
func TestCancellingADocumentDeletesWhatAGivenUpReconnectionSentOfIt(t *testing.T) {
	t.Parallel()
	for name, beforeReconnecting := range map[string]bool{"before": true, "after": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx := t.Context()
			r := rig.Start(t, 1, 0, newsroom.Config{Archive: newsroom.Folder(t.TempDir())})
			p := newPerson(t, r.Network, r.Address)
			c := p.enter(t.TempDir(), Entrance{NoHistory: true})
			r.Stop(0)
			for i := range format.MaxUploads { // they keep their turns, so nothing of the next leaves
				must.Get(c.current().conversation.Upload(ctx, "", "other", strings.NewReader("other")))(t)
				must.Succeed(t, c.current().conversation.Cancel(ctx, i))
			}
			key := entryKey(must.Get(c.current().conversation.Upload(ctx, "", "payroll", bytes.NewReader(make([]byte, 30<<20))))(t))
			failSession(t, c)
			r.Restart(0)
			atTheNewsroom := func() bool {
				history, err := r.Rooms[0].History(ctx, p.secret.ID())
				return err == nil && slices.ContainsFunc(history, func(e lanternpost.Entry) bool { return e.Document != nil && e.Document.Name == "payroll" })
			}
			givenUp := p.enter(t.TempDir(), Entrance{Return: true})
			must.Succeed(t, c.current().conversation.HandOver(ctx, givenUp.current().conversation))
			testnet.Eventually(t, "its offer to arrive", atTheNewsroom)
			givenUp.Lock()
			if beforeReconnecting {
				must.Succeed(t, c.Cancel(ctx, key))
			}
			must.Succeed(t, c.Reconnect(ctx))
			if !beforeReconnecting {
				must.Succeed(t, c.Cancel(ctx, key))
			}
			must.Succeed(t, c.current().conversation.WaitSent(ctx))
			testnet.Eventually(t, "it to be deleted", func() bool { return !atTheNewsroom() })
		})
	}
}
