package archive_test

import (
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/slowdisk"
	"example.org/wick/lanternpost/archive"
)

// The spool forgets the name once the deletion returns, so parts that come back stay for good.
func TestADeletionFromAFolderOutlastsAPowerCut(t *testing.T) {
	t.Parallel()
	if slowdisk.Apart(t) {
		return
	}
	folder := archive.Folder(t.TempDir())
	must.Succeed(t, folder.Put(t.Context(), "minutes", 1, []byte("a part")))
	synced := must.Get(disk.Synced(func() { must.Succeed(t, folder.Delete(t.Context(), "minutes")) }))(t)
	if !slowdisk.Among(synced, string(folder)+"/mi") {
		t.Error("the deletion is not synced")
	}
}

var disk slowdisk.Disk
