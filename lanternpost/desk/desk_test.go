package desk

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pquerna/otp/totp"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/search"
)

const (
	passphrase = "four unrelated words here"
	secret     = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567"
)

// An office is two desks that share nothing but the cluster, and a clock that the test moves.
type office struct {
	*rig.Rig
	t     *testing.T
	desks [2]*Desk
	urls  [2]string
	clock atomic.Int64
}

func open(t *testing.T) *office { return openIn(t, rig.Start(t, 1, 0, newsroom.Config{})) }

func openIn(t *testing.T, r *rig.Rig) *office {
	o := &office{Rig: r, t: t}
	o.clock.Store(time.Now().Add(time.Hour).UnixNano())
	for i := range o.desks {
		d := New(o.Rooms[0], Config{Key: Key{1}, Keep: 30 * 24 * time.Hour, Log: slog.New(slog.DiscardHandler)})
		o.setClock(d)
		go d.Run(t.Context())
		server := virtual.NewServer(d)
		t.Cleanup(server.Close)
		o.desks[i] = d
		o.urls[i] = server.URL
	}
	return o
}

func (o *office) now() time.Time       { return time.Unix(0, o.clock.Load()) }
func (o *office) pass(d time.Duration) { o.clock.Add(int64(d)) }

// setClock has a desk go by the office's clock.
func (o *office) setClock(d *Desk) {
	d.now = o.now
	d.date = func() (time.Time, bool) { return o.now(), true }
	d.datedBefore = func(ctx context.Context, age time.Duration) (time.Time, error) {
		date, err := d.room.DatedBefore(ctx, age)
		return date.Add(time.Until(o.now())), err
	}
}

func (o *office) code() string {
	code, _ := totp.GenerateCode(secret, o.now())
	return code
}

// A client is a browser, and a program once it has a token. It goes to each desk in turn.
type client struct {
	*office
	http   http.Client
	turn   int
	token  string
	header http.Header // of the last response
}

func (o *office) stranger() *client {
	jar, _ := cookiejar.New(nil)
	return &client{office: o, http: http.Client{Jar: jar}}
}

func (o *office) editor(name string, admin bool) *client {
	o.pass(time.Second)
	c := o.stranger()
	path, _ := Key{1}.Invite(name, admin, o.now())
	c.want(200, "POST", path, url.Values{"passphrase": {passphrase}, "secret": {secret}, "code": {o.code()}}, "Inbox")
	return c
}

func (c *client) do(method, path string, body any) (int, string) {
	c.t.Helper()
	b, _ := json.Marshal(body)
	form, isForm := body.(url.Values)
	if isForm {
		b = []byte(form.Encode())
	}
	c.turn++
	req, err := http.NewRequest(method, c.urls[c.turn%2]+path, bytes.NewReader(b))
	must.Succeed(c.t, err)
	req.Header.Set("Authorization", "Bearer "+c.token)
	if isForm {
		req.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	}
	resp, err := c.http.Do(req)
	must.Succeed(c.t, err)
	defer resp.Body.Close()
	text, _ := io.ReadAll(resp.Body)
	c.header = resp.Header
	return resp.StatusCode, string(text)
}

func (c *client) want(status int, method, path string, body any, parts ...string) string {
	c.t.Helper()
	got, text := c.do(method, path, body)
	for _, part := range append(parts, "") {
		if got != status || !strings.Contains(text, part) {
			c.t.Fatalf("%s %s: want %d with %q, got %d:\n%s", method, path, status, part, got, text)
		}
	}
	return text
}

// await waits until both desks show, or do not show, some text.
func (c *client) await(path, part string, shown bool) {
	c.t.Helper()
	testnet.Eventually(c.t, fmt.Sprintf("%s showing %q is %t", path, part, shown), func() bool {
		_, a := c.do("GET", path, nil)
		_, b := c.do("GET", path, nil)
		return strings.Contains(a, part) == shown && strings.Contains(b, part) == shown
	})
}

func (c *client) login(status int, name, passphrase, code string) {
	c.t.Helper()
	var reply struct{ Token string }
	json.Unmarshal([]byte(c.want(status, "POST", "/api/login", map[string]string{"name": name, "passphrase": passphrase, "code": code})), &reply)
	c.token = reply.Token
}

func TestSigningIn(t *testing.T) {
	virtual.Test(t, testSigningIn)
}

func testSigningIn(t *testing.T) {
	o := open(t)
	c := o.stranger()
	path, _ := Key{1}.Invite("ada", true, o.now())
	forged, _ := Key{2}.Invite("ada", true, o.now())
	join := func(passphrase, code string) url.Values {
		return url.Values{"passphrase": {passphrase}, "secret": {secret}, "code": {code}}
	}
	c.want(403, "GET", forged, nil)
	c.want(200, "GET", path, nil, "data:image/png")
	c.want(400, "POST", path, join("short", o.code()), "at least 15", secret)
	c.want(400, "POST", path, join(passphrase, "abcdef"), "does not match", passphrase)
	c.want(200, "POST", path, join(passphrase, o.code()), "Inbox")
	c.want(403, "GET", path, nil, "has been used")

	c.login(401, "ada", passphrase, o.code()) // it was used to join
	o.pass(time.Minute)
	c.login(401, "ada", "the wrong passphrase", o.code())
	c.login(401, "ada", passphrase, "")
	c.login(401, "my secret words", passphrase, o.code())
	c.login(401, "ada", passphrase, "")
	c.login(401, "ada", passphrase, "")
	c.login(401, "ada", passphrase, o.code()) // on either desk it is locked, and says no more than to a wrong code
	c.login(401, "ada", passphrase, o.code())
	o.pass(firstWait)
	c.login(200, "Ada", passphrase, o.code())
	if log := c.want(200, "GET", "/api/audit", nil, "failed to sign in", "signed in"); strings.Contains(log, "secret words") {
		t.Error("an unknown name is in the audit log")
	}
	c.want(204, "POST", "/api/logout", nil)
	c.want(401, "GET", "/api/conversations", nil)

	bo := o.editor("bo", false)
	bo.want(403, "GET", "/people", nil)
	bo.want(403, "GET", "/audit", nil)
	c.want(400, "POST", "/people", url.Values{"name": {"Not Valid"}}, "not valid")
	c.want(400, "POST", "/people", url.Values{"remove": {"ada"}})
	c.want(200, "POST", "/people", url.Values{"remove": {"bo"}})
	bo.want(200, "GET", "/", nil, "<h1>Sign in")
	o.pass(loginLifetime)
	c.want(200, "GET", "/", nil, "<h1>Sign in")
	c.want(200, "POST", "/login", url.Values{"name": {"ada"}, "passphrase": {passphrase}, "code": {o.code()}, "next": {"//elsewhere.example"}}, "<h1>Inbox")
}

func TestNothingWithoutALogin(t *testing.T) {
	virtual.Test(t, testNothingWithoutALogin)
}

func testNothingWithoutALogin(t *testing.T) {
	o := open(t)
	id := o.Begin().ID.String()
	c := o.stranger()
	for _, path := range []string{"/", "/c/" + id, "/c/" + id + "/documents/0", "/people", "/audit"} {
		c.want(200, "GET", path, nil, "<h1>Sign in")
	}
	for _, path := range []string{"/bulk", "/c/" + id + "/file", "/people"} {
		c.want(401, "POST", path, url.Values{})
	}
	c.want(401, "POST", "/c/"+id+"/send", url.Values{"text": {"a long draft"}}, "a long draft")
	for _, path := range []string{"/x", "/login", "/c/" + id + "/send"} { // a stranger need not read the answer, so it must be small
		if _, text := c.do("POST", path, url.Values{"name": {"x"}, "text": {strings.Repeat(`"`, 100<<10)}}); len(text) > 6*screens.StrangersBody {
			t.Errorf("%s answers a stranger with %d bytes", path, len(text))
		}
	}

	c = o.editor("ada", true) // a cookie, which another site's page could ride on, is no use to the API
	for _, route := range []string{"GET /api/conversations", "GET /api/audit", "GET @", "PATCH @", "DELETE @", "POST @/messages", "GET @/documents/0"} {
		method, path, _ := strings.Cut(strings.Replace(route, "@", "/api/conversations/"+id, 1), " ")
		c.want(401, method, path, nil, "Bearer")
	}
	req, _ := http.NewRequest("POST", o.urls[0]+"/logout", nil)
	req.Header.Set("Sec-Fetch-Site", "same-site")
	if resp, err := c.http.Do(req); err != nil || resp.Body.Close() != nil || resp.StatusCode != http.StatusForbidden {
		t.Errorf("another origin's form: %v, %v", resp, err)
	}
}

func TestAConversation(t *testing.T) {
	virtual.Test(t, testAConversation)
}

func testAConversation(t *testing.T) {
	o := open(t)
	c := o.editor("ada", true)
	s := o.Begin()
	page := "/c/" + s.ID.String()
	api := "/api/conversations/" + s.ID.String()
	const content = "<script>alert(1)</script>"
	s.Say("The <b>harbour</b> contract\u202e\x1b[2J\xff")
	must.Succeed(t, s.WaitSent(t.Context()))
	_, err := s.Upload(t.Context(), "", "../\"evil\u202e\r\n.html", strings.NewReader(content))
	must.Succeed(t, err)
	must.Succeed(t, s.WaitSent(t.Context()))

	c.await("/?view=unread", search.Nickname(s.ID), true)
	c.want(200, "GET", page, nil, "&lt;b&gt;harbour&lt;/b&gt; contract��[2J�", "Verified")
	c.await("/?view=unread", search.Nickname(s.ID), false)
	c.want(200, "POST", page+"/file", url.Values{"do": {"unread"}})
	c.want(200, "GET", page+"?shown=1", nil) // as the page that is being left does
	if v, err := o.Rooms[0].Look(t.Context(), s.ID); err != nil || v.Unread("ada") == 0 {
		t.Errorf("it did not stay unread: %v", err)
	}
	if c.want(200, "GET", page+"/documents/1", nil) != content || c.header.Get("Content-Type") != "application/octet-stream" ||
		c.header.Get("Content-Disposition") != "attachment; filename="+s.ID.String()[:16]+"-1-__evil___.html" {
		t.Errorf("the download's headers: %v", c.header)
	}
	c.want(404, "GET", page+"/documents/0", nil)

	for range 2 {
		c.want(200, "POST", page+"/send", url.Values{"id": {"form"}, "text": {"Which one?"}})
	}
	c.want(200, "POST", page+"/note", url.Values{"id": {"form"}, "note": {"Check with legal"}}, "Note by ada")
	c.want(400, "POST", page+"/send", url.Values{"id": {"astray"}, "note": {"A note at the reply's address"}})
	c.want(400, "POST", page+"/note", url.Values{"note": {strings.Repeat("long ", 9000)}}, `name="note"`, "long long long")
	c.want(400, "POST", page+"/send", url.Values{"text": {strings.Repeat("long ", 9000)}}, "in parts", "long long long")
	o.pass(time.Minute)
	c.login(200, "ada", passphrase, o.code())
	for range 2 {
		c.want(200, "POST", api+"/messages", map[string]string{"id": "1", "text": "When?"}, `"position":4`)
	}
	c.want(409, "POST", api+"/messages", map[string]string{"id": "1", "text": "Where?"})
	c.want(409, "POST", api+"/messages", map[string]any{"id": "1", "text": "When?", "note": true})
	c.want(400, "POST", api+"/messages", map[string]string{"txet": "Where?"}, "txet")
	c.await(api+"?from=4", `"delivery":"saved"`, true)
	if entries, _ := s.History(t.Context()); len(entries) != 4 {
		t.Errorf("the source should have its two and the two replies: %+v", entries)
	}

	c.want(204, "PATCH", c.asSeen(api), map[string]any{"label": "port", "assignee": "ada"})
	c.want(400, "PATCH", api, map[string]any{"assignee": "nobody"})
	for _, path := range []string{"/?label=port", "/?view=mine", "/?q=HARBOUR+legal", "/?q=evil", "/?q=" + url.QueryEscape(search.Nickname(s.ID))} {
		c.await(path, `href="`+page, true)
	}
	c.await("/?q=harbour+airport", `href="`+page, false)

	c.want(200, "POST", "/bulk", url.Values{"do": {"delete"}, "id": {s.ID.String()}}, "Delete for good")
	c.want(200, "GET", api, nil)
	c.want(204, "DELETE", c.asSeen(api), nil)
	c.want(404, "GET", page, nil)
	c.await("/", search.Nickname(s.ID), false)
	if log := c.want(200, "GET", "/audit", nil, "read", "downloaded", "wrote to the source", "deleted"); strings.Contains(log, "Which one") {
		t.Error("a message is in the audit log")
	}
}

func TestSpamInBulkAndExpiry(t *testing.T) {
	virtual.Test(t, testSpamInBulkAndExpiry)
}

func testSpamInBulkAndExpiry(t *testing.T) {
	o := open(t)
	c := o.editor("ada", true)
	var sources []*rig.Source
	for _, text := range []string{"cheap watches", "watches, cheap!", "a real tip on cheap watches"} {
		sources = append(sources, o.Begin())
		sources[len(sources)-1].Say(text)
		c.await("/?q="+url.QueryEscape(text), text+"</bdi>", true)
	}
	c.want(200, "POST", "/c/"+sources[2].ID.String()+"/file", url.Values{"do": {"assign"}, "argument": {"ada"}})
	c.await("/?view=mine", "a real tip", true)
	c.want(200, "POST", "/bulk", url.Values{"do": {"spam"}, "all": {"on"}, "q": {"cheap watches"}}, "2 conversations: marked as spam")
	c.await("/", "Inbox <span>1</span>", true)
	c.await("/", "a real tip", true)

	// An old conversation has only its day, so it expires as the thirtieth day after that one ends.
	o.pass(29 * 24 * time.Hour)
	must.Succeed(t, o.desks[0].sweep(t.Context()))
	last := must.Get(o.Rooms[0].Look(t.Context(), sources[2].ID))(t)
	due := newsroom.DayOf(last.Active).AddDate(0, 0, 31)
	o.pass(due.Sub(o.now()) - time.Minute)
	must.Succeed(t, o.desks[0].sweep(t.Context()))
	_, err := o.Rooms[0].Look(t.Context(), sources[2].ID)
	must.Succeed(t, err)
	o.pass(2 * time.Minute)
	must.Succeed(t, o.desks[0].sweep(t.Context()))
	for _, s := range sources {
		if _, err := o.Rooms[0].Look(t.Context(), s.ID); err != newsroom.ErrNotFound {
			t.Errorf("after its time: %v", err)
		}
	}
	testnet.Eventually(t, "the source is told", func() bool { return sources[2].Session().Status().State == wick.Failed })
	for e := range o.desks[0].node.Entries(t.Context(), "login/", "") {
		t.Errorf("%s has outlived its time", e.Key)
	}
}

func TestAConversationThatIsTakenUpBeforeAFloodsDeletionIsConfirmedIsSpared(t *testing.T) {
	virtual.Test(t, testAConversationThatIsTakenUpBeforeAFloodsDeletionIsConfirmedIsSpared)
}

func testAConversationThatIsTakenUpBeforeAFloodsDeletionIsConfirmedIsSpared(t *testing.T) {
	o := open(t)
	c := o.editor("ada", true)
	flood := o.Begin()
	tip := o.Begin()
	flood.Say("cheap watches")
	tip.Say("a real tip")
	c.await("/", "cheap watches", true)
	c.await("/", "a real tip", true)
	c.want(200, "POST", "/bulk", url.Values{"do": {"delete"}, "all": {"on"}}, "Set aside 2 conversations", `name="spare"`)

	c.want(200, "POST", "/c/"+tip.ID.String()+"/file", url.Values{"do": {"assign"}, "argument": {"ada"}})
	pick := func(id lanternpost.ID) string { return c.ticked("/c/"+id.String(), id, "").Get("id") }
	confirmed := url.Values{"do": {"delete"}, "sure": {"1"}, "spare": {"1"}, "id": {pick(flood.ID), pick(tip.ID)}}
	c.want(200, "POST", "/bulk", confirmed, "1 conversation: set aside")
	if must.Get(o.Rooms[0].Look(t.Context(), tip.ID))(t).Aside {
		t.Error("the tip is set aside")
	}
}

func TestTheAuditLogIsPagedAndExpires(t *testing.T) {
	virtual.Test(t, testTheAuditLogIsPagedAndExpires)
}

func testTheAuditLogIsPagedAndExpires(t *testing.T) {
	o := open(t)
	d := o.desks[0]
	const total = auditPageSize + 20
	for i := range total {
		o.pass(time.Hour)
		must.Succeed(t, d.audit(t.Context(), event{Detail: fmt.Sprint(i)}))
	}
	want := func(count int) {
		t.Helper()
		first, next, err := d.events(t.Context(), "")
		must.Succeed(t, err)
		second, last, err := d.events(t.Context(), next.Next)
		must.Succeed(t, err)
		if len(first) != auditPageSize || len(first)+len(second) != count || last.Next != "" {
			t.Fatalf("pages of %d and %d, and then %q", len(first), len(second), last)
		}
		for i, e := range append(first, second...) {
			if e.Detail != fmt.Sprint(total-1-i) {
				t.Fatalf("event %s is in place %d", e.Detail, i)
			}
		}
	}
	want(total)
	o.pass(auditLifetime - 110*time.Hour + time.Minute)
	must.Succeed(t, d.sweep(t.Context()))
	want(110)
}

// A thief who holds a node can write any entry, and a revocation voids only the accounts.
func TestASignInWithNoAccountIsRefused(t *testing.T) {
	virtual.Test(t, testASignInWithNoAccountIsRefused)
}

func testASignInWithNoAccountIsRefused(t *testing.T) {
	o := open(t)
	thief := o.stranger()
	thief.token = "planted"
	must.Succeed(t, o.desks[0].publishOver(t.Context(), loginKey(thief.token), login{Name: "nobody", Expires: o.now().AddDate(10, 0, 0)}))
	thief.want(401, "GET", "/api/conversations", nil)
}
