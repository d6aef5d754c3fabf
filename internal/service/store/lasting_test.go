//go:build unix

package store

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/rigs/child"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/slowdisk"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/internal/service/store/storetest"
)

var (
	// Finds waits that cannot end. Off because a story takes up to a minute. Use it after a change to
	// the guard or to the list. See journal/cell-waits.md.
	stories = flag.Uint64("stories", 0, "how many seeds, from -seed on, TestAMajorityServesThroughLastingFaults tries")
)

// settleFor lets the others notice a fault, and take back a node that has restarted.
const settleFor = 2 * time.Second

// lasting are the faults of a node that outlive its process.
type lasting struct {
	CannotCall []string
	SyncDelay  time.Duration
}

// suffer has a node's process follow the faults in a file.
func suffer(path string, cfg *Config, disk *slowdisk.Disk) {
	calls := map[string]*storetest.Cutter{}
	for _, to := range cfg.Peers {
		calls[to] = new(storetest.Cutter)
	}
	cfg.Dial = func(ctx context.Context, network, to string) (net.Conn, error) {
		if calls[to].Cut.Load() {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return calls[to].Dial(ctx, network, to)
	}
	follow := func() {
		var faults lasting
		text, _ := os.ReadFile(path)
		if json.Unmarshal(text, &faults) != nil { // it is being written
			return
		}
		for to, cutter := range calls {
			cutter.Cut.Store(slices.Contains(faults.CannotCall, to))
		}
		if err := disk.Set(faults.SyncDelay); err != nil {
			panic(err)
		}
	}
	follow()
	go func() {
		for range time.Tick(pollEvery) {
			follow()
		}
	}()
}

// A story is a few faults and removals in one cell. They spare a majority, whose nodes are only restarted.
type story struct {
	*rig
	rng          *rand.Rand
	spared, rest []*process
	faults       map[*process]*lasting
}

func (s *story) anyOf(nodes []*process) *process { return nodes[s.rng.IntN(len(nodes))] }

func (s *story) members() []*process { return slices.Concat(s.spared, s.rest) }

func allBut(nodes []*process, one *process) []*process {
	return slices.DeleteFunc(slices.Clone(nodes), func(p *process) bool { return p == one })
}

func (s *story) block(from, to []*process) {
	for _, a := range from {
		for _, b := range to {
			s.faults[a].CannotCall = append(s.faults[a].CannotCall, b.Address)
		}
	}
}

func (s *story) part(some, others []*process) {
	s.block(some, others)
	s.block(others, some)
}

func (s *story) publish() {
	for p, faults := range s.faults {
		must.Succeed(s.t, os.WriteFile(p.Lasting, must.Get(json.Marshal(faults))(s.t), 0o600))
	}
}

// An event is one thing that may happen to a node.
type event struct {
	name   string
	happen func()
}

func (s *story) oneOf(p *process, events []event) {
	e := events[s.rng.IntN(len(events))]
	s.t.Log("event:", p.Address, e.name)
	e.happen()
}

func (s *story) harm() {
	p := s.anyOf(s.rest)
	it := []*process{p}
	others := allBut(s.members(), p)
	one := []*process{s.anyOf(others)}
	s.oneOf(p, []event{
		{"is killed", p.kill},
		{"is cut off", func() { s.part(it, others) }},
		{"is deaf", func() { s.block(others, it) }},
		{"is mute", func() { s.block(it, others) }},
		{"is parted from " + one[0].Address, func() { s.part(it, one) }},
		{"cannot call " + one[0].Address, func() { s.block(it, one) }},
		{"cannot be called by " + one[0].Address, func() { s.block(one, it) }},
		{"has a hung disk", func() { s.faults[p].SyncDelay = time.Hour }},
		{"has a slow disk", func() { s.faults[p].SyncDelay = 3 * time.Second }},
	})
	s.publish()
	time.Sleep(settleFor)
}

func (s *story) restart() {
	p := s.anyOf(s.spared)
	s.oneOf(p, []event{
		{"is restarted", p.stop},
		{"crashes", p.kill},
		{"crashes, and has an old disk", func() {
			p.kill()
			p.rollBack()
		}},
	})
	p.start()
	s.serves(s.spared)
	time.Sleep(settleFor / 2)
}

func (s *story) remove() {
	candidates := s.rest
	if len(s.spared)-1 > len(s.rest) {
		candidates = s.members()
	}
	p := s.anyOf(candidates)
	s.t.Log("event:", p.Address, "is removed")
	s.spared = allBut(s.spared, p)
	s.rest = allBut(s.rest, p)
	admin := must.Get(replica.NewAdmin(Config{Key: testKey, Address: s.spared[0].Address}))(s.t)
	defer admin.Close()
	must.Succeed(s.t, admin.Remove(patient(s.t), p.Address))
	p.Kill() // it may have stopped by itself
	time.Sleep(settleFor)
}

// serves waits until none of some nodes waits, and the cell has saved one more count on every shard.
func (s *story) serves(nodes []*process) {
	s.t.Helper()
	for _, p := range nodes {
		eventually(s.t, p.Address+" to serve", func() bool {
			r := s.report(p)
			return r.Running && r.Waiting == ""
		})
	}
	before := s.counts()
	for shard := range Shards {
		eventually(s.t, fmt.Sprint("a count on shard ", shard), func() bool { return s.counts()[shard] > before[shard] })
	}
}

func (l *ledger) counts() [Shards]int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.highest
}

// The ledger fails the test if a confirmed count is lost.
func TestAMajorityServesThroughLastingFaults(t *testing.T) {
	if *stories == 0 {
		t.Skip("give -stories a number")
	}
	for seed := *soakSeed; seed < *soakSeed+*stories; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			tell(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

func tell(t *testing.T, rng *rand.Rand) {
	size := 3 + 2*rng.IntN(2)
	s := &story{rng: rng, faults: map[*process]*lasting{}}
	archive := t.TempDir()
	s.rig = startRig(t, size, func(p *process) {
		s.faults[p] = new(lasting)
		p.Lasting = filepath.Join(t.TempDir(), "faults")
		p.Archive = archive
		p.Process = child.Again(nodeVariable, p.settings)
	})
	for _, p := range s.nodes {
		p.remember()
	}
	time.Sleep(settleFor)
	s.leaderFirst()
	rng.Shuffle(size, func(i, j int) { s.nodes[i], s.nodes[j] = s.nodes[j], s.nodes[i] })
	s.rest = s.nodes[:size/2]
	s.spared = s.nodes[size/2:]

	plots := [][]func(){
		{s.harm, s.restart},
		{s.harm, s.harm, s.restart},
		{s.harm, s.restart, s.restart},
		{s.harm, s.remove, s.restart},
	}
	if size == 5 {
		plots = append(plots, []func(){s.remove, s.harm, s.restart}, []func(){s.harm, s.remove, s.remove})
	}
	for _, step := range plots[rng.IntN(len(plots))] {
		step()
		s.serves(s.spared)
	}

	t.Log("event: all is mended")
	for _, faults := range s.faults {
		*faults = lasting{}
	}
	s.publish()
	for _, p := range s.rest {
		p.kill()
		p.start()
	}
	s.serves(s.members())
}
