package lab

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/pquerna/otp/totp"

	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/remote"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/newsroom"
)

const (
	// staff is the number of editors' accounts in a district. Each answers every so-many'th session.
	staff = 4
	// codePeriod is how long an authenticator shows one code.
	codePeriod = 30 * time.Second
	// secretLength is that of an authenticator's secret, in base32.
	secretLength = 32
	// signInTimeout gives up one attempt to sign in, and signInPause comes before the next.
	signInTimeout = 20 * time.Second
	signInPause   = 250 * time.Millisecond
	// connectTimeout ends a dial, a handshake or a ping that a lost host will never answer.
	connectTimeout = 2 * time.Second
	// shardsEvery is how often each desk is asked which shards it owns.
	shardsEvery = 2 * time.Second
	// maxDials bounds the connections to one desk that are being made, or have room. Go would otherwise make one
	// for every request that finds the others full. Those that are full do not count.
	maxDials = 16
)

// A deskClient speaks the desk's HTTP API, as docs/desk.md describes it, to the nodes of one cell. Messages go as the editors' program sends them.
type deskClient struct {
	layout   *Layout
	pool     *pool
	http     *http.Client
	program  *remote.Client
	accounts *[staff]account // shared with the other cells' clients: one sign-in works everywhere
}

// An account is one editor's place at the desk.
type account struct {
	mu    sync.Mutex // held while signing in
	token string
}

// A reply is the desk's answer to one request.
type reply struct {
	status     int
	body       []byte
	retryAfter time.Duration // that a busy desk asks for
}

func (r reply) Error() string {
	return fmt.Sprintf("the desk answered %d: %.200s", r.status, bytes.TrimSpace(r.body))
}

// failure returns the reply as an error, if another node might do better.
func (r reply) failure() error {
	if r.status >= http.StatusInternalServerError && r.retryAfter == 0 {
		return r
	}
	return nil
}

func newDeskClient(l *Layout, nodes *pool, accounts *[staff]account) (*deskClient, error) {
	certificate, err := l.deskCertificate()
	if err != nil {
		return nil, err
	}
	trusted := x509.NewCertPool()
	trusted.AddCert(certificate.Leaf)
	transport := &http.Transport{
		DialContext:         (&net.Dialer{Timeout: connectTimeout}).DialContext,
		TLSClientConfig:     &tls.Config{RootCAs: trusted, ServerName: deskName},
		TLSHandshakeTimeout: connectTimeout,
		ForceAttemptHTTP2:   true,
		MaxConnsPerHost:     maxDials,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: connectTimeout, PingTimeout: connectTimeout},
	}
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	client := &http.Client{Transport: transport, CheckRedirect: stay}
	return &deskClient{layout: l, pool: nodes, accounts: accounts, http: client, program: remote.NewClient(transport, nil)}, nil
}

// call makes one request of one node: a GET if there is no body, and otherwise a POST of a form, of a file
// or of JSON. It fails only where another node might do better.
func (c *deskClient) call(ctx context.Context, node Process, path, token string, body any) (reply, error) {
	method := http.MethodPost
	kind := "application/json"
	var content []byte
	switch body := body.(type) {
	case nil:
		method = http.MethodGet
	case []byte:
		kind = "application/octet-stream"
		content = body
	case url.Values:
		kind = "application/x-www-form-urlencoded"
		content = []byte(body.Encode())
	default:
		content, _ = json.Marshal(body) // strings and bytes always encode
	}
	request, err := http.NewRequestWithContext(ctx, method, c.address(node)+path, bytes.NewReader(content))
	if err != nil {
		return reply{}, err
	}
	request.Header.Set("Content-Type", kind)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
		if !strings.HasPrefix(path, "/api/") {
			request.AddCookie(&http.Cookie{Name: "lanternpost-desk", Value: token})
		}
	}
	response, err := c.http.Do(request)
	if err != nil {
		return reply{}, err
	}
	defer response.Body.Close()
	r := reply{status: response.StatusCode}
	r.body, err = io.ReadAll(response.Body)
	seconds, _ := strconv.Atoi(response.Header.Get("Retry-After"))
	r.retryAfter = time.Duration(seconds) * time.Second
	return r, cmp.Or(err, r.failure())
}

func (c *deskClient) address(node Process) string {
	return "https://" + c.layout.address(node, deskPort)
}

func (c *deskClient) health(ctx context.Context, node Process) error {
	_, err := c.call(ctx, node, "/readyz", "", nil)
	return err
}

// followShards keeps asking a node which shards it owns, until ctx ends.
func (c *deskClient) followShards(ctx context.Context, node *intakeNode) {
	for sleep(ctx, shardsEvery) {
		token := c.token(ctx, &c.accounts[0], "")
		asking, cancel := context.WithTimeout(ctx, shardsEvery)
		r, _ := c.call(asking, node.Process, "/api/shards", token, nil) // a node that fails is taken to own none
		cancel()
		var owned struct{ Shards []int }
		json.Unmarshal(r.body, &owned)
		var bits uint64
		for _, shard := range owned.Shards {
			bits |= 1 << shard
		}
		node.shards.Store(bits)
	}
}

// token returns an account's token. It signs in first if there is none, or if it is the one that
// has just been refused. It is empty only if ctx has ended.
func (c *deskClient) token(ctx context.Context, a *account, refused string) string {
	a.mu.Lock()
	defer a.mu.Unlock()
	for (a.token == "" || a.token == refused) && ctx.Err() == nil {
		node := c.pool.next((*intakeNode).well)
		if node == nil {
			sleep(ctx, healthEvery)
			continue
		}
		token, err := c.signIn(ctx, node.Process)
		if err != nil {
			slog.Warn("an editor could not sign in", "node", node.Name, "error", err)
			sleep(ctx, signInPause)
		}
		a.token = token
	}
	return a.token
}

// signIn takes up an invitation, and signs in with both factors. Each attempt has a new name, since
// an invitation and a code work only once.
func (c *deskClient) signIn(ctx context.Context, node Process) (token string, err error) {
	ctx, cancel := context.WithTimeout(ctx, signInTimeout)
	defer cancel()
	name := "editor-" + strings.ToLower(rand.Text()[:8])
	passphrase := rand.Text()
	secret := (rand.Text() + rand.Text())[:secretLength]
	now := time.Now()
	invitation, inviteErr := c.layout.deskKey().Invite(name, false, now)
	firstCode, firstErr := totp.GenerateCode(secret, now)
	nextCode, nextErr := totp.GenerateCode(secret, now.Add(codePeriod))
	if err := errors.Join(inviteErr, firstErr, nextErr); err != nil {
		return "", err
	}

	r, err := c.call(ctx, node, invitation, "", url.Values{"passphrase": {passphrase}, "secret": {secret}, "code": {firstCode}})
	if err != nil {
		return "", err
	}
	if r.status >= http.StatusBadRequest {
		return "", r
	}
	r, err = c.call(ctx, node, "/api/login", "", map[string]string{"name": name, "passphrase": passphrase, "code": nextCode})
	if err != nil {
		return "", err
	}
	if r.status != http.StatusOK {
		return "", r
	}
	var login struct{ Token string }
	err = json.Unmarshal(r.body, &login)
	return login.Token, err
}

// editorOf returns which of its district's staff answers a session.
func (l *Layout) editorOf(session int) int { return session / l.districts() % staff }

// write hands one session's letters to the desk, each under one id however often it has to ask. It
// returns the desk's last word, which may be a refusal, and fails only if ctx ends.
func (c *deskClient) write(ctx context.Context, id lanternpost.ID, letters []letter) (answer[reply], error) {
	send := c.sendMessages
	if letters[0].File != nil {
		send = c.sendFile
	}
	account := &c.accounts[c.layout.editorOf(letters[0].Session)]
	for refused := ""; ; {
		token := c.token(ctx, account, refused)
		a, err := askOwner(ctx, c.pool, 1<<wick.SessionID(id).Shard(), func(ctx context.Context, node Process) (reply, error) {
			return send(ctx, node, token, id, letters)
		})
		if err != nil || a.value.status != http.StatusUnauthorized {
			return a, err
		}
		refused = token
	}
}

// sendMessages is one try, by the editors' program's own client.
func (c *deskClient) sendMessages(ctx context.Context, node Process, token string, id lanternpost.ID, letters []letter) (reply, error) {
	s := screens.Submission{Target: screens.Target{ID: id}}
	for _, l := range letters {
		s.Messages = append(s.Messages, newsroom.Message{ID: strconv.Itoa(l.Number), Text: l.Content, Entry: lanternpost.EntryID(l.Entry)})
	}
	_, err := c.program.SubmitTo(screens.WithCaller(ctx, screens.Caller{Token: token}), c.address(node), s)
	if err == nil {
		return reply{status: http.StatusOK}, nil
	}
	problem, answered := errors.AsType[screens.Problem](err)
	if !answered {
		return reply{}, err
	}
	r := reply{status: problem.Status, body: []byte(problem.Text), retryAfter: screens.RetryAfter(problem)}
	return r, r.failure()
}

// sendFile is one try at a letter that offers a file.
func (c *deskClient) sendFile(ctx context.Context, node Process, token string, id lanternpost.ID, letters []letter) (reply, error) {
	l := letters[0]
	query := url.Values{"id": {strconv.Itoa(l.Number)}, "name": {string(l.Content)}, "as_is": {"true"}}
	if l.Entry != 0 {
		query = url.Values{"id": query["id"], "entry": {fmt.Sprintf("%016x", uint64(l.Entry))}, "sealed": {base64.URLEncoding.EncodeToString(l.Content)}}
	}
	return c.call(ctx, node, "/api/conversations/"+id.String()+"/files?"+query.Encode(), token, l.File)
}
