package store

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/health"
)

// The node can still dial out, and so keeps its vote and its fence.
func TestANodeThatCannotBeCalledGivesUpItsShards(t *testing.T) {
	virtual.Test(t, testANodeThatCannotBeCalledGivesUpItsShards)
}

func testANodeThatCannotBeCalledGivesUpItsShards(t *testing.T) {
	configs := create(t, 3)
	var closed atomic.Bool
	for i := range configs {
		configs[i].Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := netio.Dial(ctx, network, address)
			if err == nil && address == configs[0].Address {
				conn = firewalled{conn, &closed}
			}
			return conn, err
		}
	}
	nodes := start(t, configs...)
	shut := nodes[0]
	sound := nodes[1]
	l := &ledger{t: t}
	shut.anyShard(t)

	closed.Store(true)
	eventually(t, "it to withdraw", func() bool {
		cause, _ := shut.Verdict().Withdrawn()
		return cause.Kind == health.Deaf && len(shut.shards()) == 0 && !shut.replica.Leading()
	})
	countAll(t, l, sound)
	eventually(t, "a sound node to say that it runs", func() bool {
		return slices.ContainsFunc(sound.Verdict(), func(t health.Trouble) bool { return t.Kind == health.Link })
	})

	closed.Store(false)
	shut.anyShard(t)
	countAll(t, l, sound)
	eventually(t, "all to be well", func() bool { return len(shut.Verdict())+len(sound.Verdict()) == 0 })
}

func TestANodeWhoseWorkQueuesGivesUpItsShardsUnlessMostNodesDo(t *testing.T) {
	virtual.Test(t, testANodeWhoseWorkQueuesGivesUpItsShardsUnlessMostNodesDo)
}

func testANodeWhoseWorkQueuesGivesUpItsShardsUnlessMostNodesDo(t *testing.T) {
	nodes := start(t, create(t, 3)...)
	slow := nodes[0]
	l := &ledger{t: t}
	slow.anyShard(t)
	time.Sleep(3 * time.Second)

	slow.queue.Store(int64(time.Second))
	time.Sleep(6 * time.Second)
	if len(slow.shards()) > 0 || slow.replica.Leading() || !slow.SwallowsPackets() {
		t.Fatalf("it has %d shards, and the verdict %v", len(slow.shards()), slow.Verdict())
	}
	countAll(t, l, nodes[1])

	nodes[1].queue.Store(int64(time.Second))
	slow.anyShard(t)
	if nodes[1].Spared() || len(nodes[1].Verdict()) > 0 {
		t.Errorf("in a full cell the verdict is %v", nodes[1].Verdict())
	}
	countAll(t, l, nodes[1])
}

type firewalled struct {
	net.Conn
	closed *atomic.Bool
}

func (c firewalled) Read(b []byte) (int, error) {
	if c.closed.Load() {
		return 0, errors.New("a firewall is in the way")
	}
	return c.Conn.Read(b)
}

func (c firewalled) Write(b []byte) (int, error) {
	if c.closed.Load() {
		return 0, errors.New("a firewall is in the way")
	}
	return c.Conn.Write(b)
}

func TestIfAllHaveWithdrawnAllMayOwn(t *testing.T) {
	tab := &table{fences: map[string]int64{"a": 1, "b": 1}, withdrawn: map[string]bool{"a": true}}
	if tab.mayOwn("a") || !tab.mayOwn("b") {
		t.Error("the wrong one of two may own shards")
	}
	delete(tab.fences, "b")
	if !tab.mayOwn("a") {
		t.Error("the only node may own none")
	}
}

func TestAFullDiskIsTroubleUntilThereIsRoomToSpare(t *testing.T) {
	const short = health.DiskShort
	const full = health.DiskFull
	var room health.Kind
	for _, step := range []struct {
		freeMiB int64
		want    health.Kind
	}{{520, 0}, {500, short}, {564, short}, {250, full}, {314, full}, {400, short}, {700, 0}} {
		room = roomOnDisk(room, step.freeMiB<<20)
		if room != step.want {
			t.Errorf("with %d MiB free the trouble is %d", step.freeMiB, room)
		}
	}
}
