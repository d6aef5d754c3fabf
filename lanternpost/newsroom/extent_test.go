package newsroom_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// deletionsMemo makes a deletion, and returns the folder of the memo that it leaves.
func deletionsMemo(t *testing.T, folder newsroom.Folder, deletion func() error) (memo string) {
	list := func() []string {
		return must.Get(filepath.Glob(string(folder) + "/*/[A-Z2-7]*-memo/[0-9]*"))(t)
	}
	before := list()
	must.Succeed(t, deletion())
	testnet.Eventually(t, "the deletion has its memo", func() bool {
		for _, part := range list() {
			if !slices.Contains(before, part) {
				memo = filepath.Dir(part)
			}
		}
		return memo != ""
	})
	return memo
}

func awaitHeeding(t *testing.T, r *rig.Rig) {
	testnet.Eventually(t, "the memos are heeded", func() bool {
		e, _ := r.Rooms[0].Node().Get(t.Context(), "conversation-era")
		return string(e.Value) == fmt.Sprintf("%x", r.Rooms[0].Node().Era())
	})
}

// backUpAgain follows [tipAndBackUp].
func backUpAgain(t *testing.T, r *rig.Rig) (restore func()) {
	awaitHeeding(t, r)
	_, restore = tipAndBackUp(t, r, 0)
	return restore
}

// heededHistory returns a conversation's texts and its documents' names, once every memo is heeded.
func heededHistory(t *testing.T, r *rig.Rig, id lanternpost.ID) (texts string) {
	t.Helper()
	awaitHeeding(t, r)
	for _, e := range must.Get(r.Rooms[0].History(t.Context(), id))(t) {
		texts += string(e.Text) + "\n"
		if e.Document != nil {
			texts += e.Document.Name
		}
	}
	return texts
}

func TestADeletionIsNotMadeAgainOverATipThatCameAfterTheRestore(t *testing.T) {
	virtual.Test(t, testADeletionIsNotMadeAgainOverATipThatCameAfterTheRestore)
}

func testADeletionIsNotMadeAgainOverATipThatCameAfterTheRestore(t *testing.T) {
	ctx := testservice.Context(t)
	folder := &unlistedFolder{Folder: newsroom.Folder(t.TempDir())}
	folder.listed.Store(true)
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: folder})
	sources, _ := tipAndBackUp(t, r, 2)
	for _, s := range sources {
		s.Close()
	}
	restore := backUpAgain(t, r)
	for _, s := range sources {
		deletionsMemo(t, folder.Folder, func() error { return r.Rooms[0].Delete(ctx, s.ID) })
	}
	folder.listed.Store(false)
	restore()
	s := sources[0]
	s.Resume()
	s.Say("a new tip")
	must.Succeed(t, s.WaitSent(ctx))
	folder.listed.Store(true)
	if got := heededHistory(t, r, s.ID); !strings.Contains(got, "a new tip") || strings.Count(got, "An editor deleted") != 1 {
		t.Errorf("editors have %q", got)
	}
	if _, err := r.Rooms[0].Look(ctx, sources[1].ID); !errors.Is(err, newsroom.ErrNotFound) {
		t.Errorf("the conversation that nobody added to gives %v", err)
	}
}

func TestADeletionThatWasUndoneIsNotMadeAgainOnALaterBackup(t *testing.T) {
	virtual.Test(t, testADeletionThatWasUndoneIsNotMadeAgainOnALaterBackup)
}

func testADeletionThatWasUndoneIsNotMadeAgainOnALaterBackup(t *testing.T) {
	ctx := testservice.Context(t)
	folder := newsroom.Folder(t.TempDir())
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: folder})
	sources, _ := tipAndBackUp(t, r, 1)
	s := sources[0]
	must.Get(s.Upload(ctx, "", "ledger.txt", strings.NewReader("figures")))(t)
	testnet.Eventually(t, "the document is whole", func() bool {
		history := must.Get(r.Rooms[0].History(ctx, s.ID))(t)
		return len(history) == 2 && history[1].Document.Verdict == lanternpost.Verified
	})
	s.Close()
	restore := backUpAgain(t, r)
	aside := map[string]string{}
	aside[deletionsMemo(t, folder, func() error { return r.Rooms[0].DeleteDocument(ctx, s.ID, 1) })] = t.TempDir() + "/memo"
	aside[deletionsMemo(t, folder, func() error { return r.Rooms[0].Delete(ctx, s.ID) })] = t.TempDir() + "/memo"
	r.Stop(0)
	for memo, away := range aside {
		must.Succeed(t, os.Rename(memo, away))
	}
	restore()
	restore = backUpAgain(t, r)
	for memo, away := range aside {
		must.Succeed(t, os.Rename(away, memo))
	}
	restore()
	if got := heededHistory(t, r, s.ID); got != "tip\n\nledger.txt" {
		t.Errorf("editors have %q", got)
	}
}

func TestADeletionIsNotMadeAgainOverATipThatOnlyAnotherBackupHas(t *testing.T) {
	virtual.Test(t, testADeletionIsNotMadeAgainOverATipThatOnlyAnotherBackupHas)
}

func testADeletionIsNotMadeAgainOverATipThatOnlyAnotherBackupHas(t *testing.T) {
	ctx := testservice.Context(t)
	folder := newsroom.Folder(t.TempDir())
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: folder})
	sources, _ := tipAndBackUp(t, r, 1)
	restoreFirst := backUpAgain(t, r)
	s := sources[0]
	s.Close()
	say := func(text string) {
		back := must.Get(comeBack(t, r, s))(t)
		back.Say(text)
		must.Succeed(t, back.WaitSent(ctx))
		back.Close()
	}
	say("never seen")
	restoreSecond := backUpAgain(t, r)
	restoreFirst()
	must.Succeed(t, archive.TakeOverAtStart(r.Dir(0)))
	go r.Rooms[0].ProbeArchive(ctx)
	say("as many messages")
	deletionsMemo(t, folder, func() error { return r.Rooms[0].Delete(ctx, s.ID) })
	restoreSecond()
	if got := heededHistory(t, r, s.ID); !strings.Contains(got, "never seen") {
		t.Errorf("editors have %q", got)
	}
}

// An owner of the last release leaves an empty memo.
func TestADeletionOfUnknownExtentHidesAndDoesNotDestroy(t *testing.T) {
	virtual.Test(t, testADeletionOfUnknownExtentHidesAndDoesNotDestroy)
}

func testADeletionOfUnknownExtentHidesAndDoesNotDestroy(t *testing.T) {
	ctx := testservice.Context(t)
	folder := newsroom.Folder(t.TempDir())
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: folder})
	sources, _ := tipAndBackUp(t, r, 1)
	restore := backUpAgain(t, r)
	id := sources[0].ID
	memo := filepath.Base(deletionsMemo(t, folder, func() error { return r.Rooms[0].Delete(ctx, id) }))
	r.Stop(0)
	must.Succeed(t, errors.Join(folder.Delete(ctx, memo), folder.Put(ctx, memo, 0, nil)))
	restore()
	heededHistory(t, r, id)
	if got := must.Get(r.Rooms[0].Look(ctx, id))(t).Editors; !slices.Equal(got, []string{conversation.Salvaged}) {
		t.Errorf("it is kept to %q", got)
	}
}
