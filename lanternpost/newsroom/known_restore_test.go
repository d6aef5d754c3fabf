//go:build slowbugs

package newsroom_test

import (
	"os"
	"slices"
	"testing"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func TestATipThatWasSavedAfterTheBackupOutlastsARestore(t *testing.T) {
	virtual.Test(t, testATipThatWasSavedAfterTheBackupOutlastsARestore)
}

func testATipThatWasSavedAfterTheBackupOutlastsARestore(t *testing.T) {
	if known.Bug(t, "K10", "the later tip is gone") {
		return
	}
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: newsroom.Folder(t.TempDir())})
	sources, restore := tipAndBackUp(t, r, 1)
	s := sources[0]
	s.Say("the proof")
	must.Succeed(t, s.WaitSent(testservice.Context(t)))
	s.Close()
	restore()
	awaitHeeding(t, r)
	history := must.Get(r.Rooms[0].History(t.Context(), s.ID))(t)
	if !slices.ContainsFunc(history, func(e lanternpost.Entry) bool { return string(e.Text) == "the proof" }) {
		t.Error("the later tip is gone")
	}
}

func TestAVoidingHoldsAfterARestoreToAnArchiveThatWasPutBack(t *testing.T) {
	virtual.Test(t, testAVoidingHoldsAfterARestoreToAnArchiveThatWasPutBack)
}

func testAVoidingHoldsAfterARestoreToAnArchiveThatWasPutBack(t *testing.T) {
	if known.Bug(t, "1456", `the codename brings back "tip"`) {
		return
	}
	folder := newsroom.Folder(t.TempDir())
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: folder})
	sources, restore := tipAndBackUp(t, r, 1)
	s := sources[0]
	r.Stop(0)
	earlier := t.TempDir()
	must.Succeed(t, os.CopyFS(earlier, os.DirFS(string(folder))))
	r.Restart(0)
	watch(t, r.Rooms[0])
	must.Succeed(t, s.Void(testservice.Context(t)))
	awaitMemos(t, folder, 1)
	s.Close()
	r.SetArchive(0, newsroom.Folder(earlier))
	restore()
	wantNothingBack(t, r, s)
}
