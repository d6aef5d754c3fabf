package replica

// An operator may put a disk back, or restore one, under a node that waits. What that node has told the
// others is then untrue, and they would name the wrong disk to salvage. So it falls silent, and starts again.
// Nor does a node touch a disk that it finds being copied when it starts.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"golang.org/x/time/rate"

	"example.org/wick/internal/base/when"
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

// isBeingCopied reports whether another program has changed the disk since the glance, or is known to have a file open to do so.
func (g glance) isBeingCopied(dir string) bool {
	member := datadir.ToMemberDir(dir)
	if leasesTell(member) {
		for name, file := range g {
			if file.Mode().IsRegular() && isBeingWritten(filepath.Join(member, name)) {
				return true
			}
		}
	}
	return glanceAt(dir).differs(g)
}

// isWhole reports whether a disk shows no sign of a copy that has paused. No file is open for writing, and each is from before the node
// last read its folder, or from before the member's folder was renamed or given its times, as the last step of a copy does.
// No such step is asked of a folder that had data then, in which a file has been mended.
func (g glance) isWhole(dir string, seen glance, read time.Time) bool {
	mended := len(seen) > 1 && os.SameFile(seen["."], g["."])
	member := datadir.ToMemberDir(dir)
	if folder := g["."]; folder != nil && !changedAt(member).Equal(folder.ModTime()) {
		read = when.Latest(read, changedAt(member))
	}
	for name, file := range g {
		path := filepath.Join(member, name)
		if !mended && changedAt(path).After(read) || file.Mode().IsRegular() && isBeingWritten(path) {
			return false
		}
	}
	return g != nil
}

func awaitWholeDisk(ctx context.Context, cfg Config, seen glance, read time.Time) error {
	dir := cfg.Dir
	complaints := rate.Sometimes{Interval: complainEvery}
	for {
		before := glanceAt(dir)
		select {
		case <-time.After(stillFor):
		case <-ctx.Done():
			return fmt.Errorf("%w while waiting for %s to stop changing", ctx.Err(), dir)
		}
		if before.isWhole(dir, seen, read) && !glanceAt(dir).differs(before) {
			return nil
		}
		complaints.Do(func() {
			cfg.Log.Warn("not serving yet", "waiting_for", "the copy into its folder to end: if it has, end any program that has a file there open for writing, and restart this node")
		})
	}
}
