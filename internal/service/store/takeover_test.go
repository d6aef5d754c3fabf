package store

import (
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/health"
)

func TestWhichTenuresAreEnded(t *testing.T) {
	tab := &table{fences: map[string]int64{"self/1": 1, "slow/1": 1, "dead/1": 1, "back/2": 1}}
	k := &keeper{tenure: &tenure{name: "self/1", store: &Store{cfg: Config{Address: "self"}}}}
	check := func(gone []string, want ...string) {
		t.Helper()
		k.observe(tab, false)
		k.noteGone(func(address string) bool { return slices.Contains(gone, address) })
		if silent := k.silent(); !slices.Equal(silent, want) {
			t.Fatalf("%v are ended, and not %v", silent, want)
		}
	}
	// A node that has come back began its tenure before its signs got through.
	check([]string{"back"})
	// A leader's last commit may be applied only after its successor is elected.
	tab.fences["dead/1"]++
	check([]string{"back", "dead"}, "dead/1")

	slow := k.fences["slow/1"]
	slow.rounds = 10 * deadRounds
	slow.since = time.Now().Add(time.Hour)
	check(nil)
	slow.since = time.Now().Add(-deadAfter)
	check(nil, "slow/1")

	// Load makes it wait longer, but not for ever, and not for a node that is gone.
	k.took[0] = deadAfter
	check(nil)
	k.took[0] = 0
	slow.excuse = time.Hour
	k.fences["dead/1"].excuse = time.Hour
	check([]string{"dead"}, "dead/1")
	slow.since = time.Now().Add(-excusedFor)
	check(nil, "slow/1")

	slow.since = time.Now()
	slow.tooSlow = true
	check(nil, "slow/1")
}

func TestANodeThatHasWithdrawnIsExcusedOnceItOwnsNothing(t *testing.T) {
	tab := &table{fences: map[string]int64{"self/1": 1, "done/1": 1, "owner/1": 1}, withdrawn: map[string]bool{"done/1": true, "owner/1": true}}
	tab.owners[0] = "owner/1"
	k := &keeper{tenure: &tenure{name: "self/1"}}
	k.observe(tab, false)
	k.noteHealth(tab, health.New("self"))
	if k.fences["done/1"].excuse != excusedFor || k.fences["owner/1"].excuse != 0 {
		t.Errorf("they stand as %+v and %+v", k.fences["done/1"], k.fences["owner/1"])
	}
}

func TestNoShardIsHandedToANodeThatHasYetToEndItsEarlierTenure(t *testing.T) {
	tab := &table{fences: map[string]int64{"self/2": 1, "other/1": 1, "other/2": 1}}
	for i := range tab.owners {
		tab.owners[i] = []string{"self/2", "other/1"}[i%2]
	}
	k := &keeper{tenure: &tenure{name: "self/2"}}
	k.observe(tab, false)
	if ops := k.handOver(tab); ops != nil {
		t.Errorf("it would do %v", ops)
	}
}

// It may have handed a shard over meanwhile, which would then be dealt to a second owner.
func TestATakeoverSparesATenureThatHasSavedSinceTheTableWasRead(t *testing.T) {
	virtual.Test(t, testATakeoverSparesATenureThatHasSavedSinceTheTableWasRead)
}

func testATakeoverSparesATenureThatHasSavedSinceTheTableWasRead(t *testing.T) {
	n := start(t, lone(t))[0]
	sh := n.anyShard(t)
	old := must.Get(n.readTable())(t)
	must.Succeed(t, save(sh, Change{Key: "since"}))
	k := &keeper{tenure: sh.tenure}
	must.Succeed(t, k.takeOver(patient(t), old, []string{sh.tenure.name}))
	if err := save(sh); err != nil {
		t.Errorf("its next commit gives %v", err)
	}
}
