package replica

// An operator may put a disk back, or restore one, under a node that waits. What that node has told the
// others is then untrue, and they would name the wrong disk to salvage. So it falls silent, and starts again.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"
)

// stillFor is how long a disk that has changed must be left alone. One that is still being copied must not be read.
const stillFor = 5 * time.Second

var errDiskChanged = errors.New("this node's folder has changed while it waited")

// A glance is what the system says of each of a member's files. It is nil if the system would not say.
type glance map[string]fs.FileInfo

func glanceAt(dir string) glance {
	files := glance{}
	err := fs.WalkDir(os.DirFS(datadir.ToMemberDir(dir)), ".", func(path string, file fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = file.Info()
		}
		if err == nil {
			files[path] = info
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
	if err != nil {
		return nil
	}
	return files
}

// differs is true only for a change that is certain. A disk that gives errors is left to readAgain.
func (g glance) differs(other glance) bool {
	same := func(a, b fs.FileInfo) bool {
		return os.SameFile(a, b) && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime())
	}
	return g != nil && other != nil && !maps.EqualFunc(g, other, same)
}

func awaitStillDisk(ctx context.Context, dir string) error {
	for {
		before := glanceAt(dir)
		select {
		case <-time.After(stillFor):
		case <-ctx.Done():
			return fmt.Errorf("%w while waiting for %s to stop changing", ctx.Err(), dir)
		}
		if !glanceAt(dir).differs(before) {
			return nil
		}
	}
}
