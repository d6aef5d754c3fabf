package hostile

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/pquerna/otp/hotp"

	"example.org/wick/intake"
	"example.org/wick/internal/command/garbage"
	"example.org/wick/internal/lab"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/internal/rigs/child"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk"
	"example.org/wick/lanternpost/newsroom"
)

const (
	deskPort = 16100
	// codePeriod is how many seconds an authenticator shows one code for.
	codePeriod = 30
)

// deskSettings are one node of the real tip line. Like a desk on a loopback address, it has no TLS.
type deskSettings struct {
	Intake string // the node's file
	Listen string
	Key    desk.Key
}

// serve does what lanternpost-desk run does.
func (s *deskSettings) serve() error {
	cfg, err := intake.LoadConfig(s.Intake)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", s.Listen)
	if err != nil {
		return err
	}
	opened := garbage.Opening(context.Background())
	room, err := newsroom.Open(context.Background(), newsroom.Config{Intake: cfg, Archive: newsroom.Folder(cfg.Dir + "-archive")})
	opened()
	if err != nil {
		return err
	}
	go garbage.Bound(context.Background(), room.Node().LogMemory)
	return desk.New(room, desk.Config{Key: s.Key}).Serve(context.Background(), listener)
}

// A tipLine is a network in this process, and real desks in processes of their own.
type tipLine struct {
	*testservice.Service
	t     testnet.T
	desks []*child.Process
	urls  []string
	key   desk.Key
	http  *http.Client
}

// Desks is how a tip line differs from the default.
type Desks struct {
	Admit int
	// Program, if it is set, is the path of lanternpost-desk, which then runs with an archive.
	Program string
	// Cores, if it is set, has taskset hold each such desk to so many of the machine's first cores.
	Cores int
}

func startTipLine(t testnet.T, options testnet.Options, desks Desks) *tipLine {
	l := &tipLine{Service: newService(t, options, intake.Config{Admit: desks.Admit}), t: t}
	l.key = must.Get(intake.DeriveKey(l.Configs[0].Key, "lanternpost desk"))(t)
	archive := newArchive(t, len(l.Configs))
	l.http = &http.Client{
		Transport:     &http.Transport{MaxIdleConnsPerHost: 256},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	t.Cleanup(l.http.CloseIdleConnections)
	for i, cfg := range l.Configs {
		host, _, _ := net.SplitHostPort(cfg.Listen)
		settings := &deskSettings{Intake: filepath.Join(t.TempDir(), "intake.toml"), Listen: fmt.Sprintf("%s:%d", host, deskPort+i), Key: l.key}
		cfg.Log = 0 // the default
		must.Succeed(t, os.WriteFile(settings.Intake, must.Get(toml.Marshal(cfg))(t), 0o600))
		if desks.Program == "" {
			l.desks = append(l.desks, startChild(t, part{Desk: settings}))
		} else {
			l.desks = append(l.desks, desks.start(t, i, settings, archive))
		}
		l.urls = append(l.urls, "http://"+settings.Listen)
	}
	l.Net.Await(t, func(v *directory.View) bool { return len(v.Intakes(l.Address)) == len(l.desks) })
	return l
}

// newArchive returns the keys of a desk's file that name its archives: folders for a lone one, and otherwise buckets.
func newArchive(t testnet.T, desks int) map[string]any {
	if desks == 1 {
		return map[string]any{"documents": t.TempDir(), "mirror": []map[string]string{{"documents": t.TempDir()}}}
	}
	return lab.StartBuckets(t)
}

// start runs the ith desk as the real program.
func (d Desks) start(t testnet.T, i int, settings *deskSettings, archive map[string]any) *child.Process {
	file := filepath.Join(t.TempDir(), "desk.toml")
	keys := map[string]any{"intake": settings.Intake, "listen": settings.Listen}
	maps.Copy(keys, archive)
	text := must.Get(toml.Marshal(keys))(t)
	must.Succeed(t, os.WriteFile(file, text, 0o600))
	p := &child.Process{Path: d.Program, Args: []string{"run", file}, Log: file + ".log"}
	if d.Cores > 0 {
		p.Args = append([]string{"-c", fmt.Sprintf("%d-%d", i*d.Cores, (i+1)*d.Cores-1), p.Path}, p.Args...)
		p.Path = "taskset"
	}
	must.Succeed(t, p.Start())
	t.Cleanup(func() {
		if err := p.Stop(); err != nil {
			t.Error(err, ": ", logOf(p))
		}
	})
	return p
}

// open begins a conversation under a secret, or returns to it, in a folder of its own.
func (l *tipLine) open(ctx context.Context, cfg lanternpost.Config) (*lanternpost.Conversation, error) {
	cfg.Wick = l.Source()
	return lanternpost.Open(ctx, l.Address, cfg)
}

func newSecret() (secret lanternpost.Secret) {
	rand.Read(secret[:])
	return secret
}

// call makes one request of any desk. The body is a form or JSON. The response is decoded into answer, if that is not nil.
func (l *tipLine) call(ctx context.Context, token, method, path string, body, answer any) error {
	content, _ := json.Marshal(body) // maps of strings always encode
	kind := "application/json"
	if form, ok := body.(url.Values); ok {
		content = []byte(form.Encode())
		kind = "application/x-www-form-urlencoded"
	}
	request, err := http.NewRequestWithContext(ctx, method, l.urls[mixnet.Rand.IntN(len(l.urls))]+path, bytes.NewReader(content))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", kind)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := l.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	switch {
	case err != nil:
		return err
	case response.StatusCode == http.StatusNotFound:
		return newsroom.ErrNotFound
	case response.StatusCode >= http.StatusBadRequest:
		return fmt.Errorf("%s %s: %s: %.200s", method, path, response.Status, text)
	case answer != nil:
		return json.Unmarshal(text, answer)
	}
	return nil
}

// An editor has an account. It is for one goroutine at a time.
type editor struct {
	*tipLine
	name, passphrase, secret string
	lastCode                 int64 // the period of the last code that was used
	token                    string
}

// errNoCode means that the authenticator has no unused code to show yet.
var errNoCode = errors.New("the next code is not due")

// enrol makes an account, an administrator's so that it can delete.
func (l *tipLine) enrol(ctx context.Context, name string) *editor {
	const secretLength = 32
	e := &editor{tipLine: l, name: name, passphrase: rand.Text(), secret: (rand.Text() + rand.Text())[:secretLength]}
	invitation := must.Get(l.key.Invite(name, true, time.Now()))(l.t)
	form := url.Values{"passphrase": {e.passphrase}, "secret": {e.secret}, "code": {must.Get(e.code())(l.t)}}
	must.Succeed(l.t, l.call(ctx, "", http.MethodPost, invitation, form, nil))
	return e
}

// code returns an unused code. The desk takes the present one and the next.
func (e *editor) code() (string, error) {
	present := time.Now().Unix() / codePeriod
	if e.lastCode > present {
		return "", errNoCode
	}
	e.lastCode = max(e.lastCode+1, present)
	return hotp.GenerateCode(e.secret, uint64(e.lastCode))
}

func (e *editor) signIn(ctx context.Context) error {
	code, err := e.code()
	if err != nil {
		return err
	}
	var login struct{ Token string }
	err = e.call(ctx, "", http.MethodPost, "/api/login", map[string]string{"name": e.name, "passphrase": e.passphrase, "code": code}, &login)
	if err == nil {
		e.token = login.Token
	}
	return err
}

// write sends a message to a source. It may be called from any goroutine, while nobody signs in.
func (e *editor) write(ctx context.Context, id lanternpost.ID, text string) error {
	return e.call(ctx, e.token, http.MethodPost, "/api/conversations/"+id.String()+"/messages", map[string]string{"id": rand.Text(), "text": text}, nil)
}
