package archiver_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/archivelog"
	"example.org/wick/internal/service/store/archiver"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/internal/service/store/storetest"
)

// runFor starts a stopped cell, writes for a while, and stops it once all is archived.
func (c *cell) runFor(d time.Duration) (died time.Time) {
	c.t.Helper()
	if len(c.serving()) == 0 {
		c.start()
	}
	c.write()
	time.Sleep(d)
	c.stopWriters()
	c.awaitArchived()
	died = c.now()
	c.stop()
	return died
}

func archiveWith(objects map[string][]byte) *storetest.Archive {
	a := &storetest.Archive{Name: "copy"}
	a.Change(func(own map[string][]byte) { maps.Copy(own, objects) })
	return a
}

// expectNoRecovery wants an error, and that neither the archives nor the disk have changed.
func (c *cell) expectNoRecovery(o archiver.Order, want error) {
	c.t.Helper()
	before := names(c.archives[0])
	if _, err := c.recover(o); err == nil || want != nil && !errors.Is(err, want) {
		c.t.Fatalf("the recovery gives %v, and want %v", err, want)
	}
	left, _ := os.ReadDir(c.nodes[0].cfg.Dir)
	if !slices.Equal(names(c.archives[0]), before) || len(left) > 0 {
		c.t.Fatalf("a refusal has changed the archive, or left %v", left)
	}
}

func TestABadLogStopsTheRecoveryAndChangesNothing(t *testing.T) {
	virtual.Test(t, testABadLogStopsTheRecoveryAndChangesNothing)
}

func testABadLogStopsTheRecoveryAndChangesNothing(t *testing.T) {
	c := newCell(t, 1, twoArchives()[:1])
	c.runFor(3 * time.Second)
	rival := c.copyDisks()
	early := c.archives[0].Objects()
	died := c.runFor(5 * time.Second)
	elsewhere := archiveWith(early)
	rival.nodes[0].cfg.Archives = []archivelog.Archive{elsewhere}
	rival.runFor(2 * time.Second)

	all := names(c.archives[0])
	middle := all[len(all)-3]
	last := all[len(all)-1]
	for what, spoil := range map[string]struct {
		do   func(objects map[string][]byte)
		want error
	}{
		"torn":          {func(o map[string][]byte) { o[middle] = o[middle][:100] }, archivelog.ErrMissing},
		"torn last":     {func(o map[string][]byte) { o[last] = nil }, archivelog.ErrMissing},
		"swapped":       {func(o map[string][]byte) { o[middle] = o[last] }, archivelog.ErrMissing},
		"missing":       {func(o map[string][]byte) { delete(o, middle) }, archivelog.ErrMissing},
		"no snapshot":   {func(o map[string][]byte) { delete(o, all[0]) }, archivelog.ErrMissing},
		"forged":        {func(o map[string][]byte) { o[strings.Replace(last, "-from-", "-from-1", 1)] = o[last] }, archivelog.ErrForged},
		"forked":        {func(o map[string][]byte) { maps.Copy(o, elsewhere.Objects()) }, archivelog.ErrForked},
		"nothing there": {func(o map[string][]byte) { clear(o) }, archivelog.ErrEmpty},
	} {
		virtual.Step(t, what, func(*testing.T) {
			a := archiveWith(c.archives[0].Objects())
			a.Change(spoil.do)
			c.successor(1, a).expectNoRecovery(archiver.Order{Mode: archivelog.Restore, Died: died}, spoil.want)
			if spoil.want == archivelog.ErrMissing {
				c.rehearse(c.vouched(), a, c.archives[0])
			}
		})
	}
	virtual.Step(t, "an archive is down", func(*testing.T) {
		down := archiveWith(nil)
		down.Down.Store(true)
		c.successor(1, c.archives[0], down).expectNoRecovery(archiver.Order{Mode: archivelog.Restore, Died: died}, nil)
	})
	virtual.Step(t, "a stale copy", func(*testing.T) {
		for _, died := range []time.Time{died, {}} {
			if origin := must.Get(c.successor(1, archiveWith(early)).recover(archiver.Order{Mode: archivelog.Restore, Died: died}))(t); origin.Current {
				t.Errorf("with a death at %v, it passes for current", died)
			}
		}
	})
}

func TestDisksThatAreBehindTheLogNeverServe(t *testing.T) {
	virtual.Test(t, testDisksThatAreBehindTheLogNeverServe)
}

func testDisksThatAreBehindTheLogNeverServe(t *testing.T) {
	for _, size := range []int{1, 3} {
		c := newCell(t, size, twoArchives())
		c.runFor(time.Second)
		old := c.copyDisks()
		unwarned := c.copyDisks()
		c.runFor(time.Second)
		for _, n := range old.nodes {
			n.launch()
		}
		old.expectRefusal(archivelog.ErrBehind)
		old.stop()
		if slices.ContainsFunc(old.nodes, func(n *node) bool { return n.served.Load() }) {
			t.Error("old disks have served before they were refused")
		}

		// While no archive answers nothing can refute a false word, but no barrier passes. They have more beats than the log by the time that one does.
		c.archives[0].Down.Store(true)
		c.archives[1].Down.Store(true)
		unwarned.startOnAWord()
		unwarned.write()
		time.Sleep(20 * time.Second)
		c.archives[1].Down.Store(false)
		unwarned.expectRefusal(archivelog.ErrBehind)
		unwarned.stop()
		if len(unwarned.barriers) > 0 {
			t.Error("old disks have passed a barrier")
		}

		c.archives[0].Down.Store(false)
		c.runFor(time.Second) // the later disks are spared
		c.rehearse(c.vouched(), c.archives...)
	}
}

func TestARecoveryThatIsCutShortCanBeRunAgain(t *testing.T) {
	virtual.Test(t, testARecoveryThatIsCutShortCanBeRunAgain)
}

func testARecoveryThatIsCutShortCanBeRunAgain(t *testing.T) {
	c := newCell(t, 1, twoArchives())
	died := c.runFor(3 * time.Second)
	order := archiver.Order{Mode: archivelog.Restore, Died: died}
	next := c.successor(1, c.archives...)
	var whole bytes.Buffer
	next.expectNoRecovery(archiver.Order{Mode: archivelog.Restore, Restore: func(context.Context, io.Reader) error { return store.ErrFull }}, store.ErrFull)

	// This one has claimed the archives, and installs nothing.
	order.Restore = func(_ context.Context, stream io.Reader) error {
		whole.ReadFrom(stream)
		return store.ErrFull
	}
	if _, err := next.recover(order); !errors.Is(err, store.ErrFull) {
		t.Fatal(err)
	}
	for _, at := range []int{10, whole.Len() / 2, whole.Len() - 40} {
		order.Restore = func(ctx context.Context, stream io.Reader) error {
			return replica.Restore(ctx, next.nodes[0].cfg, io.LimitReader(stream, int64(at)))
		}
		if _, err := next.recover(order); err == nil {
			t.Fatalf("a stream that ends at %d is installed", at)
		}
	}

	// This one is installed, and its disk is lost before it has served.
	order.Restore = nil
	overtaken := c.successor(1, c.archives...)
	must.Get(overtaken.recover(order))(t)
	if origin := must.Get(next.recover(order))(t); !origin.Current {
		t.Error("the tries before it have made the recovery stale")
	}
	next.start()
	c.judge(next, c.confirmed(always))
	overtaken.nodes[0].launch()
	overtaken.expectRefusal(archivelog.ErrSuperseded)
}

func (c *cell) export() *bytes.Reader {
	var backup bytes.Buffer
	must.Succeed(c.t, replica.Salvage(patient(c.t), c.nodes[0].cfg, &backup, func(what string) error { return errors.New(what) }))
	return bytes.NewReader(backup.Bytes())
}

func TestACopyStandsInForTheLogOnlyIfItIsNoOlder(t *testing.T) {
	virtual.Test(t, testACopyStandsInForTheLogOnlyIfItIsNoOlder)
}

func testACopyStandsInForTheLogOnlyIfItIsNoOlder(t *testing.T) {
	c := newCell(t, 1, twoArchives()[:1])
	diedEarly := c.runFor(time.Second)
	early := c.copyDisks()
	c.runFor(time.Second)
	a := c.archives[0]
	a.Down.Store(true) // so the disk gets ahead of the log
	c.startOnAWord()
	c.write()
	time.Sleep(10 * time.Second)
	died := c.now()
	c.stop()
	a.Down.Store(false)
	restore := func(o archiver.Order, objects map[string][]byte) (*cell, archiver.Origin) {
		next := c.successor(1, archiveWith(objects))
		o.Mode = archivelog.Restore
		origin := must.Get(next.recover(o))(t)
		next.start()
		next.awaitArchived()
		return next, origin
	}

	next, origin := restore(archiver.Order{Copy: c.export(), Died: died}, a.Objects())
	c.judge(next, c.confirmed(always))
	if _, fromLog := restore(archiver.Order{Died: died}, a.Objects()); !origin.Current || fromLog.Current {
		t.Errorf("the disk gives %+v, and the log %+v", origin, fromLog)
	}

	c.successor(1, a).expectNoRecovery(archiver.Order{Mode: archivelog.Restore, Copy: early.export(), Died: diedEarly}, archivelog.ErrBehind)
	c.successor(1, a).expectNoRecovery(archiver.Order{Mode: archivelog.Restore, Copy: early.export(), GoBack: true, Whole: true}, nil)
	_, origin = restore(archiver.Order{Copy: early.export(), Died: diedEarly, GoBack: true}, a.Objects())
	if origin.Current {
		t.Error("a copy that lacks the log's head passes for current")
	}
	_, origin = restore(archiver.Order{Copy: early.export(), Whole: true}, nil)
	if !origin.Current {
		t.Error("a copy that is vouched for is stale")
	}

	// A backup that is restored with no claim is not the cluster that it was taken from, and has not been recovered.
	next.stop()
	plain := c.successor(1, next.archives...)
	must.Succeed(t, replica.Restore(patient(t), plain.nodes[0].cfg, next.export()))
	plain.nodes[0].launch()
	plain.expectRefusal(archivelog.ErrSuperseded)
}

// Package replica's tests show that each kind of damage is found. This shows that none then costs a write.
func TestALoneNodesDamagedDiskIsRecoveredWhole(t *testing.T) {
	virtual.Test(t, testALoneNodesDamagedDiskIsRecoveredWhole)
}

func testALoneNodesDamagedDiskIsRecoveredWhole(t *testing.T) {
	c := newCell(t, 1, twoArchives())
	c.write()
	time.Sleep(5 * time.Second)
	died := c.now()
	for _, a := range c.archives {
		a.Down.Store(true) // so that the stop is as sudden as a crash
	}
	confirmed := c.confirmed(always)
	c.stop()
	n := c.nodes[0]
	db := filepath.Join(n.cfg.Dir, "member", "snap", "db")
	must.Succeed(t, os.WriteFile(db, bytes.ReplaceAll(must.Get(os.ReadFile(db))(t), []byte("w/1/k/"), []byte("w/2/k/")), 0o600))
	for _, a := range c.archives {
		a.Down.Store(false)
	}
	n.launch()
	if err := <-n.ended; err == nil || !strings.Contains(err.Error(), "is damaged") {
		t.Fatalf("it starts with %v", err)
	}
	if replica.Salvage(patient(t), n.cfg, io.Discard, func(string) error { return nil }) == nil {
		t.Error("it is mended from itself")
	}
	next := c.successor(1, c.archives...)
	origin := must.Get(next.recover(archiver.Order{Mode: archivelog.Restore, Died: died}))(t)
	next.start()
	c.judge(next, confirmed)
	if !origin.Current {
		t.Error("the recovery is stale")
	}
}

func TestTheLogOutlivesARevocation(t *testing.T) { virtual.Test(t, testTheLogOutlivesARevocation) }

func testTheLogOutlivesARevocation(t *testing.T) {
	c := newCell(t, 1, twoArchives()[:1])
	diedEarly := c.runFor(2 * time.Second)
	early := c.archives[0].Objects()
	revoke := func(c *cell) *cell {
		cfg := &c.nodes[0].cfg
		cfg.RevokedKeys = [][32]byte{cfg.Key}
		cfg.Key = [32]byte{9}
		return c
	}
	died := revoke(c).runFor(3 * time.Second)
	for name := range c.archives[0].Objects() {
		if early[name] != nil {
			t.Errorf("%s is kept, which the revoked key made", name)
		}
	}
	c.successor(1, c.archives...).expectNoRecovery(archiver.Order{Mode: archivelog.Restore, Died: died}, archivelog.ErrForged)
	next := revoke(c.successor(1, c.archives...))
	origin := must.Get(next.recover(archiver.Order{Mode: archivelog.Restore, Died: died}))(t)
	next.start()
	c.judge(next, c.confirmed(always))
	stolen := must.Get(revoke(c.successor(1, archiveWith(early))).recover(archiver.Order{Mode: archivelog.Restore, Died: diedEarly}))(t)
	if !origin.Current || stolen.Current {
		t.Errorf("the present keys' log gives %+v, and one that a thief could have written %+v", origin, stolen)
	}
}

// An overQuota archive can be read, and takes no write.
type overQuota struct{ *storetest.Archive }

func (overQuota) Put(context.Context, string, []byte) error { return errors.New("over its quota") }

func TestARestoredCellThatWaitsForAnArchiveSaysSo(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := newCell(t, 1, twoArchives())
		next := c.successor(1, c.archives...)
		must.Get(next.recover(archiver.Order{Mode: archivelog.Restore, Died: c.runFor(3 * time.Second)}))(t)
		next.nodes[0].cfg.Archives = []archivelog.Archive{overQuota{c.archives[0]}, overQuota{c.archives[1]}}
		next.nodes[0].launch()
		admin := must.Get(replica.NewAdmin(next.nodes[0].cfg))(t)
		defer admin.Close()
		storetest.Eventually(t, "it to name the archives", func() bool {
			n := admin.Status(t.Context())[0]
			if n.Up && n.Waiting == "" && len(n.Verdict.AgainstServing()) == 0 {
				t.Fatal("it passes for a node that serves")
			}
			return strings.Contains(fmt.Sprint(n.Waiting, n.Verdict), "no archive has taken the restored spool")
		})
	})
}
