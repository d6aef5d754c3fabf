package desk

import (
	"crypto/sha256"
	"fmt"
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
	// Nearly all have been read, so the unread view must look far. One in ten is restricted.
	s := &newsroom.Summary{ID: lanternpost.ID(sum[:16]), Entries: 1, Arrived: 1, Read: map[string]int{"ada": min(i%10_000, 1)}, Active: time.Unix(int64(i/7), 0)}
	if i%10 == 1 {
		s.Editors = []string{"ada", "bo"}
	}
	x.setSummary(session, s)
	x.setEntry(session, &lanternpost.Entry{Text: fmt.Appendf(nil, "tip number %d", i)})
}

func TestPagesStayPutWhileTipsArrive(t *testing.T) {
	d := &Desk{index: newIndex()}
	const total = 490
	for i := range total {
		d.index.addSample(i)
	}
	seen := make(map[lanternpost.ID]bool)
	q := query{View: views[0]}
	for page := 0; page == 0 || q.After != ""; page++ {
		rows, next, err := d.find(t.Context(), "ada", q, pageSize)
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
	x := newIndex()
	id := lanternpost.ID{1}
	old := wick.SessionID{1}
	later := wick.SessionID{2}
	x.setSummary(later, &newsroom.Summary{ID: id, Returns: 1})
	x.setSummary(old, &newsroom.Summary{ID: id})
	x.setSummary(old, nil)
	if r := x.rows[id]; r == nil || r.Returns != 1 {
		t.Fatalf("the row is %+v", r)
	}
	x.setSummary(later, nil)
	if len(x.rows)+len(x.lists)+len(x.sessions) > 0 {
		t.Error("a deleted conversation is remembered")
	}
	x.setEntry(later, &lanternpost.Entry{Text: []byte("its last words, told late")})
	x.setEntry(later, nil)
	if len(x.sessions) > 0 {
		t.Error("a deleted conversation's words are remembered")
	}
}

func TestListsFollowTheFiling(t *testing.T) {
	x := newIndex()
	for _, c := range []struct {
		summary newsroom.Summary
		want    []list
	}{
		{newsroom.Summary{}, []list{{view: viewSilent}}},
		{newsroom.Summary{Entries: 1, Arrived: 1}, []list{{}, {view: viewUnread}, {view: viewUnassigned}}},
		{newsroom.Summary{Entries: 2, Assignee: "ada", Labels: []string{"port"}, Count: [4]int{lanternpost.Upload: 1}},
			[]list{{}, {label: "port"}, {view: viewMine, editor: "ada"}, {view: viewDocuments}}},
		{newsroom.Summary{Entries: 2, Assignee: "ada", Labels: []string{"port"}, Spam: true}, []list{{view: viewSpam}}},
	} {
		c.summary.Active = time.Unix(int64(c.summary.Entries), 0)
		x.setSummary(wick.SessionID{}, &c.summary)
		if len(x.lists) != len(c.want) || slices.ContainsFunc(c.want, func(l list) bool { return x.count("ada", l) != 1 }) {
			t.Errorf("%+v: want it once in each of %q, and nowhere else", c.summary, c.want)
		}
	}
}

// Whatever a search finds may be marked as spam, or deleted, unseen.
func TestASearchTakesNoBystanders(t *testing.T) {
	d := &Desk{index: newIndex()}
	id := lanternpost.ID{0x20, 0x27}
	d.index.setSummary(wick.SessionID{}, &newsroom.Summary{ID: id, Entries: 1, Active: time.Unix(1, 0)})
	for search, want := range map[string]int{
		"$$$": 0, "amber": 0, "2027": 0, "amber avocet 2028": 0,
		"amber avocet": 1, "Amber Avocet 2027": 1, id.String(): 1,
	} {
		if rows, _, err := d.find(t.Context(), "ada", query{Search: search}, pageSize); err != nil || len(rows) != want {
			t.Errorf("%q found %d, %v", search, len(rows), err)
		}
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
		sketchOf(s)
		parsePlace(s)
	})
}
