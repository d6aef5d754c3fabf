package desk

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"io/fs"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// A faultyFolder is an archive that gives an error, if it has one, for all but its mark and the test's document.
type faultyFolder struct {
	newsroom.Folder
	fault atomic.Pointer[error]
	delay atomic.Int64
}

const ledger = "the ledger"

func (f *faultyFolder) Get(ctx context.Context, name string, n int) ([]byte, error) {
	select {
	case <-time.After(time.Duration(f.delay.Load())):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if fault := f.fault.Load(); fault != nil && n != 0 && n != len(ledger) {
		return nil, *fault
	}
	return f.Folder.Get(ctx, name, n)
}

// foldedTip returns a desk whose one conversation has a document, and then a message that has left the spool.
func foldedTip(t *testing.T) (*campus, *faultyFolder, *rig.Source) {
	archive := &faultyFolder{Folder: newsroom.Folder(t.TempDir())}
	c := &campus{all: make([]*Desk, 1), addresses: make([]string, 1)}
	c.office = &office{Rig: rig.Start(t, 1, 0, newsroom.Config{Archive: archive, FoldAfter: time.Millisecond}), t: t}
	c.clock.Store(time.Now().UnixNano())
	c.openDesk(0)
	c.at(0)
	s := c.Begin()
	upload(t, s, "ledger.csv", ledger)
	s.Say("the harbour contract" + strings.Repeat(".", 600))
	must.Succeed(t, s.WaitSent(t.Context()))
	testnet.Eventually(t, "it is folded", func() bool {
		card := c.Rooms[0].Catalogue().Card(s.ID)
		open := must.Get(c.Rooms[0].Node().Record(t.Context(), s.Box(), "log/open"))(t)
		return card != nil && card.Entries == 2 && !bytes.Contains(open, []byte("...."))
	})
	return c, archive, s
}

func TestALostSegmentHidesNoDocumentAndNoSearchPassesOverIt(t *testing.T) {
	virtual.Test(t, testALostSegmentHidesNoDocumentAndNoSearchPassesOverIt)
}

func testALostSegmentHidesNoDocumentAndNoSearchPassesOverIt(t *testing.T) {
	c, archive, s := foldedTip(t)
	ada := c.program("ada", true)
	archive.fault.Store(new(fs.ErrNotExist))
	ada.want(200, "GET", "/api/conversations?q=harbour", nil, `"incomplete":true`)
	ada.want(200, "GET", "/c/"+s.ID.String(), nil, "/documents/0", "entries are lost")
	var export bytes.Buffer
	must.Succeed(t, c.all[0].pack(t.Context(), &export, must.Get(c.Rooms[0].Look(t.Context(), s.ID))(t), "ada"))
	must.Get(must.Get(zip.NewReader(bytes.NewReader(export.Bytes()), int64(export.Len())))(t).Open("documents/0-ledger.csv"))(t)
}

func TestASearchFinishesAReadingThatIsOnlySlow(t *testing.T) {
	virtual.Test(t, testASearchFinishesAReadingThatIsOnlySlow)
}

func testASearchFinishesAReadingThatIsOnlySlow(t *testing.T) {
	c, archive, s := foldedTip(t)
	ada := c.program("ada", true)
	archive.delay.Store(int64(searchTime + readTime + 200*time.Millisecond))
	ada.want(200, "GET", "/api/conversations?q=harbour", nil, `"incomplete":false`, s.ID.String())
}

func TestATipThatCouldNotBeShownStaysUnread(t *testing.T) {
	virtual.Test(t, testATipThatCouldNotBeShownStaysUnread)
}

func testATipThatCouldNotBeShownStaysUnread(t *testing.T) {
	c, archive, s := foldedTip(t)
	ada := c.program("ada", true)
	archive.fault.Store(new(errors.New("down")))
	ada.want(503, "GET", "/c/"+s.ID.String(), nil, "unavailable", "<textarea")
	refresh := must.Get(http.NewRequest("GET", c.urls[0]+"/c/"+s.ID.String(), nil))(t)
	refresh.Header.Set("Live", "1")
	live := must.Get(ada.http.Do(refresh))(t)
	live.Body.Close()
	if live.StatusCode != 200 {
		t.Errorf("an open page cannot be kept up to date: %s", live.Status)
	}
	if v := must.Get(c.Rooms[0].Look(t.Context(), s.ID))(t); v.Unread("ada") == 0 || !v.TakenUp() {
		t.Errorf("it has %d unread, and is kept from a purge: %t", v.Unread("ada"), v.TakenUp())
	}
	archive.fault.Store(nil)
	ada.want(200, "GET", "/c/"+s.ID.String(), nil, "harbour")
	ada.await("/news", `"unread":0`, true)
}

func TestACellThatIsDownIsNotNoNewsAndStopsNoSweep(t *testing.T) {
	virtual.Test(t, testACellThatIsDownIsNotNoNewsAndStopsNoSweep)
}

func testACellThatIsDownIsNotNoNewsAndStopsNoSweep(t *testing.T) {
	c := openCells(t, 2, 1)
	ada := c.program("ada", true)
	s := c.BeginIn(1)
	s.Say("a tip")
	ada.await("/news", `"unread":1`, true)
	ada.want(200, "GET", "/api/conversations/"+s.ID.String(), nil) // which cell 0's audit log names
	c.Stop(1)
	virtual.Step(t, "news", func(t *testing.T) {
		testnet.Eventually(t, "the tab is told that the desk cannot tell", func() bool {
			status, _ := ada.do("GET", "/news", nil)
			return status == 503
		})
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c.all[0].sweep(ctx) // it cannot redact that line
	if ctx.Err() != nil {
		t.Error("the sweep waits for the other cell, and so no later one begins")
	}
}

func TestASearchOfSeveralPagesSaysThatATipHasMoved(t *testing.T) {
	virtual.Test(t, testASearchOfSeveralPagesSaysThatATipHasMoved)
}

func testASearchOfSeveralPagesSaysThatATipHasMoved(t *testing.T) {
	o := open(t)
	ctx := t.Context()
	d := o.desks[0]
	var tips []*rig.Source
	say := func(s *rig.Source, entries int32) {
		s.Say("harbour")
		testnet.Eventually(t, "it is listed", func() bool {
			card := d.catalogue.Card(s.ID)
			return card != nil && card.Entries == entries
		})
	}
	for range 2 {
		tips = append(tips, o.Begin())
		say(tips[len(tips)-1], 1)
	}
	page := func(after string) listing {
		v := &visit{ctx: ctx, editor: &account{Name: "bo"}}
		return must.Get(d.browse(v, listRequest{Query: screens.Query{Search: "harbour", After: after}, Limit: 1}))(t)
	}
	first := page("")
	if last := page(first.Next); len(last.Rows) != 1 || last.Incomplete {
		t.Errorf("with nothing moved, the last page is %+v", last)
	}
	say(tips[0], 2)
	if last := page(first.Next); len(last.Rows) == 0 && !last.Incomplete {
		t.Error("a tip that was added to between two pages is on neither, and the search does not say so")
	}
}

// searchInTwoPages has an editor find two tips, with a pause between the pages. It returns a reader of the log, and ways to restrict the second tip and to erase it.
func searchInTwoPages(t *testing.T, pause time.Duration) (words func() int, restrict, erase func()) {
	o := open(t)
	d := o.desks[0]
	for range 2 {
		s := o.Begin()
		s.Say("harbour")
		testnet.Eventually(t, "it is listed", func() bool {
			card := d.catalogue.Card(s.ID)
			return card != nil && card.Entries == 1
		})
	}
	visitOf := func(name string) *visit {
		return &visit{ctx: t.Context(), editor: &account{Name: name}}
	}
	page := func(after string) listing {
		return must.Get(d.browse(visitOf("bo"), listRequest{Query: screens.Query{Search: "harbour", After: after}, Limit: 1}))(t)
	}
	first := page("")
	o.pass(pause)
	for range auditPageSize { // so that the two are on different pages of the log
		must.Succeed(t, d.record(visitOf("cy"), "read", ""))
	}
	second := page(first.Next).Rows[0].ID
	count := func(read func(after string) ([]event, auditRest, error)) (lines int) {
		for after := ""; ; {
			events, rest, err := read(after)
			must.Succeed(t, err)
			lines += len(slices.DeleteFunc(events, func(e event) bool { return e.Detail != "harbour" }))
			if rest.Next == "" {
				return lines
			}
			after = rest.Next
		}
	}
	if n := count(func(after string) ([]event, auditRest, error) { return d.events(t.Context(), after) }); n != 2 {
		t.Errorf("the log has the words on %d lines, of two", n)
	}
	words = func() int {
		return count(func(after string) ([]event, auditRest, error) { return d.eventsFor(visitOf("ada"), after) })
	}
	restrict = func() {
		o.editor("bo", false).want(200, "POST", "/c/"+second.String()+"/restrict", url.Values{})
		testnet.Eventually(t, "the list has that", func() bool { return !d.catalogue.Card(second).Filing().Admits("ada") })
	}
	return words, restrict, func() {
		must.Succeed(t, o.Rooms[0].Delete(t.Context(), second))
		testnet.Eventually(t, "it is not listed", func() bool { return d.catalogue.Card(second) == nil })
		testnet.Eventually(t, "no line has the words", func() bool { // a sweep that is answered too slowly leaves them to the next
			must.Succeed(t, d.redactAudit(t.Context(), o.now()))
			return count(func(after string) ([]event, auditRest, error) { return d.events(t.Context(), after) }) == 0
		})
	}
}

func TestEveryPageOfASearchLogsItsWordsUntilOneHasFoundWhatIsRestricted(t *testing.T) {
	virtual.Test(t, testEveryPageOfASearchLogsItsWordsUntilOneHasFoundWhatIsRestricted)
}

func testEveryPageOfASearchLogsItsWordsUntilOneHasFoundWhatIsRestricted(t *testing.T) {
	words, restrict, _ := searchInTwoPages(t, 0)
	testnet.Eventually(t, "both lines have the words", func() bool { return words() == 2 }) // a slow answer withholds them
	restrict()
	if n := words(); n != 0 {
		t.Errorf("an administrator reads the words on %d lines", n)
	}
}

func TestASearchThatIsTakenUpAgainLaterKeepsItsWordsOnEveryPage(t *testing.T) {
	virtual.Test(t, testASearchThatIsTakenUpAgainLaterKeepsItsWordsOnEveryPage)
}

func testASearchThatIsTakenUpAgainLaterKeepsItsWordsOnEveryPage(t *testing.T) {
	words, restrict, erase := searchInTwoPages(t, 48*time.Hour)
	restrict()
	if n := words(); n != 0 {
		t.Errorf("an administrator reads the words on %d lines", n)
	}
	erase()
	if n := words(); n != 0 {
		t.Errorf("once it is deleted, an administrator reads the words on %d lines", n)
	}
}

func TestAWordIsFoundInEveryScriptWithoutSpaces(t *testing.T) {
	for word, tip := range map[string]string{
		"สินบน": "รัฐมนตรีรับสินบนจากบริษัท", "ສິນບົນ": "ລັດຖະມົນຕີຮັບສິນບົນຈາກບໍລິສັດ", "សំណូក": "រដ្ឋមន្ត្រីបានទទួលសំណូកពីក្រុមហ៊ុន", "လာဘ်": "ဝန်ကြီးလာဘ်ယူခဲ့သည်",
	} {
		if !finds(word, tip) {
			t.Errorf("a search for %s does not find %s", word, tip)
		}
	}
}
