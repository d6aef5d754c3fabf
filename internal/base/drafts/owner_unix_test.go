//go:build unix

package drafts

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"example.org/wick/internal/rigs/must"
)

func TestWhatRootWritesBelongsToTheArchivesOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give a file away")
	}
	const node = 4321
	top := t.TempDir()
	must.Succeed(t, os.Chown(top, node, node))
	claim := filepath.Join(top, "log", "0", "claim")
	must.Succeed(t, Write(top, claim, nil))
	for path := claim; path != top; path = filepath.Dir(path) {
		if owner := must.Get(os.Stat(path))(t).Sys().(*syscall.Stat_t).Uid; owner != node {
			t.Errorf("%s is of user %d", path, owner)
		}
	}
}
