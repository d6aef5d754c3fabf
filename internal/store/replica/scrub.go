package replica

// Deleting a key leaves its bytes on the disk, under a key that the node holds. They are in etcd's
// log until that file is dropped, in the database until its page is reused, and in the file system
// after either. So each node, by itself and without stopping, keeps
//
//   - ending the log's file, so that etcd can let go of it even when little is written;
//   - overwriting the files that etcd has let go of (this file);
//   - overwriting the database's free pages (freepages.go), which compaction (upkeep.go) has freed.
//
// None of it touches a byte that etcd would read again, and a crash at any point only delays it.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"time"
	_ "unsafe" // for go:linkname

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"

	"example.org/wick/internal/durable"
)

const (
	// scrubEvery is how often the log's file is ended, and the pause between two sweeps of the database.
	scrubEvery = 2 * time.Minute
	// dropEvery is how often the files that etcd has let go of are looked for.
	dropEvery = 5 * time.Second
	// keptLogFiles are never dropped, whether or not etcd holds them.
	keptLogFiles = 2
	// A file is overwritten in pieces, each synced and followed by a pause, so that no commit waits behind much of it.
	overwritePiece = 1 << 20
	overwritePause = 10 * time.Millisecond
	// maxBacklog is the most bytes that wait to be overwritten. On a disk too busy for that, the
	// oldest files are only removed, or they would fill it. Their number says nothing: on a quiet
	// node, etcd lets go of many small ones at once.
	maxBacklog = 1 << 30

	droppedSuffix = ".dropped"
	// eraseSuffix, added to the name of a set-aside folder, is the operator's word that it may be overwritten.
	eraseSuffix = ".erase"
)

var zeros = make([]byte, overwritePiece)

// keepScrubbingFiles runs until the store stops. It begins with the files that a crash has left.
func (s *Replica) keepScrubbingFiles(abandoned []string) {
	for _, path := range abandoned {
		s.noteScrub(s.erase(path))
	}
	ended := time.Now()
	var endedAt uint64
	for s.sleep(s.ctx, min(dropEvery, s.cfg.scrubEvery)) == nil {
		var err error
		applied := s.etcd.AppliedIndex()
		if time.Since(ended) >= s.cfg.scrubEvery && applied != endedAt {
			ended = time.Now()
			endedAt = applied
			err = s.endLogFile()
		}
		s.noteScrub(errors.Join(err, s.dropLogFiles(), s.eraseLeftovers()))
	}
}

// noteScrub logs a failure, though not each time: the next turn tries again.
func (s *Replica) noteScrub(err error) {
	if err != nil && s.ctx.Err() == nil {
		s.scrubComplaints.Do(func() { s.cfg.Log.Warn("could not overwrite deleted data, and will try again", "err", err) })
	}
}

// scrubLag returns about how long ago the oldest deleted data that the disk may still hold was deleted.
func (s *Replica) scrubLag() time.Duration {
	lag := time.Since(*s.swept.Load())
	files, _ := filepath.Glob(filepath.Join(datadir.ToWALDir(s.cfg.Dir), "*.wal*"))
	for _, name := range files {
		if info, err := os.Stat(name); err == nil {
			lag = max(lag, time.Since(info.ModTime()))
		}
	}
	return lag
}

// cutLog is what etcd does when the log's file has reached 64 MB, which on a quiet node takes a day.
//
//go:linkname cutLog go.etcd.io/etcd/server/v3/storage/wal.(*WAL).cut
func cutLog(*wal.WAL) error

// endLogFile has etcd go on in a new file.
func (s *Replica) endLogFile() error {
	lock := field(s.etcd, "r", "storage", "mux")
	log := field(s.etcd, "r", "storage", "w")
	if !lock.IsValid() || lock.Type() != reflect.TypeFor[sync.RWMutex]() || !log.IsValid() || log.Type() != reflect.TypeFor[*wal.WAL]() {
		return errOtherEtcd
	}
	if diskFree(s.cfg.Dir) < DiskReserve/2 {
		return errors.New("the disk has no room for another file of the log")
	}
	// Every use of the log holds this lock.
	logMu := (*sync.RWMutex)(lock.Addr().UnsafePointer())
	logMu.Lock()
	defer logMu.Unlock()
	nextFile := log.Elem().FieldByName("fp")
	if nextFile.Kind() != reflect.Pointer || nextFile.IsNil() {
		return ErrStopped // etcd has closed its log
	}
	if err := cutLog((*wal.WAL)(log.UnsafePointer())); err != nil {
		// As etcd does. After half a cut, commits could go to a file that no restart would read.
		s.etcd.Logger().Fatal("failed to end the log's file", zap.Error(err))
	}
	return nil
}

// dropLogFiles takes out of the log the files that etcd no longer needs, which are those that it has unlocked.
func (s *Replica) dropLogFiles() error {
	dir := datadir.ToWALDir(s.cfg.Dir)
	oldestFirst, err := fileutil.ReadDir(dir, fileutil.WithExt(".wal"))
	if err != nil {
		return err
	}
	for _, name := range oldestFirst[:max(len(oldestFirst)-keptLogFiles, 0)] {
		path := filepath.Join(dir, name)
		unused, err := fileutil.TryLockFile(path, os.O_WRONLY, fileutil.PrivateFileMode)
		if errors.Is(err, fileutil.ErrLocked) {
			return nil
		}
		if err != nil {
			return err
		}
		// The new name must be durable before any byte changes, or a crash would leave a damaged log.
		err = errors.Join(os.Rename(path, path+droppedSuffix), unused.Close(), durable.SyncDir(dir))
		if err != nil {
			return err
		}
	}
	return nil
}

// eraseLeftovers overwrites and removes the files that hold old data and serve no purpose.
func (s *Replica) eraseLeftovers() (err error) {
	logs := datadir.ToWALDir(s.cfg.Dir)
	dropped := named(logs, "*"+droppedSuffix)
	if len(dropped) > 0 {
		if err := durable.SyncDir(logs); err != nil { // an earlier run may have died before it did so
			return err
		}
	}
	for _, path := range dropped {
		if backlog(logs) > s.cfg.maxBacklog || s.diskFree.Load() < 2*DiskReserve {
			s.notOverwritten.Add(1)
			err = errors.Join(err, os.Remove(path))
			continue
		}
		// In a rush this takes a minute, and the files that etcd lets go of meanwhile are part of the backlog.
		err = errors.Join(err, s.erase(path), s.dropLogFiles())
	}
	for _, path := range named(s.cfg.Dir, asidePrefix+"*"+eraseSuffix) {
		err = errors.Join(err, s.erase(path))
	}
	return err
}

// backlog returns the size of the log's files that wait to be overwritten.
func backlog(logs string) (size int64) {
	for _, path := range named(logs, "*"+droppedSuffix) {
		info, err := os.Stat(path)
		if err == nil {
			size += info.Size()
		}
	}
	return size
}

// temporaries returns the files that a crash has left behind. etcd must not be running.
func (s *Replica) temporaries() []string {
	return slices.Concat(
		named(datadir.ToWALDir(s.cfg.Dir), "*.broken"), // a copy of a log whose torn end was cut off
		named(datadir.ToSnapDir(s.cfg.Dir), "tmp*"),    // part of a leader's database
		named(s.cfg.Dir, receivedPrefix+"*"),
		named(s.cfg.Dir, scratchName),
	)
}

// named returns the paths of what matches a pattern in dir, in order.
func named(dir, pattern string) (paths []string) {
	names, _ := fs.Glob(os.DirFS(dir), pattern) // it fails only for a bad pattern
	for _, name := range names {
		paths = append(paths, filepath.Join(dir, name))
	}
	return paths
}

// erase overwrites a file, or all those in a folder, and then removes it. It follows no link.
func (s *Replica) erase(tree string) error {
	err := filepath.WalkDir(tree, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		defer file.Close()
		if links(file) != 1 {
			return nil // its other name may be someone's backup
		}
		return s.overwrite(file)
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.RemoveAll(tree)
}

func (s *Replica) overwrite(file *os.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	for offset := int64(0); offset < info.Size(); offset += overwritePiece {
		_, err := file.WriteAt(zeros[:min(info.Size()-offset, overwritePiece)], offset)
		err = errors.Join(err, fileutil.Fdatasync(file), s.sleep(s.ctx, s.upkeepPause(overwritePause)))
		if err != nil {
			return fmt.Errorf("overwriting %s: %w", file.Name(), err)
		}
	}
	return nil
}
