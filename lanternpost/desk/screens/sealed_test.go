package screens

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/sealing"
	"example.org/wick/lanternpost/search"
)

// A shelf is a store of one conversation.
type shelf struct {
	Store
	only       Conversation
	invitation string
	marked     []int
}

func (*shelf) Who(context.Context) (Person, error) {
	return Person{ID: "ada", Name: "ada", Admin: true}, nil
}

func (*shelf) Masthead(context.Context) (lanternpost.Masthead, error) {
	return lanternpost.Masthead{Sealing: new(lanternpost.Sealing)}, nil
}

func (s *shelf) List(context.Context, ListRequest) (Page, error) {
	return Page{Rows: []Row{s.only.Row}, Progress: Progress{1, 1200}, Warnings: []string{"The list expires soon."}}, nil
}

func (s *shelf) Look(context.Context, Looking) (*Conversation, error) { return &s.only, nil }
func (s *shelf) Invite(context.Context, Invitation) (string, error)   { return s.invitation, nil }
func (*shelf) People(context.Context) (People, error)                 { return People{}, nil }
func (*shelf) Submit(context.Context, Submission) ([]int, error)      { return []int{0}, nil }

func (s *shelf) Shown(_ context.Context, shown Shown) error {
	s.marked = append(s.marked, shown.Read)
	return nil
}

func ask(h http.Handler, method, path, body string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	r, _ := http.NewRequest(method, "http://localhost"+path, io.NopCloser(strings.NewReader(body)))
	r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	h.ServeHTTP(w, r)
	return w
}

func TestTheProgramShowsEachVerdictAndNoTextThatItCannotVouchFor(t *testing.T) {
	store := &shelf{only: Conversation{
		Row:     Row{Summary: filing.Summary{ID: lanternpost.ID{1}, Entries: 6}, Fingerprint: lanternpost.ID{9, 9, 9, 9}, Team: "Sport"},
		Reading: Reading{Audience: []string{"ada", "bo~2"}, Warnings: []string{"Set who may read."}},
		Items: []lanternpost.Entry{
			{Position: 0, Seal: sealing.Verified, Text: []byte("sound"), Order: sealing.Missing, Wider: true},
			{Position: 1, Seal: sealing.Former, Kind: lanternpost.FromEditor, Doubted: []byte("doubtful"), Order: sealing.Moved},
			{Position: 2, Seal: sealing.Forged, Text: []byte("PLANTED")},
			{Position: 3, Seal: sealing.NoKey, Text: []byte("PLANTED")},
			{Position: 4, Seal: sealing.Plain, Text: []byte("old"), Order: sealing.Repeated},
			{Position: 5, Seal: sealing.Verified, Kind: lanternpost.Share, Text: []byte("PLANTED")},
		},
	}}
	s := New(store, Options{Program: true})
	var export strings.Builder // it is not compressed
	if err := s.Pack(t.Context(), &export, &store.only, "ada"); err != nil {
		t.Fatal(err)
	}
	get := func(path string) string { return ask(s, "GET", path, "").Body.String() }
	for shown, parts := range map[string][]string{
		get("/c/" + store.only.ID.String()): {
			"sound", "Something before this is missing.", "learnt of the restriction", "no longer has this conversation",
			`anyway</summary><p class="text">doubtful`, "out of order", "damaged or forged", "a key that you do not have",
			"servers could have written this", "more than once", "Sealed to the source and to ada, bo, of Sport.", "Set who may read.",
			store.only.Fingerprint.String(),
		},
		get("/api/conversations/" + store.only.ID.String()): {
			`"text":"sound","seal":"verified","order":"missing"`, `"doubted":"doubtful"`, `"seal":"forged"`, `"seal":"no_key"`, `"seal":"plain"`, `"team":"Sport"`,
		},
		get("/"):        {"1 of 1,200 conversations", "The list expires soon.", "?fingerprint=" + store.only.Fingerprint.String(), "To Sport"},
		export.String(): {"Source (order: missing)\n    sound", "(not verified: former)", "(not verified: forged)"},
	} {
		for _, part := range append(parts, search.Nickname(store.only.Fingerprint)) {
			if !strings.Contains(shown, part) {
				t.Errorf("%q is not in:\n%s", part, shown)
			}
		}
		if strings.Contains(shown, "PLANTED") || strings.Contains(shown, search.Nickname(store.only.ID)) {
			t.Errorf("the desk's word is in:\n%s", shown)
		}
	}
}

func TestAPageMarksAsReadOnlyWhatItHasNewlyShown(t *testing.T) {
	store := &shelf{only: Conversation{
		Row:   Row{Summary: filing.Summary{ID: lanternpost.ID{1}, Entries: 2, Arrived: 1}},
		Items: []lanternpost.Entry{{Seal: sealing.NoKey}, {Position: 1, Kind: lanternpost.Audience}},
	}}
	s := New(store, Options{Program: true})
	ask(s, "GET", store.only.Link(), "")
	store.only.Items[0].Seal = sealing.Verified
	ask(s, "GET", store.only.Link()+"?shown=0", "")
	ask(s, "GET", store.only.Link(), "")
	if !slices.Equal(store.marked, []int{filing.OnlyOpened, 2}) {
		t.Errorf("it marked %v", store.marked)
	}
}

func TestADeskTicksNobodyForTheKeysOfAConversation(t *testing.T) {
	store := &shelf{only: Conversation{
		Row:     Row{Summary: filing.Summary{ID: lanternpost.ID{1}, Editors: []string{"ada", "mole"}}},
		Roster:  Roster{"bo": {ID: "bo", Name: "bo"}, "mole": {ID: "mole", Name: "mole"}},
		Reading: Reading{Audience: []string{"ada", "bo"}},
	}}
	page := ask(New(store, Options{Program: true}), "GET", store.only.Link(), "").Body.String()
	if !strings.Contains(page, `"bo" checked`) || strings.Contains(page, `"mole" checked`) {
		t.Error(page)
	}
}

func TestADeskCannotPutACommandInAnInvitation(t *testing.T) {
	for path, status := range map[string]int{"/join/a-b_C9": 200, "/join/x; sh": 502} {
		w := ask(New(&shelf{invitation: path}, Options{Program: true}), "POST", "/people", "name=bo")
		if w.Code != status || strings.Contains(w.Body.String(), path) != (status == 200) {
			t.Errorf("%s: %d\n%s", path, w.Code, w.Body)
		}
	}
}

// A desk is given a hash of the form's id and its text, and could try texts against that.
func TestTheProgramSendsNoFormWhoseIDCanBeGuessed(t *testing.T) {
	s := New(new(shelf), Options{Program: true})
	for id, status := range map[string]int{"": 400, "1": 400, strings.Repeat("A", shortestFormID): 303} {
		if w := ask(s, "POST", "/c/"+lanternpost.ID{1}.String()+"/send", "text=yes&id="+id); w.Code != status {
			t.Errorf("with the id %q: %d", id, w.Code)
		}
	}
}

func FuzzMessage(f *testing.F) {
	f.Add(`{"id":"1","entry":"00000000000000ff","sealed":"AAAA"}`)
	f.Add(`{"messages":[{"id":"1","text":"a"}],"plain":true}`)
	s := New(new(shelf), Options{})
	f.Fuzz(func(t *testing.T, body string) {
		for _, route := range []string{"/messages", "/batch"} {
			if w := ask(s, "POST", "/api/conversations/"+lanternpost.ID{1}.String()+route, body); w.Code != 200 && w.Code != 400 {
				t.Errorf("%s: %d", route, w.Code)
			}
		}
	})
}

// BenchmarkReply is what the screens add to one, over a store that does nothing.
func BenchmarkReply(b *testing.B) {
	s := New(new(shelf), Options{})
	text := strings.Repeat("a few words ", 25)
	for name, message := range map[string]any{
		"plain":  map[string]any{"id": "1", "text": text},
		"sealed": map[string]any{"id": "1", "entry": entryName(1), "sealed": make([]byte, len(text)+324)},
	} {
		body, _ := json.Marshal(message)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if w := ask(s, "POST", "/api/conversations/"+lanternpost.ID{1}.String()+"/messages", string(body)); w.Code != 200 {
					b.Fatal(w.Body)
				}
			}
		})
	}
}

func TestOnlyAReplyThatNeverLeftIsSurelyHidden(t *testing.T) {
	for d, want := range map[wick.Delivery]string{wick.DeliveryQueued: ">Hidden", wick.DeliverySent: ">Perhaps hidden", wick.DeliveryHandedOver: ">Perhaps hidden"} {
		reply := lanternpost.Entry{Kind: lanternpost.FromEditor, Seal: sealing.Former, Hidden: true, Delivery: d}
		store := &shelf{only: Conversation{Row: Row{Summary: filing.Summary{ID: lanternpost.ID{1}, Entries: 1}}, Items: []lanternpost.Entry{reply}}}
		if page := ask(New(store, Options{Program: true}), "GET", "/c/"+store.only.ID.String(), "").Body.String(); !strings.Contains(page, want) {
			t.Errorf("a reply that is %v is not called %s", d, want)
		}
	}
}

func TestAnExportsTranscriptTellsOfARestore(t *testing.T) {
	store := &shelf{only: Conversation{Row: Row{Summary: filing.Summary{Restored: time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC)}}}}
	var export strings.Builder // it is not compressed
	if err := New(store, Options{}).Pack(t.Context(), &export, &store.only, "ada"); err != nil || !strings.Contains(export.String(), "was restored on 2027-01-05") {
		t.Errorf("it gives %v, and %q", err, export.String())
	}
}
