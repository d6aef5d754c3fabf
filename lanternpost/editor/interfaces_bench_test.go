package editor

import (
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/yesterday"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/source"
	sourcescreens "example.org/wick/lanternpost/source/screens"
)

var messages = flag.Int("messages", 14, "in BenchmarkOneConversation")

// madeUp returns texts of uneven lengths, from some day's conversation on.
func madeUp(from yesterday.Conversation, count int) (texts []string) {
	for ; len(texts) < count; from++ {
		for _, text := range from.Texts() {
			texts = append(texts, string(text))
		}
	}
	return texts[:count]
}

// BenchmarkOneConversation times each thing that an editor and a source do with a sealed conversation: see journal/interfaces-timed.md.
func BenchmarkOneConversation(b *testing.B) {
	mara := benchWorld(b)
	ctx := b.Context()
	timed := func(what string, do func()) {
		began := time.Now()
		do()
		fmt.Printf("%-52s %9.3f s\n", what, time.Since(began).Seconds())
	}
	codename := lanternpost.NewCodename()
	s := mara.Open(lanternpost.Config{Secret: codename.Secret(mara.Address.String()), Wick: wick.Config{Pacing: wick.Fast}})
	must.Succeed(b, s.WaitReady(ctx))
	mara.say(s, "the first")
	mara.reads(s, "the first")
	for texts := madeUp(7, *messages); len(texts) > 0; {
		var replies []object
		for ; len(texts) > 1 && len(replies) < filing.MaxBatch; texts = texts[2:] {
			s.Say(texts[0])
			replies = append(replies, object{"id": rand.Text(), "text": texts[1]})
		}
		if replies == nil {
			break
		}
		for status := 0; status != 200; time.Sleep(10 * time.Millisecond) {
			status, _, _ = mara.try("POST", path(s)+"/batch", object{"messages": replies})
		}
	}
	mara.say(s, "the needle")
	must.Succeed(b, s.Fetch(ctx))
	s.Close()

	var c struct{ Length int }
	must.Succeed(b, json.Unmarshal(mara.call(200, "GET", path(s), nil), &c))
	editing := func(when string) {
		timed("editor: inbox"+when, func() { mara.call(200, "GET", "/api/conversations", nil) })
		timed("editor: open at the end"+when, func() { mara.call(200, "GET", fmt.Sprint(path(s), "?from=", max(c.Length-100, 0)), nil) })
		timed("editor: open at the start"+when, func() { mara.call(200, "GET", path(s), nil) })
		timed("editor: search for a word"+when, func() { mara.call(200, "GET", "/api/conversations?q=needle", nil) })
		timed("editor: search for a phrase"+when, func() { mara.call(200, "GET", "/api/conversations?q="+url.QueryEscape(`"the needle"`), nil) })
		timed("editor: reply"+when, func() { mara.reply(s, "a reply") })
		timed("editor: export"+when, func() { mara.call(200, "GET", path(s)+"/export", nil) })
	}
	editing("")
	timed("editor: a file of 40 kB", func() { mara.attaches(s, "small", "a.bin", noise(40_000)) })
	timed("editor: a file of 73 MB", func() { mara.attaches(s, "large", "b.bin", noise(73_000_000)) })
	timed("editor: export, with both files", func() { mara.call(200, "GET", path(s)+"/export", nil) })
	mara.stop()
	timed("editor: restart, without the stretch", func() {
		mara.start()
		mara.keys()
		mara.awaitReady()
	})
	timed("editor: open, after that", func() { mara.call(200, "GET", path(s), nil) })
	timed("editor: enrol a colleague, who reads the past", func() {
		mara.hire("ben", true)
	})

	dir := b.TempDir()
	client := source.New(dir, mara.Network)
	defer func() { client.Lock() }()
	shows := func(done func(*source.View) bool) {
		for !done(must.Get(client.View(ctx))(b)) {
			time.Sleep(100 * time.Millisecond)
		}
	}
	newest := func(v *source.View) bool { return strings.Contains(fmt.Sprint(v.Items), "a reply") }
	timed("source: return, until the newest is shown", func() {
		must.Succeed(b, client.Enter(ctx, source.Entrance{Address: mara.Address, Codename: codename, Return: true, Early: true}))
		shows(newest)
	})
	timed("source: the rest of that return", func() { shows(func(v *source.View) bool { return v.CaughtUp }) })
	client.Lock()
	client = source.New(dir, mara.Network)
	timed("source: unlock", func() { must.Succeed(b, client.Unlock(ctx, codename)) })
	timed("source: a view", func() { must.Get(client.View(ctx))(b) })
	pages := sourcescreens.New(client, sourcescreens.Host{})
	var thread string
	timed("source: the page", func() { pages.Page(ctx, "") })
	timed("source: the page's thread, at each change", func() { thread = pages.Thread(ctx, "") })
	fmt.Printf("source: that thread has %d kB\n", len(thread)/1000)
	timed("source: send", func() { must.Succeed(b, client.Send(ctx, "", "one more")) })
	timed("source: until that is shown as saved", func() { shows(func(v *source.View) bool { return v.UnderWay() == 0 }) })
	fresh := source.New(b.TempDir(), mara.Network)
	defer fresh.Lock()
	timed("source: begin", func() { must.Succeed(b, fresh.Enter(ctx, source.Entrance{Address: mara.Address}.Draw())) })
}
