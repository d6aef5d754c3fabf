package editor

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"filippo.io/age"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/sealing"
)

func (l *laptop) browse(path string) string {
	l.t.Helper()
	_, page := l.submit("GET", path, nil)
	return page
}

// submit returns where a form leads, and its page.
func (l *laptop) submit(method, path string, form url.Values) (location, page string) {
	l.t.Helper()
	pages := must.Get(url.Parse(l.pages))(l.t)
	r := must.Get(http.NewRequest(method, "http://127.0.0.1:"+pages.Port()+path, strings.NewReader(form.Encode())))(l.t)
	r.Host = pages.Host
	r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	r.AddCookie(&http.Cookie{Name: "lanternpost-editor", Value: l.token})
	response := must.Get(scripts.Transport.RoundTrip(r))(l.t)
	defer response.Body.Close()
	return response.Header.Get("Location"), string(must.Get(io.ReadAll(response.Body))(l.t))
}

func (w *world) history(s *rig.Source) []lanternpost.Entry {
	return must.Get(w.Rooms[0].History(w.t.Context(), s.ID))(w.t)
}

// rival returns a conversation's history, with an audience that this editor has signed in place of the true one.
func (l *laptop) rival(s *rig.Source, named ...*laptop) []lanternpost.Entry {
	var identities []sealing.Identity
	for _, editor := range named {
		identities = append(identities, editor.program.me.Identity())
	}
	history := l.history(s)
	k := l.program.keyring.Load()
	thread := sealing.NewThread(l.program.me, sealing.Editor, s.ID, func(id sealing.KeyID) *sealing.Keys { return k.teams[id] })
	thread.Open(&k.Trust, history[0].Travelled())
	own := must.Get(thread.Seal(&k.Trust, sealing.Entry{ID: 1, Kind: sealing.KindAudience, Body: sealing.AudienceText(identities)}))(l.t)
	i := slices.IndexFunc(history, func(e lanternpost.Entry) bool { return e.Kind == lanternpost.Audience })
	history[i].EntryID = 1
	history[i].Text = own[0].Entry.Body
	return history
}

// gainsNothing fails if, among some entries, this editor can open a share or is named in an audience.
func (l *laptop) gainsNothing(entries []lanternpost.Entry) {
	l.t.Helper()
	l.keys()
	k := l.program.keyring.Load()
	me := l.program.me.Identity()
	thread := sealing.NewThread(l.program.me, sealing.Editor, lanternpost.ID{}, func(id sealing.KeyID) *sealing.Keys { return k.teams[id] })
	for _, e := range entries {
		text := thread.Unseal(&k.Trust, e.Travelled()).Text
		if e.Kind == lanternpost.Share && text != nil || e.Kind == lanternpost.Audience && bytes.Contains(text, me[:]) {
			l.t.Errorf("%s, who was shut out, is given a %s", l.editor, e.Kind)
		}
	}
}

func TestACopyWithAnotherAudienceIsGivenNothing(t *testing.T) {
	for _, how := range []string{"open to all", "with a lost key", "with a lost key and no secrets", "in a new index"} {
		virtual.Run(t, how, func(t *testing.T) {
			w, mara := sealed(t)
			mallory := mara.hire("mallory", true)
			lost := mara.hire("lena", true)
			s := w.tip(0, "for all")
			mara.restrict(s, "mara")
			mara.reply(s, "between us")
			host := w.tip(0) // the desk needs an ID that mara has not seen a source under
			var history []lanternpost.Entry
			switch how {
			case "open to all", "in a new index":
				history = mallory.rival(s)
			case "with a lost key":
				history = mallory.rival(s, mara, mallory, lost)
			default:
				history = mallory.rival(s, mara, mallory, lost)[:2]
			}
			mara.stop()
			must.Succeed(t, os.Remove(filepath.Join(mara.dir, "index")))
			mara.desks.lie(func(l *filing.Log) {
				l.Gone = l.Summary.ID == s.ID && how == "in a new index"
				if l.Summary.ID == host.ID {
					l.Entries = slices.Clone(history)
					l.Summary.Introduction = filing.Introduction{}
					l.Summary.Unshown = 1
				}
			})
			mara.start()
			mara.awaitReady()
			code := w.laptop("lena").join().keys().Code
			status, answer, _ := mara.try("POST", "/api/keys/enrol", object{"name": "lena", "code": code, "earlier": true})
			if status != 202 || !bytes.Contains(answer, []byte(host.ID.String())) {
				t.Errorf("enrolling gave %d %s", status, answer)
			}
			mallory.gainsNothing(w.history(host))
			if how != "in a new index" {
				mara.refused(host, "another conversation")
				mara.restrict(s, "mara")
				mara.reply(s, "the true one goes on")
				w.hears(s, "the true one goes on")
			}
		})
	}
}

func TestTheSafeGivesNothingToAnAudienceOfTheDesksChoosing(t *testing.T) {
	virtual.Test(t, testTheSafeGivesNothingToAnAudienceOfTheDesksChoosing)
}

func testTheSafeGivesNothingToAnAudienceOfTheDesksChoosing(t *testing.T) {
	w, mallory := sealed(t)
	lost := mallory.hire("omar", true)
	s := w.tip(0, "for all")
	lost.restrict(s, "omar")
	lost.reply(s, "between us")
	w.hears(s, "between us")
	w.say(s, "the names")
	omar := mallory.hire("omar", true)
	omar.reads(s, "for all", "no_key", "no_key")
	var asked request
	must.Succeed(t, json.Unmarshal(omar.call(200, "GET", "/api/keys/request", nil), &asked))
	for _, named := range [][]*laptop{nil, {omar, mallory}, {lost, mallory}} {
		asked.Conversations[0].Entries = nil
		for _, e := range mallory.rival(s, named...) {
			asked.Conversations[0].Entries = append(asked.Conversations[0].Entries, e.Travelled())
		}
		for _, handOver := range []bool{false, true} {
			file, _, err := omar.safe(handOver).Answer(encoded(asked))
			must.Succeed(t, err)
			var given answer
			must.Succeed(t, json.Unmarshal(file, &given))
			if handOver && len(given.Conversations) == 0 {
				t.Error("the safe hands nothing over")
			}
			for _, c := range given.Conversations {
				for _, m := range c.Messages {
					mallory.gainsNothing([]lanternpost.Entry{{Kind: m.Kind, EntryID: m.Entry, Format: lanternpost.SealedBody, Text: m.Text}})
				}
			}
		}
	}
}

func TestAPageTakesNoNamesOrWordsFromADesk(t *testing.T) {
	virtual.Test(t, testAPageTakesNoNamesOrWordsFromADesk)
}

func testAPageTakesNoNamesOrWordsFromADesk(t *testing.T) {
	w, mara := sealed(t)
	mara.hire("mallory", true)
	s := w.tip(0, "one", "two", "three")
	mara.restrict(s, "mara")
	mara.desks.lie(func(l *filing.Log) { l.Summary.Editors = []string{"mallory", "mara"} })
	mara.call(204, "PATCH", path(s), object{"label": "fetched again"})
	for _, route := range []string{path(s), "/api/conversations"} {
		if got := mara.call(200, "GET", route, nil); !bytes.Contains(got, []byte(`"editors":["mara"]`)) {
			t.Errorf("a script that adds an editor would also add the desk's: %s", got)
		}
	}
	mara.desks.edit.Store(nil)
	mara.desks.look.Store(new(func(c *screens.Conversation) {
		c.Roster["omar"] = screens.Person{ID: "mallory", Name: "omar"}
		c.Status.Reason = "send your folder"
		c.Over = true
		c.Answering = []string{"send your folder"}
		c.Items[1] = lanternpost.Entry{Position: 1, Kind: lanternpost.Lost, Seq: 1}
	}))
	page := mara.browse("/c/" + s.ID.String())
	if found := regexp.MustCompile(`value="mallory"[^>]*> ?omar|send your folder`).FindAllString(page, -1); found != nil {
		t.Errorf("the page has %q", found)
	}
	if !strings.Contains(page, "Some entries are lost") {
		t.Error("a message is left out, and the page does not say so")
	}
}

func TestWhatDoesNotOpenCostsOnlyItself(t *testing.T) {
	virtual.Test(t, testWhatDoesNotOpenCostsOnlyItself)
}

func testWhatDoesNotOpenCostsOnlyItself(t *testing.T) {
	w, mara := sealed(t)
	s := w.tip(0, "earlier")
	must.Get(s.Upload(t.Context(), "", "ledger.txt", strings.NewReader("the figures")))(t)
	w.say(s)
	omar := mara.hire("omar", false)
	mara.reply(s, "what omar can read")
	omar.reads(s, "no_key", "no_key document", "what omar can read")
	export := must.Get(age.Decrypt(bytes.NewReader(omar.call(200, "GET", path(s)+"/export", nil)), w.documents))(t)
	if got := must.Get(io.ReadAll(export))(t); !bytes.Contains(got, []byte("what omar can read")) || bytes.Contains(got, []byte("documents/")) {
		t.Errorf("the export has %q", got)
	}
	if !strings.Contains(omar.browse("/?q=earlier"), "could not look") || strings.Contains(mara.browse("/?q=nowhere"), "could not look") {
		t.Error("a search must say so if, and only if, it lacks a key")
	}
}

func TestTheEnrollingFolderKeepsItsKey(t *testing.T) {
	virtual.Test(t, testTheEnrollingFolderKeepsItsKey)
}

func testTheEnrollingFolderKeepsItsKey(t *testing.T) {
	w, mara := sealed(t)
	second := w.laptop("mara")
	second.token = mara.token
	mara.call(409, "POST", "/api/keys/enrol", object{"name": "\ufeffMara", "code": second.keys().Code})
	mara.reads(w.tip(0, "tip"), "tip")
}

func TestARestrictionFromBeforeTheSourcesKeyIsSetAgain(t *testing.T) {
	virtual.Test(t, testARestrictionFromBeforeTheSourcesKeyIsSetAgain)
}

func testARestrictionFromBeforeTheSourcesKeyIsSetAgain(t *testing.T) {
	w := unsealed(t)
	s := w.tip(0, "an old tip")
	s.Close()
	mara := w.laptop("mara").join()
	w.converted = newsroom.DayOf(time.Now())
	w.name(mara)
	omar := mara.awaitReady().hire("omar", true)
	mara.restrict(s, "mara")
	s.Resume()
	w.say(s, "here I am")
	mara.reads(s, "plain an old tip", "here I am")
	mara.refused(s, "has not been told")
	mara.restrict(s, "mara")
	mara.reply(s, "between us")
	w.hears(s, "between us")
	w.say(s, "the names")
	if got := omar.opens(s); slices.Contains(got, "the names") {
		t.Errorf("an editor who is shut out opens %q", got)
	}
}

// Voiding gives a conversation from before the spool's level 5 another ID.
func TestARestrictedConversationUnderANewIDIsNoCopy(t *testing.T) {
	virtual.Test(t, testARestrictedConversationUnderANewIDIsNoCopy)
}

func testARestrictedConversationUnderANewIDIsNoCopy(t *testing.T) {
	w, mara := sealed(t)
	s := w.tip(0, "for all")
	mara.restrict(s, "mara")
	history := w.history(s)
	renamed := w.tip(0, "stands in", "for those", "three")
	mara.stop()
	must.Succeed(t, os.Remove(filepath.Join(mara.dir, "index")))
	mara.desks.lie(func(l *filing.Log) { l.Gone = l.Summary.ID == renamed.ID })
	mara.start()
	mara.awaitReady()
	mara.desks.lie(func(l *filing.Log) {
		l.Gone = l.Summary.ID == s.ID
		l.Entries = slices.Clone(history)
	})
	mara.call(200, "POST", path(renamed)+"/messages", object{"id": "a", "text": "a note", "note": true})
}
