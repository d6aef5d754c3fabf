package store

import (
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
