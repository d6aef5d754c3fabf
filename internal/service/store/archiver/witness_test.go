package archiver_test

import (
	"testing"
	"time"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store/archivelog"
)

// wentBack returns a stopped node on a snapshot, whose second archive is down. The first has just what it had at the snapshot.
func wentBack(t *testing.T, firstIsLocal bool) *cell {
	archives := twoArchives()
	archives[0].IsLocal = firstIsLocal
	c := newCell(t, 1, archives)
	c.runFor(2 * time.Second)
	old := c.copyDisks()
	first := archiveWith(archives[0].Objects())
	first.IsLocal = firstIsLocal
	old.archives = append(old.archives[:0:0], first, archives[1])
	old.nodes[0].cfg.Archives[0] = first
	c.runFor(2 * time.Second)
	archives[1].Down.Store(true)
	return old
}

func TestAnArchiveThatShowsNothingVouchesForNoDisk(t *testing.T) {
	for name, local := range map[string]bool{"on the same machine": true, "emptied": false} {
		virtual.Run(t, name, func(t *testing.T) {
			old := wentBack(t, local)
			if !local {
				old.archives[0].Change(func(objects map[string][]byte) { clear(objects) })
			}
			old.expectNoStart()
			old.archives[1].Down.Store(false)
			old.expectRefusal(archivelog.ErrBehind)
		})
	}
}

func TestABucketThatWentBackWithTheDisksVouchesForNone(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		old := wentBack(t, false)
		old.expectNoStart()
	})
}

func TestAnArchiveThatLosesItsSnapshotIsSoonATrouble(t *testing.T) {
	if known.Bug(t, "3282", "the log has no trouble") {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		c := newCell(t, 1, twoArchives()[:1])
		time.Sleep(5 * time.Second)
		snapshot := names(c.archives[0])[0]
		c.archives[0].Change(func(objects map[string][]byte) { delete(objects, snapshot) })
		time.Sleep(5 * time.Second)
		if c.trouble() == "" {
			t.Error("the log has no trouble")
		}
	})
}
