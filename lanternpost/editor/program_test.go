package editor

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"filippo.io/age"

	"example.org/wick/internal/rigs/golden"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/editor/internal/folder"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func TestADaysWork(t *testing.T) {
	virtual.Test(t, testADaysWork)
}

func testADaysWork(t *testing.T) {
	w, mara := sealed(t)
	s := w.tip(0)
	mara.reply(s, "we are listening")
	w.hears(s, "we are listening")
	w.say(s, "Peña's harbour invoices")
	must.Get(s.Upload(t.Context(), "", "ledger.txt", strings.NewReader("the figures")))(t)
	w.say(s)
	mara.call(200, "POST", path(s)+"/messages", object{"id": "n", "text": "harbour master", "note": true})
	for range 2 {
		mara.call(200, "POST", path(s)+"/batch", object{"messages": []object{{"id": "a", "text": "one"}, {"id": "b", "text": "two"}}})
	}
	mara.call(409, "POST", path(s)+"/messages", object{"id": "a", "text": "another"})
	w.hears(s, "two")
	w.tip(0, "unrelated")
	all := []string{"we are listening", "Peña's harbour invoices", "ledger.txt", "harbour master", "one", "two"}
	mara.reads(s, all...)
	mara.lists("", "two", "unrelated")

	mara.stop()
	for _, name := range []string{"keys", "index"} {
		if bytes.Contains(must.Get(os.ReadFile(filepath.Join(mara.dir, name)))(t), []byte("harbour")) {
			t.Errorf("the file %s has a word in the clear", name)
		}
	}
	mara.start()
	mara.reads(s, all...)
	mara.lists("q=pena+invoice+ledger+master", "two")
	if history := string(encoded(must.Get(mara.program.Audit(mara.context(), screens.AuditQuery{Action: "search"}))(t).Events)); strings.Contains(history, "pena") || !strings.Contains(history, "search") {
		t.Errorf("the audit log has %s", history)
	}
	for _, e := range must.Get(w.Rooms[0].History(t.Context(), s.ID))(t) {
		if bytes.Contains(e.Text, []byte("harbour")) {
			t.Errorf("the newsroom has %q", e.Text)
		}
	}
	for part, want := range map[string]string{"/documents/2": "the figures", "/export": "harbour master"} {
		opened := must.Get(age.Decrypt(bytes.NewReader(mara.call(200, "GET", path(s)+part, nil)), w.documents))(t)
		if got := must.Get(io.ReadAll(opened))(t); !bytes.Contains(got, []byte(want)) {
			t.Errorf("%s has %q", part, got)
		}
	}
	mara.desks.document.Store(new(strings.Repeat("x", 1000)))
	if status, got, err := mara.try("GET", path(s)+"/documents/2", nil); err == nil && status == 200 {
		t.Errorf("a swapped document came whole: %q", got)
	}

	mara.call(204, "DELETE", path(s)+"/documents/2?version="+mara.version(s), nil)
	mara.lists("q=ledger")
	mara.call(204, "PATCH", path(s), object{"spam": true})
	mara.lists("view=spam&q=harbour", "two")
	mara.stop()
	must.Succeed(t, w.Rooms[0].Delete(t.Context(), s.ID))
	mara.start()
	mara.lists("view=spam")
}

func TestEditorsWhoWriteAtOnceRaiseNoAlarm(t *testing.T) {
	virtual.Test(t, testEditorsWhoWriteAtOnceRaiseNoAlarm)
}

func testEditorsWhoWriteAtOnceRaiseNoAlarm(t *testing.T) {
	w, mara := sealed(t)
	omar := mara.hire("omar", true)
	s := w.tip(0, "tip")
	var writers sync.WaitGroup
	for i, l := range []*laptop{mara, mara, omar, omar} {
		writers.Go(func() {
			for n := range 15 {
				l.reply(s, fmt.Sprint(i, "-", n))
			}
		})
	}
	w.say(s, "a", "b", "c")
	writers.Wait()
	mara.reply(s, "last")
	w.hears(s, "last")
	for _, l := range []*laptop{mara, omar} {
		if page := l.call(200, "GET", path(s), nil); bytes.Count(page, []byte(`"seal":"verified"`)) != 65 || bytes.Contains(page, []byte(`"order"`)) {
			t.Errorf("%s reads %s", l.editor, page)
		}
	}
}

func TestAReplyJustAfterAColleaguesRestrictionIsSealedToIt(t *testing.T) {
	virtual.Test(t, testAReplyJustAfterAColleaguesRestrictionIsSealedToIt)
}

func testAReplyJustAfterAColleaguesRestrictionIsSealedToIt(t *testing.T) {
	w, mara := sealed(t)
	omar := mara.hire("omar", true)
	lena := mara.hire("lena", true)
	s := w.tip(0, "tip")
	omar.lists("", "tip")
	omar.desks.quiet.Store(true)
	mara.restrict(s, "mara", "omar")
	omar.reply(s, "not for lena")
	if got := lena.opens(s); !slices.Equal(got, []string{"tip"}) {
		t.Errorf("she opens %q", got)
	}
}

func TestRepliesArriveOnceWhileTheDeskAndTheProgramRestart(t *testing.T) {
	virtual.Test(t, testRepliesArriveOnceWhileTheDeskAndTheProgramRestart)
}

func testRepliesArriveOnceWhileTheDeskAndTheProgramRestart(t *testing.T) {
	w, mara := sealed(t)
	var restarting sync.RWMutex
	var scripts sync.WaitGroup
	var sent atomic.Int64
	var sources []*rig.Source
	want := []string{"tip"}
	for n := range 60 {
		want = append(want, fmt.Sprint("reply ", n))
	}
	for range 6 {
		sources = append(sources, w.tip(0, "tip"))
	}
	for _, s := range sources {
		scripts.Go(func() {
			for _, text := range want[1:] {
				eventually(t.Context(), time.Minute, func() bool {
					restarting.RLock()
					script := *mara
					restarting.RUnlock()
					status, answer, _ := script.try("POST", path(s)+"/messages", object{"id": text, "text": text})
					if status != 0 && status != 200 && status != 503 {
						t.Errorf("%s gave %d: %s", text, status, answer)
					}
					return status != 0 && status != 503
				})
				sent.Add(1)
			}
		})
	}
	for round := range int64(4) {
		eventually(t.Context(), time.Minute, func() bool { return sent.Load() > 60*(round+1) })
		if round%2 == 0 {
			w.Restart(0)
			w.startDesk()
			continue
		}
		restarting.Lock()
		mara.stop()
		mara.start()
		restarting.Unlock()
	}
	scripts.Wait()
	for _, s := range sources {
		mara.reads(s, want...)
		for _, text := range want[1:] {
			w.hears(s, text)
		}
		if warnings := mara.warnings(s); warnings != "" || len(must.Get(s.History(t.Context()))(t)) != len(want) {
			t.Errorf("the source has another number of entries, or the editor is warned: %s", warnings)
		}
	}
}

// Later releases must open these, and what they hold.
func TestGoldenRecords(t *testing.T) {
	golden.Record[secrets](t, "secrets", folder.Format)
	golden.Record[state](t, "state", folder.Format)
	golden.Record[item](t, "item", folder.Format)
}

func TestADeskThatTampersIsFoundOut(t *testing.T) {
	virtual.Test(t, testADeskThatTampersIsFoundOut)
}

func testADeskThatTampersIsFoundOut(t *testing.T) {
	w, mara := sealed(t)
	s := w.tip(0, "one", "two", "three")
	others := must.Get(w.Rooms[0].History(t.Context(), w.tip(0, "another source").ID))(t)
	mara.lists("", "another source", "three")
	for _, hide := range []func(*screens.Conversation){
		func(c *screens.Conversation) { c.Items = nil },
		func(c *screens.Conversation) { c.Items = slices.Delete(c.Items, 1, 2) },
		func(c *screens.Conversation) {
			c.Items = c.Items[:2]
			c.Entries = 2
		},
		func(c *screens.Conversation) {
			c.Items = c.Items[1:]
			c.From = 1
		},
	} {
		mara.desks.look.Store(&hide)
		mara.call(503, "GET", path(s), nil)
	}
	mara.desks.look.Store(nil)
	lie := func(edit func(*filing.Log), want ...string) {
		t.Helper()
		mara.desks.lie(func(l *filing.Log) {
			if l.Summary.ID == s.ID {
				edit(l)
			}
		})
		mara.reads(s, want...)
	}
	lie(func(l *filing.Log) { l.Entries = slices.Delete(l.Entries, 1, 2) }, "one", "missing three")
	lie(func(l *filing.Log) { l.Entries[1].Text[200]++ }, "one", "forged", "missing three")
	lie(func(l *filing.Log) { l.Entries[1], l.Entries[2] = l.Entries[2], l.Entries[1] }, "one", "two", "moved three")
	lie(func(l *filing.Log) { l.Entries = append(l.Entries, l.Entries[0]) }, "one", "two", "three", "repeated one")
	lie(func(l *filing.Log) { l.Entries[2].Format = 0 }, "one", "two", "forged")
	lie(func(l *filing.Log) { l.Entries = l.Entries[:2] }, "one", "two")
	if warnings := mara.warnings(s); !strings.Contains(warnings, "no longer has 1 ") {
		t.Errorf("the warnings are %q", warnings)
	}
	lie(func(l *filing.Log) { l.Entries = slices.Clone(others) }, "forged")

	// Nor does a deletion clear the pin.
	lie(func(l *filing.Log) { l.Gone = true }, "404")
	mara.stop()
	mara.start()
	lie(func(l *filing.Log) { l.Entries = slices.Clone(others) }, "forged")
	mara.refused(s, "key has not arrived")
	lie(func(*filing.Log) {}, "one", "two", "three")
	mara.reply(s, "as before")
	w.hears(s, "as before")
}

func TestAConversationFromBeforeSealing(t *testing.T) {
	virtual.Test(t, testAConversationFromBeforeSealing)
}

func testAConversationFromBeforeSealing(t *testing.T) {
	w := unsealed(t)
	s := w.tip(0, "an old tip")
	s.Close()
	mara := w.laptop("mara").join()
	mara.refused(s, "does not seal")
	w.converted = newsroom.DayOf(time.Now())
	w.name(mara)
	mara.awaitReady().reads(s, "plain an old tip")
	mara.refused(s, "plain")
	mara.call(200, "POST", path(s)+"/messages", object{"id": "a", "text": "come back", "plain": true})
	mara.call(200, "POST", path(s)+"/messages", object{"id": "b", "text": "a sealed note", "note": true})
	s.Resume()
	w.say(s, "here I am")
	mara.reads(s, "plain an old tip", "plain come back", "a sealed note", "here I am")
	mara.call(200, "POST", path(s)+"/messages", object{"id": "c", "text": "sealed all the same", "plain": true})
	w.hears(s, "sealed all the same")
}

func TestWhatTheDeskSealedIsSharedOnlyOnRequest(t *testing.T) {
	virtual.Test(t, testWhatTheDeskSealedIsSharedOnlyOnRequest)
}

func testWhatTheDeskSealedIsSharedOnlyOnRequest(t *testing.T) {
	w := unsealed(t)
	s := w.tip(0, "an old tip")
	s.Close()
	mara := w.laptop("mara").join()
	w.converted = newsroom.DayOf(time.Now())
	w.name(mara)
	omar := mara.awaitReady().hire("omar", true)
	mara.restrict(s, "mara")
	omar.lists("")
	w.until("2", func() string { return fmt.Sprint(w.Rooms[0].Node().Card().DelegatedSerial) })
	must.Get(w.Rooms[0].SealStored(t.Context()))(t)
	mara.restrict(s)
	omar.reads(s, "no_key")
	mara.call(204, "PATCH", path(s)+"?version="+mara.version(s), object{"editors": []string{}, "share_stored": true})
	omar.reads(s, "stored an old tip")
}

func TestThePortIsOnlyForItsEditor(t *testing.T) {
	virtual.Test(t, testThePortIsOnlyForItsEditor)
}

func testThePortIsOnlyForItsEditor(t *testing.T) {
	w, mara := sealed(t)
	api := must.Get(url.Parse(mara.api))(t)
	pages := must.Get(url.Parse(mara.pages))(t)
	for _, c := range []struct {
		host, path string
		want       int
	}{
		{api.Host, api.Path + "/api/keys", 200}, {pages.Host, "/keys", 200}, {pages.Host, "/", 200},
		{api.Host, "/api/keys", 421}, {"other.localhost", "/keys", 421}, {"rebound.example", api.Path + "/api/keys", 421}, {api.Host, api.Path + "/keys", 404},
	} {
		r := must.Get(http.NewRequest("GET", "http://"+api.Host+c.path, nil))(t)
		r.Host = c.host
		r.Header.Set("Authorization", "Bearer "+mara.token)
		r.AddCookie(&http.Cookie{Name: "lanternpost-editor", Value: mara.token})
		response := must.Get(scripts.Transport.RoundTrip(r))(t)
		response.Body.Close()
		if response.StatusCode != c.want {
			t.Errorf("%+v gave %d", c, response.StatusCode)
		}
	}
	if _, err := mara.program.SignIn(t.Context(), screens.Credentials{Name: "mara", Passphrase: folderPassphrase}); err != errSamePassphrase {
		t.Errorf("the folder's passphrase gave %v", err)
	}
	mara.token = w.laptop("omar").join().token
	mara.call(403, "GET", "/api/conversations", nil)
}
