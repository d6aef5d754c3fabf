package replica

import (
	"fmt"
	"testing"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
)

func TestALoneNodeWhoseDiskLostItsLastWriteSaysSo(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "119", "it serves with 3 of its last 4 writes") {
		return
	}
	cfg := lone(t)
	endLogWith(t, crashedAfterTips(t, cfg), fmt.Sprint("late/", lateTips-2))
	if must.Get(readDisk(cfg))(t).Damage != "" {
		return
	}
	if late := countLate(t, start(t, cfg)[0].Replica); late != lateTips {
		t.Errorf("it serves with %d of its last %d writes", late, lateTips)
	}
}
