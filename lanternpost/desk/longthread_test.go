package desk

import (
	"slices"
	"strings"
	"testing"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/newsroom"
)

func TestTheLatestPageNeitherMarksNorDeletesTheTipsThatItLeavesOut(t *testing.T) {
	virtual.Test(t, testTheLatestPageNeitherMarksNorDeletesTheTipsThatItLeavesOut)
}

func testTheLatestPageNeitherMarksNorDeletesTheTipsThatItLeavesOut(t *testing.T) {
	c := openCells(t, 1, 1)
	ada := c.program("ada", true)
	s := c.Begin()
	s.Say("the tip")
	for range screens.ThreadSize {
		s.Say("junk")
	}
	must.Succeed(t, s.WaitSent(t.Context()))
	page := "/c/" + s.ID.String()
	api := "/api/conversations/" + s.ID.String()
	deleteIt := func(outcome string) {
		ada.confirm(ada.want(200, "POST", "/bulk", ada.ticked(page, s.ID, "delete"), "Delete for good"), outcome)
	}
	deleteIt("1 conversation: kept")
	ada.want(200, "GET", api, nil, `"unread":101,`)

	ada.want(200, "POST", api+"/messages", map[string]any{"id": "1", "text": "a note", "note": true})
	ada.want(200, "GET", page+ada.find(page, `href="(\?from=\d+)">Read from there`), nil, "the tip")
	ada.want(200, "GET", page+"?from=100", nil)
	ada.want(200, "GET", api, nil, `"unread":0,`)
	deleteIt("1 conversation: deleted")
}

func TestATipThatNotesHavePushedOffThePageStaysUnread(t *testing.T) {
	virtual.Test(t, testATipThatNotesHavePushedOffThePageStaysUnread)
}

func testATipThatNotesHavePushedOffThePageStaysUnread(t *testing.T) {
	c := openCells(t, 1, 1)
	ada := c.program("ada", true)
	s := c.Begin()
	page, api := c.tip(s, "a tip")
	for range screens.ThreadSize/newsroom.MaxBatch + 1 {
		notes := slices.Repeat([]newsroom.Message{{Author: "bo", Text: []byte("a note"), Note: true}}, newsroom.MaxBatch)
		must.Get(c.Rooms[0].Submit(t.Context(), s.ID, notes, intake.Entry{}))(t)
	}
	if !strings.Contains(ada.want(200, "GET", page, nil), "a tip") && strings.Contains(ada.want(200, "GET", api, nil), `"unread":0,`) {
		t.Error("a tip that was not shown counts as read")
	}
}
