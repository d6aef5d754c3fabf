package replica

// The database never shrinks, and keeps a page's bytes until it needs the page again. Making a fresh
// copy would stop the node for as long as that took. So its free pages are overwritten where they lie,
// a few at a time, under the lock that its one writer holds. A page is written only if that writer
// could take it at that very moment: neither a reader nor the last commit refers to it.

import (
	"bytes"
	"cmp"
	"errors"
	"hash/maphash"
	"os"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/backend"

	"example.org/wick/internal/service/limits"
)

const (
	// firstSweepAfter lets a node that has just started catch up and take its shards.
	firstSweepAfter = 30 * time.Second
	// pagesPerLook is how many pages are looked up under the lock at once: a fraction of a millisecond.
	pagesPerLook = 4096
	// The database's next flush must sync what was overwritten. So that is only what lies within
	// so many pages of each other, before each pause.
	pagesPerWrite = 256
	sweepPause    = 100 * time.Millisecond
	// giveBackBelow is the free disk below which the blocks of free pages go back to the file system.
	// It is above the limits of [Replica.Full], so that deleting makes room.
	giveBackBelow = 3 * limits.DiskReserve
	// maxPending keeps the lock brief. More pages than this wait only for a long reader, such as a
	// follower that is being sent the spool.
	maxPending = 1 << 16
)

var errLongReader = errors.New("a long read of the database is under way")

// spared has the hash of each free page that a sweep found written, and left for the next: a busy database
// soon uses most of them again, which overwrites them at no cost. After nil, a sweep spares nothing.
type spared map[uint64]uint64

// keepScrubbingDatabase runs until the store stops.
func (s *Replica) keepScrubbingDatabase() {
	var last time.Time
	var left spared
	for pause := min(firstSweepAfter, s.cfg.scrubEvery); s.sleep(s.ctx, pause) == nil; pause = s.cfg.scrubEvery {
		if s.diskIsShort() {
			left = nil
		} else if time.Since(last) < limits.SweepsApart*s.cfg.scrubEvery {
			continue
		}
		began := time.Now()
		cleared := last // all that was free by then is gone after this sweep
		if left == nil {
			cleared = began
		}
		next, err := s.sweepFreePages(left)
		if err == nil {
			s.swept.Store(&cleared)
			last = began
			left = next
		}
		s.noteScrub(err)
	}
}

func (s *Replica) diskIsShort() bool { return s.cfg.diskFree(s.cfg.Dir) < giveBackBelow }

// sweepFreePages goes once through the database's file, and overwrites the pages that are as the last sweep left them.
func (s *Replica) sweepFreePages(before spared) (spared, error) {
	left := spared{}
	for from := uint64(0); ; from += pagesPerLook {
		var seen pageMap
		var free, stale []uint64
		err := s.withPages(false, func(pages pageMap) error {
			seen = pages
			for id := from; id < from+pagesPerLook; id++ {
				if pages.unused(id) {
					free = append(free, id)
				}
			}
			return nil
		})
		if err != nil || from >= seen.inFile {
			return left, err
		}
		// Reading may wait for the disk, so it is done without the lock.
		page := make([]byte, seen.view.pageSize)
		for _, id := range free {
			if _, err := seen.file.ReadAt(page, int64(id)*seen.view.pageSize); err != nil {
				return nil, err
			}
			if bytes.Equal(page, zeros[:len(page)]) {
				continue
			}
			left[id] = maphash.Bytes(nameSeeds[0], page) // even if it is stale, since a reader may still need it
			if before == nil || before[id] == left[id] {
				stale = append(stale, id)
			}
		}
		err = s.treat(stale, writeZeros)
		if err == nil && before == nil && len(free) > 0 && s.diskIsShort() {
			// The zeros must be on the disk before it has the blocks back.
			err = cmp.Or(fileutil.Fdatasync(seen.file), s.treat(free, giveBack))
		}
		if err != nil {
			return nil, err
		}
	}
}

// A treatment is done to a free page.
type treatment func(file *os.File, offset, size int64) error

func writeZeros(file *os.File, offset, size int64) error {
	_, err := file.WriteAt(zeros[:size], offset)
	return err
}

// treat treats those of some pages that are still free. They are in order.
func (s *Replica) treat(ids []uint64, do treatment) error {
	for len(ids) > 0 {
		n, _ := slices.BinarySearch(ids, ids[0]+pagesPerWrite)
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

// A pageMap is the database's own account of its pages. Its methods need the writer's lock.
type pageMap struct {
	freeList
	backend      backend.Backend
	view         view
	mapping      uintptr // where the file is in memory
	used, inFile uint64  // pages from used on have never been handed out, but a commit that a crash cut short may have written them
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
	for _, id := range ids {
		if !p.unused(id) || needed[id] {
			continue // it has been written since, or is left for a later sweep
		}
		if err := do(p.file, int64(id)*p.view.pageSize, p.view.pageSize); err != nil {
			return err
		}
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
	pages := pageMap{freeList: freeListOf(tx), backend: backend, mapping: tx.DB().Info().Data}
	info, err := pages.file.Stat()
	if err != nil {
		return err
	}
	pages.view = viewOf(pages.file, tx)
	pages.used = uint64(tx.Size() / pages.view.pageSize)
	pages.inFile = uint64(info.Size() / pages.view.pageSize)
	return use(pages)
}

// pin returns all that has been applied.
func (s *Replica) pin() (p pinned, err error) {
	past := s.ownSum.Load() // first, or it might be of a later commit
	err = s.withPages(true, func(pages pageMap) error {
		p.view = pages.view
		p.release = pages.backend.ConcurrentReadTx().RUnlock
		return nil
	})
	if err != nil {
		return p, err
	}
	p.database, err = openDatabase(p.view)
	if err != nil {
		p.release()
	}
	if p.isLone() || past.covers(p.database) {
		p.past = past
	}
	return p, s.damaged(err)
}
