package source

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/command/spoolconfig"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// A restore loses a message and a document that had its receipt. The source must not be shown them as safe,
// whether its history is withheld, or the archive is down when it reconnects.
func TestASourceWithoutItsHistoryIsToldWhatARestoreLost(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct{ withheld, endedBefore bool }{
		"withheld": {withheld: true},
		"withheld, and the session had ended before": {withheld: true, endedBefore: true},
		"archive down": {},
	} {
		withheld := story.withheld
		virtual.Run(t, name, func(t *testing.T) {
			ctx := t.Context()
			folder := t.TempDir()
			options := testnet.Options{Relays: 3, Intakes: 1}
			if story.endedBefore { // so that only the newsroom itself can tell of the restore
				options.Authorities = 1
				options.Liars = 1
				options.Lie = keepFirstEra()
			}
			service := testservice.New(t, options, intake.Config{})
			var room *newsroom.Newsroom
			start := func() {
				cfg := newsroom.Config{Intake: service.Configs[0], Archive: newsroom.Folder(folder), FoldAfter: time.Millisecond, Log: slog.New(slog.DiscardHandler)}
				room = must.Get(newsroom.Open(ctx, cfg))(t)
				go room.Watch(ctx)
				go room.ProbeArchive(ctx)
			}
			start()
			defer func() { room.Close() }()
			c := newPerson(t, service.Network, service.Address).enter(t.TempDir(), Entrance{NoHistory: withheld})
			old := c.current().conversation
			must.Succeed(t, c.Send(ctx, "", strings.Repeat("before ", 50)))
			must.Succeed(t, old.WaitSent(ctx))
			testnet.Eventually(t, "that is folded", func() bool {
				open, _ := room.Node().Record(ctx, wick.SessionID(old.ID()), "log/open")
				return !strings.Contains(string(open), "before")
			})

			spool := must.Get(spoolconfig.Of(service.Configs[0]))(t)
			admin := must.Get(replica.NewAdmin(spool))(t)
			defer admin.Close()
			var backup bytes.Buffer
			must.Succeed(t, admin.Backup(ctx, &backup))
			must.Succeed(t, c.Send(ctx, "", "the tip"))
			must.Get(old.Upload(ctx, "", "proof.txt", strings.NewReader("the only copy")))(t)
			must.Succeed(t, old.WaitSent(ctx))

			if story.endedBefore {
				failSession(t, c)
			}

			room.Close()
			must.Succeed(t, os.RemoveAll(spool.Dir))
			if !withheld {
				must.Succeed(t, errors.Join(os.Rename(folder, folder+"-away"), os.Mkdir(folder, 0o700)))
			}
			cfg := service.Configs[0]
			cfg.Archives = newsroom.Folder(folder).Logs()
			must.Get(intake.Recover(ctx, cfg, intake.Recovery{Copy: &backup, GoBack: true, Force: true}))(t)
			start()
			c.Send(ctx, "", "hello?") // so that it hears sooner
			testnet.Eventually(t, "the session's end", func() bool { return old.Session().Err() != nil })
			must.Succeed(t, c.Reconnect(ctx))

			told := map[string]Item{}
			for _, item := range must.Get(c.View(ctx))(t).Items {
				told[strings.TrimSpace(item.Text+item.Name)] = item
			}
			for _, lost := range []string{"the tip", "proof.txt"} {
				if item := told[lost]; item.Tone != Bad || !item.Unsent || item.Receipt != "" {
					t.Errorf("the newsroom has lost %q, and the source is shown %+v", lost, item)
				}
			}
			if kept := told[strings.TrimSpace(strings.Repeat("before ", 50))]; kept.Tone != Good {
				t.Errorf("what the backup has is shown as %+v", kept)
			}
		})
	}
}

// keepFirstEra has an authority that never gets round to a cell's new era.
func keepFirstEra() func(link.Key, []directory.Entry, map[link.Key]*directory.Descriptor) {
	var first uint32
	return func(_ link.Key, entries []directory.Entry, _ map[link.Key]*directory.Descriptor) {
		for i, e := range entries {
			if e.Report.Era != 0 {
				first = cmp.Or(first, e.Report.Era)
				entries[i].Report.Era = first
			}
		}
	}
}

func TestWithNoRestoreAWithheldHistoryIsNotDoubted(t *testing.T) {
	virtual.Test(t, testWithNoRestoreAWithheldHistoryIsNotDoubted)
}

func testWithNoRestoreAWithheldHistoryIsNotDoubted(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	p := newPerson(t, r.Network, r.Address)
	c := p.enter(t.TempDir(), Entrance{NoHistory: true})
	must.Succeed(t, c.Send(t.Context(), "", "the tip"))
	must.Succeed(t, c.current().conversation.WaitSent(t.Context()))
	failSession(t, c)
	must.Succeed(t, c.Reconnect(t.Context()))
	if err := c.CheckSent(); err != nil || p.sees(c) != "the tip" {
		t.Errorf("the source sees %q, and is told %v", p.sees(c), err)
	}
}

// The backup has a reply that had yet to arrive. That and two more then come, over two sessions.
func TestARestoreShowsNoReplyTwiceWhicheverSessionHadIt(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct{ byItself, choiceUndone, givenUp bool }{
		"it came in a history":             {},
		"it came by itself":                {byItself: true},
		"the restore undoes the choice":    {choiceUndone: true},
		"a reconnection is given up after": {byItself: true, givenUp: true},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			ctx := t.Context()
			r := rig.Start(t, 1, 0, newsroom.Config{})
			p := newPerson(t, r.Network, r.Address)
			dir := t.TempDir()
			c := p.enter(dir, Entrance{NoHistory: !story.choiceUndone})
			reply := func(text string) {
				must.Get(r.Rooms[0].Send(ctx, *p.id, newsroom.Message{Text: []byte(text)}))(t)
			}
			await := func(want string) {
				testnet.Eventually(t, "the source to see "+want, func() bool { return p.sees(c) == want })
			}
			if !story.byItself {
				failSession(t, c)
			}
			c.Lock()
			reply("a")
			restore := r.EndLog(0)

			c = p.unlock(dir)
			must.Succeed(t, c.Reconnect(ctx))
			must.Succeed(t, c.WithholdHistory(ctx))
			reply("b")
			await("a, b")
			failSession(t, c)
			reply("c")
			must.Succeed(t, c.Reconnect(ctx))
			await("a, b, c")
			failSession(t, c)

			restore()
			reply("d")
			if story.givenUp {
				trying, giveUp := context.WithCancel(ctx)
				result := reconnecting(trying, t, c)
				giveUp()
				result()
				await("a, b, c, d")
			}
			must.Succeed(t, c.Reconnect(ctx))
			got := strings.Split(p.sees(c), ", ")
			if !slices.Equal(slices.Sorted(slices.Values(got)), []string{"a", "b", "c", "d"}) || got[0] != "a" {
				t.Errorf("the source sees %q", got)
			}
		})
	}
}

// The newsroom goes back to an old backup, and then finds a later one.
func TestWhatWasLostAndHasComeBackIsNoLongerCalledLost(t *testing.T) {
	virtual.Test(t, testWhatWasLostAndHasComeBackIsNoLongerCalledLost)
}

func testWhatWasLostAndHasComeBackIsNoLongerCalledLost(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	ctx := t.Context()
	p := newPerson(t, r.Network, r.Address)
	c := p.enter(t.TempDir(), Entrance{})
	say := func(text string) {
		must.Succeed(t, c.Send(ctx, "", text))
		must.Succeed(t, c.current().conversation.WaitSent(ctx))
	}
	say("yes")
	older := r.EndLog(0)
	say("the tip")
	must.Get(r.Rooms[0].Send(ctx, *p.id, newsroom.Message{Text: []byte("thanks")}))(t)
	testnet.Eventually(t, "the reply", func() bool { return strings.Contains(p.sees(c), "thanks") })
	newer := r.EndLog(0)
	say("yes")
	for _, restore := range []func(){older, newer} {
		failSession(t, c)
		restore()
		must.Succeed(t, c.Reconnect(ctx))
	}
	if p.sees(c) != "yes, the tip, thanks, yes" || p.offered(c) != "yes" {
		t.Errorf("the source sees %q, and is offered %q", p.sees(c), p.offered(c))
	}
}

// A source who has closed a private window has only the codename, and so cannot be told what exactly is gone.
func TestEveryDeviceIsToldOfARestore(t *testing.T) {
	virtual.Test(t, testEveryDeviceIsToldOfARestore)
}

func testEveryDeviceIsToldOfARestore(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	ctx := t.Context()
	go r.Rooms[0].Watch(ctx)
	told := func(c *Client) bool {
		return slices.ContainsFunc(must.Get(c.View(ctx))(t).Items, func(item Item) bool {
			return item.Notice && strings.Contains(item.Text, "restored on")
		})
	}
	away := newPerson(t, r.Network, r.Address)
	dir := t.TempDir()
	away.enter(dir, Entrance{}).Lock()
	returning := newPerson(t, r.Network, r.Address)
	c := returning.enter(t.TempDir(), Entrance{})
	withholding := newPerson(t, r.Network, r.Address)
	withholding.enter(t.TempDir(), Entrance{NoHistory: true}).Lock()
	restore := r.EndLog(0)

	must.Get(r.Rooms[0].Send(ctx, *away.id, newsroom.Message{Text: []byte("do not come on Friday")}))(t)
	must.Succeed(t, c.Send(ctx, "", "after the backup"))
	must.Succeed(t, c.current().conversation.WaitSent(ctx))
	if told(c) {
		t.Error("it is told before there has been one")
	}
	must.Succeed(t, c.Erase())
	late := newPerson(t, r.Network, r.Address)
	late.enter(t.TempDir(), Entrance{}).Lock()
	restore()

	c = away.unlock(dir)
	testnet.Eventually(t, "a source whose reply is lost to be told", func() bool { return c.Reconnect(ctx) == nil && told(c) })
	if v := must.Get(c.View(ctx))(t); v.Replies() != 0 {
		t.Errorf("the notice counts as a reply: %+v", v.Items)
	}
	for _, p := range []person{returning, withholding} {
		if !told(p.enter(t.TempDir(), Entrance{Return: true})) {
			t.Error("a fresh device is not told")
		}
	}
	c = late.start(t.TempDir())
	err := c.Enter(ctx, late.prepare(c, Entrance{Return: true}))
	if said, _ := Describe(c.Language(), err); !strings.Contains(said, "restored on") {
		t.Errorf("a source whose whole conversation is lost is told %q", said)
	}
}
