package main

// The sources of this workload use package source, as the page and the terminal do, and know only what a
// person would be shown. They keep their codenames in memory, so their machines must not be killed.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/source"
)

// people is how many sources a machine has. They are few, because each codename costs a second and 256 MiB.
const people = 4

// A person writes every few seconds, reconnects when told to, and sends again what is offered.
type person struct {
	*sourceCmd
	client   *source.Client
	codename lanternpost.Codename
	name     string
	id       lanternpost.ID       // as last shown
	written  map[string]time.Time // by each message's sum, while it is on this computer
	saved    map[string]bool      // has been shown as saved
	wrongAt  time.Time            // when this machine's clock was found to be wrong
	papers   string               // the last order for a document that has been obeyed
}

func (c *sourceCmd) useClients(ctx context.Context) error {
	var sending, living sync.WaitGroup
	for i := range people {
		sending.Add(1)
		living.Go(func() {
			drained := sync.OnceFunc(sending.Done)
			defer drained()
			if err := c.bePerson(ctx, i, drained); err != nil {
				c.clerk.write(line{Kind: stuck, Text: fmt.Sprintf("source %d of %s had to give up: %v", i, c.Name, err)})
			}
		})
	}
	sending.Wait()
	err := c.clerk.answer(drained)
	living.Wait()
	return errors.Join(err, ctx.Err(), c.clerk.answer(audited))
}

func (c *sourceCmd) bePerson(ctx context.Context, i int, drained func()) error {
	if i == 0 && !c.clerk.await(ctx, lateFile) {
		return ctx.Err()
	}
	entrance := source.Entrance{Address: c.plan.Address}.Draw()
	p := &person{sourceCmd: c, codename: entrance.Codename, written: map[string]time.Time{}, saved: map[string]bool{}}
	p.client = source.New(c.config(i).Dir, c.network)
	defer p.client.Lock()
	p.name = p.codename.Secret(c.plan.Address.String()).ID().String()
	err := p.connect(func() error {
		return p.client.Enter(ctx, entrance)
	})
	for err == nil && sleep(ctx, rand.N(2*c.Pace)) {
		var view *source.View
		view, err = p.look(ctx)
		switch {
		case err != nil:
		case c.clerk.told(auditFile):
			p.list(view)
			return nil
		case view.Connection.Over:
			p.note(line{Kind: failed, Text: view.Connection.Title})
			err = p.connect(func() error { return p.client.Reconnect(ctx) })
		case p.resend(ctx, view):
		case !c.clerk.told(drainFile):
			if i%2 == 0 || !c.clerk.told(hushFile) {
				p.say(ctx)
			}
			err = errors.Join(p.upload(ctx), p.mindTheClock(ctx, view))
		case view.Connection.Gone:
			p.say(ctx) // which begins again
		case view.UnderWay() == 0:
			drained()
		}
	}
	return err
}

func (p *person) note(l line) {
	l.Conversation = p.name
	p.clerk.write(l)
}

func (p *person) connect(open func() error) error {
	p.note(line{Kind: opening})
	err := open()
	if err == nil {
		p.note(line{Kind: ready})
	}
	return err
}

func (p *person) say(ctx context.Context) {
	text := newText(true)
	e := entry{Kind: lanternpost.FromSource, Sum: sum([]byte(text))}
	p.note(line{Kind: offered, Entry: e})
	if err := p.client.Send(ctx, e.Sum[:32], text); err != nil {
		log.Print("send: ", err) // the session has just failed, which the next look shows
		return
	}
	p.written[e.Sum] = time.Now()
	p.note(line{Kind: accepted, Entry: e})
}

// upload sends one document for each order. It is named after its sum.
func (p *person) upload(ctx context.Context) error {
	const size = 40_000
	order, _ := os.ReadFile(filepath.Join(p.Records, papersFile))
	if string(order) == p.papers {
		return nil
	}
	p.papers = string(order)
	content := newDocument(size)
	e := entry{Kind: lanternpost.Upload, Sum: sum(content)}
	document, err := p.client.Stage(e.Sum, bytes.NewReader(content))
	if err != nil {
		return err
	}
	defer document.Close()
	p.note(line{Kind: offered, Entry: e})
	err = p.client.Upload(ctx, document, e.Sum)
	p.written[e.Sum] = time.Now()
	return err
}

func fromScreen(item source.Item) entry {
	if item.Name != "" {
		return entry{Kind: lanternpost.Upload, Sum: item.Name}
	}
	return entry{Kind: lanternpost.FromSource, Sum: sum([]byte(item.Text))}
}

// resend reports whether any message was on offer. A document that is lost is left so.
func (p *person) resend(ctx context.Context, view *source.View) (any bool) {
	for _, item := range view.Items {
		if item.Unsent && item.Name == "" {
			any = true
			if err := p.client.Resend(ctx, item.Key); err != nil {
				log.Print("resend: ", err)
			}
		}
	}
	return any
}

// look records what is newly shown as saved, and what has vanished.
func (p *person) look(ctx context.Context) (*source.View, error) {
	view, err := p.client.View(ctx)
	if err != nil {
		return nil, err
	}
	if view.ID != p.id && view.ID != (lanternpost.ID{}) {
		p.id = view.ID
		p.introduce(p.name, p.id)
	}
	onScreen := map[string]bool{}
	for _, item := range view.Items {
		e := fromScreen(item)
		onScreen[e.Sum] = true
		if item.Tone == source.Good && !p.saved[e.Sum] {
			p.saved[e.Sum] = true
			p.note(line{Kind: shown, Entry: e})
		}
	}
	for sum := range p.written {
		if !onScreen[sum] {
			delete(p.written, sum)
			p.note(line{Kind: vanished, Entry: entry{Kind: lanternpost.FromSource, Sum: sum}})
		}
	}
	return view, nil
}

// list records what is shown as saved at the end.
func (p *person) list(view *source.View) {
	l := line{Kind: listed}
	for _, item := range view.Items {
		if item.Tone == source.Good {
			l.Entries = append(l.Entries, fromScreen(item))
		}
	}
	p.note(l)
}

// mindTheClock opens the conversation afresh once this machine's clock is wrong. From then on messages must
// get through, or the person must be told of the clock.
func (p *person) mindTheClock(ctx context.Context, view *source.View) error {
	whose, _ := os.ReadFile(filepath.Join(p.Records, clockFile))
	if string(whose) != p.Name {
		p.wrongAt = time.Time{}
		return nil
	}
	if p.wrongAt.IsZero() {
		p.wrongAt = time.Now()
		p.client.Lock()
		return p.client.Unlock(ctx, p.codename)
	}
	said := view.Connection.Title + ". " + view.Connection.Advice
	for sum, at := range p.written {
		if !p.saved[sum] && min(time.Since(at), time.Since(p.wrongAt)) > stallLimit && !strings.Contains(said, "clock") {
			p.note(line{Kind: untrue, Text: fmt.Sprintf("%s has a wrong clock, cannot send, and is told %q", p.Name, said)})
			p.wrongAt = time.Now()
		}
	}
	return nil
}
