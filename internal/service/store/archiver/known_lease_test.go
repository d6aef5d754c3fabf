package archiver_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/archivelog"
	"example.org/wick/internal/service/store/archiver"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/internal/service/store/storetest"
)

// expectUnproven restores with the authorities' proof, and without the operator's word.
func (c *cell) expectUnproven() {
	c.t.Helper()
	_, err := c.recover(archiver.Order{Mode: archivelog.Restore, Authorities: sayingOnly{}})
	if !errors.Is(err, archivelog.ErrUnproven) {
		c.t.Error("the restore gives", err)
	}
}

func TestARestoreNoticesThatItLacksAnArchiveThatWasJustAdded(t *testing.T) {
	if known.Bug(t, "3541", "the restore gives <nil>") {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		archives := twoArchives()
		c := newCell(t, 1, archives[:1])
		c.stop()
		c.nodes[0].cfg.Archives = append(c.nodes[0].cfg.Archives, archives[1])
		c.runFor(2 * time.Second)
		c.successor(1, archives[0]).expectUnproven()
	})
}

// A bornFolder says when it was made.
type bornFolder struct {
	*storetest.Archive
	born int64
}

func (f bornFolder) Born(context.Context) (int64, error) { return f.born, nil }

func TestACopyDoesNotPassForAFolderThatWasAwayAtTheStart(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		archives := twoArchives()
		folder := archives[0]
		folder.IsLocal = true
		c := emptyCell(t, 1, archives)
		c.nodes[0].cfg.Archives[0] = bornFolder{folder, 1}
		must.Succeed(t, replica.Create(c.nodes[0].cfg))
		c.runFor(2 * time.Second)
		c.skew.Add(int64(2 * archivelog.SnapshotEvery))
		folder.Down.Store(true)
		c.start()
		time.Sleep(5 * time.Second)
		c.stop()
		copied := archiveWith(folder.Objects())
		copied.Name = folder.Name
		copied.IsLocal = true
		next := c.successor(1, archives...)
		next.nodes[0].cfg.Archives[0] = bornFolder{copied, 2}
		next.expectUnproven()
	})
}

// A restore may have come during the break, and its claim have gone with the rest.
func TestAnEmptiedBucketClearsNoLease(t *testing.T) {
	if known.Bug(t, "3546", "a swap gives <nil>") {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		c := newCell(t, 1, twoArchives())
		c.archives[0].Down.Store(true)
		c.archives[1].Down.Store(true)
		hear(c, time.Time{})
		time.Sleep(archivelog.OutwaitStall)
		c.archives[0].Change(func(objects map[string][]byte) { clear(objects) })
		c.archives[0].Down.Store(false)
		hear(c, time.Now())
		expectSwaps(c, "with only the emptied bucket", false)
	})
}

func TestOneOfTwoFoldersVouchesForNoDisk(t *testing.T) {
	if known.Bug(t, "3544", "a node serves") {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		old := wentBack(t, true)
		old.archives[1].IsLocal = true
		old.expectNoStart()
	})
}

// stoppedWithNoArchive returns a lone node whose archives hang, and its operator.
func stoppedWithNoArchive(t *testing.T) (*cell, *replica.Admin) {
	c := newCell(t, 1, twoArchives())
	c.stop()
	c.archives[0].Hung.Store(true)
	c.archives[1].Hung.Store(true)
	admin := must.Get(replica.NewAdmin(c.nodes[0].cfg))(t)
	t.Cleanup(func() { admin.Close() })
	return c, admin
}

func TestARunningProceedVouchesForNoStretchThatBeginsLongAfterIt(t *testing.T) {
	if known.Bug(t, "3542", "a swap gives <nil>") {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		c, admin := stoppedWithNoArchive(t)
		var operator sync.WaitGroup
		defer operator.Wait()
		operator.Go(func() {
			time.Sleep(20 * time.Second)
			admin.Proceed(patient(t))
		})
		s := must.Get(store.Open(t.Context(), c.nodes[0].cfg))(t) // it hears no authority
		defer s.Close()
		c.nodes[0].store.Store(s)
		time.Sleep(20 * time.Second) // enough for a restore
		hear(c, time.Now())
		expectSwaps(c, "after the break", false)
	})
}

func TestProceedClearsTheLeaseOfANodeThatHasStarted(t *testing.T) {
	if known.Bug(t, "3547", replica.ErrNoneWaits.Error()) {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		c, admin := stoppedWithNoArchive(t)
		c.startOnAWord()
		hear(c, time.Time{})
		time.Sleep(archivelog.LeaseFor)
		hear(c, time.Now())
		time.Sleep(20 * time.Second)
		must.Succeed(t, admin.Proceed(patient(t)))
		expectSwaps(c, "on the second word", true)
	})
}

func TestProceedWaitsForANodeThatIsStillStarting(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c, admin := stoppedWithNoArchive(t)
		c.nodes[0].launch()
		time.Sleep(time.Second)
		must.Succeed(t, admin.Proceed(patient(t)))
		c.awaitServing()
	})
}
