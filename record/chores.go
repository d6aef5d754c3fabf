package main

// What else goes on at a desk, in the shapes that have chores: signing in, guessing, purging and reminders.

import (
	"crypto/ed25519"
	cryptorand "crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

const (
	secret     = "JBSWY3DPEHPK3PXPJBSWY3DPEHPK3PXP" // of every account's authenticator
	passphrase = "a long enough passphrase"

	besieged = "jo"           // the account that is guessed at
	outside  = "10.7.255.253" // the guesser's address
)

// racers use each code on several desks at once.
var racers = []string{"gil", "hal", "ida"}

// remindersTo takes reminders at a webhook that the desks trust, and returns their settings: one each minute, or one for each cell's turn.
func (w *world) remindersTo() string {
	public, private, err := ed25519.GenerateKey(nil)
	must(err)
	template := &x509.Certificate{NotAfter: time.Now().AddDate(0, 0, 1), IPAddresses: []net.IP{net.ParseIP(router)}}
	certificate, err := x509.CreateCertificate(cryptorand.Reader, template, template, public, private)
	must(err)
	trusted := filepath.Join(w.dir, "webhook.pem")
	write(trusted, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})))
	must(os.Setenv("SSL_CERT_FILE", trusted))
	listener, err := tls.Listen("tcp", router+":9443", &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}}})
	must(err)
	go http.Serve(listener, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		text, _ := io.ReadAll(r.Body)
		note(Event{Kind: "reminder", Toks: []string{r.Header.Get("Idempotency-Key")}, Arg: string(text)})
	}))
	var times []string
	for minute := 0; minute < 15; minute += w.cells {
		times = append(times, time.Now().UTC().Add(time.Duration(minute)*time.Minute).Format(`"15:04"`))
	}
	return fmt.Sprintf("[desk.reminders]\ntimes = [%s]\nlink = \"https://desk.example.org\"\nwebhook = \"https://%s:9443/\"\n", strings.Join(times, ", "), router)
}

// doChores returns when the storm is over.
func (w *world) doChores(dice func(int) *rand.Rand, crowd []*person) {
	var chores sync.WaitGroup
	for i, name := range append(racers, besieged) {
		chores.Go(func() { w.signIn(dice(500+i), name) })
	}
	for i, p := range crowd {
		chores.Go(func() { (&beat{w: w, r: dice(600 + i), p: p}).takeUp() })
	}
	chores.Go(func() { w.invite(dice(510)) })
	chores.Go(func() { w.intrude(dice(511)) })
	chores.Go(func() { w.purge(dice(512)) })
	w.guess(dice(513))
	chores.Wait()
}

// someDesks returns three, or as many as there are.
func (w *world) someDesks(r *rand.Rand) (desks []*node) {
	for _, i := range r.Perm(len(w.desks))[:min(3, len(w.desks))] {
		desks = append(desks, w.desks[i])
	}
	return desks
}

func calm() bool { return !storming.Load() }

// signIn uses each new code of an account.
func (w *world) signIn(r *rand.Rand, name string) {
	for !within(30+5*r.Float64(), calm) {
		step := time.Now().Unix()/30 + 1
		desks := w.someDesks(r)
		if name == besieged {
			desks = desks[:1]
		}
		each(desks, func(n *node) {
			e := Event{Op: "sign in", Who: name, Toks: []string{fmt.Sprint("the code of ", name, " for ", step)}}
			ask(&e, n, "POST", "/api/login", map[string]string{"name": name, "passphrase": passphrase, "code": oneTimeCode(secret, step)}, nil)
			note(e)
		})
	}
}

// invite has several people take up each invitation at once.
func (w *world) invite(r *rand.Rand) {
	for i := 0; !within(10, calm); i++ {
		name := fmt.Sprint("new", i)
		out, err := pick(r, w.desks).operate(10, "lanternpost-desk", "invite", "desk.toml", name)
		_, token, found := strings.Cut(out, "/join/")
		if err != nil || !found {
			continue
		}
		sleep(3 * r.Float64())
		form := url.Values{"secret": {secret}, "passphrase": {passphrase}, "code": {oneTimeCode(secret, time.Now().Unix()/30)}}
		each(w.someDesks(r), func(n *node) {
			e := Event{Op: "sign in", Toks: []string{"the invitation of " + name}}
			ask(&e, n, "POST", "/join/"+strings.Fields(token)[0], form, nil)
			note(e)
		})
	}
}

// guess tries wrong passphrases and codes on every desk, from an address of its own.
func (w *world) guess(r *rand.Rand) {
	ip("addr add " + outside + "/32 dev lo\n")
	transport := web.Transport.(*http.Transport).Clone()
	transport.DialContext = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(outside)}}).DialContext
	client := &http.Client{Transport: transport, Timeout: 10 * time.Second}
	var guesses sync.WaitGroup
	defer guesses.Wait()
	for ; !calm(); sleep(0.1) {
		n := pick(r, w.desks)
		guesses.Go(func() {
			e := Event{Kind: "stranger", Op: "guess", Node: n.name, T0: now()}
			resp, err := client.Post("https://"+n.ip+":8443/api/login", "application/json", strings.NewReader(`{"name":"`+besieged+`","passphrase":"a wrong passphrase","code":"000000"}`))
			if err == nil {
				resp.Body.Close()
				e.Status = resp.StatusCode
				note(e)
			}
		})
	}
}

// intrude asks for what editors see, with no sign-in.
func (w *world) intrude(r *rand.Rand) {
	for ; !calm(); sleep(0.2) {
		id, known := pick(r, everyone).id.Load().(string)
		if !known {
			continue
		}
		path := pick(r, []string{"/", "/news", "/people", "/audit", "/c/ID", "/c/ID/export", "/c/ID/documents/0",
			"/api/audit", "/api/conversations", "/api/conversations/ID", "/api/conversations/ID/export", "/api/conversations/ID/documents/0"})
		e := Event{Op: "intrude", Who: "nobody", Arg: path}
		ask(&e, pick(r, w.desks), "GET", strings.Replace(path, "ID", id, 1), nil, nil)
		e.Kind = "stranger"
		note(e)
	}
}

// purge keeps deleting all that no editor has touched.
func (w *world) purge(r *rand.Rand) {
	for !within(r.ExpFloat64()*8, calm) {
		e := Event{Op: "purge", Who: staff[0]}
		var purged struct{ Conversations int }
		ask(&e, pick(r, w.desks), "POST", "/api/purge", map[string]any{"since": origin.UTC(), "until": time.Now().UTC(), "unread": true}, into(&purged))
		e.Pos = []int{purged.Conversations}
		note(e)
	}
}

// takeUp does one thing to a stranger's conversation, or nothing, while another editor may be deleting all that match.
func (b *beat) takeUp() {
	r := b.r
	within(b.w.storm, func() bool { return b.p.began.Load() || calm() })
	if !b.p.began.Load() {
		return
	}
	e := b.event("")
	var t *Thread
	for try := 0; try < 10 && !calm() && (t == nil || t.Length == 0); try++ {
		sleep(1)
		t = read(e, pick(r, b.w.desks)).Thread
	}
	if t == nil || t.Length == 0 || len(t.Entries) == 0 {
		return
	}
	var deleting sync.WaitGroup
	defer deleting.Wait()
	if r.IntN(2) == 0 {
		n := pick(r, b.w.desks)
		wait := 0.1 * r.ExpFloat64()
		all := Event{Op: "delete all", Who: staff[0], Src: e.Src, Conv: e.Conv}
		deleting.Go(func() {
			sleep(wait)
			ask(&all, n, "POST", "/bulk", url.Values{"q": {t.Entries[0].Tok}, "all": {"1"}, "do": {"delete"}, "sure": {"1"}}, nil)
			note(all)
		})
	}
	sleep(0.05 * r.ExpFloat64())
	switch r.IntN(7) {
	case 0, 1:
		b.reply(b.w.desks)
	case 2:
		b.file(b.w.desks, e, "label", "red", "red")
	case 3:
		b.file(b.w.desks, e, "assignee", e.Who, e.Who)
	case 4:
		b.file(b.w.desks, e, "mark read", true, "true")
	case 5:
		b.file(b.w.desks, e, "editors", []string{e.Who}, e.Who)
	}
}
