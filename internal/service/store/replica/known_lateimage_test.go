package replica

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
)

// returnLeadersDiskLate stops a cell while its leader has writes that nobody was told of. The cell starts without that
// disk, which is converted if the level is an earlier one, saves a tip, and starts again with it.
func returnLeadersDiskLate(t *testing.T, level int) {
	configs := create(t, 3)
	cutters := make([]cutter, len(configs))
	for i := range configs {
		cutters[i].hook(&configs[i])
	}
	nodes := start(t, configs...)
	at := slices.IndexFunc(nodes, func(n *testNode) bool { return must.Get(n.report(patient(t), caller{}))(t).Leader })
	leader := nodes[at]
	must.Succeed(t, leader.write(patient(t), levelOp(leader.aead, level)))
	for _, n := range nodes {
		must.Succeed(t, n.awaitLatest(patient(t)))
	}
	cutters[at].Cut.Store(true)
	for range 5 {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		if leader.Write(ctx, leader.Seal(Change{Key: "unconfirmed", Value: []byte("write")})) == nil {
			t.Fatal("a leader that is cut off has confirmed a write")
		}
		cancel()
	}
	for _, n := range nodes {
		n.halt()
		fileLevel(t, n.cfg, level)
	}
	cutters[at].Cut.Store(false)
	if level < SpoolFormat.Newest {
		convertDisks(t, configs...)
	}

	dir := leader.cfg.Dir
	must.Succeed(t, os.Rename(dir, dir+".unmounted"))
	nodes = start(t, configs...)
	saveTip(t, nodes[0])
	halt(nodes...)
	must.Succeed(t, os.RemoveAll(dir))
	must.Succeed(t, os.Rename(dir+".unmounted", dir))
	expectTip(t, start(t, configs...)...)
}

func TestALeadersDiskThatMissedAStartCatchesUp(t *testing.T) {
	virtual.Test(t, func(t *testing.T) { returnLeadersDiskLate(t, SpoolFormat.Newest) })
}

func TestAConvertedDiskThatMissedTheFirstStartCatchesUp(t *testing.T) {
	if known.Bug(t, "2011", "each has some that the other lacks") {
		return
	}
	virtual.Test(t, func(t *testing.T) { returnLeadersDiskLate(t, earlierLevel) })
}
