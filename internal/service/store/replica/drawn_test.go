package replica

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store/archivelog"
	"example.org/wick/internal/service/store/storetest"
)

// Each storm takes a second or two of a core. Use hundreds after a change to the guard or to the list. See journal/the-list-without-notes.md.
var (
	storms     = flag.Uint64("storms", 2, "how many TestNoStormWithOneOldDiskLosesAWrite draws")
	firstStorm = flag.Uint64("storms-from", 1, "the seed of the first")
)

// A stormNode writes for as long as it serves.
type stormNode struct {
	cutter
	cfg     Config
	stop    func() // nil while it is stopped
	serving atomic.Pointer[Replica]
}

func (n *stormNode) start(confirmed *sync.Map) {
	if n.stop != nil {
		return
	}
	cfg := n.cfg
	n.hook(&cfg)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	n.stop = func() {
		cancel()
		running.Wait()
	}
	running.Go(func() {
		s, err := Open(ctx, cfg)
		if err != nil {
			return
		}
		defer s.Close()
		n.serving.Store(s)
		defer n.serving.Store(nil)
		for s.sleep(ctx, 150*time.Millisecond) == nil {
			key := fmt.Sprint("w/", rand.Uint64())
			if s.Swap(ctx, Change{Key: key, Value: []byte{1}}, 0) == nil {
				confirmed.Store(key, nil)
			}
		}
	})
}

func (n *stormNode) crash() {
	if n.stop == nil {
		return
	}
	was := n.Cut.Swap(true)
	n.stop()
	n.stop = nil
	n.Cut.Store(was)
}

// These nodes keep no log in the archives, so only the list stands between an old disk and a loss.
func TestNoStormWithOneOldDiskLosesAWrite(t *testing.T) {
	t.Parallel()
	for seed := *firstStorm; seed < *firstStorm+*storms; seed++ {
		virtual.Run(t, fmt.Sprint(seed), func(t *testing.T) { storm(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

func storm(t *testing.T, rng *rand.Rand) {
	archives := []*storetest.Archive{{Name: "a"}, {Name: "b"}}
	var nodes []*stormNode
	var confirmed sync.Map
	for _, cfg := range create(t, 3) {
		cfg.Archives = []archivelog.Archive{archives[0], archives[1]}
		n := &stormNode{cfg: cfg}
		n.start(&confirmed)
		t.Cleanup(n.crash)
		nodes = append(nodes, n)
	}
	time.Sleep(2 * time.Second)
	step := func() {
		n := nodes[rng.IntN(3)]
		switch draw := rng.IntN(10); {
		case draw < 2:
			t.Log("crash of", n.cfg.Address)
			n.crash()
		case draw < 4:
			t.Log("cut of", n.cfg.Address)
			n.Cut.Store(true)
		case draw < 5:
			at := rng.IntN(2)
			t.Log("archive", at, "down:", !archives[at].Down.Swap(!archives[at].Down.Load()))
		default:
			t.Log("return of", n.cfg.Address)
			n.Cut.Store(false)
			n.start(&confirmed)
		}
		time.Sleep([]time.Duration{50, 400, 1000, 2000, 6000}[rng.IntN(5)] * time.Millisecond)
	}

	forgetful := nodes[0]
	forgetful.crash()
	old := copyOf(t, forgetful.cfg.Dir)
	forgetful.start(&confirmed)
	for range rng.IntN(6) {
		step()
	}
	// The worst moment for a disk to go back is when one of the others goes out of reach, and the other returns.
	t.Log("the disk of", forgetful.cfg.Address, "goes back")
	away := 1 + rng.IntN(2)
	nodes[away].Cut.Store(true)
	forgetful.crash()
	forgetful.cfg.Dir = old
	for _, n := range []*stormNode{forgetful, nodes[3-away]} {
		n.Cut.Store(false)
		n.start(&confirmed)
	}
	time.Sleep(8 * time.Second)
	for range rng.IntN(6) {
		step()
	}

	t.Log("all is mended")
	for _, a := range archives {
		a.Down.Store(false)
	}
	for _, n := range nodes {
		n.Cut.Store(false)
		n.start(&confirmed)
	}
	for _, n := range nodes {
		eventually(t, n.cfg.Address+" to serve", func() bool { return n.serving.Load() != nil })
		for key := range confirmed.Range {
			if must.Get(n.serving.Load().Get(patient(t), key.(string)))(t).Value == nil {
				t.Fatal(n.cfg.Address, "lacks a confirmed write")
			}
		}
	}
}
