//go:build unix

package store

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
)

// lockLog takes the lock that etcd takes as it starts, and without which it ends the process.
func lockLog(t *testing.T, cfg Config) *fileutil.LockedFile {
	t.Helper()
	logs, err := filepath.Glob(filepath.Join(datadir.ToWALDir(cfg.Dir), "*.wal"))
	must(t, err)
	f, err := fileutil.TryLockFile(logs[0], os.O_RDWR, 0)
	must(t, err)
	return f
}

func TestNoChildKeepsTheLogLocked(t *testing.T) {
	var forks sync.WaitGroup
	t.Cleanup(forks.Wait)
	for range 4 {
		forks.Go(func() {
			for t.Context().Err() == nil {
				exec.Command("true").Run()
			}
		})
	}
	for range 20 {
		cfg := lone(t)
		lockLog(t, cfg).Close()
		_, err := readDisk(cfg)
		must(t, err)
		lockLog(t, cfg).Close()
	}
}

// A child that was forked just before the node was closed still has its lock.
func TestALockedLogIsWaitedFor(t *testing.T) {
	t.Parallel()
	cfg := lone(t)
	child := lockLog(t, cfg)
	if _, err := Open(patient(t), cfg); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("opening a log that stays locked: %v", err)
	}
	time.AfterFunc(retryEvery, func() { child.Close() })
	start(t, cfg)
}

// A power cut does this to a copy that was never synced.
func TestEmptyFilesAreCalledDamaged(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{keyCheckFile, "wal/*.wal"} {
		cfg := lone(t)
		files, err := filepath.Glob(filepath.Join(datadir.ToMemberDir(cfg.Dir), pattern))
		must(t, err)
		must(t, os.Truncate(files[0], 0))
		if _, err := Open(patient(t), cfg); err == nil || !strings.Contains(err.Error(), "is damaged") {
			t.Errorf("with %s empty: %v", pattern, err)
		}
	}
}
