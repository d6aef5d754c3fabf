package store

import (
	"context"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/slowdisk"
)

func TestAGroupIsNotSentAgainForADiskThatIsOnlySlow(t *testing.T) {
	t.Parallel()
	if slowdisk.Apart(t) {
		return
	}
	w := newByHand(t)
	defer w.tries.Wait()
	var disk slowdisk.Disk
	must.Succeed(t, disk.Set(1100*time.Millisecond))
	defer disk.Set(0)
	w.expect(w.try(w.form("one")), nil, 1, "one")
	w.form("two")
	w.send(patient(t))
	time.Sleep(1200 * time.Millisecond)
	must.Succeed(t, disk.Set(0))
	must.Succeed(t, (<-w.answers[0]).err)
}

// Nothing is applied while the database is flushed, which a slow disk draws out.
func TestANodeThatIsStillApplyingKeepsItsTenure(t *testing.T) {
	t.Parallel()
	if slowdisk.Apart(t) {
		return
	}
	w := newByHand(t)
	defer w.tries.Wait()
	s := w.tenure.store
	var disk slowdisk.Disk
	must.Succeed(t, disk.Set(300*time.Millisecond))
	defer disk.Set(0)
	ctx, cancel := context.WithCancel(patient(t))
	defer cancel()
	w.form("large").formed = time.Now().Add(-2 * giveUpAfter)
	var err error
	eventually(t, "a try to run out while one write waits to be applied", func() bool {
		w.tries.Go(func() { s.replica.Write(ctx, s.replica.Seal(Change{Key: "other", Value: []byte("write")})) })
		committed, _ := s.replica.LogIndexes()
		err = w.settle(answer{err: context.DeadlineExceeded})
		_, applied := s.replica.LogIndexes()
		return applied < committed
	})
	must.Succeed(t, err)
}
