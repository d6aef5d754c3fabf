package replica

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
)

func TestWhatRootConvertsOrSetsAsideIsTheNodes(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	virtual.Test(t, testWhatRootConvertsOrSetsAsideIsTheNodes)
}

func testWhatRootConvertsOrSetsAsideIsTheNodes(t *testing.T) {
	const node = 1234
	cfg := lone(t)
	haltAtLevel(t, earlierLevel, start(t, cfg)...)
	each := func(do func(path string)) {
		must.Succeed(t, filepath.WalkDir(cfg.Dir, func(path string, _ fs.DirEntry, err error) error {
			do(path)
			return err
		}))
	}
	each(func(path string) { must.Succeed(t, os.Chown(path, node, node)) })
	convertDisks(t, cfg)
	each(func(path string) {
		if owner := must.Get(os.Stat(path))(t).Sys().(*syscall.Stat_t).Uid; owner != node {
			t.Errorf("%s belongs to %d", path, owner)
		}
	})
}
