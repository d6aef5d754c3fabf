package replica

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
)

// returnLeadersDiskLate stops a cell while its leader has writes that nobody was told of. The cell starts without that
// disk, which is converted if the level is an earlier one, saves a tip, and starts again with it.
func returnLeadersDiskLate(t *testing.T, level int, whileServing bool) {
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
	stopped := nodes
	if whileServing {
		stopped = nodes[at : at+1]
		configs = configs[at : at+1]
	}
	halt(stopped...)
	must.Succeed(t, os.RemoveAll(dir))
	must.Succeed(t, os.Rename(dir+".unmounted", dir))
	copy(stopped, start(t, configs...))
	expectTip(t, nodes...)
	for i, n := range nodes {
		if alarm := n.Trouble(); (alarm != nil) != (i == at && level < SpoolFormat.Newest) {
			t.Errorf("node %d, where %d has given up writes, says %v", i, at, alarm)
		}
	}
	os.Remove(filepath.Join(dir, passedOverFile))
	must.Succeed(t, nodes[at].Trouble())
}

func TestALeadersDiskThatMissedAStartCatchesUp(t *testing.T) {
	virtual.Test(t, func(t *testing.T) { returnLeadersDiskLate(t, SpoolFormat.Newest, false) })
}

func TestAConvertedDiskThatMissedTheFirstStartCatchesUp(t *testing.T) {
	virtual.Test(t, func(t *testing.T) { returnLeadersDiskLate(t, earlierLevel, false) })
}

func TestAConvertedDiskThatMissedTheFirstStartStopsNobody(t *testing.T) {
	virtual.Test(t, func(t *testing.T) { returnLeadersDiskLate(t, earlierLevel, true) })
}

func TestAConvertedDiskIsGivenUpOnlyIfNothingCommittedGoesWithIt(t *testing.T) {
	serving := report{Cluster: 1, ID: 1, Last: position{2, 805}}
	serving.history = history{Revision: 90, Marks: map[string]int64{"old": 16, "first": 82}, Conversion: conversion{801, 81, 72}}
	for name, c := range map[string]struct {
		conversion
		marks map[string]int64
		want  bool
	}{
		"an uncommitted end":                      {conversion{842, 122, 80}, map[string]int64{"old": 16}, true},
		"an uncommitted end of an earlier term":   {conversion{642, 122, 80}, map[string]int64{"old": 16}, true},
		"an uncommitted mark":                     {conversion{842, 122, 72}, map[string]int64{"old": 16, "torn": 80}, true},
		"behind, so that it can be sent the rest": {conversion{794, 74, 72}, map[string]int64{"old": 16}, false},
		"a committed write that the others lack":  {conversion{842, 122, 88}, map[string]int64{"old": 16}, false},
		"another history before the conversion":   {conversion{842, 122, 80}, map[string]int64{"other": 24}, false},
	} {
		late := report{Cluster: 1, ID: 2, Last: position{1, c.Index}}
		late.history = history{Revision: c.Revision, Marks: c.marks, Conversion: c.conversion}
		if got := late.passedOverBy(serving); got != c.want {
			t.Errorf("with %s it is given up: %v", name, got)
		}
		late.Last = position{2, c.Index + 1}
		if late.passedOverBy(serving) {
			t.Errorf("with %s it is given up, though it has served", name)
		}
	}
}

// A logHook calls a function, which may block, whenever a node logs some words.
type logHook struct {
	words string
	call  func()
}

func (h logHook) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(h.words)) {
		h.call()
	}
	return len(line), nil
}

// Two nodes have decided to start, and are slow to open. The third finds no leader, and takes its own disk for the best.
// Raft can send that disk nothing, since it stands beyond the place from which the others go on.
func TestAConvertedDiskThatJustMissedTheFirstElectionCatchesUp(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		configs := create(t, 3)
		nodes := start(t, configs...)
		must.Succeed(t, nodes[0].write(patient(t), levelOp(nodes[0].aead, earlierLevel)))
		halt(nodes...)
		for _, cfg := range configs {
			fileLevel(t, cfg, earlierLevel)
		}
		convertDisks(t, configs...)
		slices.SortFunc(configs, func(a, b Config) int {
			return cmp.Compare(must.Get(readDisk(a))(t).Last.Index, must.Get(readDisk(b))(t).Last.Index)
		})

		var decided sync.WaitGroup
		decided.Add(2)
		opened := make(chan struct{})
		slow := logHook{"starting with a majority", func() {
			decided.Done()
			<-opened
		}}
		var early []func() *testNode
		for _, cfg := range configs[:2] {
			cfg.Log = slog.New(slog.NewMultiHandler(cfg.Log.Handler(), slog.NewTextHandler(slow, nil)))
			early = append(early, launch(t, cfg))
		}
		admin := adminOf(t, configs[0])
		time.Sleep(5 * time.Second)
		go admin.Proceed(t.Context())
		decided.Wait()

		var link cutter
		link.hook(&configs[2])
		late := launch(t, configs[2])
		eventually(t, "the third to start", func() bool { return admin.survey(t.Context())[configs[2].Address].Running })
		link.Cut.Store(true)
		close(opened)
		saveTip(t, early[0]())
		link.Cut.Store(false)
		began := time.Now()
		expectTip(t, late())
		if took := time.Since(began); took >= unfedFor {
			t.Error("it served after", took)
		}
	})
}
