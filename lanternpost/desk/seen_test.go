package desk

import (
	"net/url"
	"slices"
	"strings"
	"testing"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/newsroom"
)

// asSeen reads a conversation through the API, and returns its address with that version.
func (c *client) asSeen(api string) string {
	c.t.Helper()
	return api + "?version=" + c.find(api, `"version":"([^"]+)"`)
}

func TestNoActDestroysOrShowsWhatItsMakerHasNotSeen(t *testing.T) {
	virtual.Test(t, testNoActDestroysOrShowsWhatItsMakerHasNotSeen)
}

func testNoActDestroysOrShowsWhatItsMakerHasNotSeen(t *testing.T) {
	c := openCells(t, 1, 1)
	ada := c.program("ada", true)
	bo := c.program("bo", false)
	s := c.Begin()
	page, api := c.tip(s, "testing")
	open := map[string]any{"editors": []string{}}
	ada.want(204, "PATCH", api, map[string]any{"editors": []string{"ada", "bo"}})
	ada.want(428, "PATCH", api, open)
	ada.want(428, "DELETE", api, nil)
	ada.want(200, "POST", "/bulk", url.Values{"id": {s.ID.String()}, "do": {"delete"}, "sure": {"1"}}, "1 conversation: kept")

	for _, add := range []func(){
		func() { c.tip(s, "the real tip") },
		func() {
			bo.want(200, "POST", api+"/messages", map[string]any{"id": "1", "text": "keep it", "note": true})
		},
		func() { bo.want(200, "POST", api+"/messages", map[string]any{"id": "2", "text": "go on"}) },
		func() {
			c.tip(s, "my name")
			bo.want(204, "PATCH", api, map[string]any{"label": "port"}) // which alone would not stop a form
		},
	} {
		seen := ada.asSeen(api)
		asking := ada.want(200, "POST", "/bulk", ada.ticked(page, s.ID, "delete"))
		restricting := ada.find(page, `value="([^"]+)" id="version6"`)
		marking := ada.find(page, `value="([^"]+)" id="version7"`)
		add()
		ada.want(409, "DELETE", seen, nil)
		ada.want(409, "PATCH", seen, map[string]any{"spam": true})
		ada.want(409, "PATCH", seen, open)
		ada.confirm(asking, "1 conversation: kept")
		ada.want(409, "POST", page+"/file", url.Values{"version": {marking}, "do": {"spam"}})
		ada.want(409, "POST", page+"/restrict", url.Values{"version": {restricting}, "was": {"ada,bo"}, "open": {"1"}}, "did not show")
	}
	ada.want(204, "PATCH", ada.asSeen(api), open)
	ada.want(204, "DELETE", ada.asSeen(api), nil)
}

func TestReadingLeavesUnreadJustWhatTheSourceHasSentSince(t *testing.T) {
	virtual.Test(t, testReadingLeavesUnreadJustWhatTheSourceHasSentSince)
}

func testReadingLeavesUnreadJustWhatTheSourceHasSentSince(t *testing.T) {
	c := openCells(t, 1, 1)
	ada := c.program("ada", true)
	s := c.Begin()
	_, api := c.tip(s, "a tip")
	for _, mark := range []func(newsroom.Seen, url.Values){
		func(seen newsroom.Seen, _ url.Values) {
			ada.want(204, "PATCH", api+"?version="+seen.String(), map[string]any{"read": true})
		},
		func(seen newsroom.Seen, _ url.Values) {
			ada.want(204, "PATCH", api, map[string]any{"read": true, "length": seen.Entries})
		},
		func(_ newsroom.Seen, row url.Values) { ada.want(200, "POST", "/bulk", row) },
		func(seen newsroom.Seen, _ url.Values) {
			must.Succeed(t, c.all[0].Shown(ada.context(), screens.Shown{Target: screens.Target{ID: s.ID, Seen: seen}, Read: seen.Entries}))
		},
	} {
		c.tip(s, "shown")
		row := ada.ticked("/", s.ID, "read")
		seen := must.Get(c.Rooms[0].Look(t.Context(), s.ID))(t).AllSeen()
		c.tip(s, "not shown")
		for range screens.ThreadSize/newsroom.MaxBatch + 1 {
			notes := slices.Repeat([]newsroom.Message{{Author: "bo", Text: []byte("a note"), Note: true}}, newsroom.MaxBatch)
			must.Get(c.Rooms[0].Submit(t.Context(), s.ID, notes, intake.Entry{}))(t)
		}
		ada.want(200, "GET", api, nil, `"unread":3,`)
		mark(seen, row)
		ada.want(200, "GET", api, nil, `"unread":1,`)
	}
}

func TestAVersionFromBeforeARestoreNamesNoEntryFromAfterIt(t *testing.T) {
	virtual.Test(t, testAVersionFromBeforeARestoreNamesNoEntryFromAfterIt)
}

func testAVersionFromBeforeARestoreNamesNoEntryFromAfterIt(t *testing.T) {
	c := openCellsOn(t, 1, 1, newsroom.Folder(t.TempDir()))
	ada := c.program("ada", true)
	s := c.Begin()
	_, api := c.tip(s, "a tip")
	restore := c.endLog(0)
	ada.want(200, "POST", api+"/messages", map[string]any{"id": "1", "text": "a crank", "note": true})
	seen := ada.asSeen(api)
	restore()
	ada.want(200, "POST", api+"/messages", map[string]any{"id": "2", "text": "it is true", "note": true})
	ada.want(409, "DELETE", seen, nil)
	ada.want(409, "PATCH", seen, map[string]any{"spam": false, "read": true, "length": 2})
	version := ada.find(api, `"version":"([^"]+)"`)
	ada.await("/api/conversations", version, true)
	ada.want(204, "DELETE", api+"?version="+version, nil)
}

// To the desk that serves it, a request that waited in a proxy is one that was written earlier, and comes last.
func TestALateChangeWithNoVersionUndoesNothing(t *testing.T) {
	virtual.Test(t, testALateChangeWithNoVersionUndoesNothing)
}

func testALateChangeWithNoVersionUndoesNothing(t *testing.T) {
	c := openCells(t, 1, 1)
	ada := c.program("ada", true)
	c.program("bo", false)
	type change = map[string]any
	for _, story := range []struct{ late, later change }{
		{change{"assignee": ""}, change{"assignee": "ada"}}, {change{"assignee": "bo"}, change{"assignee": "ada"}},
		{change{"assignee": "ada"}, change{"assignee": ""}}, {change{"unlabel": "Port"}, change{"label": "port"}},
		{change{"label": "port"}, change{"unlabel": "port"}}, {change{"spam": false}, change{"spam": true}},
		{change{"spam": true}, change{"spam": false}}, {change{"read": true}, change{"read": false}},
	} {
		s := c.Begin()
		_, api := c.tip(s, "a tip")
		ada.want(204, "PATCH", api, story.later)
		filed := must.Get(c.Rooms[0].Look(t.Context(), s.ID))(t).Filing()
		ada.want(428, "PATCH", api, story.late, "version")
		if now := must.Get(c.Rooms[0].Look(t.Context(), s.ID))(t).Filing(); now != filed {
			t.Errorf("%v has undone %v", story.late, story.later)
		}
		ada.want(204, "PATCH", api, story.later)
		ada.want(204, "PATCH", ada.asSeen(api), story.late)
	}
}

func TestALengthLimitsOnlyTheMarkAsRead(t *testing.T) {
	virtual.Test(t, testALengthLimitsOnlyTheMarkAsRead)
}

func testALengthLimitsOnlyTheMarkAsRead(t *testing.T) {
	c := openCells(t, 1, 1)
	ada := c.program("ada", true)
	s := c.Begin()
	_, api := c.tip(s, "a tip")
	stale := ada.asSeen(api)
	c.tip(s, "the proof")
	ada.want(409, "PATCH", stale, map[string]any{"spam": true, "read": true, "length": 999})
	ada.want(204, "PATCH", api, map[string]any{"spam": true, "read": true, "length": 1})
	ada.want(200, "GET", api, nil, `"unread":1,`, `"spam":true`)
}

func TestAnEarlierPageDeletesNoLaterNote(t *testing.T) {
	virtual.Test(t, testAnEarlierPageDeletesNoLaterNote)
}

func testAnEarlierPageDeletesNoLaterNote(t *testing.T) {
	c := openCells(t, 1, 1)
	ada := c.program("ada", true)
	s := c.Begin()
	page, _ := c.tip(s, "a tip")
	ada.want(200, "GET", page, nil)
	for range screens.ThreadSize/newsroom.MaxBatch + 1 {
		notes := slices.Repeat([]newsroom.Message{{Author: "bo", Text: []byte("a note"), Note: true}}, newsroom.MaxBatch)
		must.Get(c.Rooms[0].Submit(t.Context(), s.ID, notes, intake.Entry{}))(t)
	}
	ada.confirm(ada.want(200, "POST", "/bulk", ada.ticked(page+"?from=0", s.ID, "delete")), "1 conversation: kept")
}

func TestWhatAnEarlierDeskShowedFilesButDestroysNothing(t *testing.T) {
	virtual.Test(t, testWhatAnEarlierDeskShowedFilesButDestroysNothing)
}

func testWhatAnEarlierDeskShowedFilesButDestroysNothing(t *testing.T) {
	c := openCells(t, 1, 1)
	ada := c.program("ada", true)
	s := c.Begin()
	_, api := c.tip(s, "a tip")
	c.tip(s, "the proof")
	bare := ada.find(api, `"version":"([^"_]+)`)
	ada.want(200, "POST", "/bulk", url.Values{"id": {s.ID.String() + ".1." + bare}, "do": {"read"}})
	ada.want(200, "GET", api, nil, `"unread":1,`)
	ada.want(204, "PATCH", api+"?version="+bare, map[string]any{"read": true})
	ada.want(200, "GET", api, nil, `"unread":0,`)
	ada.want(409, "DELETE", api+"?version="+bare, nil)
	ada.want(200, "POST", "/bulk", url.Values{"id": {s.ID.String() + ".spam." + bare}, "do": {"assign"}}, "1 conversation: assigned")
}

func TestARestoreOutdatesADocumentsDeletion(t *testing.T) {
	virtual.Test(t, testARestoreOutdatesADocumentsDeletion)
}

func testARestoreOutdatesADocumentsDeletion(t *testing.T) {
	c := openCellsOn(t, 1, 1, newsroom.Folder(t.TempDir()))
	ada := c.program("ada", true)
	s := c.Begin()
	page, api := c.tip(s, "a tip")
	upload(t, s, "minutes", "the minutes")
	restore := c.endLog(0)
	seen := ada.asSeen(api)
	restore()
	ada.want(409, "DELETE", strings.Replace(seen, "?", "/documents/1?", 1), nil)
	ada.want(200, "GET", api, nil, `"position":1,`, "minutes")
	asking := page + "/documents/1/delete"
	ada.want(200, "POST", asking, url.Values{"version": {ada.find(asking, `name="version" value="([^"]+)"`)}})
	ada.want(200, "GET", api, nil, `"deleted":true`)
}

func TestAllThatMatchSaysThatARowHasMoved(t *testing.T) {
	virtual.Test(t, testAllThatMatchSaysThatARowHasMoved)
}

func testAllThatMatchSaysThatARowHasMoved(t *testing.T) {
	c := openCells(t, 1, 1)
	ada := c.program("ada", true)
	s := c.Begin()
	c.tip(s, "pills")
	c.tip(c.Begin(), "watches")
	ada.await("/", "pills", true)
	ada.await("/", "watches", true)
	drawn := screens.CursorOf(newsroom.Place{Active: c.Rooms[0].Node().Now().UnixNano()})
	c.tip(s, "potions")
	ada.await("/", "potions", true)
	ada.want(200, "POST", "/bulk", url.Values{"all": {"on"}, "drawn": {drawn}, "do": {"spam"}}, "1 conversation: marked", "more may match")
}

func TestAllThatMatchDeletesNoNoteUnderSpam(t *testing.T) {
	virtual.Test(t, testAllThatMatchDeletesNoNoteUnderSpam)
}

func testAllThatMatchDeletesNoNoteUnderSpam(t *testing.T) {
	c := openCells(t, 1, 1)
	ada := c.program("ada", true)
	_, api := c.tip(c.Begin(), "pills")
	_, junk := c.tip(c.Begin(), "watches")
	ada.want(204, "PATCH", api, map[string]any{"spam": true})
	ada.want(204, "PATCH", junk, map[string]any{"spam": true})
	drawn := screens.CursorOf(newsroom.Place{Active: c.Rooms[0].Node().Now().UnixNano()})
	ada.want(200, "POST", api+"/messages", map[string]any{"id": "1", "text": "this one is true", "note": true})
	ada.await("/?view=spam", ada.find(api, `"version":"([^"]+)"`), true)
	ada.want(200, "POST", "/bulk", url.Values{"view": {"spam"}, "all": {"on"}, "drawn": {drawn}, "do": {"delete"}, "sure": {"1"}}, "1 conversation: set aside")
	ada.want(200, "GET", api, nil, "this one is true", `"aside":false`)
}
