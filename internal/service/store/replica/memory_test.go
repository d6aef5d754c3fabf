package replica

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/limits"
)

func TestTheLogInMemoryIsBoundedInBytes(t *testing.T) {
	t.Parallel()
	const (
		size  = 10_000
		limit = 50_000
	)
	n := start(t, lone(t))[0]
	for i := range 250 {
		must.Succeed(t, n.write(patient(t), sealedOp(n.aead, fmt.Sprint(TableSpace, "ballast/", i), string(make([]byte, size)))))
	}
	n.trimLog(limit)
	log := n.inside.entries
	first := must.Get(log.FirstIndex())(t)
	snapshot := must.Get(log.Snapshot())(t)
	last := snapshot.GetMetadata().GetIndex()
	if kept := last + 1 - first; last < 100 || kept == 0 || kept > 20 {
		t.Errorf("entries %d to %d are kept", first, last)
	}
	must.Succeed(t, n.save(t, Change{Key: "still", Value: []byte("works")}))
}

func TestANodeThatWasAwayIsSentTheLogIfThatIsLessThanTheSpool(t *testing.T) {
	virtual.Test(t, testANodeThatWasAwayIsSentTheLogIfThatIsLessThanTheSpool)
}

func testANodeThatWasAwayIsSentTheLogIfThatIsLessThanTheSpool(t *testing.T) {
	configs := create(t, 3)
	nodes := start(t, configs...)
	for i := range 16 {
		must.Succeed(t, nodes[0].save(t, Change{Key: fmt.Sprint("ballast/", i), Value: make([]byte, 512<<10)}))
	}
	time.Sleep(time.Duration(len(logNeed{}.whole)+1) * trimEvery) // so that the ballast is not part of what it seems to need
	nodes[2].halt()
	eventually(t, "it to be missed", func() bool { return nodes[0].logNeeded.Load() > 0 && nodes[1].logNeeded.Load() > 0 })
	saveTip(t, nodes[0])
	churn(t, nodes[0], 2*limits.LogEntries)
	for _, n := range nodes[:2] {
		n.trimLog(limits.LogBytes)
	}
	expectTip(t, start(t, configs[2])...)
	if nodes[0].sentSize.Load()+nodes[1].sentSize.Load() > 0 {
		t.Error("it was sent the whole spool")
	}
}

func TestAFollowerThatLagsIsSentTheLog(t *testing.T) {
	t.Parallel()
	nodes := start(t, create(t, 3)...)
	for i := range 16 {
		must.Succeed(t, nodes[0].save(t, Change{Key: fmt.Sprint("ballast/", i), Value: make([]byte, 512<<10)}))
	}
	at := -1
	eventually(t, "a leader", func() bool {
		at = slices.IndexFunc(nodes, (*testNode).leading)
		return at >= 0
	})
	leader := nodes[at]
	slow := nodes[(at+1)%len(nodes)]
	must.Succeed(t, slow.awaitLatest(patient(t)))

	slow.inside.logMu.Lock() // as a disk that has stalled
	mend := sync.OnceFunc(slow.inside.logMu.Unlock)
	defer mend()
	churn(t, leader, 2*limits.LogEntries)
	saveTip(t, leader)
	eventually(t, "its need to be seen", func() bool { return leader.logNeeded.Load() > 0 })
	leader.trimLog(0)
	mend()
	expectTip(t, slow)
	if leader.sentSize.Load() > 0 {
		t.Error("it was sent the whole spool")
	}
}

func TestTheLogIsKeptOnlyWhileItIsNeeded(t *testing.T) {
	var need logNeed
	applied := uint64(0)
	for _, step := range []struct {
		what  string
		away  bool
		lasts time.Duration
		want  uint64
	}{
		{"all are there", false, 10 * trimEvery, 0},
		{"one is away", true, time.Minute, 8},
		{"it catches up", false, catchUpWithin, 8},
		{"it has had its time", false, trimEvery, 0},
		{"one stays away", true, limits.AwayLogFor + trimEvery, 0},
	} {
		var got uint64
		for range step.lasts / trimEvery {
			applied++
			got = need.tick(step.away, applied)
		}
		if got != step.want {
			t.Errorf("when %s, the log is needed from %d", step.what, got)
		}
	}
}

func TestTheLogIsKeptForANodeThatStartedLateAndSoonLeaves(t *testing.T) {
	var need logNeed
	var got uint64
	for applied, away := range []bool{true, false, false, false, true} {
		got = need.tick(away, uint64(applied))
	}
	if got != 1 {
		t.Errorf("the log is needed from %d", got)
	}
}
