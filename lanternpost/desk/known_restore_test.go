package desk

import (
	"net/url"
	"os"
	"regexp"
	"testing"
	"time"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/newsroom"
)

// wantRefusal fails with the words of what has gone wrong only if a request is granted.
func (c *client) wantRefusal(status int, path, wrong string) {
	c.t.Helper()
	switch got, text := c.do("GET", path, nil); got {
	case status:
	case 200:
		c.t.Error(wrong)
	default:
		c.t.Errorf("GET %s gives %d: %s", path, got, text)
	}
}

// awaitMemos waits until a restored cell has done again all that it means to.
func (c *campus) awaitMemos(node int) {
	testnet.Eventually(c.t, "every memo is heeded", func() bool {
		wait, err := c.Rooms[node].MemosWait(c.t.Context())
		return err == nil && !wait
	})
}

// backUpArchive returns a way to lose the archive, and fill it again as the restore command does.
func (c *campus) backUpArchive(folder newsroom.Folder) (lose func()) {
	ctx := c.t.Context()
	for node := range c.Rooms {
		testnet.Eventually(c.t, "the archive is marked", func() bool { return archive.CheckMark(ctx, nil, c.Dir(node)) != nil })
	}
	kept := newsroom.Folder(c.t.TempDir())
	must.Get(archive.BackUp(ctx, kept, folder))(c.t)
	must.Succeed(c.t, kept.Delete(ctx, Key{1}.MemoName()))
	return func() {
		for node := range c.Rooms {
			c.Stop(node)
		}
		must.Succeed(c.t, os.Rename(string(folder), c.t.TempDir()+"/lost"))
		must.Succeed(c.t, os.MkdirAll(string(folder), 0o700))
		must.Get(archive.Copy(ctx, folder, kept, true))(c.t)
		c.pass(time.Minute)
	}
}

func TestARemovedAdministratorsInvitationStaysVoidAfterARestore(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1057", "the invitation works again") {
		return
	}
	c := startCells(t, 1, 1, newsroom.Config{Archive: newsroom.Folder(t.TempDir())})
	ada := c.program("ada", true)
	bo := c.program("bo", true)
	restore := c.backUp(0)
	page := bo.want(200, "POST", "/people", url.Values{"name": {"cy"}, "admin": {"on"}}, "/join/")
	invitation := regexp.MustCompile(`/join/[\w.-]+`).FindString(page)
	c.stranger().want(200, "GET", invitation, nil)
	ada.want(200, "POST", "/people", url.Values{"remove": {"bo"}})
	c.stranger().want(403, "GET", invitation, nil)
	restore()
	c.stranger().wantRefusal(403, invitation, "the invitation works again")
}

func TestASignOutHoldsAfterEveryCellIsRestoredWithNoArchive(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1060", "the ended sign-in works again") {
		return
	}
	c := startCells(t, 2, 1, newsroom.Config{})
	ada := c.program("ada", true)
	first := c.backUp(0)
	second := c.backUp(1)
	ada.want(204, "POST", "/api/logout", nil)
	c.Stop(1)
	first()
	second()
	c.at(0)
	ada.wantRefusal(401, "/api/conversations", "the ended sign-in works again")
}

func TestAUsedInvitationStaysUsedAtTheSecondCellThatIsRestored(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1229", "the invitation works again") {
		return
	}
	folder := newsroom.Folder(t.TempDir())
	c := startCells(t, 2, 1, newsroom.Config{Archive: folder})
	ada := c.program("ada", true)
	loseArchive := c.backUpArchive(folder)
	first := c.backUp(0)
	second := c.backUp(1)
	invitation := must.Get(Key{1}.Invite("bo", true, c.now()))(t)
	c.stranger().want(200, "POST", invitation, c.joining(), "Inbox")
	ada.want(200, "POST", "/people", url.Values{"remove": {"bo"}})

	loseArchive()
	first()
	c.stranger().want(403, "GET", invitation, nil)
	testnet.Eventually(t, "the first cell leaves a memo", func() bool { return c.all[0].updateMemo(t.Context()) == nil })
	second()
	c.stranger().wantRefusal(403, invitation, "the invitation works again")
}

func TestARemovalHoldsAfterAnOlderBackupIsRestoredAndThenANewer(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1229", "the removed editor is signed in again") {
		return
	}
	folder := newsroom.Folder(t.TempDir())
	c := startCells(t, 1, 1, newsroom.Config{Archive: folder})
	ada := c.program("ada", true)
	loseArchive := c.backUpArchive(folder)
	older := c.backUp(0)
	removed := c.program("bo", false)
	newer := c.backUp(0)
	ada.want(200, "POST", "/people", url.Values{"remove": {"bo"}})

	loseArchive()
	older()
	ada.want(401, "GET", "/api/conversations", nil)
	testnet.Eventually(t, "the cell leaves a memo", func() bool { return c.all[0].updateMemo(t.Context()) == nil })
	newer()
	removed.wantRefusal(401, "/api/conversations", "the removed editor is signed in again")
}

func TestADeletionAndARestrictionHoldAfterARestore(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "K54", "conversation can be read again") {
		return
	}
	c := startCells(t, 1, 1, newsroom.Config{Archive: newsroom.Folder(t.TempDir())})
	ada := c.program("ada", true)
	bo := c.program("bo", false)
	_, deleted := c.tip(c.Begin(), "the harbour")
	_, restricted := c.tip(c.Begin(), "the minister")
	_, untouched := c.tip(c.Begin(), "the airport")
	restore := c.backUp(0)
	ada.want(204, "DELETE", ada.asSeen(deleted), nil)
	ada.want(204, "PATCH", restricted, map[string]any{"editors": []string{"ada"}})
	restore()
	c.awaitMemos(0)
	bo.want(200, "GET", untouched, nil, "the airport")
	ada.wantRefusal(404, deleted, "the deleted conversation can be read again")
	bo.wantRefusal(404, restricted, "the restricted conversation can be read again")
}
