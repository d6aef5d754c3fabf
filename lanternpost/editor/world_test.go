package editor

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/pquerna/otp/totp"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk"
	"example.org/wick/lanternpost/desk/remote"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/editor/internal/folder"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/sealing"
)

const (
	folderPassphrase  = "five other words for the folder"
	accountPassphrase = "four unrelated words here"
	authenticator     = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567"
)

func TestMain(m *testing.M) {
	folder.StretchLittle()
	os.Exit(m.Run())
}

// A world is a real network, newsroom and desk, which programs reach over HTTP.
type world struct {
	*rig.Rig
	t         testing.TB
	desk      atomic.Pointer[desk.Desk]
	stopDesk  func()
	archive   newsroom.Folder
	url       string
	recovery  sealing.Seed
	enrolment [32]byte
	documents *age.X25519Identity
	converted time.Time
	// replacedSafes are the earlier recovery keys.
	replacedSafes []sealing.Seed
}

// unsealed returns a world whose masthead is still to be signed.
func unsealed(t testing.TB) *world { return unsealedOn(t, rig.StartWithRoster) }

func unsealedOn(t testing.TB, start func(testing.TB, newsroom.Config) *rig.Rig) *world {
	archive := newsroom.Folder(t.TempDir())
	w := &world{Rig: start(t, newsroom.Config{Archive: archive}), archive: archive, t: t, recovery: sealing.NewSeed(), documents: must.Get(age.GenerateX25519Identity())(t), stopDesk: func() {}}
	server := virtual.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) { w.desk.Load().ServeHTTP(rw, r) }))
	t.Cleanup(server.Close)
	w.url = server.URL
	w.startDesk()
	for _, room := range w.Rooms[1:] {
		go desk.New(room, deskConfig).Run(t.Context())
	}
	return w
}

// sealed also returns mara, who enrols.
func sealed(t *testing.T) (*world, *laptop) {
	w := unsealed(t)
	mara := w.laptop("mara")
	w.name(mara)
	mara.join().awaitReady()
	return w, mara
}

var deskConfig = desk.Config{Key: desk.Key{1}, Log: slog.New(slog.DiscardHandler)}

func (w *world) startDesk() {
	w.stopDesk()
	d := desk.New(w.Rooms[0], deskConfig)
	ctx, stop := context.WithCancel(w.t.Context())
	w.stopDesk = stop
	go d.Run(ctx)
	w.desk.Store(d)
}

// name has the root name a laptop's enrolment key.
func (w *world) name(l *laptop) {
	w.enrolment = must.Get(l.folder.EnrolmentKey(false))(w.t)
	m := lanternpost.Masthead{Recipients: []string{w.documents.Recipient().String()}, Sealing: &lanternpost.Sealing{Recovery: w.recovery.Keys().Identity(), Converted: w.converted}}
	must.Succeed(w.t, intake.SignCardAndDelegate(w.KeyFile(), must.Get(m.Marshal())(w.t), w.enrolment))
	w.Restart(0)
	w.startDesk()
}

// until waits for got to give want.
func (w *world) until(want string, got func() string) {
	w.t.Helper()
	var last string
	same := func() bool {
		last = got()
		return last == want
	}
	if !eventually(w.t.Context(), time.Minute, same) {
		w.t.Fatalf("got  %s\nwant %s", last, want)
	}
}

// tip begins a conversation with a team.
func (w *world) tip(team uint16, texts ...string) *rig.Source {
	s := w.Begin()
	if team != 0 {
		w.until("<nil>", func() string { return fmt.Sprint(s.ChooseTeam(w.t.Context(), team)) })
	}
	w.say(s, texts...)
	return s
}

func (w *world) say(s *rig.Source, texts ...string) {
	w.t.Helper()
	w.sayWith(nil, s, texts...)
}

// sayWith is say with the error that waiting must give, for a story that holds a message back.
func (w *world) sayWith(want error, s *rig.Source, texts ...string) {
	w.t.Helper()
	for _, text := range texts {
		s.Say(text)
	}
	if err := s.WaitSent(w.t.Context()); err != want {
		w.t.Fatalf("waiting gives %v, want %v", err, want)
	}
}

func (w *world) hears(s *rig.Source, text string) {
	w.t.Helper()
	w.until("verified", func() string {
		for _, e := range must.Get(s.History(w.t.Context()))(w.t) {
			if string(e.Text) == text {
				return e.Seal.String() + e.Order.String()
			}
		}
		return "no " + text
	})
}

// A liar is the desks, with an edit to the logs and pages that they give.
type liar struct {
	Desks
	edit     atomic.Pointer[func(*filing.Log)]
	document atomic.Pointer[string]
	quiet    atomic.Bool                                 // about changes
	failing  atomic.Bool                                 // to give logs
	deaf     atomic.Bool                                 // to the program's waits for changes
	holding  atomic.Bool                                 // lists
	look     atomic.Pointer[func(*screens.Conversation)] // edits only the pages
	submit   atomic.Pointer[func(context.Context, screens.Submission) ([]int, error)]
}

func (l *liar) lie(edit func(*filing.Log)) { l.edit.Store(&edit) }

func (l *liar) Logs(ctx context.Context, wanted []filing.From) ([]filing.Log, error) {
	if l.failing.Load() {
		return nil, errSilent
	}
	edit := l.edit.Load()
	if edit == nil {
		return l.Desks.Logs(ctx, wanted)
	}
	var whole []filing.From
	for _, from := range wanted {
		whole = append(whole, filing.From{ID: from.ID})
	}
	logs, err := l.Desks.Logs(ctx, whole)
	for i := range logs {
		log := &logs[i]
		(*edit)(log)
		for position := range log.Entries {
			log.Entries[position].Position = position
		}
		log.Summary.Entries = len(log.Entries)
		log.Entries = log.Entries[min(wanted[i].Position, len(log.Entries)):]
	}
	return logs, err
}

func (l *liar) Changes(ctx context.Context, cursor string) (filing.Changes, error) {
	changes, err := l.Desks.Changes(ctx, cursor)
	if l.deaf.Load() {
		return filing.Changes{}, errSilent
	}
	if l.quiet.Load() {
		changes.Changed = nil
	}
	return changes, err
}

func (l *liar) Look(ctx context.Context, at screens.Looking) (*screens.Conversation, error) {
	c, err := l.Desks.Look(ctx, at)
	if edit := l.look.Load(); edit != nil && err == nil {
		(*edit)(c)
	}
	if err != nil || l.edit.Load() == nil {
		return c, err
	}
	logs, err := l.Logs(ctx, []filing.From{{ID: at.ID, Position: c.From}})
	if err == nil {
		c.Summary = logs[0].Summary
		c.Items = logs[0].Entries
	}
	return c, err
}

func (l *liar) Document(ctx context.Context, p screens.Part) (lanternpost.Document, io.ReadCloser, error) {
	doc, content, err := l.Desks.Document(ctx, p)
	if other := l.document.Load(); other != nil && err == nil {
		content.Close()
		content = io.NopCloser(strings.NewReader(*other))
	}
	return doc, content, err
}

func (l *liar) Submit(ctx context.Context, s screens.Submission) ([]int, error) {
	if submit := l.submit.Load(); submit != nil {
		return (*submit)(ctx, s)
	}
	return l.Desks.Submit(ctx, s)
}

func (l *liar) PublishList(ctx context.Context, signed, personnel []byte) error {
	if l.holding.Load() {
		return nil
	}
	return l.Desks.PublishList(ctx, signed, personnel)
}

// A laptop is an editor's program, and a script that uses it.
type laptop struct {
	*world
	editor, dir, api, pages, token string
	folder                         *Folder
	program                        *Program
	desks                          *liar
	stop                           func()
}

func (w *world) laptop(editor string) *laptop {
	l := &laptop{world: w, editor: editor, dir: w.t.TempDir(), desks: &liar{Desks: remote.NewClient(&http.Transport{DialContext: netio.Dial, MaxIdleConnsPerHost: 64}, []string{w.url})}}
	must.Succeed(w.t, Create(l.dir, folderPassphrase))
	l.start()
	w.t.Cleanup(func() { l.stop() })
	return l
}

func (l *laptop) start() {
	t := l.t
	cfg := Config{Address: l.Address, Desks: l.desks, Log: slog.New(slog.DiscardHandler)}
	l.folder = must.Get(Unlock(l.dir, folderPassphrase))(t)
	l.program = must.Get(New(l.folder, cfg.Through(wick.Config{Network: l.Network, Proxy: wick.NoProxy})))(t)
	server := must.Get(l.program.Listen(0))(t)
	l.api = server.API()
	l.pages = server.Pages()
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- server.Serve(ctx) }()
	l.stop = func() {
		cancel()
		must.Succeed(t, <-ended)
		must.Succeed(t, l.program.Close())
		l.folder.Close()
		l.stop = func() {}
	}
}

func (l *laptop) joining() screens.Joining {
	path := must.Get(desk.Key{1}.Invite(l.editor, true, time.Now()))(l.t)
	return screens.Joining{Invitation: strings.TrimPrefix(path, "/join/"), Passphrase: accountPassphrase, Secret: authenticator, Code: must.Get(totp.GenerateCode(authenticator, time.Now()))(l.t)}
}

func (l *laptop) join() *laptop {
	l.token = must.Get(l.program.Join(l.t.Context(), l.joining()))(l.t).Token
	return l
}

func (l *laptop) context() context.Context {
	return screens.WithCaller(l.t.Context(), screens.Caller{Token: l.token})
}

var scripts = &http.Client{Transport: &http.Transport{DialContext: netio.Dial, MaxIdleConnsPerHost: 64}}

// try sends a body as it is if it is bytes, and else as JSON.
func (l *laptop) try(method, path string, body any) (status int, answer []byte, err error) {
	text, raw := body.([]byte)
	if !raw {
		text = encoded(body)
	}
	request, _ := http.NewRequestWithContext(l.t.Context(), method, l.api+path, bytes.NewReader(text))
	request.Header.Set("Authorization", "Bearer "+l.token)
	response, err := scripts.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	answer, err = io.ReadAll(response.Body)
	return response.StatusCode, answer, err
}

func (l *laptop) call(want int, method, path string, body any) []byte {
	l.t.Helper()
	status, answer, err := l.try(method, path, body)
	if status != want || err != nil {
		l.t.Fatalf("%s: %s %s gave %d, not %d: %s %v", l.editor, method, path, status, want, answer, err)
	}
	return answer
}

type object = map[string]any

func (l *laptop) keys() (k Keys) {
	l.t.Helper()
	must.Succeed(l.t, json.Unmarshal(l.call(200, "GET", "/api/keys", nil), &k))
	return k
}

func (l *laptop) awaitReady() *laptop {
	l.t.Helper()
	l.until("ok\n", func() string {
		_, answer, _ := l.try("GET", "/readyz", nil)
		return string(answer)
	})
	return l
}

func (l *laptop) hire(editor string, earlier bool) *laptop {
	l.t.Helper()
	other := l.laptop(editor).join()
	l.call(204, "POST", "/api/keys/enrol", object{"name": editor, "code": other.keys().Code, "earlier": earlier})
	return other.awaitReady()
}

func path(s *rig.Source) string { return "/api/conversations/" + s.ID.String() }

func (l *laptop) reply(s *rig.Source, text string) {
	l.t.Helper()
	l.call(200, "POST", path(s)+"/messages", object{"id": rand.Text(), "text": text})
}

func (l *laptop) refused(s *rig.Source, why string) {
	l.t.Helper()
	if answer := l.call(409, "POST", path(s)+"/messages", object{"id": rand.Text(), "text": "must not go"}); !bytes.Contains(answer, []byte(why)) {
		l.t.Fatalf("the refusal is %s", answer)
	}
}

func (l *laptop) restrict(s *rig.Source, editors ...string) {
	l.t.Helper()
	l.call(204, "PATCH", path(s)+"?version="+l.version(s), object{"editors": append([]string{}, editors...)})
}

// reads waits until a conversation's entries are so. Each is its text, with any verdict but "verified" and any flaw.
func (l *laptop) reads(s *rig.Source, want ...string) {
	l.t.Helper()
	l.until(strings.Join(want, " | "), func() string {
		status, answer, _ := l.try("GET", path(s), nil)
		if status != 200 {
			return fmt.Sprint(status)
		}
		var c struct {
			Entries []struct {
				Kind, Text, Doubted, Seal, Order string
				Document                         struct{ Name string }
			}
		}
		must.Succeed(l.t, json.Unmarshal(answer, &c))
		var got []string
		for _, e := range c.Entries {
			if e.Kind == "audience" || e.Kind == "share" {
				continue
			}
			got = append(got, strings.Join(strings.Fields(fmt.Sprintln(strings.TrimPrefix(e.Seal, "verified"), e.Order, e.Text, e.Doubted, e.Document.Name)), " "))
		}
		return strings.Join(got, " | ")
	})
}

func (l *laptop) warnings(s *rig.Source) string {
	return strings.Join(must.Get(l.program.Look(l.context(), screens.Looking{Target: screens.Target{ID: s.ID}}))(l.t).Reading.Warnings, " ")
}

// lists waits until a query's previews are so.
func (l *laptop) lists(query string, previews ...string) {
	l.t.Helper()
	l.until(fmt.Sprintf("%q false", previews), func() string {
		var page struct {
			Conversations []struct{ Preview string }
			Incomplete    bool
		}
		must.Succeed(l.t, json.Unmarshal(l.call(200, "GET", "/api/conversations?"+query, nil), &page))
		var got []string
		for _, c := range page.Conversations {
			got = append(got, c.Preview)
		}
		slices.Sort(got)
		return fmt.Sprintf("%q %t", got, page.Incomplete)
	})
}

func (l *laptop) safe(handOver bool) Safe {
	return Safe{Keys: append([]sealing.Seed{l.recovery}, l.replacedSafes...), Enrolment: l.enrolment, Code: l.keys().Code, HandOver: handOver, Now: time.Now()}
}

func (l *laptop) recover(handOver bool) Report {
	l.t.Helper()
	answer, report, err := l.safe(handOver).Answer(l.call(200, "GET", "/api/keys/request", nil))
	must.Succeed(l.t, err)
	for range 2 {
		l.call(204, "POST", "/api/keys/answer", answer)
	}
	return report
}
