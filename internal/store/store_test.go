package store

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.org/wick/internal/must"
)

func lone(t testing.TB) Config {
	cfg := Config{Dir: t.TempDir(), Key: testKey}
	must.Succeed(t, Create(cfg))
	return cfg
}

func keys(entries []Entry) string {
	var names []string
	for _, e := range entries {
		names = append(names, e.Key)
	}
	return strings.Join(names, " ")
}

func TestCommitsSurviveARestart(t *testing.T) {
	t.Parallel()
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
	if Create(cfg) == nil {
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

func TestAnEmptyDiskIsNotACluster(t *testing.T) {
	if _, err := Open(patient(t), Config{Dir: t.TempDir(), Key: testKey}); err != ErrNoCluster {
		t.Fatal(err)
	}
}

func TestTheCap(t *testing.T) {
	t.Parallel()
	cfg := lone(t)
	cfg.Cap = 4 << 20
	n := start(t, cfg)[0]
	sh := n.anyShard(t)
	uploaded := int64(0)
	upload := func() error { // in pieces far smaller than the cap, which is measured in pages
		uploaded += 128 << 10
		defer n.measure()
		defer n.etcd.Backend().ForceCommit()
		return save(sh, Change{Key: fmt.Sprint("upload/", uploaded), Value: make([]byte, 128<<10)})
	}
	for !n.Full() && uploaded <= cfg.Cap {
		must.Succeed(t, upload())
	}
	if !n.Full() || uploaded < cfg.Cap/2 {
		t.Fatalf("after %d bytes, Full is %v", uploaded, n.Full())
	}
	must.Succeed(t, save(sh, Change{Key: "chat", Value: []byte("hello")}))
	for err := upload(); err != ErrFull; err = upload() {
		if err != nil || uploaded > 2*cfg.Cap {
			t.Fatalf("after %d bytes: %v", uploaded, err)
		}
	}
	if uploaded < cfg.Cap*5/4 {
		t.Errorf("refused after only %d bytes", uploaded)
	}
	eventually(t, "callers to be told to take nothing more", func() bool {
		upload() // usage dips after a flush, and one more piece may fit
		return n.Brimming()
	})
	must.Succeed(t, save(sh, Change{Key: "deleting", Value: []byte("has begun")}))
	if keys := n.Keys(); keys < uploaded/(128<<10)/2 {
		t.Errorf("%d keys are counted", keys)
	}
	if err := save(sh, Change{Key: "huge", Value: make([]byte, MaxCommit)}); err != ErrTooLarge {
		t.Errorf("an oversized commit: %v", err)
	}
	must.Succeed(t, save(sh))
	must.Succeed(t, save(sh, Change{Key: "upload/", Delete: true, Prefix: true}))

	var c compactor
	eventually(t, "room", func() bool {
		c.last = time.Time{}
		c.step(n.Store)
		return !n.Full()
	})
	for _, err := range n.Watch(patient(t), "", 1) {
		if err != ErrCompacted {
			t.Fatalf("watching old history: %v", err)
		}
	}
}

func TestAnyNodeReachesAnyShard(t *testing.T) {
	t.Parallel()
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
		if _, err := nodes[0].Call(ctx, shard, []byte("no")); err == nil || err.Error() != "no" {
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
		if must.Succeed(t, err); e.Value == nil {
			break
		}
		if steps++; string(e.Value) != strconv.Itoa(steps) {
			t.Errorf("step %d is %q", steps, e.Value)
		}
	}
	if steps < each*len(nodes) {
		t.Errorf("only %d steps", steps)
	}
}

// A cutter isolates a node through its hooks.
type cutter struct{ cut atomic.Bool }

type cutConn struct {
	net.Conn
	*cutter
}

func (c cutConn) Read(b []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(b); err != nil || !c.cut.Load() {
			return n, err
		}
	}
}

func (c cutConn) Write(b []byte) (int, error) {
	if c.cut.Load() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

type cutListener struct {
	net.Listener
	*cutter
}

func (l cutListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return cutConn{c, l.cutter}, err
}

func (c *cutter) hook(cfg *Config) {
	cfg.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return cutConn{conn, c}, err
	}
	cfg.Listen = func(network, address string) (net.Listener, error) {
		l, err := net.Listen(network, address)
		return cutListener{l, c}, err
	}
}

func TestAnIsolatedOwnerSavesNothing(t *testing.T) {
	t.Parallel()
	configs := create(t, 3)
	var c cutter
	c.hook(&configs[0])
	nodes := start(t, configs...)
	l := &ledger{t: t}
	countAll(t, l, nodes[1])
	sh := nodes[0].anyShard(t)

	c.cut.Store(true)
	stale := make(chan error, 2)
	go func() { stale <- save(sh, Change{Key: "stale"}) }()
	go func() { stale <- save(sh) }()
	countAll(t, l, nodes[1])
	c.cut.Store(false)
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

func TestShardsSpreadOutWhenANodeReturns(t *testing.T) {
	tab := &table{fences: map[string]int64{"a": 1, "b": 1, "back": 1}}
	keepers := map[string]*keeper{}
	for name := range tab.fences {
		keepers[name] = &keeper{tenure: &tenure{name: name}}
		keepers[name].observe(tab, false)
	}
	for i := range Shards {
		tab.owners[i] = []string{"a", "b"}[i%2]
		keepers[tab.owners[i]].owned[i] = &Shard{lose: func() {}}
	}
	moves := 0
	for range Shards {
		for _, k := range keepers {
			k.nextHandOver = time.Time{}
			for _, op := range k.handOver(tab) {
				put := op.GetRequestPut()
				tab.owners[put.Key[len(ownerSpace)]] = string(put.Value)
				moves++
			}
		}
	}
	if load := tab.load(); load["a"] != Shards/3 || load["b"] != Shards/3 || moves != Shards/3 {
		t.Errorf("after %d moves: %v", moves, load)
	}
}

func TestAGroupSentTwiceIsSavedOnce(t *testing.T) {
	t.Parallel()
	ctx := patient(t)
	s, err := Open(ctx, lone(t))
	must.Succeed(t, err)
	defer s.Close()
	first, err := s.beginTenure(ctx)
	must.Succeed(t, err)
	again := &tenure{store: s, name: first.name, version: first.version}
	late := &tenure{store: s, name: first.name, version: first.version}
	put := func(value string) []commit {
		c := commit{}
		c.ops = append(c.ops, s.encode(Change{Key: "k", Value: []byte(value)}))
		return []commit{c}
	}
	must.Succeed(t, first.save(ctx, put("one")))
	must.Succeed(t, again.save(ctx, put("one")))
	must.Succeed(t, first.save(ctx, put("two")))
	late.save(ctx, put("one"))
	must.Succeed(t, s.write(ctx, deleteOp(first.fence(), nil)))
	if err := first.save(ctx, put("three")); err != errFenced {
		t.Errorf("a group behind a fallen fence: %v", err)
	}
	if e, _ := s.Get(ctx, "k"); string(e.Value) != "two" {
		t.Errorf("k = %q", e.Value)
	}
}

func TestStrangersAreShutOut(t *testing.T) {
	t.Parallel()
	cfg := create(t, 1)[0]
	start(t, cfg)
	other := cfg.withDefaults()
	other.Key[0]++
	stranger, err := newPeers(other)
	must.Succeed(t, err)
	if _, err := askJSON[report](patient(t), stranger, cfg.Address, "report", none{}); !errors.Is(err, errStranger) {
		t.Errorf("we trusted a node with another key: %v", err)
	}
	for _, certificates := range [][]tls.Certificate{nil, stranger.tls.Certificates} {
		client := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true, Certificates: certificates}}}
		if resp, err := client.Get("https://" + cfg.Address + "/members"); err == nil {
			t.Errorf("etcd answered a stranger: %s", resp.Status)
		}
	}
}

func TestReplacingANode(t *testing.T) {
	t.Parallel()
	configs := create(t, 3)
	nodes := start(t, configs...)
	l := &ledger{t: t}
	countAll(t, l, nodes[0])
	ctx := patient(t)
	admin, err := NewAdmin(configs[0])
	must.Succeed(t, err)
	defer admin.Close()

	must.Succeed(t, admin.Remove(ctx, configs[2].Address))
	if err := <-nodes[2].served; err != errStopped {
		t.Errorf("the removed node: %v", err)
	}
	nodes[2].halt()

	fresh := configs[2]
	fresh.Dir, fresh.Address = t.TempDir(), freeAddress()
	invited := make(chan error, 1)
	go func() {
		watch, _ := NewAdmin(fresh)
		defer watch.Close()
		for ctx.Err() == nil && !strings.Contains(fmt.Sprint(watch.Status(ctx)), "wick cluster add") {
			nodes[0].sleep(ctx, pollEvery)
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
	t.Parallel()
	configs := create(t, 3)
	nodes := start(t, configs...)
	l := &ledger{t: t}
	countAll(t, l, nodes[0])
	for i := range 3 { // several frames
		must.Succeed(t, nodes[0].Swap(patient(t), Change{Key: fmt.Sprint("big/", i), Value: make([]byte, maxGroup)}, 0))
	}
	ctx := patient(t)
	admin, err := NewAdmin(configs[0])
	must.Succeed(t, err)
	defer admin.Close()
	var backup, salvaged bytes.Buffer
	must.Succeed(t, admin.Backup(ctx, &backup))
	era := nodes[0].Era()
	for _, n := range nodes {
		n.halt()
	}
	must.Succeed(t, Salvage(ctx, configs[0], &salvaged, nil))
	if salvaged.Len() != backup.Len() {
		t.Errorf("salvaged %d bytes of %d", salvaged.Len(), backup.Len())
	}

	if Restore(ctx, configs[0], &backup) == nil {
		t.Error("restored over a node's data")
	}
	for i := range configs {
		configs[i].Dir = t.TempDir()
	}
	if err := Restore(ctx, configs[0], bytes.NewReader(backup.Bytes()[:backup.Len()-44])); !errors.Is(err, errBadBackup) {
		t.Errorf("restoring all but the last frame: %v", err)
	}
	must.Succeed(t, Restore(ctx, configs[0], &backup))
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

func FuzzBackup(f *testing.F) {
	aead := newAEAD(Config{Key: testKey}, "backups")
	valid := bytes.NewBufferString(backupMagic)
	(&frameChain{aead: aead}).write(valid, nil)
	f.Add(valid.Bytes())
	f.Fuzz(func(t *testing.T, backup []byte) {
		readBackup(aead, bytes.NewReader(backup), nil) // only a forged frame could reach the nil
	})
}

func TestABurstOfCallsSharesOneConnection(t *testing.T) {
	t.Parallel()
	cfg := create(t, 1)[0]
	start(t, cfg)[0].anyShard(t)
	var dials atomic.Int64
	cfg.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		dials.Add(1)
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	p, err := newPeers(cfg)
	must.Succeed(t, err)
	defer p.close()
	ctx := patient(t)
	var wg sync.WaitGroup
	for i := range 2000 {
		wg.Go(func() {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			if i%2 == 0 {
				go cancel()
			}
			if _, err := exchange(ctx, p.calls, cfg.Address, fmt.Sprint("call/", i%Shards), nil); err != nil && i%2 != 0 {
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
	t.Parallel()
	n := start(t, lone(t))[0]
	sh := n.anyShard(t)
	must.Succeed(t, save(sh, Change{Key: "k", Value: []byte("mine")}))
	must.Succeed(t, n.write(patient(t), deleteOp(sh.tenure.fence(), nil)))
	must.Succeed(t, n.write(patient(t), n.encode(Change{Key: "k", Value: []byte("theirs")})))

	e, err := sh.Get("k")
	must.Succeed(t, err)
	all, err := sh.Range("k", "", 0)
	must.Succeed(t, err)
	if string(e.Value) != "mine" || len(all) != 1 || string(all[0].Value) != "mine" {
		t.Errorf("it read %q and %v", e.Value, all)
	}
}

func TestACompactionIsSeenWhileItIsUnderWay(t *testing.T) {
	t.Parallel()
	ctx := patient(t)
	s := must.Get(Open(ctx, lone(t)))(t)
	defer s.Close()
	var ops []*pb.RequestOp
	for i := range 20_000 { // twenty of etcd's batches, with their pauses
		ops = append(ops, s.encode(Change{Key: fmt.Sprint(i)}))
	}
	for batch := range slices.Chunk(ops, 1000) {
		must.Succeed(t, s.write(ctx, batch...))
	}
	must.Get(s.etcd.Compact(ctx, &pb.CompactionRequest{Revision: s.etcd.KV().Rev()}))(t)
	for _, underWay := range []bool{true, false} {
		for s.compacting() != underWay {
			must.Succeed(t, s.sleep(ctx, time.Millisecond))
		}
	}
}

// A group is one revision, and may delete a key and then set it again.
func TestCompactionKeepsAKeyThatWasDeletedAndSetTogether(t *testing.T) {
	t.Parallel()
	ctx := patient(t)
	s, err := Open(ctx, lone(t))
	must.Succeed(t, err)
	defer s.Close()
	must.Succeed(t, s.write(ctx, s.encode(Change{Key: "k", Value: []byte("old")})))
	must.Succeed(t, s.write(ctx, s.encode(Change{Key: "k", Delete: true}), s.encode(Change{Key: "k", Value: []byte("new")})))

	var c compactor
	for range 2 {
		c.last = time.Time{}
		c.step(s)
	}
	if c.done.IsZero() {
		t.Fatal("nothing was compacted")
	}
	must.Succeed(t, s.probe(ctx))
	_, err = s.etcd.Compact(ctx, &pb.CompactionRequest{Revision: s.etcd.KV().Rev(), Physical: true}) // waits for the first too
	must.Succeed(t, err)
	if e, err := s.Get(ctx, "k"); err != nil || string(e.Value) != "new" {
		t.Errorf("k = %q, %v", e.Value, err)
	}
}
