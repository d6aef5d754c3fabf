//go:build linux

package upgrade

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pquerna/otp/totp"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost"
)

const (
	conversations = 12
	// Each source, and its editor, pauses this long between two messages.
	pause = 100 * time.Millisecond
)

// A load is conversations in which both ends send numbered messages without a break.
type load struct {
	*service
	token   string
	talks   []*talk
	stop    func()
	writers sync.WaitGroup
}

// A talk is one conversation, and how far it has got.
type talk struct {
	*lanternpost.Conversation
	id lanternpost.ID

	sent, answered  atomic.Int64 // taken by the source's program, and by a desk
	saved, received atomic.Int64 // of those, what the other end has
}

func message(kind string, n int64) string { return fmt.Sprint(kind, " message ", n) }

func startLoad(s *service, b build) *load {
	l := &load{service: s}
	l.signIn(b)
	ctx, cancel := context.WithCancel(s.t.Context())
	l.stop = func() {
		cancel()
		l.writers.Wait()
	}
	for i := range conversations {
		k := l.begin(wick.Cell(i % cells))
		l.talks = append(l.talks, k)
		l.writers.Go(func() { l.keepSending(ctx, k) })
		l.writers.Go(func() { l.keepAnswering(ctx, k) })
	}
	s.t.Cleanup(l.stop)
	return l
}

func (l *load) begin(cell wick.Cell) *talk {
	k := new(talk)
	network := must.Get(wick.LoadNetwork(l.net.NetworkFile))(l.t)
	cfg := lanternpost.Config{Wick: wick.Config{Network: network, Proxy: wick.NoProxy, Dir: l.t.TempDir(), Cell: &cell}}
	cryptorand.Read(cfg.Secret[:])
	cfg.Events.Saved = func(int) { k.saved.Add(1) }
	cfg.Events.Received = func(lanternpost.Entry) { k.received.Add(1) }
	ctx, cancel := context.WithTimeout(l.t.Context(), patience)
	defer cancel()
	k.Conversation = must.Get(lanternpost.Open(ctx, l.address, cfg))(l.t)
	l.t.Cleanup(func() { k.Close() })
	eventually(l.t, "a conversation to get its ID", func() error {
		k.id = k.ID()
		if k.id == (lanternpost.ID{}) {
			return errors.New("it has not been welcomed")
		}
		return nil
	})
	return k
}

func (l *load) keepSending(ctx context.Context, k *talk) {
	for ; ctx.Err() == nil; time.Sleep(pause) {
		if _, err := k.Send(context.Background(), "", []byte(message("source", k.sent.Load()))); err != nil {
			l.t.Errorf("a source could not send: %v", err)
			return
		}
		k.sent.Add(1)
	}
}

// keepAnswering sends each message to any desk of any cell, and again under the same id until one has taken it.
func (l *load) keepAnswering(ctx context.Context, k *talk) {
	for inDoubt := false; ctx.Err() == nil || inDoubt && !l.t.Failed(); time.Sleep(pause) {
		n := k.answered.Load()
		err := l.api(fmt.Sprint("/api/conversations/", k.id, "/messages"), map[string]string{"id": fmt.Sprint(n), "text": message("editor", n)}, nil)
		inDoubt = err != nil
		if err == nil {
			k.answered.Add(1)
		}
	}
}

// awaitProgress returns once every conversation has delivered, both ways, a message that was written after the call.
func (l *load) awaitProgress() {
	l.t.Helper()
	var sent, answered []int64
	for _, k := range l.talks {
		sent = append(sent, k.sent.Load()+1)
		answered = append(answered, k.answered.Load()+1)
	}
	for i, k := range l.talks {
		eventually(l.t, "a conversation to go on", func() error {
			if k.saved.Load() <= sent[i] || k.received.Load() <= answered[i] {
				return fmt.Errorf("%d of %d are saved, and %d of %d received: %+v", k.saved.Load(), sent[i], k.received.Load(), answered[i], k.Session().Status())
			}
			return nil
		})
	}
}

// check ends the load, and compares both ends of every conversation with what was sent.
func (l *load) check() {
	l.stop()
	var total int64
	for _, k := range l.talks {
		eventually(l.t, "the last messages", func() error {
			if k.saved.Load() < k.sent.Load() || k.received.Load() < k.answered.Load() {
				return fmt.Errorf("some are missing: %+v", k.Session().Status())
			}
			return nil
		})
		if state := k.Session().Status().State; state != wick.Open {
			l.t.Errorf("a session is %v", state)
		}
		atSource := map[string][]string{}
		for _, e := range must.Get(k.History(l.t.Context()))(l.t) {
			atSource[e.Kind.String()] = append(atSource[e.Kind.String()], string(e.Text))
		}
		for _, end := range []map[string][]string{atSource, l.history(k.id)} {
			expectNumbered(l.t, "source", k.sent.Load(), end)
			expectNumbered(l.t, "editor", k.answered.Load(), end)
		}
		total += k.sent.Load() + k.answered.Load()
	}
	l.t.Log(total, "messages were checked at both ends")
}

func expectNumbered(t *testing.T, kind string, count int64, history map[string][]string) {
	var want []string
	for n := range count {
		want = append(want, message(kind, n))
	}
	if !slices.Equal(history[kind], want) {
		t.Errorf("the %s sent %d messages, and a history has %q", kind, count, history[kind])
	}
}

// history returns the texts that the newsroom has of a conversation, by their kind.
func (l *load) history(id lanternpost.ID) map[string][]string {
	texts := map[string][]string{}
	for read := 0; ; {
		var page struct{ Entries []struct{ Kind, Text string } }
		eventually(l.t, "a conversation's history", func() error {
			return l.api(fmt.Sprint("/api/conversations/", id, "?from=", read), nil, &page)
		})
		if len(page.Entries) == 0 {
			return texts
		}
		for _, e := range page.Entries {
			texts[e.Kind] = append(texts[e.Kind], e.Text)
		}
		read += len(page.Entries)
	}
}

// api asks any desk. It posts the request if there is one.
func (l *load) api(path string, request, answer any) error {
	return l.apiAt(l.desks[rand.N(len(l.desks))], path, request, answer)
}

func (l *load) apiAt(d *desk, path string, request, answer any) error {
	method := http.MethodGet
	var body io.Reader
	if request != nil {
		method = http.MethodPost
		text, _ := json.Marshal(request) // maps of strings always encode
		body = strings.NewReader(string(text))
	}
	req, err := http.NewRequest(method, d.url+path, body)
	if err != nil {
		return err
	}
	req.Header.Set("Content-Type", "application/json")
	req.Header.Set("Authorization", "Bearer "+l.token)
	response, err := web.Do(req)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	switch {
	case err != nil || response.StatusCode != http.StatusOK:
		return fmt.Errorf("%s: %s (%v)", response.Status, text, err)
	case answer == nil:
		return nil
	}
	return json.Unmarshal(text, answer)
}

var web = http.Client{Timeout: patience, Transport: &http.Transport{MaxIdleConnsPerHost: conversations}}

// signIn takes up an invitation, and keeps one token for the whole test. Each try has a new name, since
// an invitation and a code work only once.
func (l *load) signIn(b build) {
	first := l.desks[0]
	eventually(l.t, "an editor to sign in", func() error {
		name := "editor-" + strings.ToLower(cryptorand.Text()[:8])
		passphrase := cryptorand.Text()
		secret := (cryptorand.Text() + cryptorand.Text())[:32]
		code := must.Get(totp.GenerateCode(secret, time.Now()))(l.t)
		nextCode := must.Get(totp.GenerateCode(secret, time.Now().Add(30*time.Second)))(l.t)
		invitation := strings.TrimSpace(output(l.t, l.dir, b.program(first.program), "invite", first.Args[1], name))
		response, err := web.PostForm(invitation, url.Values{"passphrase": {passphrase}, "secret": {secret}, "code": {code}})
		if err != nil {
			return err
		}
		response.Body.Close()
		var answer struct{ Token string }
		err = l.apiAt(first, "/api/login", map[string]string{"name": name, "passphrase": passphrase, "code": nextCode}, &answer)
		l.token = answer.Token
		return err
	})
}
