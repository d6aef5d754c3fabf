package store

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/limits"
	"example.org/wick/internal/service/store/replica"
)

func TestCommitsSurviveARestart(t *testing.T) {
	virtual.Test(t, testCommitsSurviveARestart)
}

func testCommitsSurviveARestart(t *testing.T) {
	cfg := lone(t)
	secret := []byte("the minister took the money")
	n := start(t, cfg)[0]
	sh := n.anyShard(t)
	must.Succeed(t, save(sh, Change{Key: "a/1", Value: secret}, Change{Key: "a/2"}, Change{Key: "a/3"}, Change{Key: "b/1"}, Change{Key: "b/2"}, Change{Key: "c"}))
	must.Succeed(t, save(sh, Change{Key: "b/", Delete: true, Prefix: true}, Change{Key: "b/3"}, Change{Key: "c", Delete: true}))
	must.Succeed(t, save(sh))
	if _, err := Open(patient(t), cfg); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("opening it twice: %v", err)
	}
	n.halt()
	if err := save(sh); err != ErrLost {
		t.Errorf("a commit after the end: %v", err)
	}

	must.Succeed(t, filepath.WalkDir(cfg.Dir, func(path string, d fs.DirEntry, err error) error {
		if text, _ := os.ReadFile(path); bytes.Contains(text, secret) {
			t.Errorf("%s holds a value in the clear", path)
		}
		return err
	}))
	wrong := cfg
	wrong.Key[0]++
	if _, err := Open(patient(t), wrong); err == nil || !strings.Contains(err.Error(), "another key") {
		t.Errorf("opening with the wrong key: %v", err)
	}
	if replica.Create(cfg) == nil {
		t.Error("Create overwrote a cluster")
	}

	cfg.Address = freeAddress() // a lone node may gain one
	sh = start(t, cfg)[0].anyShard(t)
	for _, c := range []struct {
		prefix, after string
		limit         int
		want          string
	}{
		{"", "", 0, "a/1 a/2 a/3 b/3"},
		{"a/", "", 2, "a/1 a/2"},
		{"a/", "a/2", 2, "a/3"},
		{"a/", "b", 0, ""},
	} {
		if got, err := sh.Range(c.prefix, c.after, c.limit); err != nil || keys(got) != c.want {
			t.Errorf("Range(%+v) = %q, %v", c, keys(got), err)
		}
	}
	if e, err := sh.Get("a/1"); err != nil || !bytes.Equal(e.Value, secret) {
		t.Errorf("Get = %q, %v", e.Value, err)
	}
}

// Package replica tests where the limits are. This shows that a shard's commits are held to them.
func TestAShardGoesOnAfterACommitIsRefused(t *testing.T) {
	virtual.Test(t, testAShardGoesOnAfterACommitIsRefused)
}

func testAShardGoesOnAfterACommitIsRefused(t *testing.T) {
	cfg := lone(t)
	cfg.Cap = 4 << 20
	sh := start(t, cfg)[0].anyShard(t)
	err := save(sh, Change{Key: "huge", Value: make([]byte, limits.MaxCommit)})
	if err != ErrTooLarge {
		t.Errorf("an oversized commit: %v", err)
	}

	const piece = 128 << 10
	for uploaded := int64(0); uploaded < 2*cfg.Cap && err != ErrFull; uploaded += piece {
		err = save(sh, Change{Key: fmt.Sprint("upload/", uploaded), Value: make([]byte, piece)})
	}
	eventually(t, "an upload to be refused", func() bool {
		return save(sh, Change{Key: "upload/last", Value: make([]byte, piece)}) == ErrFull
	})
	must.Succeed(t, save(sh))
	must.Succeed(t, save(sh, Change{Key: "upload/", Delete: true, Prefix: true}))
}

func TestAnyNodeReachesAnyShard(t *testing.T) {
	virtual.Test(t, testAnyNodeReachesAnyShard)
}

func testAnyNodeReachesAnyShard(t *testing.T) {
	nodes := start(t, create(t, 3)...)
	ctx := patient(t)
	eventually(t, "an even spread", func() bool {
		return !slices.ContainsFunc(nodes, func(n *testNode) bool { return len(n.shards()) != Shards/3 })
	})
	l := &ledger{t: t}
	for _, n := range nodes {
		countAll(t, l, n)
	}
	for shard := range Shards {
		nodes[0].Send(shard, []byte("packet"))
		if _, err := countMethod.Ask(ctx, nodes[0].Owner(shard), countRequest{shard, "no"}); err == nil || err.Error() != "no" {
			t.Errorf("the handler's error came back as %v", err)
		}
	}
	for _, n := range nodes {
		eventually(t, "the packets", func() bool { return n.packets.Load() == Shards/3 })
	}

	// Every node adds to one shared entry, and a watch sees each step once.
	const each = 5
	_, from, err := nodes[0].Range(ctx, "shared", "", 0)
	must.Succeed(t, err)
	var wg sync.WaitGroup
	for _, n := range nodes {
		wg.Go(func() {
			for done := 0; done < each && ctx.Err() == nil; {
				e, _ := n.Get(ctx, "shared")
				count, _ := strconv.Atoi(string(e.Value))
				if n.Swap(ctx, Change{Key: e.Key, Value: fmt.Append(nil, count+1)}, e.Revision) == nil {
					done++
				}
			}
		})
	}
	wg.Wait()
	if err := nodes[1].Swap(ctx, Change{Key: "shared"}, 0); err != ErrConflict {
		t.Errorf("a stale swap: %v", err)
	}
	must.Succeed(t, save(nodes[1].anyShard(t), Change{Key: "shared", Delete: true}))
	steps := 0
	for e, err := range nodes[2].Watch(ctx, "shared", from) {
		must.Succeed(t, err)
		if e.Value == nil {
			break
		}
		steps++
		if string(e.Value) != strconv.Itoa(steps) {
			t.Errorf("step %d is %q", steps, e.Value)
		}
	}
	if steps < each*len(nodes) {
		t.Errorf("only %d steps", steps)
	}
}

func TestAnIsolatedOwnerSavesNothing(t *testing.T) {
	virtual.Test(t, testAnIsolatedOwnerSavesNothing)
}

func testAnIsolatedOwnerSavesNothing(t *testing.T) {
	configs := create(t, 3)
	var c cutter
	c.hook(&configs[0])
	nodes := start(t, configs...)
	l := &ledger{t: t}
	countAll(t, l, nodes[1])
	sh := nodes[0].anyShard(t)

	c.Cut.Store(true)
	stale := make(chan error, 2)
	go func() { stale <- save(sh, Change{Key: "stale"}) }()
	go func() { stale <- save(sh) }()
	countAll(t, l, nodes[1])
	c.Cut.Store(false)
	for range 2 {
		if err := <-stale; err != ErrLost {
			t.Fatalf("the old owner's commit: %v", err)
		}
	}
	if n := nodes[1].takeovers.Load() + nodes[2].takeovers.Load(); n == 0 {
		t.Error("no takeover was counted")
	}
	eventually(t, "the old owner to let go", func() bool { return sh.ctx.Err() != nil })

	nodes[0].anyShard(t)
	countAll(t, l, nodes[0])
	if e, err := nodes[0].Get(patient(t), "stale"); err != nil || e.Revision != 0 {
		t.Errorf("the old owner's write is there: %v, %v", e, err)
	}
}

func TestANodeThatReturnsIsHandedNoShardUntilItIsReady(t *testing.T) {
	virtual.Test(t, testANodeThatReturnsIsHandedNoShardUntilItIsReady)
}

func testANodeThatReturnsIsHandedNoShardUntilItIsReady(t *testing.T) {
	configs := create(t, 3)
	var c cutter
	c.hook(&configs[0])
	nodes := start(t, configs...)
	sh := nodes[0].anyShard(t)
	nodes[0].slowToCatchUp.Store(true)
	c.Cut.Store(true)
	eventually(t, "a takeover", func() bool { return len(nodes[1].shards())+len(nodes[2].shards()) == Shards })
	c.Cut.Store(false)
	eventually(t, "its return", func() bool { return sh.ctx.Err() != nil && nodes[0].behind.Load() })
	eventually(t, "it to be heard", func() bool { return !nodes[1].replica.Gone(configs[0].Address) })
	time.Sleep(3 * handOverEvery)
	if owned := nodes[0].shards(); len(owned) > 0 {
		t.Errorf("it has %d shards", len(owned))
	}
	nodes[0].behind.Store(false)
	nodes[0].anyShard(t)
}

func TestShardsSpreadOutWhenANodeReturns(t *testing.T) {
	tab := &table{fences: map[string]int64{"a": 1, "b": 1, "back": 1}}
	keepers := map[string]*keeper{}
	for name := range tab.fences {
		keepers[name] = &keeper{tenure: &tenure{name: name}}
		keepers[name].observe(tab, false)
	}
	lost := 0
	noticed := map[*Shard]bool{}
	for i := range Shards {
		tab.owners[i] = []string{"a", "b"}[i%2]
		sh := new(Shard)
		sh.lose = func() {
			lost++
			if !sh.Leaving() || !noticed[sh] {
				t.Errorf("shard %d was handed over with no notice", i)
			}
		}
		keepers[tab.owners[i]].owned[i] = sh
	}
	moves := 0
	for range Shards {
		for _, k := range keepers {
			k.handler.Leaving = func(sh *Shard) { noticed[sh] = true }
			if len(k.handOver(tab)) > 0 {
				t.Fatal("a shard was handed over before its notice ran out")
			}
			k.leavesAt = time.Time{}
			for _, put := range k.handOver(tab) {
				tab.owners[put.Key[len(ownerSpace)]] = string(put.Value)
				moves++
			}
		}
	}
	if load := tab.load(); load["a"] != Shards/3 || load["b"] != Shards/3 || moves != Shards/3 {
		t.Errorf("after %d moves: %v", moves, load)
	}
	if lost != moves { // a former owner's fence still holds, so nothing else would stop its commits
		t.Errorf("%d shards were handed over, and %d let go of", moves, lost)
	}
}

// The keeper is held up in Own, and so cannot have noticed.
func TestAShardIsLostBeforeAReadSaysThatTheStoreHasStopped(t *testing.T) {
	t.Parallel()
	for name, read := range map[string]func(*Shard) error{
		"Get": func(sh *Shard) error {
			_, err := sh.Get("k")
			return err
		},
		"Range": func(sh *Shard) error {
			_, err := sh.Range("k", "", 1)
			return err
		},
	} {
		s := must.Get(Open(patient(t), lone(t)))(t)
		owned := make(chan *Shard, Shards)
		proceed := make(chan struct{})
		served := make(chan error, 1)
		own := func(sh *Shard) {
			owned <- sh
			<-proceed
		}
		go func() { served <- s.Serve(t.Context(), Handler{Own: own}) }()
		sh := <-owned
		must.Succeed(t, s.Close())
		if err := read(sh); err != replica.ErrStopped || sh.ctx.Err() == nil {
			t.Errorf("%s gives %v, and the shard has ended with %v", name, err, sh.ctx.Err())
		}
		close(proceed)
		<-served
	}
}

func TestReplacingANode(t *testing.T) {
	virtual.Test(t, testReplacingANode)
}

func testReplacingANode(t *testing.T) {
	configs := create(t, 3)
	nodes := start(t, configs...)
	l := &ledger{t: t}
	countAll(t, l, nodes[0])
	ctx := patient(t)
	admin, err := replica.NewAdmin(configs[0])
	must.Succeed(t, err)
	defer admin.Close()

	must.Succeed(t, admin.Remove(ctx, configs[2].Address))
	if err := <-nodes[2].served; err != replica.ErrStopped {
		t.Errorf("the removed node: %v", err)
	}
	nodes[2].halt()

	fresh := configs[2]
	fresh.Dir = t.TempDir()
	fresh.Address = freeAddress()
	invited := make(chan error, 1)
	go func() {
		watch, _ := replica.NewAdmin(fresh)
		defer watch.Close()
		for ctx.Err() == nil && !strings.Contains(fmt.Sprint(watch.Status(ctx)), "wick cluster add") {
			time.Sleep(pollEvery)
		}
		invited <- admin.Add(ctx, fresh.Address)
	}()
	joined := start(t, fresh)[0]
	must.Succeed(t, <-invited)
	joined.anyShard(t)

	nodes[0].halt()
	countAll(t, l, joined)
	if err := admin.Remove(ctx, configs[1].Address); err == nil || !strings.Contains(err.Error(), "no majority") {
		t.Errorf("removing a node that the majority needs: %v", err)
	}
}

func TestBackupAndRestore(t *testing.T) {
	virtual.Test(t, testBackupAndRestore)
}

func testBackupAndRestore(t *testing.T) {
	configs := create(t, 3)
	nodes := start(t, configs...)
	l := &ledger{t: t}
	countAll(t, l, nodes[0])
	for i := range 3 { // several frames
		must.Succeed(t, nodes[0].Swap(patient(t), Change{Key: fmt.Sprint("big/", i), Value: make([]byte, replica.MaxGroup)}, 0))
	}
	ctx := patient(t)
	admin, err := replica.NewAdmin(configs[0])
	must.Succeed(t, err)
	defer admin.Close()
	var backup, salvaged bytes.Buffer
	must.Succeed(t, admin.Backup(ctx, &backup))
	era := nodes[0].Era()
	for _, n := range nodes {
		n.halt()
	}
	must.Succeed(t, replica.Salvage(ctx, configs[0], &salvaged, nil))
	if salvaged.Len() != backup.Len() {
		t.Errorf("salvaged %d bytes of %d", salvaged.Len(), backup.Len())
	}

	if replica.Restore(ctx, configs[0], &backup) == nil {
		t.Error("restored over a node's data")
	}
	for i := range configs {
		configs[i].Dir = t.TempDir()
	}
	if err := replica.Restore(ctx, configs[0], bytes.NewReader(backup.Bytes()[:backup.Len()-44])); err == nil || !strings.Contains(err.Error(), "cut short") {
		t.Errorf("restoring all but the last frame: %v", err)
	}
	must.Succeed(t, replica.Restore(ctx, configs[0], &backup))
	nodes = start(t, configs...)
	if nodes[1].Era() == era {
		t.Error("the era did not change")
	}
	countAll(t, l, nodes[1])
	if got, _, err := nodes[2].Range(ctx, "big/", "", 0); len(got) != 3 {
		t.Errorf("restored %q, %v", keys(got), err)
	}
}

func FuzzPackets(f *testing.F) {
	f.Add([]byte{7, 0, 2, 'h', 'i', 8, 0, 0, 9, 1})
	f.Fuzz(func(t *testing.T, batch []byte) {
		o := outbox{}
		for shard, packet := range packets(batch) {
			o.add(shard, packet)
		}
		if !bytes.HasPrefix(batch, o.batch) {
			t.Errorf("%x came back as %x", batch, o.batch)
		}
	})
}

func TestABurstOfCallsSharesOneConnection(t *testing.T) {
	virtual.Test(t, testABurstOfCallsSharesOneConnection)
}

func testABurstOfCallsSharesOneConnection(t *testing.T) {
	cfg := create(t, 1)[0]
	start(t, cfg)[0].anyShard(t)
	var dials atomic.Int64
	cfg.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		dials.Add(1)
		return netio.Dial(ctx, network, address)
	}
	p, err := replica.NewClient(cfg)
	must.Succeed(t, err)
	defer p.Close()
	ctx := patient(t)
	var wg sync.WaitGroup
	for i := range 2000 {
		wg.Go(func() {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			if i%2 == 0 {
				go cancel()
			}
			if _, err := countMethod.Ask(ctx, p.Shared(cfg.Address), countRequest{Shard: i % Shards}); err != nil && i%2 != 0 {
				t.Error(err)
			}
		})
	}
	wg.Wait()
	if dials.Load() > 4 { // until the server's settings arrive, a connection seems to hold only a hundred
		t.Errorf("%d connections", dials.Load())
	}
}

// A node that was cut off can copy what the next owner wrote before it learns that it was replaced.
// If it read that, a handler would be given new records beside old streams.
func TestAFormerOwnerReadsNothingOfTheNext(t *testing.T) {
	virtual.Test(t, testAFormerOwnerReadsNothingOfTheNext)
}

func testAFormerOwnerReadsNothingOfTheNext(t *testing.T) {
	n := start(t, lone(t))[0]
	sh := n.anyShard(t)
	must.Succeed(t, save(sh, Change{Key: "k", Value: []byte("mine")}))
	must.Succeed(t, n.replica.Write(patient(t), deleteOp(sh.tenure.fence())))
	must.Succeed(t, n.replica.Write(patient(t), n.replica.Seal(Change{Key: "k", Value: []byte("theirs")})))

	e, err := sh.Get("k")
	must.Succeed(t, err)
	all, err := sh.Range("k", "", 0)
	must.Succeed(t, err)
	if string(e.Value) != "mine" || len(all) != 1 || string(all[0].Value) != "mine" {
		t.Errorf("it read %q and %v", e.Value, all)
	}
}
