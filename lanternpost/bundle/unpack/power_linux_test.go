package unpack

import (
	"os"
	"path/filepath"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/slowdisk"
)

func TestAFolderThatIsCalledWholeOutlastsAPowerCut(t *testing.T) {
	t.Parallel()
	if slowdisk.Apart(t) {
		return
	}
	file := filepath.Join(t.TempDir(), "2-files.bundle.tar")
	must.Succeed(t, os.WriteFile(file, pack(t, "a", "in/b"), 0o600))
	parent := t.TempDir()
	synced := must.Get(watched.Synced(func() { must.Get(Open(t.Context(), file, parent+"/opened", Options{Room: room}))(t) }))(t)
	must.Succeed(t, filepath.WalkDir(parent, func(path string, _ os.DirEntry, err error) error {
		if !slowdisk.Among(synced, path) {
			t.Errorf("%q is not synced", path[len(parent):])
		}
		return err
	}))
}

var watched slowdisk.Disk
