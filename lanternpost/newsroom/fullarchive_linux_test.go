package newsroom_test

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"example.org/wick/internal/base/diskroom"
	"example.org/wick/internal/rigs/apart"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// A part is removed only once the log has its deletion. So if documents left the log no room, nothing could make any.
func TestDeletingAStrangersDocumentsFreesTheArchiveThatTheyFilled(t *testing.T) {
	const ownMounts apart.Reason = "WICK_OWN_MOUNTS"
	if ownMounts.Inside(t) {
		virtual.Test(t, testDeletingAStrangersDocumentsFreesTheArchiveThatTheyFilled)
		return
	}
	if exec.Command("unshare", "--mount", "true").Run() != nil {
		t.Skip("it needs root")
	}
	t.Parallel()
	again := ownMounts.Command(t)
	again.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	apart.Run(t, again)
}

func testDeletingAStrangersDocumentsFreesTheArchiveThatTheyFilled(t *testing.T) {
	const size = 200 << 20
	disk := t.TempDir()
	must.Succeed(t, syscall.Mount("none", disk, "tmpfs", 0, fmt.Sprint("size=", size)))
	t.Cleanup(func() { syscall.Unmount(disk, syscall.MNT_DETACH) })
	must.Succeed(t, os.Mkdir(disk+"/archive", 0o700))
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: newsroom.Folder(disk + "/archive")})
	room := r.Rooms[0]
	stranger := r.Begin()
	source := r.Begin()
	upload(t, stranger, 10_000)
	must.Succeed(t, stranger.WaitSent(t.Context()))
	upload(t, source, 10_000)
	must.Succeed(t, source.WaitSent(t.Context()))
	parts := files(disk + "/archive")
	others := disk + "/others' documents"
	must.Succeed(t, os.WriteFile(others, make([]byte, diskroom.Of(disk).Free-size/10), 0o600))

	content := upload(t, source, 10_000)
	time.Sleep(90 * time.Second)
	if document(t, room, source.ID, 1).Document.Verdict != lanternpost.Unfinished {
		t.Fatal("a document has taken the log's room")
	}
	if !room.Archive().Failing() {
		t.Error("a full archive is called sound")
	}

	must.Succeed(t, room.Delete(t.Context(), stranger.ID))
	must.Succeed(t, room.Archived(t.Context()))
	testnet.Eventually(t, "the stranger's parts are removed", func() bool { return len(files(disk+"/archive")) < len(parts) })
	parts = files(disk + "/archive")
	must.Succeed(t, room.DeleteDocument(t.Context(), source.ID, 0))
	testnet.Eventually(t, "those beside the document that waits are removed", func() bool { return len(files(disk+"/archive")) < len(parts) })
	must.Succeed(t, os.Remove(others))
	must.Succeed(t, source.WaitSent(t.Context()))
	download(t, room, source.ID, 1, content)
	testnet.Eventually(t, "the archive is sound", func() bool { return !room.Archive().Failing() })
}
