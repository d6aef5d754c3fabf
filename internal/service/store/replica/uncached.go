package replica

// Every other reading of a node's files gets the kernel's cache, which the disk may not match. After a failed sync
// Linux keeps the pages and never writes them, and a sector that goes bad is not read while its page is cached.
// So the two are compared: at a start, where etcd will build on the last writes, and after each proof, throughout.
// What the cache has was just found sound, so a block that differs is written again from there.

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"sync"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"example.org/wick/internal/base/durable"
)

// comparedPiece is how much is read at once. Go aligns a buffer of this size as direct I/O needs.
const comparedPiece = 1 << 20

// A comparer has the buffers for one piece of a file.
type comparer struct{ cached, direct []byte }

func newComparer() comparer {
	return comparer{make([]byte, comparedPiece), make([]byte, comparedPiece)}
}

// stale returns the offsets of the blocks in a part of a file that the disk does not give as the cache does.
// It finds none in a file that has lost its name, or whose file system has no direct I/O.
func (c comparer) stale(file *os.File, from, to int64) (blocks []int64) {
	direct, err := os.OpenFile(file.Name(), os.O_RDONLY|directIO, 0)
	if err != nil {
		return nil
	}
	defer direct.Close()
	info, err := file.Stat()
	if named, other := direct.Stat(); err != nil || other != nil || !os.SameFile(info, named) {
		return nil
	}
	differs := func(at int64, size int) bool {
		direct.Seek(at, io.SeekStart)
		got, err := direct.Read(c.direct[:size]) // once, since what follows a short read is not aligned
		if refusedBySystem(err) {
			return false
		}
		n, err := file.ReadAt(c.cached[:size], at)
		if err != nil && err != io.EOF {
			return size == comparedPiece // the cache may have its other blocks
		}
		return !bytes.Equal(c.cached[:n], c.direct[:got])
	}
	page := os.Getpagesize()
	to = min(to, info.Size())
	for piece := from; piece < to; piece += comparedPiece {
		if !differs(piece, comparedPiece) {
			continue
		}
		for at := piece; at < min(piece+comparedPiece, to); at += int64(page) {
			if differs(at, page) {
				blocks = append(blocks, at)
			}
		}
	}
	return blocks
}

// mend writes the stale blocks in a part of a file again, and returns how many there were. Nothing else may be writing it.
func (c comparer) mend(file *os.File, from, to int64) (mended int, err error) {
	blocks := c.stale(file, from, to)
	if len(blocks) == 0 {
		return 0, nil
	}
	for _, at := range blocks {
		n, err := file.ReadAt(c.cached[:os.Getpagesize()], at)
		if err == nil || err == io.EOF {
			_, err = file.WriteAt(c.cached[:n], at)
		}
		if err != nil {
			return 0, err
		}
	}
	if err := fileutil.Fdatasync(file); err != nil {
		return 0, err
	}
	if len(c.stale(file, from, to)) > 0 {
		return 0, fmt.Errorf("the disk does not keep what is written to %s", file.Name())
	}
	return len(blocks), nil
}

// withFile does nothing for a file that is not there.
func withFile(path string, flag int, use func(*os.File) error) error {
	file, err := os.OpenFile(path, flag, 0)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer file.Close()
	return use(file)
}

// lastWritten returns the files in which a stopped node's last sync may have failed, and up to where. The database's
// other pages are synced before any head leads to them.
func lastWritten(dir string) map[string]int64 {
	ends := map[string]int64{datadir.ToBackendFileName(dir): 2 * int64(os.Getpagesize()), sumPath(dir): math.MaxInt64}
	if logs := named(datadir.ToWALDir(dir), "*.wal"); len(logs) > 0 {
		ends[slices.Max(logs)] = math.MaxInt64
	}
	return ends
}

// lacksLastWrites reports whether a stopped node's disk lacks some that the cache has. It changes nothing.
func lacksLastWrites(dir string) (lacks bool) {
	c := newComparer()
	for path, end := range lastWritten(dir) {
		withFile(path, os.O_RDONLY, func(file *os.File) error { // readDisk meets any error again
			lacks = lacks || len(c.stale(file, 0, end)) > 0
			return nil
		})
	}
	return lacks
}

// mendLastWrites puts those on the disk.
func mendLastWrites(dir string) (err error) {
	c := newComparer()
	for path, end := range lastWritten(dir) {
		err = errors.Join(err, withFile(path, os.O_RDWR, func(file *os.File) error {
			_, err := c.mend(file, 0, end)
			return err
		}))
	}
	return err
}

// syncLastWrites makes durable what a node that was killed had written or renamed, and not yet synced.
func syncLastWrites(dir string) (err error) {
	for path := range lastWritten(dir) {
		err = errors.Join(err, withFile(path, os.O_RDONLY, fileutil.Fdatasync))
	}
	return errors.Join(err, durable.SyncDir(datadir.ToWALDir(dir)))
}

// keepMendingDisk follows each proof, until the store stops.
func (s *Replica) keepMendingDisk() {
	for {
		select {
		case <-s.proved:
		case <-s.ctx.Done():
			return
		}
		if err := s.mendDisk(); err != nil && s.ctx.Err() == nil {
			s.cfg.Log.Error("stopping: the disk has damaged this node's copy, which cannot be written again: replace the disk", "why", err)
			s.stop()
		}
	}
}

// mendDisk goes through all the files of a running node.
func (s *Replica) mendDisk() error {
	backend := s.etcd.Backend() // first, since the leader may send another
	holdDatabase := func(mend func()) {
		s.withPages(false, func(pages pageMap) error { // if that fails, the file is no longer in use
			if pages.backend == backend {
				s.awaitCheckpoint()
				mend()
			}
			return nil
		})
	}
	holding := func(lock sync.Locker) func(func()) {
		return func(mend func()) {
			lock.Lock()
			defer lock.Unlock()
			mend()
		}
	}
	err := errors.Join(s.mendFile(datadir.ToBackendFileName(s.cfg.Dir), holdDatabase), s.mendFile(sumPath(s.cfg.Dir), holding(&s.sumMu)))
	for _, path := range named(datadir.ToWALDir(s.cfg.Dir), "*.wal") {
		err = errors.Join(err, s.mendFile(path, holding(s.inside.logMu)))
	}
	return err
}

// mendFile holds up the file's writer only for a piece that has twice been seen to differ, as one that is being written may.
func (s *Replica) mendFile(path string, hold func(mend func())) (failure error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil // it has been dropped, or the next turn tries again
	}
	defer file.Close()
	c := newComparer()
	total := 0
	size, _ := file.Seek(0, io.SeekEnd)
	for at := int64(0); at < size && failure == nil && s.sleep(s.ctx, overwritePause) == nil; at += comparedPiece {
		suspect := func() bool { return len(c.stale(file, at, at+comparedPiece)) > 0 }
		if !suspect() || s.sleep(s.ctx, overwritePause) != nil || !suspect() {
			continue
		}
		hold(func() {
			var mended int
			mended, failure = c.mend(file, at, at+comparedPiece)
			total += mended
		})
	}
	if total > 0 {
		s.cfg.Log.Error("the disk had damaged part of this node's copy, which has been written again from memory: look at the hardware", "file", path, "blocks", total)
	}
	return failure
}
