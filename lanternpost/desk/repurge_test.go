package desk

import (
	"net/url"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/newsroom"
)

func TestAPurgeSparesWhatEditorsMayHaveRescuedSinceTheBackup(t *testing.T) {
	virtual.Test(t, testAPurgeSparesWhatEditorsMayHaveRescuedSinceTheBackup)
}

func testAPurgeSparesWhatEditorsMayHaveRescuedSinceTheBackup(t *testing.T) {
	ctx := t.Context()
	folder := newsroom.Folder(t.TempDir())
	c := startCells(t, 1, 1, newsroom.Config{Archive: folder})
	ada := c.program("ada", true)
	c.backUpArchive(folder)
	unread := c.Begin()
	spam := c.Begin()
	flood := c.Begin()
	_, unreadAPI := c.tip(unread, "the proof")
	_, spamAPI := c.tip(spam, "more proof")
	c.tip(flood, "cheap watches")
	must.Succeed(t, c.Rooms[0].Change(ctx, spam.ID, newsroom.Change{Spam: new(true)}))
	must.Succeed(t, unread.End(ctx)) // so that it takes no step after the restore
	restore := c.backUp(0)
	must.Succeed(t, c.Rooms[0].Change(ctx, unread.ID, newsroom.Change{Label: "keep"}))
	must.Succeed(t, c.Rooms[0].Change(ctx, spam.ID, newsroom.Change{Label: "keep", Spam: new(false)}))
	restore()

	c.tip(c.Begin(), "later junk")
	ada.await("/", "later junk", true)
	purge := Purge{Window: Window{Since: time.Now().Add(-time.Hour), Until: time.Now().Add(time.Hour)}, Unread: true}
	ada.want(200, "POST", "/api/purge", purge, `"conversations":1`, `"spared":3`)
	ada.await("/?q=watches", "cheap", true)
	ada.want(200, "POST", "/bulk", url.Values{"do": {"spam"}, "all": {"on"}, "q": {"cheap watches"}}, "marked as spam")
	testnet.Eventually(t, "the flood is listed as spam", func() bool { return c.Rooms[0].Catalogue().Card(flood.ID).Filing().Spam })
	ada.want(200, "POST", "/api/purge", purge, `"conversations":1`, `"spared":2`)
	ada.want(200, "GET", unreadAPI, nil, "the proof")
	ada.want(200, "GET", spamAPI, nil, "more proof")
}

func TestOnlyAMarkOfSpamGivesUpARestoredTip(t *testing.T) {
	virtual.Test(t, testOnlyAMarkOfSpamGivesUpARestoredTip)
}

func testOnlyAMarkOfSpamGivesUpARestoredTip(t *testing.T) {
	ctx := t.Context()
	folder := newsroom.Folder(t.TempDir())
	c := startCells(t, 1, 1, newsroom.Config{Archive: folder})
	ada := c.program("ada", true)
	c.backUpArchive(folder)
	tip := c.Begin()
	c.tip(tip, "the proof")
	must.Succeed(t, c.Rooms[0].Change(ctx, tip.ID, newsroom.Change{Spam: new(true)}))
	restore := c.backUp(0)
	must.Succeed(t, c.Rooms[0].Change(ctx, tip.ID, newsroom.Change{Spam: new(false), Editors: &[]string{"ada"}}))
	must.Succeed(t, c.Rooms[0].Change(ctx, tip.ID, newsroom.Change{Editors: &[]string{}}))
	restore()

	c.tip(c.Begin(), "a later tip")
	ada.await("/", "a later tip", true)
	purgeAfter := func(change newsroom.Change, want string) {
		must.Succeed(t, c.Rooms[0].Change(ctx, tip.ID, change))
		testnet.Eventually(t, "the change is listed", func() bool { return c.Rooms[0].Catalogue().Card(tip.ID).Filing().Labels.Has(change.Label) })
		ada.want(200, "POST", "/api/purge", Purge{Window: Window{Since: time.Now().Add(-time.Hour), Until: time.Now().Add(time.Hour)}}, want)
	}
	purgeAfter(newsroom.Change{Label: "keep"}, `"spared":1`)
	purgeAfter(newsroom.Change{Label: "junk", Spam: new(true)}, `"conversations":1`)
}
