package desk

import (
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/newsroom"
)

func TestAPurgeDestroysNothingThatEditorsMayHaveRescuedSinceTheBackup(t *testing.T) {
	virtual.Test(t, testAPurgeDestroysNothingThatEditorsMayHaveRescuedSinceTheBackup)
}

func testAPurgeDestroysNothingThatEditorsMayHaveRescuedSinceTheBackup(t *testing.T) {
	ctx := t.Context()
	folder := newsroom.Folder(t.TempDir())
	c := startCells(t, 1, 1, newsroom.Config{Archive: folder})
	ada := c.program("ada", true)
	c.backUpArchive(folder)
	unread := c.Begin()
	spam := c.Begin()
	_, unreadAPI := c.tip(unread, "the proof")
	_, spamAPI := c.tip(spam, "more proof")
	c.tip(c.Begin(), "cheap watches")
	must.Succeed(t, c.Rooms[0].Change(ctx, spam.ID, newsroom.Change{Spam: new(true)}))
	must.Succeed(t, unread.End(ctx)) // so that it takes no step after the restore
	restore := c.endLog(0)
	must.Succeed(t, c.Rooms[0].Change(ctx, unread.ID, newsroom.Change{Label: "keep"}))
	must.Succeed(t, c.Rooms[0].Change(ctx, spam.ID, newsroom.Change{Label: "keep", Spam: new(false)}))
	restore()

	c.tip(c.Begin(), "later junk")
	ada.await("/", "later junk", true)
	purge := Purge{Window: Window{Since: time.Now().Add(-time.Hour), Until: time.Now().Add(time.Hour)}, Unread: true}
	ada.want(200, "POST", "/api/purge", purge, `"conversations":4,"aside":4`)
	ada.await("/?view=aside&q=proof", unread.ID.String(), true)
	ada.await("/?view=aside&q=proof", spam.ID.String(), true)
	ada.want(200, "GET", unreadAPI, nil, "the proof")
	ada.want(200, "GET", spamAPI, nil, "more proof")
}
