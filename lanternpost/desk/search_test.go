package desk

import (
	"bytes"
	"context"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/search"
)

func TestListsFollowTheFiling(t *testing.T) {
	for _, c := range []struct {
		summary newsroom.Summary
		want    []string
	}{
		{newsroom.Summary{}, []string{screens.ViewSilent}},
		{newsroom.Summary{Entries: 1, Arrived: 1, Read: map[string]int{"adam": 1}}, []string{screens.ViewInbox, screens.ViewUnread, screens.ViewUnassigned}},
		{newsroom.Summary{Entries: 2, Arrived: 1, Read: map[string]int{"ada": 1}, Assignee: "ada", Count: [4]int{lanternpost.Upload: 1}},
			[]string{screens.ViewInbox, screens.ViewMine, screens.ViewDocuments}},
		{newsroom.Summary{Entries: 2, Assignee: "ada", Labels: []string{"port"}, Spam: true}, []string{screens.ViewSpam}},
		{newsroom.Summary{Entries: 1, Editors: []string{"adam", "nada"}}, nil},
	} {
		for _, view := range screens.Views {
			if got := view.Has("ada", c.summary.Filing()); got != slices.Contains(c.want, view.Key) {
				t.Errorf("%+v: in %s: %t", c.summary, view.Title, got)
			}
		}
	}
}

// Whatever a search finds may be marked as spam, or deleted, unseen.
func TestASearchTakesNoBystanders(t *testing.T) {
	id := lanternpost.ID{0x20, 0x27}
	for typed, want := range map[string]bool{
		"amber": false, "2027": false, "amber avocet 2028": false,
		"amber avocet": true, "Amber Avocet 2027": true, id.String(): true,
	} {
		if search.Parse(typed).Names(id) != want {
			t.Errorf("%q: want %t", typed, want)
		}
	}
	if terms := search.Parse(`$$$ * ""`).Terms; len(terms) > 0 {
		t.Errorf("terms that all would match: %v", terms)
	}
}

// A shelf is a newsroom of tips, whose desks are not run, so that the test says when they sketch.
type shelf struct {
	*rig.Rig
	t    *testing.T
	path string
}

func openShelf(t *testing.T) shelf {
	return shelf{rig.Start(t, 1, 0, newsroom.Config{}), t, filepath.Join(t.TempDir(), sketchFile)}
}

func (s shelf) desk() *Desk {
	d := New(s.Rooms[0], Config{Key: Key{1}})
	file := must.Get(os.OpenFile(s.path, os.O_RDWR|os.O_CREATE, 0o600))(s.t)
	s.t.Cleanup(func() { file.Close() })
	must.Succeed(s.t, d.sketches.open(s.t.Context(), file, d.cfg.Key[:]))
	return d
}

func (s shelf) say(source *rig.Source, text string) {
	source.Say(text)
	must.Succeed(s.t, source.WaitSent(s.t.Context()))
}

func (s shelf) finds(d *Desk, typed string, want int) {
	s.t.Helper()
	testnet.Eventually(s.t, fmt.Sprintf("%q finds %d", typed, want), func() bool {
		page, err := d.listHere(s.t.Context(), listRequest{Query: screens.Query{Search: typed}, Limit: screens.PageSize})
		return err == nil && !page.Incomplete && page.Next == "" && len(page.Rows) == want
	})
}

func (s shelf) sketch(d *Desk) {
	must.Succeed(s.t, d.updateSketches(s.t.Context(), func(*newsroom.Card) bool { return true }))
}

func TestSketchesChangeNoAnswer(t *testing.T) {
	virtual.Test(t, testSketchesChangeNoAnswer)
}

func testSketchesChangeNoAnswer(t *testing.T) {
	s := openShelf(t)
	go s.Rooms[0].Watch(t.Context())
	d := s.desk()
	one := s.Begin()
	s.say(one, "the harbour contract")
	s.say(s.Begin(), "the airport contract")
	s.finds(d, "contract", 2)
	s.sketch(d)
	s.finds(d, "harbour contracts", 1)
	s.say(one, "and a bribe")
	s.finds(d, "harbour bribe", 1) // of which its sketch has one
	s.sketch(d)
	s.finds(d, "harbour bribe", 1)

	d = s.desk() // as after a restart, and before any sketching
	if len(d.sketches.slots) != 2 || d.sketches.count != 2 {
		t.Errorf("the file has %d sketches in %d slots", len(d.sketches.slots), d.sketches.count)
	}
	sound := must.Get(os.ReadFile(s.path))(t)
	damaged := slices.Concat(sound[:100], make([]byte, slotSize-100), sound[slotSize:len(sound)-1])
	must.Succeed(t, os.WriteFile(s.path, damaged, 0o600))
	s.finds(d, "contract", 2)
	d = s.desk()
	s.sketch(d)
	s.finds(d, "contract", 2)

	must.Get(one.Upload(t.Context(), "", "ledger.csv", strings.NewReader("1,2")))(t)
	must.Succeed(t, one.WaitSent(t.Context()))
	s.finds(d, "ledger", 1)
	s.sketch(d)
	must.Succeed(t, s.Rooms[0].DeleteDocument(t.Context(), one.ID, 2))
	testnet.Eventually(t, "a deleted document's name leaves the sketch", func() bool {
		s.sketch(d)
		words, covered := d.sketches.get(d.catalogue.Card(one.ID), make([]byte, slotSize))
		return covered == 3 && !words.mayHave(search.Parse("ledger").Terms)
	})

	must.Succeed(t, s.Rooms[0].Delete(t.Context(), one.ID))
	s.finds(d, "contract", 1)
	s.sketch(d)
	if file := must.Get(os.ReadFile(s.path))(t); len(file) != 2*slotSize || !bytes.Contains(file, emptySlot) {
		t.Error("a deleted conversation's sketch was not overwritten")
	}
}

func TestASearchFindsATipOrSaysThatItMayNot(t *testing.T) {
	virtual.Test(t, testASearchFindsATipOrSaysThatItMayNot)
}

func testASearchFindsATipOrSaysThatItMayNot(t *testing.T) {
	s := openShelf(t)
	d := s.desk()
	source := s.Begin()
	s.say(source, "the harbour contract")
	request := listRequest{Query: screens.Query{Search: "harbour"}, Limit: screens.PageSize}
	if page := must.Get(d.listHere(t.Context(), request))(t); !page.Incomplete {
		t.Error("a node that has yet to read the heads does not say so")
	}
	s.sketch(d)
	go s.Rooms[0].Watch(t.Context())
	s.finds(d, "harbour", 1)

	over, cancel := context.WithCancel(t.Context())
	cancel()
	if h := d.find(over, request, d.wanted(listRequest{}, nil), newsroom.Top); !h.missed {
		t.Error("a conversation that could not be read is passed over in silence")
	}
}

func TestASearchGoesOnWhereItsPageEnded(t *testing.T) {
	virtual.Test(t, testASearchGoesOnWhereItsPageEnded)
}

func testASearchGoesOnWhereItsPageEnded(t *testing.T) {
	o := open(t)
	c := o.editor("ada", true)
	const tips = 5
	for i := range tips {
		o.Begin().Say(fmt.Sprint("harbour ", i))
		c.await("/?q="+url.QueryEscape(fmt.Sprintf(`"harbour %d"`, i)), `href="/c/`, true)
	}
	for _, typed := range []string{"", "harbour"} {
		var previews []string
		for q := (screens.Query{Search: typed}); len(previews) == 0 || q.After != ""; {
			page := must.Get(o.desks[0].listHere(t.Context(), listRequest{Query: q, Limit: 2}))(t)
			for _, row := range page.Rows {
				previews = append(previews, strings.TrimPrefix(string(row.Preview), "harbour "))
			}
			q.After = page.Next
		}
		if got := strings.Join(previews, ""); got != "43210" {
			t.Errorf("%q: the pages have %s", typed, got)
		}
	}
}

func TestWords(t *testing.T) {
	got := slices.Collect(search.Words("Über-Plan_2027.PDF\xff東京 x"))
	if want := []string{"uber", "plan", "2027", "pdf", "東", "京", "x"}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func FuzzStrangersText(f *testing.F) {
	invitation, _ := Key{}.Invite("ada", true, time.Unix(1, 0))
	for _, seed := range []string{"../a\\b\u202e\r\n\xff", invitation[len("/join/"):], screens.CursorOf(newsroom.Place{})} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, s string) {
		if _, err := (Key{1}).parseInvitation(s); err == nil {
			t.Error("an invitation was forged")
		}
		if plain := strings.NewReplacer(`"`, " ", "*", " ").Replace(s); !finds(plain, plain) || !finds(`"`+plain+`"`, plain) {
			t.Error("a text does not find itself")
		}
		search.Parse(s)
		screens.ParseCursor(s)
	})
}
