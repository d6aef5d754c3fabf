package archiver_test

import (
	"fmt"
	"maps"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/archivelog"
	"example.org/wick/internal/service/store/archiver"
	"example.org/wick/internal/service/store/folder"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/internal/service/store/storetest"
)

// name gives every node of a stopped cell these archives.
func (c *cell) name(archives ...archivelog.Archive) {
	for _, n := range c.nodes {
		n.cfg.Archives = archives
	}
}

func TestToDropOrReplaceAnArchiveStartsNoOldDisk(t *testing.T) {
	for name, added := range map[string][]archivelog.Archive{"dropped": nil, "replaced": {&storetest.Archive{Name: "new"}}} {
		virtual.Run(t, name, func(t *testing.T) {
			old := wentBack(t, true)
			old.name(append(added, old.archives[0])...)
			old.expectNoStart()
			old.stop()
			old.archives[1].Down.Store(false)
			old.name(old.archives[0], old.archives[1])
			old.nodes[0].launch()
			old.expectRefusal(archivelog.ErrBehind)
		})
	}
}

func TestAnArchiveIsDroppedInAQuickRestartOrOnAWord(t *testing.T) {
	for _, size := range []int{1, 3} {
		virtual.Run(t, fmt.Sprint(size), func(t *testing.T) {
			c := newCell(t, size, twoArchives())
			for _, kept := range c.archives { // the second time, the only one is replaced
				time.Sleep(3 * time.Second)
				c.stop()
				c.name(kept)
				c.start()
				expectSwaps(c, "with only "+kept.Name, true)
			}
			c.stop()
			time.Sleep(archivelog.ShortBreak)
			c.name(&storetest.Archive{Name: "new"})
			c.startOnAWord()
			expectSwaps(c, "on the word", true)
			time.Sleep(3 * time.Second)
			c.stop()
			time.Sleep(archivelog.ShortBreak)
			c.start()
		})
	}
}

func TestAnArchiveThatHasMovedIsNotMissed(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCell(t, 1, twoArchives())
		c.stop()
		time.Sleep(archivelog.ShortBreak)
		moved := archiveWith(c.archives[1].Objects())
		moved.Name = "moved"
		c.name(c.archives[0], moved)
		c.start()
	})
}

func TestALogAmongTheNodesOwnDataIsNotMissed(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := emptyCell(t, 1, nil)
		c.name(folder.Log(filepath.Join(c.nodes[0].cfg.Dir, "member", "archive")))
		must.Succeed(t, replica.Create(c.nodes[0].cfg))
		c.runFor(2 * time.Second)
		time.Sleep(archivelog.ShortBreak)
		c.name(&storetest.Archive{Name: "new"})
		c.start()
	})
}

func TestAnArchiveIsReplacedBeforeTheLeaseHasBeenCleared(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := emptyCell(t, 1, twoArchives())
		must.Succeed(t, replica.Create(c.nodes[0].cfg))
		s := must.Get(store.Open(t.Context(), c.nodes[0].cfg))(t) // it hears no authority
		time.Sleep(150 * time.Millisecond)                        // for one beat
		s.Close()
		c.name(c.archives[0], &storetest.Archive{Name: "new"})
		c.start()
	})
}

func TestToDropAnArchiveNodeByNodeLetsNoReplacedCellConfirm(t *testing.T) {
	if known.Bug(t, "3901", "after the drop, a swap gives <nil>") {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		c := replacedUnawares(t)
		expectSwaps(c, "before the drop", false)
		if t.Failed() {
			return
		}
		for _, n := range c.nodes {
			n.stop()
			n.cfg.Archives = n.cfg.Archives[:1]
			n.launch()
			time.Sleep(8 * time.Second)
		}
		expectSwaps(c, "after the drop", false)
	})
}

// replacedUnawares runs on after a restore. Its first archive has gone back to before the claim, and its second is down.
func replacedUnawares(t *testing.T) *cell {
	c := emptyCell(t, 3, twoArchives())
	cut := new(atomic.Bool)
	for _, n := range c.nodes {
		for i, a := range n.cfg.Archives {
			n.cfg.Archives[i] = route{a, cut, new(atomic.Bool)}
		}
		must.Succeed(t, replica.Create(n.cfg))
	}
	c.start()
	c.awaitArchived()
	time.Sleep(time.Second)
	setAway := func(away bool) {
		cut.Store(away)
		for _, n := range c.nodes {
			n.Cut.Store(away)
		}
	}
	setAway(true)
	hear(c, time.Time{})
	time.Sleep(archivelog.WordLasts)
	before := c.archives[0].Objects()
	must.Get(c.successor(1, c.archives...).recover(archiver.Order{Mode: archivelog.Restore, Authorities: sayingOnly{}}))(t)
	c.archives[0].Change(func(objects map[string][]byte) {
		clear(objects)
		maps.Copy(objects, before)
	})
	c.archives[1].Down.Store(true)
	setAway(false)
	hear(c, time.Now())
	time.Sleep(10 * time.Second)
	return c
}
