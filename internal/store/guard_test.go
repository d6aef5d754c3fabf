package store

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestDecide(t *testing.T) {
	members := []member{{1, "a", false}, {2, "b", false}, {3, "c", false}}
	disk := func(id, term, index uint64) report {
		return report{Address: members[id-1].Address, Cluster: 9, ID: id, LastTerm: term, LastIndex: index, Commit: index, Members: members}
	}
	running := func(r report) report { r.Running = true; return r }
	leading := func(r report) report { r.Running, r.Leader = true, true; return r }
	behind := func(r report) report { r.Running, r.Behind = true, true; return r }
	foreign := func(r report) report { r.Cluster = 8; return r }
	alone := func(r report) report { r.Members = members[:1]; return r }
	empty := func(address string) report { return report{Address: address} }

	for name, c := range map[string]struct {
		reports []report // the first decides
		want    string
	}{
		"a leader is asked":             {[]report{disk(1, 2, 9), leading(disk(2, 2, 9))}, "ask b"},
		"not a stale one":               {[]report{empty("a"), leading(disk(2, 2, 9)), leading(disk(3, 3, 12))}, "ask c"},
		"nor another cluster's":         {[]report{disk(1, 2, 9), foreign(leading(disk(2, 2, 9)))}, "another cluster"},
		"a silent disk may be ahead":    {[]report{disk(1, 2, 9), running(disk(2, 2, 5))}, "c to answer"},
		"the longest log starts":        {[]report{disk(1, 2, 9), disk(2, 2, 8), disk(3, 2, 7)}, "start"},
		"a later term beats length":     {[]report{disk(1, 2, 9), disk(2, 3, 8), disk(3, 2, 7)}, "b to start first"},
		"the second follows":            {[]report{disk(2, 2, 8), running(disk(1, 2, 9)), disk(3, 2, 7)}, "start"},
		"the third does not":            {[]report{disk(3, 2, 7), running(disk(1, 2, 9)), running(disk(2, 2, 8))}, "elect"},
		"an empty disk never does":      {[]report{empty("a"), disk(2, 2, 8), running(disk(3, 2, 7))}, "b to start first"},
		"one that is behind is no help": {[]report{disk(1, 2, 9), running(disk(2, 2, 9)), behind(disk(3, 2, 7))}, "c to catch up"},
		"a disk from before it grew":    {[]report{alone(disk(1, 2, 9)), empty("b")}, "c to answer"},
		"learns of the others":          {[]report{alone(disk(1, 2, 9)), disk(2, 2, 20), disk(3, 2, 19)}, "b to start first"},
		"and never elects itself":       {[]report{alone(disk(1, 2, 9)), running(disk(2, 2, 20)), empty("c")}, "salvage"},
		"a restored node starts":        {[]report{alone(disk(1, 2, 9)), empty("b"), empty("c")}, "start"},
		"two empty disks":               {[]report{disk(1, 2, 9), empty("b"), empty("c")}, "salvage"},
		"three":                         {[]report{empty("a"), empty("b"), empty("c")}, "cluster create"},
	} {
		reports := map[string]report{}
		for _, r := range c.reports {
			reports[r.Address] = r
		}
		leader, got := decide(c.reports[0], []string{"b", "c"}, reports)
		if leader != "" {
			got = "ask " + leader
		}
		if got == "" && c.want != "start" || got != "" && (c.want == "start" || !strings.Contains(got, c.want)) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

// From any mix of running, waiting and empty nodes with no majority, and in any
// order, exactly a majority comes to run, and the most advanced log is in it.
func TestTheMostAdvancedLogHasAVeto(t *testing.T) {
	for seed := range uint64(5000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		n := 3 + 2*rng.IntN(2)
		var members []member
		for i := range n {
			members = append(members, member{ID: uint64(i + 1), Address: fmt.Sprint(i)})
		}
		reports := map[string]report{}
		wiped, running := rng.IntN(n/2+1), rng.IntN(n/2+1)
		for i, m := range members {
			r := report{Address: m.Address}
			if i >= wiped {
				r = report{Address: m.Address, Cluster: 9, ID: m.ID, Members: members, Running: i < wiped+running}
				r.LastTerm, r.LastIndex = rng.Uint64N(3), rng.Uint64N(3)
			}
			reports[m.Address] = r
		}
		for range n {
			for _, i := range rng.Perm(n) {
				r := reports[members[i].Address]
				if _, waiting := decide(r, nil, reports); waiting == "" && !r.Running {
					r.Running = true
					reports[r.Address] = r
					running++
				}
			}
		}
		var best, bestRunning uint64
		for _, r := range reports {
			rank := r.LastTerm<<8 | r.LastIndex
			if best = max(best, rank); r.Running {
				bestRunning = max(bestRunning, rank)
			}
			if r.Running && r.ID == 0 {
				t.Fatalf("seed %d: an empty disk started", seed)
			}
		}
		if running != n/2+1 || bestRunning != best {
			t.Fatalf("seed %d: %+v", seed, reports)
		}
	}
}
