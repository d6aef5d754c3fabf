package archiver_test

// A cell of real stores, with writers whose every state can be worked out from their counts. So a judge
// needs nothing of the log's to tell whether a recovered spool is one that the cell really had.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/rigs/loopback"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/archivelog"
	"example.org/wick/internal/service/store/archiver"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/internal/service/store/storetest"
)

const writers = 3

var (
	secret     = archivelog.NewSecret([32]byte{7}, 0)
	patient    = storetest.Patient
	eventually = storetest.Eventually
)

type node struct {
	storetest.Cutter
	cfg    store.Config
	store  atomic.Pointer[store.Store] // nil unless it serves
	shards [writers]atomic.Pointer[store.Shard]
	served atomic.Bool
	stop   func()
	ended  chan error
}

type cell struct {
	t        testing.TB
	nodes    []*node
	archives []*storetest.Archive
	skew     *atomic.Int64 // of every node's time of day

	stopWriters func()
	mu          sync.Mutex
	writes      [writers]map[int]*write // by count
	barriers    []barrier
}

// A write is what a writer saw of one count, which it may have tried more than once.
type write struct {
	began, confirmed time.Time
	alarmed          bool // the log had a trouble when it was confirmed
}

// A barrier has succeeded, and so vouches for these counts.
type barrier [writers]int

func twoArchives() []*storetest.Archive {
	archives := []*storetest.Archive{{Name: "a"}, {Name: "b"}}
	archives[0].Delay.Store(int64(10 * time.Millisecond))
	archives[1].Delay.Store(int64(80 * time.Millisecond))
	return archives
}

// emptyCell has nodes with no spools.
func emptyCell(t testing.TB, size int, archives []*storetest.Archive) *cell {
	c := &cell{t: t, archives: archives, skew: new(atomic.Int64), stopWriters: func() {}}
	var addresses []string
	for range size {
		addresses = append(addresses, loopback.Address())
	}
	for _, address := range addresses {
		n := &node{stop: func() {}}
		n.cfg = store.Config{
			Dir: filepath.Join(t.TempDir(), "spool"), Key: storetest.Key, Address: address, Peers: addresses, Service: secret.Address(),
			Now: c.now, Dial: n.Dial, Listen: n.Listen, Log: slog.New(slog.NewTextHandler(t.Output(), nil)).With("at", address),
		}
		for _, a := range archives {
			n.cfg.Archives = append(n.cfg.Archives, a)
		}
		c.nodes = append(c.nodes, n)
	}
	for i := range c.writes {
		c.writes[i] = map[int]*write{}
	}
	t.Cleanup(c.stop)
	return c
}

// newCell is running, and has been archived once.
func newCell(t testing.TB, size int, archives []*storetest.Archive) *cell {
	c := emptyCell(t, size, archives)
	for _, n := range c.nodes {
		must.Succeed(t, replica.Create(n.cfg))
	}
	c.start()
	c.awaitArchived()
	return c
}

func (c *cell) now() time.Time { return time.Now().Add(time.Duration(c.skew.Load())) }

// launch runs a node as package intake does.
func (n *node) launch() {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	ended := make(chan error, 1)
	n.ended = ended
	n.stop = func() {
		cancel()
		running.Wait()
	}
	running.Go(func() {
		s, err := store.Open(ctx, n.cfg)
		if err != nil {
			ended <- err
			return
		}
		opened := time.Now()
		s.Log().HeedNetwork(func() time.Time { return opened })
		n.store.Store(s)
		n.served.Store(true)
		running.Go(func() {
			<-s.Log().Done()
			cancel()
		})
		s.Serve(ctx, store.Handler{Packet: func(*store.Shard, []byte) {}, Own: func(sh *store.Shard) {
			if sh.Index%(store.Shards/writers) == 0 && sh.Index/(store.Shards/writers) < writers {
				n.shards[sh.Index/(store.Shards/writers)].Store(sh)
			}
		}})
		n.store.Store(nil)
		s.Close()
		ended <- s.Log().Refusal()
	})
}

func (c *cell) start() {
	c.t.Helper()
	for _, n := range c.nodes {
		n.launch()
	}
	c.awaitServing()
}

// expectNoStart launches a cell of which some archive is down.
func (c *cell) expectNoStart() {
	c.t.Helper()
	for _, n := range c.nodes {
		n.launch()
	}
	time.Sleep(20 * time.Second)
	if len(c.serving()) > 0 {
		c.t.Fatal("a node serves, though an archive has not answered")
	}
}

// startOnAWord has such a cell start when an operator says that no disk has gone back.
func (c *cell) startOnAWord() {
	c.t.Helper()
	c.expectNoStart()
	admin := must.Get(replica.NewAdmin(c.nodes[0].cfg))(c.t)
	defer admin.Close()
	must.Succeed(c.t, admin.Proceed(patient(c.t)))
	c.awaitServing()
}

func (c *cell) awaitServing() {
	c.t.Helper()
	for _, n := range c.nodes {
		eventually(c.t, "a node to serve", func() bool { return n.store.Load() != nil || len(n.ended) > 0 })
		if len(n.ended) > 0 {
			c.t.Fatalf("a node does not start: %v", <-n.ended)
		}
	}
}

// stop cuts every node off first, so that none stores anything on its way out.
func (c *cell) stop() {
	var stopping sync.WaitGroup
	for _, n := range c.nodes {
		n.Cut.Store(true)
	}
	for _, n := range c.nodes {
		stopping.Go(n.stop)
	}
	stopping.Go(c.stopWriters)
	stopping.Wait()
	for _, n := range c.nodes {
		n.Cut.Store(false)
	}
}

// expectRefusal wants a majority to end with an error. The rest may be left waiting for them.
func (c *cell) expectRefusal(want error) {
	c.t.Helper()
	var refused []error
	eventually(c.t, "the cell to stop", func() bool {
		for _, n := range c.nodes {
			if len(n.ended) > 0 {
				refused = append(refused, <-n.ended)
			}
		}
		return 2*len(refused) > len(c.nodes)
	})
	for _, err := range refused {
		if !errors.Is(err, want) {
			c.t.Fatalf("a node ends with %v, and want %v", err, want)
		}
	}
}

func (c *cell) serving() (stores []*store.Store) {
	for _, n := range c.nodes {
		if s := n.store.Load(); s != nil {
			stores = append(stores, s)
		}
	}
	return stores
}

func (c *cell) trouble() string {
	for _, s := range c.serving() {
		if why := s.Log().Trouble(); why != "" {
			return why
		}
	}
	return ""
}

// changesOf returns a writer's nth commit. It sets, replaces and deletes keys, singly and by prefix.
func changesOf(writer, n int) []store.Change {
	key := func(format string, args ...any) string {
		return fmt.Sprintf("w/%d/", writer) + fmt.Sprintf(format, args...)
	}
	changes := []store.Change{{Key: key("count"), Value: []byte(strconv.Itoa(n))}, {Key: key("k/%d/%d", n%5, n%37), Value: fmt.Append(nil, "v", n)}}
	switch {
	case n%29 == 0:
		changes = append(changes, store.Change{Key: key("k/%d/", (n+1)%5), Delete: true, Prefix: true})
	case n%3 == 0:
		changes = append(changes, store.Change{Key: key("k/%d/%d", (n+2)%5, n%31), Delete: true})
	case n%7 == 0:
		changes = append(changes, store.Change{Key: key("lasting/%d", n), Value: []byte{}})
	}
	return changes
}

// stateAt returns the keys that follow from the writers' counts.
func stateAt(counts barrier) map[string]string {
	state := map[string]string{}
	for writer, count := range counts {
		for n := 1; n <= count; n++ {
			for _, c := range changesOf(writer, n) {
				state[c.Key] = string(c.Value)
				if c.Delete {
					maps.DeleteFunc(state, func(key, _ string) bool { return key == c.Key || c.Prefix && strings.HasPrefix(key, c.Key) })
				}
			}
		}
	}
	return state
}

// write keeps the writers going, and passes barriers at each node, until the cell stops.
func (c *cell) write() {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	c.stopWriters = func() {
		cancel()
		running.Wait()
	}
	repeat := func(gap time.Duration, do func()) {
		running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(gap) {
				do()
			}
		})
	}
	for _, n := range c.nodes {
		for writer := range writers {
			repeat(time.Duration(150+70*writer)*time.Millisecond, func() { c.writeOnce(n, writer) })
		}
		repeat(700*time.Millisecond, func() { c.passBarrier(ctx, n.store.Load()) })
	}
}

func (c *cell) writeOnce(n *node, writer int) {
	sh := n.shards[writer].Load()
	s := n.store.Load()
	if sh == nil || s == nil {
		return
	}
	e, err := sh.Get(changesOf(writer, 0)[0].Key)
	if err != nil {
		n.shards[writer].CompareAndSwap(sh, nil)
		return
	}
	count, _ := strconv.Atoi(string(e.Value))
	count++
	c.mu.Lock()
	w := c.writes[writer][count]
	if w == nil {
		w = &write{began: time.Now()}
		c.writes[writer][count] = w
	}
	c.mu.Unlock()
	done := make(chan error, 1)
	confirm := func(err error) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if err == nil {
			w.confirmed = time.Now()
			w.alarmed = s.Log().Trouble() != ""
		}
		done <- err
	}
	if sh.Commit(changesOf(writer, count), confirm) != nil || <-done != nil {
		n.shards[writer].CompareAndSwap(sh, nil)
	}
}

// confirmed returns the highest counts of the writes that were confirmed, and that pass a test.
func (c *cell) confirmed(counts func(*write) bool) (b barrier) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for writer, writes := range c.writes {
		for n, w := range writes {
			if !w.confirmed.IsZero() && counts(w) {
				b[writer] = max(b[writer], n)
			}
		}
	}
	return b
}

func always(*write) bool { return true }

func (c *cell) passBarrier(ctx context.Context, s *store.Store) error {
	if s == nil {
		return replica.ErrStopped
	}
	before := c.confirmed(always)
	err := s.Log().Archived(ctx)
	if err == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.barriers = append(c.barriers, before)
	}
	return err
}

func (c *cell) awaitArchived() {
	c.t.Helper()
	eventually(c.t, "a barrier to succeed", func() bool { return c.passBarrier(patient(c.t), c.nodes[0].store.Load()) == nil })
}

// vouched returns the counts for which barriers have vouched so far.
func (c *cell) vouched() (most barrier) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, b := range c.barriers {
		for writer := range most {
			most[writer] = max(most[writer], b[writer])
		}
	}
	return most
}

// addBallast makes a snapshot take several parts, so that the writers' keys change while it is read.
func (c *cell) addBallast() {
	for i := range 24 {
		must.Succeed(c.t, c.serving()[0].Swap(patient(c.t), store.Change{Key: fmt.Sprint("ballast/", i), Value: make([]byte, 200<<10)}, 0))
	}
}

// successor returns an empty cell on some of this one's archives.
func (c *cell) successor(size int, archives ...*storetest.Archive) *cell {
	next := emptyCell(c.t, size, archives)
	next.skew = c.skew
	return next
}

// recover makes the first node's spool.
func (c *cell) recover(o archiver.Order) (archiver.Origin, error) {
	cfg := c.nodes[0].cfg
	o.Secret = secret
	if o.Restore == nil {
		o.Restore = func(ctx context.Context, stream io.Reader) error { return replica.Restore(ctx, cfg, stream) }
	}
	return archiver.Recover(patient(c.t), cfg, o)
}

// judge fails unless a running cell has a state that this one had, with at least some counts. It returns that state's.
func (c *cell) judge(recovered *cell, least barrier) (counts barrier) {
	c.t.Helper()
	entries, _, err := recovered.serving()[0].Range(patient(c.t), "w/", "", 0)
	must.Succeed(c.t, err)
	state := map[string]string{}
	for _, e := range entries {
		state[e.Key] = string(e.Value)
	}
	for writer := range counts {
		counts[writer], _ = strconv.Atoi(state[changesOf(writer, 0)[0].Key])
		if counts[writer] < least[writer] {
			c.t.Fatalf("writer %d is recovered at %d, and had %d confirmed", writer, counts[writer], least[writer])
		}
	}
	if want := stateAt(counts); !maps.Equal(state, want) {
		c.t.Fatalf("at %v the recovered keys are\n%v\nand the cell had\n%v", counts, state, want)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, lacked := range counts {
		for j, had := range counts {
			first := c.writes[i][lacked+1]
			second := c.writes[j][had]
			if first != nil && second != nil && !first.confirmed.IsZero() && first.confirmed.Before(second.began) {
				c.t.Fatalf("%v is no state that the cell had: it lacks a write of %d's from before one of %d's", counts, i, j)
			}
		}
	}
	return counts
}

// rehearse judges what some archives would give, and fails if that writes to them.
func (c *cell) rehearse(least barrier, archives ...*storetest.Archive) {
	c.t.Helper()
	r := c.successor(1, archives...)
	cfg := &r.nodes[0].cfg
	for i, a := range cfg.Archives {
		cfg.Archives[i] = readOnly{a, c.t}
	}
	must.Get(r.recover(archiver.Order{Mode: archivelog.Rehearse}))(c.t)
	r.start()
	c.judge(r, least)
	if err := r.serving()[0].Log().Archived(patient(c.t)); !errors.Is(err, archiver.ErrDown) {
		c.t.Fatalf("a rehearsal's barrier gives %v", err)
	}
	r.stop()
	must.Succeed(c.t, os.RemoveAll(cfg.Dir))
}

type readOnly struct {
	archivelog.Archive
	t testing.TB
}

func (r readOnly) Put(ctx context.Context, name string, _ []byte) error { return r.Delete(ctx, name) }

func (r readOnly) Delete(_ context.Context, name string) error {
	r.t.Errorf("a rehearsal changes %s", name)
	return nil
}

// copyDisks returns another cell, on copies of this one's disks. Both must be stopped.
func (c *cell) copyDisks() *cell {
	copied := c.successor(len(c.nodes), c.archives...)
	for i, n := range copied.nodes {
		n.cfg.Address = c.nodes[i].cfg.Address
		n.cfg.Peers = c.nodes[i].cfg.Peers
		must.Succeed(c.t, os.CopyFS(n.cfg.Dir, os.DirFS(c.nodes[i].cfg.Dir)))
		// As snapshots, which leave no trace, so that only the log can refuse them.
		must.Succeed(c.t, os.RemoveAll(filepath.Join(n.cfg.Dir, "member", "last-served")))
	}
	return copied
}

// names returns those of the cell's log.
func names(a *storetest.Archive) []string {
	return slices.Sorted(maps.Keys(a.Objects()))
}
