package store

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"example.org/wick/internal/must"
)

func TestRootRestoresForTheFoldersOwner(t *testing.T) {
	t.Parallel()
	const service = 12345
	home := t.TempDir()
	if os.Chown(home, service, service) != nil {
		t.Skip("needs root")
	}
	cfg := lone(t)
	var backup bytes.Buffer
	must.Succeed(t, Salvage(patient(t), cfg, &backup, nil))
	cfg.Dir = filepath.Join(home, "wick", "spool")
	must.Succeed(t, Restore(patient(t), cfg, &backup))
	must.Succeed(t, filepath.Walk(home, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Sys().(*syscall.Stat_t).Uid != service {
			t.Errorf("%s is not the service's", path)
		}
		return err
	}))
}

func TestACopiedDiskIsNoticed(t *testing.T) {
	dir := t.TempDir()
	must.Succeed(t, os.Mkdir(datadir.ToMemberDir(dir), 0o700))
	then := time.Now().Add(-time.Hour)
	must.Succeed(t, os.WriteFile(stampPath(dir), []byte(then.Format(time.RFC3339)), 0o600))
	must.Succeed(t, os.Chtimes(stampPath(dir), then, then)) // as cp -a does
	if idle, copied := readStamp(dir); idle < time.Hour || !copied {
		t.Errorf("idle for %v, copied: %v", idle, copied)
	}
}
