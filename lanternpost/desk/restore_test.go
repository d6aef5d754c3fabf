package desk

import (
	"context"
	"errors"
	"net/url"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// A failingFolder reads nothing while it is down, and its log takes nothing.
type failingFolder struct{ rig.DownLog }

func newFailingFolder(t *testing.T) *failingFolder {
	return &failingFolder{rig.DownLog{Folder: newsroom.Folder(t.TempDir())}}
}

func (f *failingFolder) Get(ctx context.Context, name string, n int) ([]byte, error) {
	if f.Down.Load() {
		return nil, errors.New("it is down")
	}
	return f.Folder.Get(ctx, name, n)
}

// reopening opens a node's desk after a restore.
func (c *campus) reopening(node int, restore func()) func() {
	return func() {
		restore()
		c.openDesk(node)
		c.at(node)
	}
}

// backUp returns a restore that is stale.
func (c *campus) backUp(node int) (restore func()) { return c.reopening(node, c.BackUp(node)) }

// endLog returns one that loses what follows, as if that had been the cell's last second.
func (c *campus) endLog(node int) (restore func()) { return c.reopening(node, c.EndLog(node)) }

// fromLog returns one that has all that the log has.
func (c *campus) fromLog(node int) (restore func()) {
	return c.reopening(node, func() { c.Recover(node) })
}

// people returns the names on that page.
func (c *client) people() string {
	var names []string
	for _, row := range regexp.MustCompile(`(?s)<th scope="row">(\S+)(.*?)</tr>`).FindAllStringSubmatch(c.want(200, "GET", "/people", nil), -1) {
		if strings.Contains(row[2], "Suspended") {
			row[1] += " (suspended)"
		}
		names = append(names, row[1])
	}
	return strings.Join(names, ", ")
}

func TestWhoeverWasShutOutStaysOutAfterARestore(t *testing.T) {
	virtual.Test(t, testWhoeverWasShutOutStaysOutAfterARestore)
}

func testWhoeverWasShutOutStaysOutAfterARestore(t *testing.T) {
	folder := newFailingFolder(t)
	c := openCellsOn(t, 1, 1, folder)
	ada := c.program("ada", true)
	removed := c.program("bo", false)
	signedOut := c.program("cy", false)
	replaced := c.program("di", false)
	restore := c.fromLog(0)

	invitation := must.Get(Key{1}.Invite("ed", false, c.now()))(t)
	c.editor("ed", false)
	ada.want(200, "POST", "/people", url.Values{"remove": {"ed"}})
	signedOut.want(204, "POST", "/api/logout", nil)
	c.editor("di", false)
	folder.Down.Store(true)
	ada.want(202, "POST", "/people", url.Values{"remove": {"bo"}}, "a restore would undo it")
	folder.Down.Store(false)
	testnet.Eventually(t, "the log has caught up", func() bool { return c.Rooms[0].Archived(t.Context()) == nil })

	restore()
	for _, editor := range []*client{removed, signedOut, replaced} {
		editor.want(401, "GET", "/api/conversations", nil)
	}
	c.pass(time.Minute)
	removed.login(401, "bo", passphrase, c.code())
	signedOut.login(200, "cy", passphrase, c.code())
	c.stranger().want(403, "GET", invitation, nil)
	if people := ada.people(); people != "ada, cy, di" {
		t.Errorf("the people are %s", people)
	}

	folder.Down.Store(true)
	c.restart(0)
	c.at(0)
	ada.want(200, "GET", "/api/conversations", nil)
	removed.want(401, "GET", "/api/conversations", nil)
}

func TestAnInvitationThatWasJustUsedStaysUsedAfterARestore(t *testing.T) {
	virtual.Test(t, testAnInvitationThatWasJustUsedStaysUsedAfterARestore)
}

func testAnInvitationThatWasJustUsedStaysUsedAfterARestore(t *testing.T) {
	c := openCellsOn(t, 1, 1, newsroom.Folder(t.TempDir()))
	c.program("ada", true)
	restore := c.fromLog(0)
	invitation := must.Get(Key{1}.Invite("bo", true, c.now()))(t)
	c.editor("bo", true)
	restore()
	c.stranger().want(403, "GET", invitation, nil)
}

func TestARestoredCellShutsOutNobodyWhoseNewAccountAnotherHas(t *testing.T) {
	virtual.Test(t, testARestoredCellShutsOutNobodyWhoseNewAccountAnotherHas)
}

func testARestoredCellShutsOutNobodyWhoseNewAccountAnotherHas(t *testing.T) {
	c := openCellsOn(t, 2, 1, newsroom.Folder(t.TempDir()))
	c.program("bo", false)
	restore := c.fromLog(0)
	bo := c.program("bo", false)
	restore()
	bo.want(200, "GET", "/api/conversations", nil)
	c.at(1)
	bo.want(200, "GET", "/api/conversations", nil)
}

func TestAStaleRestoreSuspendsEveryAccount(t *testing.T) {
	for name, lose := range map[string]func(folder string) error{
		"the archive is lost":  func(folder string) error { return os.Rename(folder, folder+"-lost") },
		"the archive is there": nil,
	} {
		virtual.Run(t, name, func(t *testing.T) {
			folder := t.TempDir() + "/archive"
			c := openCellsOn(t, 1, 1, newsroom.Folder(folder))
			kept := c.program("ada", true)
			removed := c.program("bo", false)
			_, api := c.tip(c.Begin(), "a tip")
			kept.want(204, "PATCH", api, map[string]any{"editors": []string{"ada"}})
			testnet.Eventually(t, "the archive is marked", func() bool { return archive.CheckMark(t.Context(), nil, c.Dir(0)) != nil })
			restore := c.backUp(0)
			invitation := must.Get(Key{1}.Invite("cy", true, c.now()))(t)
			kept.want(200, "POST", "/people", url.Values{"remove": {"bo"}})
			c.Stop(0)
			if lose != nil {
				must.Succeed(t, lose(folder))
			}
			c.pass(time.Minute)
			restore()
			removed.want(401, "GET", "/api/conversations", nil)
			removed.login(401, "bo", passphrase, c.code())
			kept.want(401, "GET", "/api/conversations", nil)
			c.stranger().want(403, "GET", invitation, nil, "from a backup")

			c.pass(time.Minute)
			ada := c.stranger()
			ada.do("POST", must.Get(Key{1}.Invite("ada", false, c.now()))(t), c.joining())
			c.restart(0)
			c.at(0)
			ada.await("/", "a tip", true)
			if people := ada.people(); people != "ada, bo (suspended)" {
				t.Errorf("the people are %s", people)
			}
		})
	}
}

// A program that ignores the rules has begun again in another cell, which is down.
func TestMarkingWhatARestoreBroughtBackLeavesAnotherConversationUnread(t *testing.T) {
	virtual.Test(t, testMarkingWhatARestoreBroughtBackLeavesAnotherConversationUnread)
}

func testMarkingWhatARestoreBroughtBackLeavesAnotherConversationUnread(t *testing.T) {
	c := openCellsWith(t, 2, 1, newsroom.Config{})
	ctx := t.Context()
	ada := c.program("ada", true)
	beginIn := func(cell wick.Cell, text string) string {
		s := c.Open(lanternpost.Config{Wick: wick.Config{Cell: &cell}, Secret: lanternpost.Secret{1}})
		s.Say(text)
		must.Succeed(t, s.WaitSent(ctx))
		s.Close()
		ada.await("/api/conversations", text, true)
		return "/api/conversations/" + s.ID.String()
	}
	c.at(1)
	api := beginIn(1, "the old tip")
	restore := c.backUp(1)
	ada.want(204, "DELETE", ada.asSeen(api), nil)
	beginIn(0, "the new tip")
	c.Stop(0)
	restore()
	ada.want(401, "GET", "/api/conversations", nil) // it is stale
	c.pass(time.Minute)
	ada = c.program("ada", true)
	ada.await("/api/conversations", "the old tip", true)
	ada.want(204, "PATCH", api, map[string]any{"read": true, "length": 1, "label": "old"})
	c.restart(0)
	ada.await("/api/conversations?view=unread", "the new tip", true)
}

func TestEditorsAreToldWhatARestoreMayHaveCost(t *testing.T) {
	virtual.Test(t, testEditorsAreToldWhatARestoreMayHaveCost)
}

func testEditorsAreToldWhatARestoreMayHaveCost(t *testing.T) {
	c := openCellsOn(t, 1, 1, newsroom.Folder(t.TempDir()))
	ada := c.withToken("ada")
	s := c.Begin()
	s.Say("a tip")
	must.Succeed(t, s.WaitSent(t.Context()))
	s.Close()
	page := "/c/" + s.ID.String()
	api := "/api/conversations/" + s.ID.String()
	for _, path := range []string{"/", page, "/api/conversations", api} {
		if strings.Contains(ada.want(200, "GET", path, nil), "restored") {
			t.Errorf("%s tells of a restore before there is any", path)
		}
	}
	restore := c.endLog(0)
	ada.want(200, "POST", api+"/messages", map[string]any{"id": "1", "text": "Do not come on Friday"})
	restore()
	ada.await("/", "restored from a backup or its log", true)
	ada.want(200, "GET", "/api/conversations", nil, `"restored":"`)
	ada.want(200, "POST", api+"/messages", map[string]any{"id": "2", "text": "See you soon"})
	ada.want(200, "GET", api, nil, `"restored":{"day":"`, `"length":1}`)
	order := regexp.MustCompile(`(?s)a tip.*was restored on.*See you soon`)
	if !order.MatchString(ada.want(200, "GET", page, nil)) {
		t.Error("the conversation does not show where it was cut off")
	}
}
