package main

// The editors, on the desk's API and its pages. Every try of every request is in the record.

import (
	"archive/zip"
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base32"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"filippo.io/age"
)

var (
	staff  = []string{"ann", "bob", "cy"} // ann is the administrator
	guests = []string{"dee", "eve", "flo"}
	tokens sync.Map // of strings
	// rehired counts each beginning and each end of a time in which a restore may have suspended the staff.
	rehired atomic.Int32
	views   = []string{"", "unread", "mine", "unassigned", "documents", "spam", "silent"}

	web = &http.Client{
		Transport:     &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, MaxIdleConnsPerHost: 32},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
)

func signInOf(who string) string {
	stored, _ := tokens.LoadOrStore(who, "")
	return stored.(string)
}

// ask makes one request for an event, and notes its status there. A body is a form or JSON. If the answer is good, take reads it.
func ask(e *Event, n *node, method, path string, body any, take func(*http.Response) error) bool {
	patience := 25 * time.Second
	if storming.Load() && rand.IntN(4) > 0 && e.Op != "hire" {
		patience = 4 * time.Second
	}
	if e.Op == "readyz" && storming.Load() {
		patience = time.Second
	}
	if e.Op == "download" || e.Op == "export" || strings.HasPrefix(e.Op, "keys ") {
		patience = 120 * time.Second
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	hiring := rehired.Load()
	sent, _ := json.Marshal(body)
	form, isForm := body.(url.Values)
	if isForm || body == nil {
		sent = []byte(form.Encode())
	}
	req, _ := http.NewRequestWithContext(ctx, method, "https://"+n.ip+":8443"+path, bytes.NewReader(sent))
	cookie := "lanternpost-desk"
	if p := programOf(e.Who); p != nil && !slices.Contains(atTheDesk, e.Op) {
		pages := p.pages.Load()
		cookie = "lanternpost-editor"
		req.Host = pages.Host
		req.URL.Scheme = "http"
		req.URL.Host = "127.0.0.1:" + pages.Port()
	}
	if isForm {
		req.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	}
	if strings.HasPrefix(path, "/api/") {
		req.Header.Set("Authorization", "Bearer "+signInOf(e.Who))
	} else {
		req.AddCookie(&http.Cookie{Name: cookie, Value: signInOf(e.Who + " in a browser")})
	}
	if e.T0 == 0 {
		e.T0 = now()
	}
	e.Kind = "editor"
	e.Node = n.name
	e.Final = quiet.Load()
	e.Status = 0
	e.Err = ""
	resp, err := web.Do(req)
	if err == nil {
		defer resp.Body.Close()
		e.Status = resp.StatusCode
		if strings.HasPrefix(resp.Header.Get("Location"), "/login") {
			e.Status = 401
		}
		if e.Status >= 400 {
			said, _ := io.ReadAll(resp.Body)
			if _, rest, isPage := bytes.Cut(said, []byte(`role="alert">`)); isPage {
				said = rest
			}
			e.Err = string(said[:min(len(said), 200)])
		} else if take != nil {
			err = take(resp)
		}
	}
	if e.Status == 401 && slices.Contains(staff, e.Who) && (hiring%2 == 1 || hiring != rehired.Load()) {
		err = errors.New("suspended by a stale restore")
	}
	if err != nil {
		e.Status = 0
		e.Err = err.Error()
	}
	return e.good()
}

func (e *Event) good() bool { return e.Status >= 200 && e.Status < 400 }

// open reports that the request may or may not have been served, even later.
func (e *Event) open() bool { return e.Status == 0 || e.Status >= 500 }

func into(v any) func(*http.Response) error {
	return func(r *http.Response) error { return json.NewDecoder(r.Body).Decode(v) }
}

func asText(text *string) func(*http.Response) error {
	return func(r *http.Response) error {
		b, err := io.ReadAll(r.Body)
		*text = string(b)
		if strings.Contains(*text, " <b> ") {
			note(Event{Kind: "markup", Op: "as it was sent", Arg: r.Request.URL.Path})
		} else if strings.Contains(*text, " &lt;b&gt; ") {
			note(Event{Kind: "markup", Op: "escaped"})
		}
		return err
	}
}

func health(n *node, noted bool) *Event {
	e := Event{Op: "healthz"}
	ask(&e, n, "GET", "/healthz", nil, nil)
	if noted {
		note(e)
	}
	return &e
}

func oneTimeCode(secret string, step int64) string {
	key, _ := base32.StdEncoding.DecodeString(secret)
	mac := hmac.New(sha1.New, key)
	binary.Write(mac, binary.BigEndian, step)
	h := mac.Sum(nil)
	return fmt.Sprintf("%06d", binary.BigEndian.Uint32(h[h[19]&15:])&0x7fffffff%1000000)
}

// hire invites an editor, sets the account up, and signs in both ways.
func (w *world) hire(name string) error {
	n := w.desks[0]
	args := []string{"lanternpost-desk", "invite", "desk.toml", name}
	if name == staff[0] {
		args = append(args, "--admin")
	}
	out, err := n.operate(20, args...)
	_, invitation, found := strings.Cut(out, "/join/")
	if !found {
		return fmt.Errorf("%s could not be invited: %v %s", name, err, out)
	}
	step := time.Now().Unix() / 30
	e := Event{Op: "hire"}
	var login struct{ Token string }
	if !ask(&e, n, "POST", "/join/"+strings.Fields(invitation)[0], url.Values{"secret": {secret}, "passphrase": {passphrase}, "code": {oneTimeCode(secret, step)}}, func(r *http.Response) error {
		tokens.Store(name+" in a browser", r.Cookies()[0].Value)
		return nil
	}) || !ask(&e, n, "POST", "/api/login", map[string]string{"name": name, "passphrase": passphrase, "code": oneTimeCode(secret, step+1)}, into(&login)) {
		return fmt.Errorf("%s could not sign in: %d %s", name, e.Status, e.Err)
	}
	tokens.Store(name, login.Token)
	return nil
}

type threadJSON struct {
	Row
	Entries []struct {
		Position                     int
		Kind, Text, Author, Delivery string
		Seal, Order, Doubted, Sealed string
		Document                     *struct {
			Name, SHA256, Verdict string
			Deleted, Sealed       bool
			Size, Saved           int
		}
	}
}

func (t *Thread) add(page threadJSON) {
	for _, j := range page.Entries {
		text := j.Text + j.Doubted
		e := Entry{Pos: j.Position, Kind: j.Kind, Tok: tokenOf(text), Sum: sum(text), State: j.Delivery, Author: j.Author, Seal: j.Seal, Order: j.Order}
		if j.Sealed != "" {
			e.Seal = unopened
		}
		if d := j.Document; d != nil {
			e.Tok = tokenOf(d.Name)
			e.Sum = d.SHA256[:12]
			e.State = d.Verdict
			e.Deleted = d.Deleted
			e.Sealed = d.Sealed
			e.Size = d.Size
			e.Saved = d.Saved
		}
		if e.Pos < t.Length {
			t.Entries = append(t.Entries, e)
		}
	}
}

// read records a whole conversation, as long as its first page said that it was.
func read(e Event, n *node) *Event {
	e.Op = "read"
	var t *Thread
	for t == nil || len(t.Entries) < t.Length {
		var page threadJSON
		from := 0
		if t != nil {
			from = len(t.Entries)
		}
		if !ask(&e, n, "GET", fmt.Sprintf("/api/conversations/%s?from=%d", e.Conv, from), nil, into(&page)) {
			return note(e)
		}
		if t == nil {
			t = &Thread{Row: page.Row}
		}
		t.add(page)
		if len(t.Entries) == from {
			break
		}
	}
	e.Thread = t
	return note(e)
}

// list records every page of a view, or of a search within it.
func list(e Event, n *node, view, query string) *Event {
	e.Op = "list"
	e.Arg = view
	e.List = new(List)
	if query != "" {
		e.Op = "search"
		e.Toks = []string{query}
	}
	for after := ""; e.List.Pages == 0 || after != "" && e.List.Pages < 50; e.List.Pages++ {
		var page struct {
			Conversations []Row
			Next          string
			Incomplete    bool
			Silent        []int
		}
		if !ask(&e, n, "GET", "/api/conversations?"+url.Values{"view": {view}, "q": {query}, "after": {after}}.Encode(), nil, into(&page)) {
			break
		}
		e.List.Rows = append(e.List.Rows, page.Conversations...)
		e.List.Warned = e.List.Warned || page.Incomplete || len(page.Silent) > 0
		e.List.Silent = append(e.List.Silent, page.Silent...)
		after = page.Next
	}
	return note(e)
}

var countPattern = regexp.MustCompile(`<li><a href="/(?:\?(?:view=(\w+)|(label=\w+)))?"[^>]*>[^<]*<span>([\d,]+)</span>`)

// counts records the numbers beside the inbox, and in the tab's title.
func counts(e Event, n *node) {
	e.Op = "counts"
	e.List = &List{Counts: map[string]int{}}
	var page string
	var news struct{ Unread int }
	if ask(&e, n, "GET", "/", nil, asText(&page)) && ask(&e, n, "GET", "/news", nil, into(&news)) {
		for _, m := range countPattern.FindAllStringSubmatch(page, -1) {
			e.List.Counts[m[1]+m[2]], _ = strconv.Atoi(strings.ReplaceAll(m[3], ",", ""))
		}
		e.List.Counts["title"] = news.Unread
		e.List.Warned = strings.Contains(page, "may lack some") || strings.Contains(page, "No answer from") || strings.Contains(page, "lack the rest") || strings.Contains(page, "could not look at")
	}
	note(e)
}

// audit records the whole log, and again if a cell was missing from it.
func audit(n *node) {
	within(40, func() bool { e := auditOnce(n); return e.good() && !e.List.Warned })
}

func auditOnce(n *node) *Event {
	e := Event{Op: "audit", Who: staff[0], List: new(List)}
	for after := ""; e.List.Pages == 0 || after != "" && e.List.Pages < 500; e.List.Pages++ {
		var page struct {
			Events []Line
			Next   string
			Silent []int
		}
		if !ask(&e, n, "GET", "/api/audit?after="+url.QueryEscape(after), nil, into(&page)) {
			break
		}
		e.Lines = append(e.Lines, page.Events...)
		after = page.Next
		e.List.Warned = e.List.Warned || len(page.Silent) > 0
	}
	return note(e)
}

// unseal returns the hashes of a sealed document, and of what is in it. An error is the reader's own.
func (w *world) unseal(r io.Reader) ([]string, error) {
	h := sha256.New()
	r = io.TeeReader(r, h)
	inside := "does not open"
	if plain, err := age.Decrypt(r, w.identity); err == nil {
		if hash, err := hashOf(plain); err == nil {
			inside = hash
		}
	}
	_, err := io.Copy(io.Discard, r)
	return []string{fmt.Sprintf("%x", h.Sum(nil))[:12], inside}, err
}

// spooled takes a whole answer into a file, and fails if it stops short.
func (w *world) spooled(use func(*os.File, int64)) func(*http.Response) error {
	return func(r *http.Response) error {
		file, err := os.CreateTemp(w.dir, "download")
		must(err)
		defer file.Close()
		os.Remove(file.Name())
		size, err := io.Copy(file, r.Body)
		if err == nil {
			file.Seek(0, 0)
			use(file, size)
		}
		return err
	}
}

// download records the hash that the desk had shown, that of the bytes, and that of what they hold.
func (w *world) download(e Event, n *node, d Entry) {
	e.Op = "download"
	e.Toks = []string{d.Tok}
	e.Pos = []int{d.Pos}
	ask(&e, n, "GET", fmt.Sprintf("/api/conversations/%s/documents/%d", e.Conv, d.Pos), nil, w.spooled(func(file *os.File, _ int64) {
		got, _ := w.unseal(file)
		e.Sums = append([]string{d.Sum}, got...)
	}))
	note(e)
}

// export records an export's conversation, and the name and inner hash of each document in it.
func (w *world) export(e Event, n *node) {
	e.Op = "export"
	ask(&e, n, "GET", "/api/conversations/"+e.Conv+"/export", nil, w.spooled(func(file *os.File, _ int64) {
		plain, err := age.Decrypt(file, w.identity)
		if err != nil {
			return
		}
		w.spooled(func(file *os.File, size int64) {
			z, err := zip.NewReader(file, size)
			for i := 0; err == nil && i < len(z.File); i++ {
				r, _ := z.File[i].Open()
				var page threadJSON
				if _, name, _ := strings.Cut(z.File[i].Name, "-"); strings.HasPrefix(z.File[i].Name, "documents/") {
					got, _ := w.unseal(r)
					e.Toks = append(e.Toks, tokenOf(name))
					e.Sums = append(e.Sums, got[1])
				} else if z.File[i].Name == "conversation.json" && json.NewDecoder(r).Decode(&page) == nil {
					e.Thread = &Thread{Row: page.Row}
					e.Thread.add(page)
				}
			}
		})(&http.Response{Body: io.NopCloser(plain)})
	}))
	note(e)
}

// insist repeats a request on any of the desks until it has a definite answer, as docs/desk.md says to.
func insist(r *rand.Rand, desks []*node, e Event, method, path string, body any) *Event {
	for tries := 1; ; tries++ {
		try := e
		var answer struct {
			Position  *int
			Positions []int
		}
		var take func(*http.Response) error
		if strings.HasSuffix(path, "/messages") || strings.HasSuffix(path, "/batch") {
			take = into(&answer)
		}
		var page string
		if e.Arg == "page" {
			take = asText(&page)
		}
		ask(&try, pick(r, desks), method, path, body, take)
		if gap := max(strings.LastIndex(page, "Older entries are unavailable"), strings.Index(page, ">Earlier messages<")); gap >= 0 {
			try.Arg = partOfAPage
			try.Shown = firstPosition(page[gap:])
		}
		if strings.Contains(page, "a key that you do not have") { // it leaves the news unread if that is among them
			try.Status = 0
			return note(try)
		}
		if answer.Position != nil {
			answer.Positions = []int{*answer.Position}
		}
		try.Pos = slices.Concat(try.Pos, answer.Positions)
		if done := note(try); !try.open() || triedEnough(tries) {
			return done
		}
		sleep(0.2 + r.Float64())
	}
}

// firstPosition returns that of the first entry in a piece of a page, or more than any.
func firstPosition(page string) int {
	position := math.MaxInt32
	_, rest, _ := strings.Cut(page, `data-position="`)
	fmt.Sscanf(rest, "%d", &position)
	return position
}

// A beat is the editors' work on one conversation, one request at a time.
type beat struct {
	w       *world
	r       *rand.Rand
	p       *person
	written int
	allowed []string
	last    *Thread
}

func (b *beat) event(op string) Event {
	who := pick(b.r, staff)
	if len(b.allowed) > 0 && b.r.IntN(4) > 0 {
		who = pick(b.r, b.allowed)
	}
	return Event{Op: op, Who: who, Src: b.p.name, Conv: b.p.id.Load().(string)}
}

func (b *beat) compose(e *Event, kind byte) map[string]any {
	b.written++
	tok := token(b.r, b.p.name, kind, b.written)
	text := message(b.r, tok)
	e.Toks = append(e.Toks, tok)
	e.Sums = append(e.Sums, sum(text))
	return map[string]any{"id": tok, "text": text}
}

func (b *beat) reply(desks []*node) *Event {
	e := b.event("write")
	return insist(b.r, desks, e, "POST", "/api/conversations/"+e.Conv+"/messages", b.compose(&e, 'r'))
}

func (b *beat) file(desks []*node, e Event, field string, value any, arg string) bool {
	e.Op = field
	e.Arg = arg
	if field == "editors" {
		return insistAsSeen(b.r, desks, e, "PATCH", map[string]any{field: value}).good()
	}
	change := map[string]any{strings.TrimPrefix(field, "mark "): value}
	done := insist(b.r, desks, e, "PATCH", "/api/conversations/"+e.Conv, change)
	if done.Status == http.StatusPreconditionRequired && e.Op != "mark read" { // the judge takes a mark to cover all that came before it
		done = insistAsSeen(b.r, desks, e, "PATCH", change)
	}
	return done.good()
}

func (b *beat) work(deletes bool) {
	within(b.w.storm, b.p.began.Load)
	gap := pick(b.r, []float64{0.5, 1, 1, 3}) * b.w.slowness()
	deleteAt := now() + b.w.storm*(0.2+0.6*b.r.Float64())
	for ; storming.Load() && b.p.began.Load(); sleep(b.r.ExpFloat64() * gap) {
		if deletes && now() > deleteAt {
			e := b.event("delete")
			e.Who = staff[0]
			deletes = false
			if insistAsSeen(b.r, b.w.desks, e, "DELETE", nil).good() {
				b.allowed = nil
				each(b.w.desks, func(n *node) { read(e, n) })
			}
		}
		b.act()
	}
}

// watch only reads, and fast, while the source is returning: its conversation is then passing to another session.
func (b *beat) watch() {
	for ; storming.Load(); sleep(0.04) {
		if !b.p.moving.Load() || !b.p.began.Load() {
			sleep(1)
			continue
		}
		e := b.event("")
		n := pick(b.r, b.w.desks)
		if b.last == nil || len(b.last.Entries) == 0 || b.r.IntN(8) == 0 {
			b.last = cmp.Or(read(e, n).Thread, b.last)
			continue
		}
		small := slices.IndexFunc(b.last.Entries, func(d Entry) bool { return d.State == "verified" && !d.Deleted && !d.closed() && d.Size < 500_000 })
		if tok := pick(b.r, b.last.Entries).Tok; small >= 0 && b.r.IntN(2) == 0 {
			b.w.download(e, n, b.last.Entries[small])
		} else if strings.HasPrefix(tok, b.p.name) {
			list(e, n, "", tok)
		}
	}
}

func (b *beat) act() {
	r := b.r
	desks := b.w.desks
	e := b.event("write")
	api := "/api/conversations/" + e.Conv
	page := "/c/" + e.Conv
	var documents []Entry
	if b.last != nil {
		documents = slices.DeleteFunc(slices.Clone(b.last.Entries), func(d Entry) bool { return d.State != "verified" || d.Deleted || d.closed() })
	}
	switch dice := r.IntN(100); {
	case dice < 14:
		body := b.compose(&e, 'r')
		if insist(r, desks, e, "POST", api+"/messages", body).good() && r.IntN(3) == 0 {
			sleep(3 * r.Float64()) // so that it may have been folded
			insist(r, desks, e, "POST", api+"/messages", body)
			e.Op = "clash"
			body["text"] = clashText
			insist(r, desks, e, "POST", api+"/messages", body)
		}
	case dice < 18:
		body := b.compose(&e, 'r')
		insist(r, desks, e, "POST", page+"/send", url.Values{"id": {strings.Repeat(e.Toks[0], 2)}, "text": {body["text"].(string)}})
	case dice < 21:
		var batch []any
		for range 2 + r.IntN(7) {
			batch = append(batch, b.compose(&e, 'r'))
		}
		insist(r, desks, e, "POST", api+"/batch", map[string]any{"messages": batch})
	case dice < 26:
		body := b.compose(&e, 'n')
		body["note"] = true
		insist(r, desks, e, "POST", api+"/messages", body)
	case dice < 30 && b.w.sealing.Load() && programOf(e.Who) == nil: // a sealed desk's own page shows no text, and so marks nothing as read
	case dice < 30:
		e.Op = "mark read"
		e.Arg = "page"
		insist(r, desks, e, "GET", page, nil)
	case dice < 35:
		on := r.IntN(3) > 0
		b.file(desks, e, "mark read", on, fmt.Sprint(on))
	case dice < 39:
		label := pick(r, []string{"red", "green", "blue"})
		b.file(desks, e, pick(r, []string{"label", "unlabel"}), label, label)
	case dice < 41:
		name := pick(r, []string{"", e.Who})
		b.file(desks, e, "assignee", name, name)
	case dice < 43 && b.p.name[2]%4 == 0:
		on := r.IntN(3) == 0
		b.file(desks, e, "spam", on, fmt.Sprint(on))
	case dice < 46 && b.p.name[2]%4 == 1:
		names := slices.Compact(slices.Sorted(slices.Values([]string{e.Who, pick(r, staff)})))
		if r.IntN(3) == 0 {
			names = []string{}
		}
		if b.file(desks, e, "editors", names, strings.Join(names, ",")) {
			b.allowed = names
		}
	case dice < 52 && len(documents) > 0 && b.w.large == 0:
		b.w.download(e, pick(r, desks), pick(r, documents))
	case dice < 54 && b.w.large == 0:
		b.w.export(e, pick(r, desks))
	case dice < 55 && len(documents) > 1 && !b.w.restore && b.p.name[2]%3 != 0:
		d := pick(r, documents)
		e.Op = "shred"
		e.Who = staff[0]
		e.Toks = []string{d.Tok}
		insist(r, desks, e, "DELETE", strings.Replace(asSeen(e, desks), "?", fmt.Sprintf("/documents/%d?", d.Pos), 1), nil)
	case dice < 68 && b.last != nil && len(b.last.Entries) > 0:
		if tok := pick(r, b.last.Entries).Tok; strings.HasPrefix(tok, b.p.name) {
			list(e, pick(r, desks), "", tok)
		}
	default:
		if t := read(e, pick(r, desks)).Thread; t != nil {
			b.last = t
		}
	}
}

// browse keeps looking at one desk's inbox and health, and searches for words that only the audit log will have.
func (w *world) browse(r *rand.Rand, n *node) {
	for i := 0; storming.Load(); i++ {
		e := Event{Who: pick(r, staff)}
		switch i % 5 {
		case 0:
			health(n, true)
		case 1:
			list(e, n, "", "")
		case 2:
			e.Op = "probe"
			e.Who = pick(r, guests)
			ask(&e, n, "GET", "/api/conversations?view=spam", nil, nil)
			note(e)
		case 3:
			counts(e, n)
		default:
			list(e, n, "", fmt.Sprintf("absent%s%sx%d", marker, n.name, i))
		}
		sleep(r.ExpFloat64() * 0.3 * w.slowness())
	}
}

// dismiss ends the guests' sign-ins at some time in the storm: by signing out, or by removing the account.
func (w *world) dismiss(r *rand.Rand) {
	for i, name := range guests {
		if within(w.storm/2*r.Float64(), func() bool { return !storming.Load() }) {
			return
		}
		e := Event{Op: "dismiss", Who: name, Arg: name}
		if i%2 == 0 {
			insist(r, w.desks, e, "POST", "/api/logout", nil)
			continue
		}
		e.Who = staff[0]
		insist(r, w.desks, e, "POST", "/people", url.Values{"remove": {name}})
	}
}
