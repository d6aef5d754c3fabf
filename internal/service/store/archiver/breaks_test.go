package archiver_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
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
	virtual.Test(t, func(t *testing.T) {
		archives := twoArchives()
		c := newCell(t, 1, archives[:1])
		c.stop()
		c.nodes[0].cfg.Archives = append(c.nodes[0].cfg.Archives, archives[1])
		c.runFor(2 * time.Second)
		c.successor(1, archives[0]).expectUnproven()
	})
}

// A knownFolder can be told from a copy.
type knownFolder struct {
	*storetest.Archive
	id int64
}

func (f knownFolder) FolderID(context.Context) (int64, error) { return f.id, nil }

func TestACopyDoesNotPassForAFolderThatWasAwayAtTheStart(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		archives := twoArchives()
		folder := archives[0]
		folder.IsLocal = true
		c := emptyCell(t, 1, archives)
		c.nodes[0].cfg.Archives[0] = knownFolder{folder, 1}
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
		next.nodes[0].cfg.Archives[0] = knownFolder{copied, 2}
		next.expectUnproven()
	})
}

// A restore may have come during the break, and its claim have gone with the rest.
func TestAnEmptiedBucketClearsNoLease(t *testing.T) {
	virtual.Test(t, func(t *testing.T) { expectNoLeaseFromAnEmptiedBucket(t, archivelog.WordLasts) })
}

func expectNoLeaseFromAnEmptiedBucket(t *testing.T, gap time.Duration) {
	c := newCell(t, 1, twoArchives())
	c.archives[0].Down.Store(true)
	c.archives[1].Down.Store(true)
	hear(c, time.Time{})
	time.Sleep(gap)
	c.archives[0].Change(func(objects map[string][]byte) { clear(objects) })
	c.archives[0].Down.Store(false)
	hear(c, time.Now())
	expectSwaps(c, "with only the emptied bucket", false)
}

func TestOneOfTwoFoldersVouchesForNoDisk(t *testing.T) {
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
	virtual.Test(t, func(t *testing.T) { expectNoLeaseFromAWord(t, archivelog.WordLasts) }) // enough for a restore
}

func TestARunningProceedVouchesForNoStretchAfterTimeForAForcedRestore(t *testing.T) {
	if known.Bug(t, "3844", "after the break, a swap gives <nil>") {
		return
	}
	virtual.Test(t, func(t *testing.T) { expectNoLeaseFromAWord(t, 20*time.Second) })
}

func expectNoLeaseFromAWord(t *testing.T, gap time.Duration) {
	c, admin := stoppedWithNoArchive(t)
	var operator sync.WaitGroup
	defer operator.Wait()
	operator.Go(func() {
		time.Sleep(20 * time.Second)
		if admin.Proceed(t.Context()) == nil {
			t.Error("the command succeeds")
		}
	})
	s := must.Get(store.Open(t.Context(), c.nodes[0].cfg))(t) // it hears no authority
	defer s.Close()
	c.nodes[0].store.Store(s)
	time.Sleep(gap)
	hear(c, time.Now())
	expectSwaps(c, "after the break", false)
}

func TestARestoreClaimsNothingWhileAnEarlierWordIsGood(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCell(t, 1, twoArchives())
		c.stop()
		before := c.archives[0].Puts.Load()
		during := make(chan int64, 1)
		time.AfterFunc(archivelog.WordLasts-time.Millisecond, func() { during <- c.archives[0].Puts.Load() })
		must.Get(c.successor(1, c.archives...).recover(archiver.Order{Mode: archivelog.Restore, Authorities: sayingOnly{}}))(t)
		if <-during != before {
			t.Error("the restore claims too soon")
		}
	})
}

func TestDesksRestartInTurnBesideADeadArchive(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCell(t, 3, twoArchives())
		time.Sleep(time.Second)
		c.archives[0].Hung.Store(true)
		for i, n := range c.nodes {
			n.stop()
			n.launch()
			c.awaitServing()
			expectSwaps(c, fmt.Sprint("after restart ", i), true)
		}
		for _, n := range c.nodes[1:] {
			n.stop()
			time.Sleep(2 * time.Second)
		}
		for _, n := range c.nodes[1:] {
			n.launch()
		}
		c.awaitServing()
		expectSwaps(c, "after two have stopped in turn, and returned together", true)
	})
}

func TestAQuickRestartNeedsOneArchive(t *testing.T) {
	for _, size := range []int{1, 3} {
		virtual.Run(t, fmt.Sprint(size), func(t *testing.T) {
			c := newCell(t, size, twoArchives())
			time.Sleep(time.Second)
			c.archives[0].Hung.Store(true)
			for _, when := range []string{"after a restart", "after another"} {
				c.stop()
				c.start()
				time.Sleep(10 * time.Second) // a lone node's write waits that long for an archive that hangs
				expectSwaps(c, when, true)
			}
			hear(c, time.Time{})
			time.Sleep(archivelog.OutwaitStall)
			hear(c, time.Now())
			expectSwaps(c, "after a short break", true)
		})
	}
}

func TestADeadArchiveUsesUpNoneOfAQuickRestart(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCell(t, 1, twoArchives())
		time.Sleep(time.Second)
		c.archives[0].Hung.Store(true)
		c.stop()
		time.Sleep(archivelog.ShortBreak - 3*time.Second)
		c.start()
		time.Sleep(10 * time.Second) // a lone node's write waits that long for an archive that hangs
		expectSwaps(c, "after the restart", true)
	})
}

func TestTwoNodesThatCrashTogetherReturnBesideADeadArchive(t *testing.T) {
	if known.Bug(t, "3843", "the two do not serve") {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		c := newCell(t, 3, twoArchives())
		time.Sleep(time.Second)
		c.archives[0].Down.Store(true)
		for _, n := range c.nodes[1:] {
			n.Cut.Store(true)
		}
		for _, n := range c.nodes[1:] {
			n.stop()
		}
		time.Sleep(archivelog.WordLasts)
		for _, n := range c.nodes[1:] {
			n.Cut.Store(false)
			n.launch()
		}
		time.Sleep(archivelog.WordLasts)
		if len(c.serving()) < len(c.nodes) {
			t.Error("the two do not serve")
		}
	})
}

func TestAShortBreakWithEveryArchiveDownClearsNoLease(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCell(t, 3, twoArchives())
		time.Sleep(time.Second)
		c.archives[0].Down.Store(true)
		c.archives[1].Down.Store(true)
		time.Sleep(archivelog.Outwait)
		expectSwaps(c, "with no break", true)
		hear(c, time.Time{})
		time.Sleep(archivelog.LeaseFor)
		hear(c, time.Now())
		expectSwaps(c, "after a break", false)
		c.archives[0].Down.Store(false)
		expectSwaps(c, "with one archive", true)
	})
}

// A forced restore fits into such a break, and its claim may have gone with the rest.
func TestAnEmptiedBucketClearsNoLeaseAfterAShortBreak(t *testing.T) {
	if known.Bug(t, "3844", "with only the emptied bucket, a swap gives <nil>") {
		return
	}
	virtual.Test(t, func(t *testing.T) { expectNoLeaseFromAnEmptiedBucket(t, archivelog.OutwaitStall) })
}

func TestASpoolStartsAtOnceWithoutTheArchiveThatItsRestoreLeftOut(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCell(t, 1, twoArchives())
		c.stop()
		c.archives[0].Down.Store(true)
		next := c.successor(1, c.archives[1])
		must.Get(next.recover(archiver.Order{Mode: archivelog.Restore, Stopped: true}))(t)
		next.nodes[0].cfg.Archives = c.nodes[0].cfg.Archives
		next.start()
		expectSwaps(next, "with the other archive", true)
	})
}

func TestAMachineVouchesForNoDiskThatHasJustGoneBack(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCell(t, 1, twoArchives())
		c.runFor(2 * time.Second)
		snapshot := c.copyDisks()
		objects := c.archives[0].Objects()
		c.runFor(2 * time.Second)
		c.archives[1].Down.Store(true)
		c.archives[0].Change(func(now map[string][]byte) {
			clear(now)
			maps.Copy(now, objects)
		})
		must.Succeed(t, errors.Join(os.RemoveAll(c.nodes[0].cfg.Dir), os.Rename(snapshot.nodes[0].cfg.Dir, c.nodes[0].cfg.Dir)))
		c.expectNoStart()
	})
}

func TestOneWordStartsACellBesideADeadArchive(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCell(t, 3, twoArchives())
		c.stop()
		time.Sleep(archivelog.ShortBreak)
		c.archives[0].Hung.Store(true)
		c.startOnAWord()
		expectSwaps(c, "on the word", true)
	})
}

func TestProceedClearsTheLeaseOfANodeThatHasStarted(t *testing.T) {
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
