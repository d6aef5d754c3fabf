package desk

import (
	"fmt"
	"log/slog"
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

func TestAFoldedAuditLogIsPagedRedactedAndExpires(t *testing.T) {
	virtual.Test(t, testAFoldedAuditLogIsPagedRedactedAndExpires)
}

func testAFoldedAuditLogIsPagedRedactedAndExpires(t *testing.T) {
	ctx := t.Context()
	folder := newsroom.Folder(t.TempDir())
	o := &office{Rig: rig.Start(t, 1, 0, newsroom.Config{Archive: folder}), t: t}
	o.clock.Store(time.Now().Add(time.Hour).UnixNano())
	d := New(o.Rooms[0], Config{Log: slog.New(slog.DiscardHandler)})
	o.setClock(d)
	go o.Rooms[0].Watch(ctx)
	kept := o.Begin().ID
	gone := o.Begin().ID
	const total = 250
	var want []string
	for i := range total {
		o.pass(time.Millisecond)
		want = slices.Insert(want, 0, fmt.Sprint(i))
		must.Succeed(t, d.audit(ctx, event{Editor: want[0], Action: actionReply, Conversations: []lanternpost.ID{kept, gone}[i%2:][:1]}))
	}
	for range 3 { // which leaves the oldest ten in the spool
		if !must.Get(d.foldAudit(ctx, o.now().Add(time.Second), 80))(t) {
			t.Fatal("nothing was folded")
		}
	}
	all := func(keep func(event) bool) (editors []string) {
		for rest := (auditRest{Next: "0"}); rest.Next != ""; {
			page, next, err := d.events(ctx, rest.Next)
			must.Succeed(t, err)
			for _, e := range slices.DeleteFunc(page, func(e event) bool { return !keep(e) }) {
				editors = append(editors, e.Editor)
			}
			rest = next
		}
		return editors
	}
	any := func(event) bool { return true }
	sweep := func() { must.Succeed(t, d.redactAudit(ctx, o.now())) }
	sweep()
	if got := all(any); !slices.Equal(got, want) {
		t.Errorf("the log has %v", got)
	}

	d.bundler.began = time.Now().Add(nodesDiffer) // as if the node had been up for a while
	must.Succeed(t, o.Rooms[0].Delete(ctx, gone))
	testnet.Eventually(t, "no line names the deleted conversation", func() bool {
		sweep()
		return len(all(func(e event) bool { return e.Deleted == 1 && e.DayOnly })) == total/2
	})
	o.pass(48 * time.Hour)
	sweep()
	if got := all(func(e event) bool { return e.DayOnly }); len(got) != total {
		t.Errorf("after two days %d lines have only their day", len(got))
	}

	lost := must.Get(d.bundles(ctx))(t)[1].Key.Name()
	backup := must.Get(folder.Get(ctx, lost, 0))(t)
	must.Succeed(t, folder.Delete(ctx, lost))
	sweep()
	if got := all(any); len(got) != total-80+1 {
		t.Errorf("without one bundle the log has %d lines", len(got))
	}

	must.Succeed(t, o.Rooms[0].Delete(ctx, kept))
	testnet.Eventually(t, "the rest to be redacted", func() bool {
		sweep()
		return len(all(func(e event) bool { return len(e.Conversations) > 0 })) == 0
	})
	sweep()
	d.bundler.began = time.Now().Add(nodesDiffer)
	must.Succeed(t, folder.Put(ctx, lost, 0, backup))
	sweep()
	if got := all(func(e event) bool { return len(e.Conversations) > 0 }); len(got) > 0 {
		t.Errorf("%d lines that came back from a backup name a conversation that was deleted meanwhile", len(got))
	}
	must.Succeed(t, folder.Delete(ctx, must.Get(d.bundles(ctx))(t)[1].Key.Name()))
	o.pass(auditLifetime)
	sweep()
	for part := range folder.Parts(ctx) {
		if !strings.HasSuffix(part.Name, "-memo") { // as each deletion leaves
			t.Errorf("%v outlives its lines", part)
		}
	}
	if got := all(any); len(got) > 0 {
		t.Errorf("after a year the log has %v", got)
	}
}

// The page that found the restricted conversation has been folded, and the archive has then lost it.
func TestASearchKeepsItsWordsWhileOneOfItsPagesCannotBeRead(t *testing.T) {
	virtual.Test(t, testASearchKeepsItsWordsWhileOneOfItsPagesCannotBeRead)
}

func testASearchKeepsItsWordsWhileOneOfItsPagesCannotBeRead(t *testing.T) {
	ctx := t.Context()
	folder := newsroom.Folder(t.TempDir())
	o := &office{Rig: rig.Start(t, 1, 0, newsroom.Config{Archive: folder}), t: t}
	o.clock.Store(time.Now().UnixNano())
	d := New(o.Rooms[0], Config{Log: slog.New(slog.DiscardHandler)})
	o.setClock(d)
	page := event{Editor: "bo", Action: "searched", Detail: "harbour", Paged: true}
	first := page
	first.Conversations = []lanternpost.ID{{1}} // which no cell lets the reader see
	must.Succeed(t, d.audit(ctx, first))
	o.pass(time.Second)
	must.Get(d.foldAudit(ctx, o.now(), 1))(t)
	must.Succeed(t, d.audit(ctx, page))
	withheld := func(when string) {
		events, _, err := d.eventsFor(&visit{ctx: ctx, editor: &account{Name: "ada"}}, "")
		if err != nil || len(events) != 2 || events[0].Detail != "" {
			t.Errorf("%s the loss, an administrator reads %+v, %v", when, events, err)
		}
	}
	withheld("before")
	must.Succeed(t, folder.Delete(ctx, must.Get(d.bundles(ctx))(t)[0].Key.Name()))
	d.foldedFindings.Clear()
	withheld("after")
}

// The lost bundle begins an hour before the search. Readable lines of that hour, as another cell has, come between.
func TestASearchKeepsItsWordsHoweverLongAgoALostBundleBegan(t *testing.T) {
	virtual.Test(t, testASearchKeepsItsWordsHoweverLongAgoALostBundleBegan)
}

func testASearchKeepsItsWordsHoweverLongAgoALostBundleBegan(t *testing.T) {
	ctx := t.Context()
	folder := newsroom.Folder(t.TempDir())
	o := &office{Rig: rig.Start(t, 1, 0, newsroom.Config{Archive: folder}), t: t}
	began := time.Now()
	d := New(o.Rooms[0], Config{Log: slog.New(slog.DiscardHandler)})
	o.setClock(d)
	at := func(since time.Duration, e event) {
		o.clock.Store(began.Add(since).UnixNano())
		must.Succeed(t, d.audit(ctx, e))
	}
	other := event{Editor: "cy", Action: "signed in"}
	page := event{Editor: "bo", Action: "searched", Detail: "harbour", Paged: true}
	first := page
	first.Conversations = []lanternpost.ID{{1}} // which no cell lets the reader see
	at(0, other)
	at(time.Hour, first)
	must.Get(d.foldAudit(ctx, o.now().Add(time.Second), 2))(t)
	at(time.Hour+time.Second, page)
	for range auditPageSize {
		at(time.Minute, other)
	}
	withheld := func(when string) {
		events, _, err := d.eventsFor(&visit{ctx: ctx, editor: &account{Name: "ada"}}, "")
		must.Succeed(t, err)
		if events[0].Detail != "" {
			t.Errorf("%s the loss, an administrator reads %+v", when, events[0])
		}
	}
	withheld("before")
	must.Succeed(t, folder.Delete(ctx, must.Get(d.bundles(ctx))(t)[0].Key.Name()))
	d.foldedFindings.Clear()
	withheld("after")
}
