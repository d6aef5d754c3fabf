package replica

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
)

// A node writes nothing to a disk that it takes for damaged, and reads it again if it changes.
func TestACopyThatLacksAFileOfTheLogOrTheDatabaseIsNotTakenForSound(t *testing.T) {
	virtual.Test(t, testACopyThatLacksAFileOfTheLogOrTheDatabaseIsNotTakenForSound)
}

func testACopyThatLacksAFileOfTheLogOrTheDatabaseIsNotTakenForSound(t *testing.T) {
	for _, size := range []int{1, 3} {
		configs := create(t, size)
		nodes := start(t, configs...)
		cfg := configs[0]
		for i := 0; len(named(datadir.ToWALDir(cfg.Dir), "*.wal")) < 2; i++ {
			must.Succeed(t, nodes[0].Swap(patient(t), Change{Key: fmt.Sprint(i), Value: make([]byte, 1<<20)}, 0))
		}
		saveTip(t, nodes[0])
		halt(nodes...)

		aside := filepath.Join(t.TempDir(), "file")
		for _, path := range append(named(datadir.ToWALDir(cfg.Dir), "*.wal"), datadir.ToBackendFileName(cfg.Dir)) {
			must.Succeed(t, os.Rename(path, aside))
			if must.Get(readDisk(cfg))(t).Damage == "" {
				t.Errorf("one of %d disks is sound without %s", size, filepath.Base(path))
			}
			must.Succeed(t, os.Rename(aside, path))
		}
		expectTip(t, start(t, configs...)...)
	}
}
