//go:build unix

package source

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"example.org/wick/internal/rigs/must"
)

func TestAFolderThatCannotBeLockedIsNotClaimed(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "folder")
	must.Succeed(t, os.Symlink(dir, dir))
	if _, err := New(dir, nil).claim(t.Context(), false); !errors.Is(err, syscall.ELOOP) {
		t.Errorf("the claim gives %v", err)
	}
}
