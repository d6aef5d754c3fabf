package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/rigs/loopback"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/internal/service/store/storetest"
)

const pollEvery = 100 * time.Millisecond

var (
	testKey     = storetest.Key
	patient     = storetest.Patient
	eventually  = storetest.Eventually
	freeAddress = loopback.Address
)

// create lays out a cluster of n nodes.
func create(t testing.TB, n int) []Config {
	var addresses []string
	for range n {
		addresses = append(addresses, freeAddress())
	}
	var configs []Config
	for _, address := range addresses {
		cfg := Config{Dir: t.TempDir(), Key: testKey, Address: address, Peers: addresses}
		// etcd exits after its gravest errors, and what the test had logged is then never printed.
		grave := slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})
		cfg.Log = slog.New(slog.NewMultiHandler(slog.NewTextHandler(t.Output(), nil), grave)).With("test", t.Name(), "at", address)
		must.Succeed(t, replica.Create(cfg))
		configs = append(configs, cfg)
	}
	return configs
}

// counters is a service that keeps a counter for each shard, in memory as an
// intake keeps its sessions. Each call adds one, and answers once that is saved.
// So no answer may ever be given twice: that would be a lost write, or two owners.
type counters struct {
	mu                    sync.Mutex
	counts                map[*Shard]int
	packets               atomic.Int64
	slowToCatchUp, behind atomic.Bool
	queue                 atomic.Int64 // see Handler
}

// A countRequest is for one shard. With a Refusal, it fails with that.
type countRequest struct {
	Shard   int
	Refusal string
}

const countMethod peer.Method[countRequest, []byte] = "count/1"

// count asks the owner of a shard for its next count.
func (s *Store) count(ctx context.Context, shard int) ([]byte, error) {
	return countMethod.Ask(ctx, s.Owner(shard), countRequest{Shard: shard})
}

func (c *counters) handler(s *Store) Handler {
	c.counts = map[*Shard]int{}
	countMethod.Serve(s.cfg.Methods, func(_ context.Context, request countRequest) ([]byte, error) {
		return c.call(s.routes.Load().owned(request.Shard), request.Refusal)
	})
	return Handler{
		Own: c.own, Packet: func(*Shard, []byte) { c.packets.Add(1) },
		Returned: func(time.Duration) { c.behind.Store(c.slowToCatchUp.Load()) },
		Queue:    func() time.Duration { return time.Duration(c.queue.Load()) },
		Ready:    func() bool { return !c.behind.Load() },
	}
}

func (c *counters) own(sh *Shard) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e, err := sh.Get(fmt.Sprint("count/", sh.Index)); err == nil {
		c.counts[sh], _ = strconv.Atoi(string(e.Value))
	}
}

func (c *counters) call(sh *Shard, refusal string) ([]byte, error) {
	if sh == nil {
		return nil, ErrLost
	}
	if refusal != "" {
		return nil, errors.New(refusal)
	}
	c.mu.Lock()
	c.counts[sh]++
	count := []byte(strconv.Itoa(c.counts[sh]))
	saved := startSaving(sh, Change{Key: fmt.Sprint("count/", sh.Index), Value: count, Lazy: c.counts[sh]%8 != 1})
	c.mu.Unlock()
	return count, <-saved
}

// A ledger checks the answers of counters.
type ledger struct {
	t       testing.TB
	mu      sync.Mutex
	given   map[[2]int]bool
	highest [Shards]int
}

// count asks once, and reports whether there was an answer.
func (l *ledger) count(shard int, ask func() ([]byte, error)) bool {
	l.mu.Lock()
	before := l.highest[shard]
	l.mu.Unlock()
	answer, err := ask()
	if err != nil {
		return false
	}
	n, _ := strconv.Atoi(string(answer))
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.given == nil {
		l.given = map[[2]int]bool{}
	}
	if n <= before || l.given[[2]int{shard, n}] {
		l.t.Errorf("shard %d answered %d, which is a repeat or not above the %d that was already saved", shard, n, before)
	}
	l.given[[2]int{shard, n}] = true
	l.highest[shard] = max(l.highest[shard], n)
	return true
}

// A testNode runs in the test's own process.
type testNode struct {
	*Store
	counters
	served chan error
	halt   func()
}

// launch opens a node in the background, and returns a function that waits for it.
func launch(t testing.TB, cfg Config) (wait func() *testNode) {
	n := &testNode{served: make(chan error, 1)}
	opening := patient(t)
	ctx, cancel := context.WithCancel(context.Background())
	opened := make(chan error, 1)
	var running sync.WaitGroup
	running.Go(func() {
		s, err := Open(opening, cfg)
		n.Store = s
		opened <- err
		if err == nil {
			n.served <- n.Serve(ctx, n.handler(s))
			n.Close()
		}
	})
	n.halt = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(n.halt)
	return func() *testNode {
		t.Helper()
		must.Succeed(t, <-opened)
		return n
	}
}

// start opens the nodes side by side, since each may wait for the others.
func start(t testing.TB, configs ...Config) (nodes []*testNode) {
	t.Helper()
	var waits []func() *testNode
	for _, cfg := range configs {
		waits = append(waits, launch(t, cfg))
	}
	for _, wait := range waits {
		nodes = append(nodes, wait())
	}
	return nodes
}

func (n *testNode) shards() (owned []*Shard) {
	r := n.routes.Load()
	for i := range Shards {
		if sh := r.owned(i); sh != nil {
			owned = append(owned, sh)
		}
	}
	return owned
}

func (n *testNode) anyShard(t testing.TB) (sh *Shard) {
	eventually(t, "a shard", func() bool {
		if owned := n.shards(); owned != nil {
			sh = owned[len(owned)-1] // the last to be handed over
		}
		return sh != nil
	})
	return sh
}

func startSaving(sh *Shard, changes ...Change) <-chan error {
	saved := make(chan error, 1)
	if err := sh.Commit(changes, func(err error) { saved <- err }); err != nil {
		saved <- err
	}
	return saved
}

func save(sh *Shard, changes ...Change) error { return <-startSaving(sh, changes...) }

func countAll(t testing.TB, l *ledger, via *testNode) {
	t.Helper()
	var wg sync.WaitGroup
	ctx := patient(t)
	for shard := range Shards {
		wg.Go(func() {
			if !l.count(shard, func() ([]byte, error) { return via.count(ctx, shard) }) {
				t.Errorf("shard %d is not served", shard)
			}
		})
	}
	wg.Wait()
}

type cutter struct{ storetest.Cutter }

func (c *cutter) hook(cfg *Config) {
	cfg.Dial = c.Dial
	cfg.Listen = c.Listen
}

func lone(t testing.TB) Config {
	cfg := Config{Dir: t.TempDir(), Key: testKey}
	must.Succeed(t, replica.Create(cfg))
	return cfg
}

func keys(entries []Entry) string {
	var names []string
	for _, e := range entries {
		names = append(names, e.Key)
	}
	return strings.Join(names, " ")
}
