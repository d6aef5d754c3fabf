package desk

import (
	"crypto/sha256"
	"fmt"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/newsroom"
)

func (x *index) addSample(i int) {
	sum := sha256.Sum256(fmt.Append(nil, i))
	session := wick.SessionID(sum[16:])
	x.setSummary(session, &newsroom.Summary{ID: lanternpost.ID(sum[:16]), Entries: 1, Unread: i % 2, Active: time.Unix(int64(i/7), 0)})
	x.addEntry(session, lanternpost.Entry{Text: fmt.Appendf(nil, "tip number %d", i)})
}

func TestPagesStayPutWhileTipsArrive(t *testing.T) {
	d := &Desk{index: newIndex()}
	const total = 490
	for i := range total {
		d.index.addSample(i)
	}
	seen, q := make(map[lanternpost.ID]bool), query{View: views[0]}
	for page := 0; page == 0 || q.After != ""; page++ {
		rows, next, err := d.find(t.Context(), "", q, pageSize)
		if err != nil {
			t.Fatal(err)
		}
		for _, r := range rows {
			if seen[r.ID] {
				t.Fatalf("page %d repeats a conversation", page)
			}
			seen[r.ID] = true
		}
		q.After = next
		d.index.addSample(total + page)
	}
	if len(seen) != total {
		t.Errorf("saw %d of %d", len(seen), total)
	}
}

func TestAReturnKeepsOneRow(t *testing.T) {
	x, id, old, later := newIndex(), lanternpost.ID{1}, wick.SessionID{1}, wick.SessionID{2}
	x.setSummary(later, &newsroom.Summary{ID: id, Returns: 1})
	x.setSummary(old, &newsroom.Summary{ID: id})
	x.setSummary(old, nil)
	if r := x.rows[id]; r == nil || r.Returns != 1 {
		t.Fatalf("the row is %+v", r)
	}
	if x.setSummary(later, nil); len(x.rows)+len(x.sessions) > 0 {
		t.Error("a deleted conversation is remembered")
	}
}

func TestWords(t *testing.T) {
	got := slices.Collect(words("Über-Plan_2027.PDF\xff東京 x"))
	if want := []string{"über", "plan", "2027", "pdf", "東", "京", "x"}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func FuzzStrangersText(f *testing.F) {
	invitation, _ := Key{}.Invite("ada", true, time.Unix(1, 0))
	for _, seed := range []string{"../a\\b\u202e\r\n\xff", invitation[len("/join/"):], place{}.String()} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, s string) {
		if name := fileName(s); name == "" || name[0] == '.' || strings.ContainsAny(name, "/\\\"\r\n\u202e") {
			t.Errorf("file name %q", name)
		}
		if text := clean(s); !utf8.ValidString(text) || strings.ContainsAny(text, "\x00\x1b\u202e") {
			t.Errorf("text %q", text)
		}
		if _, err := (Key{1}).parseInvitation(s); err == nil {
			t.Error("an invitation was forged")
		}
		for range words(s) {
		}
		parsePlace(s)
	})
}

// BenchmarkInbox draws the first page of an inbox of 40,000 conversations.
func BenchmarkInbox(b *testing.B) {
	d := &Desk{index: newIndex(), now: time.Now}
	for i := range 40_000 {
		d.index.addSample(i)
	}
	for name, address := range map[string]string{"page": "/", "search": "/?q=absent+words"} {
		b.Run(name, func(b *testing.B) {
			r := httptest.NewRequest("GET", address, nil)
			r.ParseForm()
			for b.Loop() {
				if err := d.inboxPage(&visit{httptest.NewRecorder(), r, b.Context(), &account{Name: "ada"}}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
