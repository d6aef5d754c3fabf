package desk

import (
	"context"
	"errors"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/internal/rig"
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

// backUpArchive returns a way to lose the archive, and fill it again as the restore command does.
func (c *campus) backUpArchive(folder newsroom.Folder) (lose func()) {
	ctx := c.t.Context()
	for node := range c.Rooms {
		testnet.Eventually(c.t, "the archive is marked", func() bool { return archive.CheckMark(ctx, nil, c.Dir(node)) != nil })
	}
	kept := newsroom.Folder(c.t.TempDir())
	must.Get(archive.BackUp(ctx, kept, folder))(c.t)
	return func() {
		for node := range c.Rooms {
			c.Stop(node)
		}
		must.Succeed(c.t, os.Rename(string(folder), c.t.TempDir()+"/lost"))
		must.Succeed(c.t, os.MkdirAll(string(folder), 0o700))
		must.Get(rig.CopyAll(ctx, folder, kept))(c.t)
		c.pass(time.Minute)
	}
}

func TestAUsedInvitationStaysUsedAtTheSecondCellThatIsRestored(t *testing.T) {
	virtual.Test(t, testAUsedInvitationStaysUsedAtTheSecondCellThatIsRestored)
}

func testAUsedInvitationStaysUsedAtTheSecondCellThatIsRestored(t *testing.T) {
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
	second()
	c.stranger().wantRefusal(403, invitation, "the invitation works again")
}

func TestARemovalHoldsAfterAnOlderBackupIsRestoredAndThenANewer(t *testing.T) {
	virtual.Test(t, testARemovalHoldsAfterAnOlderBackupIsRestoredAndThenANewer)
}

func testARemovalHoldsAfterAnOlderBackupIsRestoredAndThenANewer(t *testing.T) {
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
	newer()
	removed.wantRefusal(401, "/api/conversations", "the removed editor is signed in again")
}

func TestARemovalHoldsAfterARestoreThoughASignOutWasBeingSaved(t *testing.T) {
	virtual.Test(t, testARemovalHoldsAfterARestoreThoughASignOutWasBeingSaved)
}

func testARemovalHoldsAfterARestoreThoughASignOutWasBeingSaved(t *testing.T) {
	c := openCellsOn(t, 1, 1, newsroom.Folder(t.TempDir()))
	ada := c.program("ada", true)
	removed := c.program("bo", true)
	leaving := c.program("cy", false)
	var signOut sync.WaitGroup
	signOut.Go(func() { leaving.do("POST", "/api/logout", nil) })
	ada.want(200, "POST", "/people", url.Values{"remove": {"bo"}})
	signOut.Wait()
	c.fromLog(0)()
	leaving.wantRefusal(401, "/api/conversations", "the ended sign-in works again")
	removed.wantRefusal(401, "/api/conversations", "the removed editor is signed in again")
}

// A taking sets up what it takes away. Its act comes after the backup, and its check after the restore.
type taking struct {
	// ofEditors says that a restore which is stale leaves it to the administrator, while all accounts are suspended.
	ofEditors bool
	prepare   func(c *campus, ada *client) (act, check func())
}

func (c *campus) wantNothingBack(s *rig.Source, wrong string) {
	back := c.Open(lanternpost.Config{Secret: s.Config.Secret, Return: true})
	err := back.WaitReady(testservice.Context(c.t))
	if !errors.Is(err, lanternpost.ErrUnknown) && (err != nil || len(must.Get(back.History(c.t.Context()))(c.t)) > 0) {
		c.t.Error(wrong, err)
	}
}

func choice(choose func(*rig.Source, context.Context) error) taking {
	return taking{prepare: func(c *campus, _ *client) (act, check func()) {
		s := c.BeginIn(0)
		c.tip(s, "the ferry")
		return func() {
			must.Succeed(c.t, choose(s, testservice.Context(c.t)))
			s.Close()
		}, func() { c.wantNothingBack(s, "a codename brings back what its source had closed") }
	}}
}

func invitationBy(admin *client, name string) string {
	page := admin.want(200, "POST", "/people", url.Values{"name": {name}, "admin": {"on"}}, "/join/")
	return regexp.MustCompile(`/join/[\w.-]+`).FindString(page)
}

var takings = map[string]taking{
	"voiding":     choice((*rig.Source).Void),
	"withholding": choice((*rig.Source).WithholdHistory),
	"signing out": {prepare: func(c *campus, _ *client) (act, check func()) {
		bo := c.program("bo", false)
		return func() { bo.want(204, "POST", "/api/logout", nil) },
			func() { bo.wantRefusal(401, "/api/conversations", "the ended sign-in works again") }
	}},
	"removing an administrator": {prepare: func(c *campus, ada *client) (act, check func()) {
		cy := c.program("cy", true)
		var invitation string
		act = func() {
			invitation = invitationBy(cy, "spare")
			c.stranger().want(200, "GET", invitation, nil)
			ada.want(200, "POST", "/people", url.Values{"remove": {"cy"}})
		}
		return act, func() {
			cy.wantRefusal(401, "/api/conversations", "the removed editor is signed in again")
			c.stranger().wantRefusal(403, invitation, "the removed administrator's invitation works again")
		}
	}},
	"deleting": {true, func(c *campus, ada *client) (act, check func()) {
		s := c.BeginIn(0)
		_, api := c.tip(s, "the harbour")
		return func() { ada.want(204, "DELETE", ada.asSeen(api), nil) }, func() {
			ada.wantRefusal(404, api, "the deleted conversation can be read again")
			c.wantNothingBack(s, "a codename brings back the deleted conversation")
		}
	}},
	"deleting a document": {true, func(c *campus, ada *client) (act, check func()) {
		s := c.BeginIn(0)
		must.Get(s.Upload(c.t.Context(), "", "ledger.txt", strings.NewReader("the figures")))(c.t)
		must.Succeed(c.t, s.WaitSent(testservice.Context(c.t)))
		api := "/api/conversations/" + s.ID.String()
		document := api + "/documents/0"
		return func() { ada.want(204, "DELETE", document+strings.TrimPrefix(ada.asSeen(api), api), nil) },
			func() { ada.wantRefusal(404, document, "the deleted document can be read again") }
	}},
	"restricting": {true, func(c *campus, ada *client) (act, check func()) {
		di := c.program("di", false)
		_, api := c.tip(c.BeginIn(0), "the minister")
		ada.want(204, "PATCH", api, map[string]any{"editors": []string{"ada"}})
		act = func() {
			ada.want(204, "PATCH", ada.asSeen(api), map[string]any{"editors": []string{"ada", "di"}})
			di.want(204, "PATCH", ada.asSeen(api), map[string]any{"editors": []string{"di"}})
		}
		return act, func() {
			ada.wantRefusal(404, api, "the conversation that was handed over can be read again")
			di.want(200, "GET", api, nil, "the minister")
		}
	}},
}

func TestWhatWasTakenAwayStaysAwayAfterEachKindOfRestore(t *testing.T) {
	t.Parallel()
	for name, way := range map[string]struct {
		cells       int
		stale, lost bool
	}{
		"from the log":                    {cells: 1},
		"of all cells from the log":       {cells: 2},
		"from a backup, the archive lost": {cells: 1, stale: true, lost: true},
		"of all cells from a backup":      {cells: 2, stale: true},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			folder := newsroom.Folder(filepath.Join(t.TempDir(), "archive"))
			cfg := newsroom.Config{Archive: folder}
			whole := !way.stale
			c := startCells(t, way.cells, 1, cfg)
			ada := c.program("ada", true)
			_, untouched := c.tip(c.BeginIn(0), "the airport")
			var acts, checks []func()
			for _, taking := range takings {
				if whole || !taking.ofEditors {
					act, check := taking.prepare(c, ada)
					acts = append(acts, act)
					checks = append(checks, check)
				}
			}
			if way.lost {
				acts = append(acts, c.backUpArchive(folder))
			}
			for cell := range way.cells {
				acts = append(acts, func() { c.Stop(cell) })
			}
			restore := c.fromLog
			if way.stale {
				restore = c.backUp
			}
			acts = append(acts, restore(way.cells-1), func() { c.stranger().await("/readyz", "ok", true) }, restore(0)) // a lone cell, twice over
			for _, do := range append(acts, checks...) {
				do()
			}
			if whole {
				ada.want(200, "GET", untouched, nil, "the airport")
			} else {
				ada.wantRefusal(401, untouched, "an account is not suspended")
			}
		})
	}
}

func TestADeletionOrARestrictionIsNotConfirmedUntilTheArchiveHasIt(t *testing.T) {
	virtual.Test(t, testADeletionOrARestrictionIsNotConfirmedUntilTheArchiveHasIt)
}

func testADeletionOrARestrictionIsNotConfirmedUntilTheArchiveHasIt(t *testing.T) {
	folder := newFailingFolder(t)
	c := openCellsOn(t, 1, 1, folder)
	ada := c.program("ada", true)
	_, api := c.tip(c.Begin(), "the harbour")
	folder.Down.Store(true)
	testnet.Eventually(t, "the desk knows that it is down", c.Rooms[0].Archive().Failing)
	ada.want(202, "PATCH", api, map[string]any{"editors": []string{"ada"}}, "would undo it")
	ada.want(202, "DELETE", ada.asSeen(api), nil, "would undo it")
	ada.want(404, "GET", api, nil)
}

func TestARemovalHoldsAfterARevocationAndARestore(t *testing.T) {
	virtual.Test(t, testARemovalHoldsAfterARevocationAndARestore)
}

func testARemovalHoldsAfterARevocationAndARestore(t *testing.T) {
	c := openCellsOn(t, 1, 1, newsroom.Folder(t.TempDir()))
	ada := c.program("ada", true)
	c.program("bo", false)
	ada.want(200, "POST", "/people", url.Values{"remove": {"bo"}})
	c.Recover(0)
	d := New(c.Rooms[0], Config{Key: Key{2}})
	if !must.Get(d.roster(t.Context()))(t)["bo"].Removed {
		t.Error("the name's next holder would be taken for the first")
	}
}

func TestAHandOverIsNotConfirmedUntilTheArchiveHasIt(t *testing.T) {
	virtual.Test(t, testAHandOverIsNotConfirmedUntilTheArchiveHasIt)
}

func testAHandOverIsNotConfirmedUntilTheArchiveHasIt(t *testing.T) {
	folder := newFailingFolder(t)
	c := openCellsOn(t, 1, 1, folder)
	ada := c.program("ada", true)
	_, api := c.tip(c.Begin(), "the harbour")
	c.program("bo", false).want(204, "PATCH", api, map[string]any{"editors": []string{"bo"}})
	ada.want(200, "POST", "/people", url.Values{"remove": {"bo"}})
	ada.await("/", "No editor can see 1 restricted conversation", true)
	folder.Down.Store(true)
	ada.want(202, "POST", "/people", url.Values{"stranded": {"bo"}, "heir": {"ada"}}, "Handed over: 1 of 1", "would undo it")
	ada.want(200, "GET", api, nil)
	ada.await("/", "No editor can see 1 restricted conversation", false)
	ada.want(202, "POST", "/people", url.Values{"stranded": {"bo"}, "heir": {"ada"}}, "Handed over: 0 of 0", "would undo it")
}

func TestARepeatedDeletionOfManyIsNotConfirmedUntilTheArchiveHasIt(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		folder := newFailingFolder(t)
		c := openCellsOn(t, 1, 1, folder)
		ada := c.program("ada", true)
		form := url.Values{"do": {"delete"}}
		for range 2 {
			id := c.Begin().ID
			form.Add("id", ada.ticked("/c/"+id.String(), id, "delete").Get("id"))
		}
		form = confirming(ada.want(200, "POST", "/bulk", form))
		folder.Down.Store(true)
		ada.want(202, "POST", "/bulk", form, "Deleted: 2 of 2", "would undo it")
		ada.want(202, "POST", "/bulk", form, "Deleted: 0 of 2", "would undo it")
	})
}

func TestAPurgeIsNotConfirmedUntilTheArchiveHasIt(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		folder := newFailingFolder(t)
		c := openCellsOn(t, 1, 1, folder)
		ada := c.program("ada", true)
		ada.await("/?view=silent", c.Begin().ID.String(), true)
		purge := Purge{Window: Window{Since: time.Now().Add(-time.Minute), Until: time.Now().Add(time.Minute)}}
		folder.Down.Store(true)
		ada.want(202, "POST", "/api/purge", purge, "deleted: 1", "would undo it")
		ada.want(202, "POST", "/api/purge", purge, "deleted: 0", "would undo it")
		folder.Down.Store(false)
		testnet.Eventually(t, "the log has caught up", func() bool { return c.Rooms[0].Archived(t.Context()) == nil })
		ada.want(200, "POST", "/api/purge", purge)
	})
}

// The log ends well before the cell does, so the restore is stale.
func TestARemovalThatTheLogNeverHadHoldsAfterARestore(t *testing.T) {
	virtual.Test(t, testARemovalThatTheLogNeverHadHoldsAfterARestore)
}

func testARemovalThatTheLogNeverHadHoldsAfterARestore(t *testing.T) {
	folder := newFailingFolder(t)
	c := openCellsOn(t, 1, 1, folder)
	ada := c.program("ada", true)
	bo := c.program("bo", false)
	folder.Down.Store(true)
	ada.want(202, "POST", "/people", url.Values{"remove": {"bo"}})
	c.Stop(0)
	folder.Down.Store(false)
	c.reopening(0, func() { c.RecoverStale(0) })()
	bo.wantRefusal(401, "/api/conversations", "the removed editor is signed in again")
}
