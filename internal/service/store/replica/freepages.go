package replica

// The database never shrinks, and keeps a page's bytes until it needs the page again. Making a fresh
// copy would stop the node for as long as that took. So its free pages are overwritten where they lie,
// a few at a time, under the lock that its one writer holds. A page is written only if that writer
// could take it at that very moment: neither a reader nor the last commit refers to it.

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/backend"
)

const (
	// firstSweepAfter lets a node that has just started catch up and take its shards.
	firstSweepAfter = 30 * time.Second
	// sweepsApart is in turns of scrubEvery. A busy node always has pages free that it is about to use
	// again, and each sweep writes them all.
	sweepsApart = 4
	// pagesPerLook is how many pages are looked up under the lock at once: a fraction of a millisecond.
	pagesPerLook = 4096
	// The database's next flush must sync what was overwritten. So that is at most so many pages, in
	// so many stretches, before each pause.
	pagesPerWrite     = 256
	stretchesPerWrite = 32
	sweepPause        = 100 * time.Millisecond
	// giveBackBelow is the free disk below which the blocks of free pages go back to the file system.
	// It is above the limits of [Replica.Full], so that deleting makes room.
	giveBackBelow = 3 * DiskReserve
	// maxPending keeps the lock brief. More pages than this wait only for a long reader, such as a
	// follower that is being sent the spool.
	maxPending = 1 << 16
)

var errLongReader = errors.New("a long read of the database is under way")

// keepScrubbingDatabase runs until the store stops.
func (s *Replica) keepScrubbingDatabase() {
	var last time.Time
	for pause := min(firstSweepAfter, s.cfg.scrubEvery); s.sleep(s.ctx, pause) == nil; pause = s.cfg.scrubEvery {
		if time.Since(last) < sweepsApart*s.cfg.scrubEvery && !s.diskIsShort() {
			continue
		}
		last = time.Now()
		err := s.sweepFreePages()
		if err == nil {
			s.swept.Store(new(last))
		}
		s.noteScrub(err)
	}
}

func (s *Replica) diskIsShort() bool { return s.cfg.diskFree(s.cfg.Dir) < giveBackBelow }

// sweepFreePages goes once through the database's file.
func (s *Replica) sweepFreePages() error {
	for from := uint64(0); ; from += pagesPerLook {
		var seen pageMap
		var free []uint64
		err := s.withPages(false, func(pages pageMap) error {
			seen = pages
			for id := from; id < min(from+pagesPerLook, pages.inFile); id++ {
				if pages.unused(id) {
					free = append(free, id)
				}
			}
			return nil
		})
		if err != nil || from >= seen.inFile {
			return err
		}
		// Reading may wait for the disk, so it is done without the lock.
		stale, err := notBlank(seen.file, seen.view.pageSize, free)
		if err != nil {
			return err
		}
		if err := s.treat(stale, writeZeros); err != nil {
			return err
		}
		if len(free) == 0 || !s.diskIsShort() {
			continue
		}
		// The zeros must be on the disk before it has the blocks back.
		if err := cmp.Or(fileutil.Fdatasync(seen.file), s.treat(free, giveBack)); err != nil {
			return err
		}
	}
}

func notBlank(file *os.File, size int64, ids []uint64) (stale []uint64, err error) {
	page := make([]byte, size)
	for _, id := range ids {
		if _, err := file.ReadAt(page, int64(id)*size); err != nil {
			return nil, err
		}
		if !bytes.Equal(page, zeros[:size]) {
			stale = append(stale, id)
		}
	}
	return stale, nil
}

// A treatment is done to a stretch of free pages.
type treatment func(file *os.File, offset, size int64) error

func writeZeros(file *os.File, offset, size int64) error {
	_, err := file.WriteAt(make([]byte, size), offset)
	return err
}

// treat treats those of some pages that are still free. They are in order.
func (s *Replica) treat(ids []uint64, do treatment) error {
	for len(ids) > 0 {
		n := nextWrite(ids)
		err := s.withPages(false, func(pages pageMap) error { return pages.treat(ids[:n], do) })
		if err == nil {
			ids = ids[n:]
		} else if err != errLongReader {
			return err
		}
		if err := s.sleep(s.ctx, sweepPause); err != nil {
			return err
		}
	}
	return nil
}

// nextWrite returns how many of the pages to overwrite before the next pause.
func nextWrite(ids []uint64) int {
	stretches := 1
	for n := 1; n < len(ids); n++ {
		if ids[n] != ids[n-1]+1 {
			stretches++
		}
		if n == pagesPerWrite || stretches > stretchesPerWrite {
			return n
		}
	}
	return len(ids)
}

// A pageMap is the database's own account of its pages. Its methods need the writer's lock.
type pageMap struct {
	freeList
	backend      backend.Backend
	view         view
	used, inFile uint64 // pages from used on have never been handed out, but a commit that a crash cut short may have written them
}

func (p pageMap) unused(id uint64) bool {
	_, freed := p.freed[id]
	return id < p.inFile && (freed || id >= p.used)
}

// treat treats those of some pages that the writer could take now. They are in order.
func (p pageMap) treat(ids []uint64, do treatment) error {
	needed := map[uint64]bool{}
	count := 0
	for id := range p.eachPending {
		count++
		if count > maxPending {
			return errLongReader
		}
		if _, asked := slices.BinarySearch(ids, id); asked {
			needed[id] = true
		}
	}
	// The others have been written since, or are left for the next sweep.
	ids = slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return !p.unused(id) || needed[id] })
	for len(ids) > 0 {
		n := 1
		for n < len(ids) && ids[n] == ids[n-1]+1 {
			n++
		}
		if err := do(p.file, int64(ids[0])*p.view.pageSize, int64(n)*p.view.pageSize); err != nil {
			return err
		}
		ids = ids[n:]
	}
	return nil
}

// withPages calls use while nothing else can write to the database.
func (s *Replica) withPages(flush bool, use func(pageMap) error) error {
	s.readMu.RLock()
	defer s.readMu.RUnlock()
	if s.ctx.Err() != nil {
		return ErrStopped
	}
	backend := s.etcd.Backend()
	if flush {
		backend.ForceCommit()
	}
	writer := backend.BatchTx()
	writer.LockOutsideApply()
	defer writer.Unlock()
	tx := openTx(writer)
	if tx == nil || tx.DB() == nil {
		return errors.New("the database has just been replaced")
	}
	pages := pageMap{freeList: freeListOf(tx), backend: backend}
	info, err := pages.file.Stat()
	if err != nil {
		return err
	}
	pages.view = viewOf(pages.file, tx)
	pages.used = uint64(tx.Size() / pages.view.pageSize)
	pages.inFile = uint64(info.Size() / pages.view.pageSize)
	return use(pages)
}

// pin returns a view of all that has been applied. Its pages stay as they are until release is called.
func (s *Replica) pin() (v view, release func(), err error) {
	err = s.withPages(true, func(pages pageMap) error {
		v = pages.view
		release = pages.backend.ConcurrentReadTx().RUnlock
		return nil
	})
	return v, release, err
}
