package convert

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/archive"
)

func TestTheLogOfAnAbandonedUpgradeStopsTheNextAndNoFolderIsMade(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		ctx := t.Context()
		dir := t.TempDir()
		s := testservice.Start(t, testnet.Options{}, intake.Config{ArchiveDirs: []string{dir + "/first"}})
		cfg := s.Configs[0]
		cfg.ArchiveDirs = nil
		must.Succeed(t, errors.Join(
			s.Nodes[0].Archived(ctx),
			os.WriteFile(dir+"/intake.toml", must.Get(toml.Marshal(cfg))(t), 0o600),
			os.WriteFile(dir+"/desk.toml", fmt.Append(nil, "intake = 'intake.toml'\ndocuments = 'first'\nmirror = [{documents = 'second'}]"), 0o600),
		))
		n := must.Get(nodeArgs{File: filepath.Join(dir, "desk.toml")}.load())(t)
		must.Succeed(t, errors.Join(n.checkNoLog(ctx, 6), n.findMemos())) // the cell runs, so this node is only late
		s.Stop(0)
		expectRefusal(t, n.checkNoLog(ctx, 6), "move log/0/")
		must.Succeed(t, errors.Join(os.RemoveAll(dir+"/first/log"), n.checkNoLog(ctx, 6)))
		if _, err := os.Stat(dir + "/second"); err == nil {
			t.Error("it has made a folder, which the desk's user may not own")
		}
	})
}

// A silentFolder takes requests, and never answers.
type silentFolder struct{ archive.Folder }

func (silentFolder) Get(ctx context.Context, _ string, _ int) ([]byte, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func (f silentFolder) Logs() []intake.Archive { return []intake.Archive{silentLog{f.Folder.Logs()[0]}} }

type silentLog struct{ intake.Archive }

func (silentLog) List(ctx context.Context, _, _ string) ([]string, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestASilentArchiveIsSoonPassedOver(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		n := &node{intake: testservice.New(t, testnet.Options{}, intake.Config{}).Configs[0]}
		began := time.Now()
		err := n.checkNoLogOf(t.Context(), silentFolder{archive.Folder(t.TempDir())})
		if took := time.Since(began); err != nil || took != answersWithin {
			t.Errorf("it gives %v after %v", err, took)
		}
	})
}
