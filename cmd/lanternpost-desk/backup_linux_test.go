package main

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"example.org/wick/internal/rigs/child"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/limits"
	"example.org/wick/lanternpost/newsroom"
)

// A bucket soon outgrows the one disk that a desk needs.
func TestABackupLeavesTheSpoolRoomOnItsDisk(t *testing.T) {
	const variable = "WICK_TEST_APART"
	if exec.Command("unshare", "--mount", "--net", "--pid", "--fork", "ip", "link").Run() != nil {
		t.Skip("it needs root, namespaces and iproute2")
	}
	if os.Getenv(variable) == "" {
		if said, err := child.RunApart(t.Context(), []string{variable + "=1"}, child.Self(), "-test.run=^"+t.Name()+"$", "-test.timeout=3m"); err != nil {
			t.Errorf("%v:\n%s", err, said)
		}
		return
	}
	must.Succeed(t, exec.Command("ip", "link", "set", "lo", "up").Run())
	bucket := newsroom.Folder(t.TempDir())
	layFolders(t, bucket)
	must.Succeed(t, bucket.Put(t.Context(), "document", 0, make([]byte, 1<<20)))
	for i := range 100 {
		must.Succeed(t, os.Link(string(bucket)+"/do/document/0", fmt.Sprint(bucket, "/do/document/", 1+i)))
	}
	disk := t.TempDir()
	must.Succeed(t, syscall.Mount("none", disk, "tmpfs", 0, "size=320m"))
	defer syscall.Unmount(disk, syscall.MNT_DETACH)
	must.Succeed(t, os.CopyFS(disk, os.DirFS(".")))
	t.Chdir(disk)

	err := backUp(t, left.empty, "")
	var fs syscall.Statfs_t
	must.Succeed(t, syscall.Statfs("spool", &fs))
	if free := int64(fs.Bavail) * int64(fs.Bsize); free < limits.DiskReserve {
		t.Errorf("the backup has left the spool's disk %d MiB, so the desk takes nothing more. It said: %v", free>>20, err)
	}
}
