package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.org/wick/internal/service/limits"
)

func byAddress(list ...report) map[string]report {
	reports := map[string]report{}
	for _, r := range list {
		reports[r.Address] = r
	}
	return reports
}

func TestDecide(t *testing.T) {
	members := []member{{1, "a", false}, {2, "b", false}, {3, "c", false}}
	disk := func(id, term, index uint64) report {
		r := report{Address: string(rune('a' + id - 1)), Cluster: 9, ID: id, Last: position{term, index}, Commit: index, Members: members}
		r.history = newHistory()
		r.Revision = int64(index)
		return r
	}
	running := func(r report) report { r.Running = true; return r }
	opening := func(r report) report { r.Opening = true; return running(r) }
	leading := func(r report) report { r.Leader = true; return running(r) }
	behind := func(r report) report { r.Behind = true; return running(r) }
	foreign := func(r report) report { r.Cluster = 8; return r }
	restored := func(r report) report { r.Ancestors["9"] = true; return foreign(r) }
	among := func(r report, members ...member) report { r.Members = members; return r }
	alone := func(r report) report { return among(r, members[0]) }
	peering := func(r report, peers ...string) report { r.Peers = peers; return r }
	rolling := func(r report, address string, is status) report { r.Roll[address] = is; return r }
	marked := func(r report, at int64) report { r.Marks["x"] = at; return r }
	damaged := func(r report) report { r.Damage = "a bad bit"; return r }
	badLog := func(r report) report { return damaged(report{Address: r.Address, Last: r.Last}) }
	erring := func(address string) report { return report{Address: address, Damage: syscall.EIO.Error()} }
	unsure := func(r report) report { r.Commit = 7; return r }
	empty := func(address string) report { return report{Address: address} }
	learning := func(r report) report { return among(r, members[0], member{2, "b", true}) }

	for name, c := range map[string]struct {
		reports []report // the first decides
		want    string
	}{
		"a leader is asked":          {[]report{disk(1, 2, 9), leading(disk(2, 2, 9))}, "ask b"},
		"not a stale one":            {[]report{empty("a"), leading(disk(2, 2, 9)), leading(disk(3, 3, 12))}, "ask c"},
		"nor another cluster's":      {[]report{disk(1, 2, 9), foreign(leading(disk(2, 2, 9)))}, "another cluster"},
		"nor one that has less":      {[]report{disk(1, 2, 9), leading(disk(2, 3, 8))}, "b to get as far"},
		"a silent disk may be ahead": {[]report{disk(1, 2, 9), running(disk(2, 2, 5))}, "c to answer"},
		"the longest log is the bar": {[]report{disk(1, 2, 9), disk(2, 2, 8), disk(3, 2, 7)}, "bar {2 9}"},
		"a later term beats length":  {[]report{unsure(disk(1, 2, 9)), disk(2, 3, 8), disk(3, 2, 7)}, "bar {3 8}"},
		"a running node's counts":    {[]report{disk(2, 2, 8), running(disk(1, 2, 9)), disk(3, 2, 7)}, "bar {2 9}"},
		"also if it is behind":       {[]report{disk(1, 2, 5), running(disk(2, 2, 6)), behind(disk(3, 2, 7))}, "bar {2 7}"},
		"a majority may need help":   {[]report{disk(3, 2, 7), running(disk(1, 2, 9)), running(disk(2, 2, 8))}, "bar {2 9}"},
		"but excuses nobody":         {[]report{peering(disk(3, 2, 7), "d"), running(disk(1, 2, 9)), running(disk(2, 2, 8))}, "or bring back d"},
		"and needs no salvage":       {[]report{badLog(disk(3, 2, 7)), running(disk(1, 2, 9)), running(disk(2, 2, 8))}, "running nodes to elect"},
		"three open side by side":    {[]report{disk(3, 2, 7), opening(disk(1, 2, 9)), opening(disk(2, 2, 8))}, "bar {2 9}"},
		"an empty disk never starts": {[]report{empty("a"), disk(2, 2, 8), running(disk(3, 2, 7))}, "admit this node"},
		"two empty disks":            {[]report{disk(1, 2, 9), empty("b"), empty("c")}, "salvage"},
		"or unfinished copies":       {[]report{disk(1, 2, 9), empty("b"), empty("c")}, "copy that again"},
		"three":                      {[]report{empty("a"), empty("b"), empty("c")}, "only if there never was one"},

		"a disk from before it grew": {[]report{peering(alone(disk(1, 2, 9)), "b", "c"), empty("b")}, "c to answer"},
		"learns of the others":       {[]report{alone(disk(1, 2, 9)), disk(2, 2, 20), disk(3, 2, 19)}, "bar {2 20}"},
		"and never elects itself":    {[]report{alone(disk(1, 2, 9)), running(disk(2, 2, 20)), empty("c")}, "bar {2 20}"},
		"another's peers count":      {[]report{disk(1, 2, 9), peering(empty("b"), "d"), disk(3, 2, 9)}, "d to answer"},
		"so does an invitation":      {[]report{rolling(disk(1, 2, 9), "d", invited), disk(2, 2, 9), disk(3, 2, 9)}, "d to answer"},
		"and a learner":              {[]report{learning(disk(1, 2, 9))}, "b to answer"},
		"who may have the only copy": {[]report{learning(disk(1, 2, 9)), learning(disk(2, 2, 12))}, "which is on b"},
		"even if nobody knows of it": {[]report{alone(disk(1, 2, 7)), alone(unsure(disk(2, 2, 12)))}, "which is on b"},
		"a removed peer does not":    {[]report{rolling(disk(1, 2, 9), "d", removed), peering(disk(2, 2, 8), "d"), disk(3, 2, 8)}, "bar {2 9}"},

		"a restored node starts":         {[]report{rolling(alone(restored(disk(1, 2, 9))), "b", awaited), empty("b")}, "bar {2 9}"},
		"but not beside an earlier disk": {[]report{rolling(alone(restored(disk(1, 2, 9))), "b", awaited), disk(2, 2, 9), disk(3, 2, 9)}, "may hold later writes"},
		"earlier disks elect nobody":     {[]report{disk(1, 2, 9), disk(2, 2, 9), restored(disk(3, 2, 5))}, "before that was restored"},
		"and one is as good as empty":    {[]report{restored(disk(1, 2, 5)), restored(disk(2, 2, 5)), disk(3, 2, 9)}, "bar {2 5}"},
		"nor would it be salvaged":       {[]report{empty("a"), disk(2, 2, 9), restored(disk(3, 2, 5))}, "which is on c"},
		"or be another history":          {[]report{empty("a"), disk(2, 2, 9), marked(restored(disk(3, 2, 5)), 4)}, "which is on c"},
		"a leaver's old peers do not":    {[]report{alone(restored(disk(1, 2, 5))), peering(rolling(disk(2, 2, 9), "d", removed), "c", "d")}, "bar {2 5}"},
		"but its new ones do":            {[]report{alone(restored(disk(1, 2, 5))), peering(disk(2, 2, 9), "c", "e")}, "e to answer"},
		"and so do a member's":           {[]report{restored(disk(1, 2, 5)), restored(disk(2, 2, 5)), peering(rolling(disk(3, 2, 9), "d", removed), "d")}, "d to answer"},
		"so it rejoins":                  {[]report{disk(1, 2, 9), leading(restored(disk(2, 2, 5)))}, "ask b"},

		"a damaged disk rejoins":    {[]report{damaged(disk(1, 2, 9)), leading(disk(2, 2, 8))}, "ask b"},
		"never starts":              {[]report{damaged(disk(1, 2, 9)), disk(2, 2, 9), disk(3, 2, 9)}, "admit this node"},
		"is passed over if behind":  {[]report{disk(1, 2, 9), disk(2, 2, 9), damaged(disk(3, 2, 9))}, "bar {2 9}"},
		"but not if ahead":          {[]report{disk(1, 2, 9), disk(2, 2, 9), damaged(disk(3, 2, 10))}, "c is damaged"},
		"or if nobody can tell":     {[]report{disk(1, 2, 9), disk(2, 2, 9), damaged(empty("c"))}, "c is damaged"},
		"two are not moved away":    {[]report{disk(1, 2, 5), damaged(disk(2, 2, 9)), damaged(disk(3, 2, 10))}, "which is on c"},
		"nor are two bad logs":      {[]report{disk(1, 2, 5), badLog(disk(2, 2, 9)), badLog(disk(3, 2, 8))}, "which is on b"},
		"nor one beside an empty":   {[]report{disk(1, 2, 5), badLog(disk(2, 2, 9)), empty("c")}, "which is on b"},
		"a sound one may be ahead":  {[]report{disk(1, 2, 10), badLog(disk(2, 2, 9)), damaged(disk(3, 2, 8))}, "which is on a"},
		"all three may be damaged":  {[]report{among(damaged(disk(1, 2, 8))), among(damaged(disk(2, 2, 9))), badLog(disk(3, 2, 8))}, "which is on b"},
		"errors may yet pass":       {[]report{disk(1, 2, 5), erring("b"), erring("c")}, "the errors of the disk on b to pass"},
		"a disk from before a mark": {[]report{disk(1, 2, 9), leading(marked(disk(2, 3, 20), 10))}, "ask b"},
		"one that went past it":     {[]report{disk(1, 2, 10), leading(marked(disk(2, 3, 20), 10))}, "Two histories"},
		"keeps the others waiting":  {[]report{marked(disk(1, 3, 11), 10), marked(disk(2, 3, 11), 10), disk(3, 2, 30)}, "Two histories"},
	} {
		self := c.reports[0]
		reports := byAddress(c.reports...)
		leader, got := decide(self, reports)
		if leader != "" {
			got = "ask " + leader
		}
		if got == "" {
			got = fmt.Sprint("bar ", bestOf(copiesOf(self.Cluster, reports)).Last)
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

// From any mix of running, waiting and empty nodes with no majority, and in any order,
// enough nodes come to run, and each that starts has the most advanced log as its bar.
func TestTheMostAdvancedLogHasAVeto(t *testing.T) {
	for seed := range uint64(5000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		n := 3 + 2*rng.IntN(2)
		var members []member
		for i := range n {
			members = append(members, member{ID: uint64(i + 1), Address: fmt.Sprint(i)})
		}
		reports := map[string]report{}
		wiped := rng.IntN(n/2 + 1)
		running := rng.IntN(n/2 + 1)
		var best uint64
		for i, m := range members {
			r := report{Address: m.Address}
			if i >= wiped {
				r = report{Address: m.Address, Cluster: 9, ID: m.ID, Members: members, Running: i < wiped+running}
				r.Last = position{rng.Uint64N(3), rng.Uint64N(3)}
			}
			reports[m.Address] = r
			best = max(best, r.Last.Term<<8|r.Last.Index)
		}
		for _, i := range rng.Perm(n) {
			r := reports[members[i].Address]
			if _, waiting := decide(r, reports); waiting != "" || r.Running {
				continue
			}
			bar := bestOf(copiesOf(r.Cluster, reports)).Last
			if r.ID == 0 || bar.Term<<8|bar.Index != best {
				t.Fatalf("seed %d: %s started with the bar %v: %+v", seed, r.Address, bar, reports)
			}
			r.Running = true
			r.Behind = r.Last.before(bar)
			reports[r.Address] = r
			running++
		}
		if running <= n/2 {
			t.Fatalf("seed %d: no majority runs: %+v", seed, reports)
		}
		clearsTheBar := func(r report) bool { return r.Running && r.Last.Term<<8|r.Last.Index == best }
		if !slices.ContainsFunc(inOrder(reports), clearsTheBar) {
			t.Fatalf("seed %d: no node that runs can be elected: %+v", seed, reports)
		}
	}
}

func TestOnlyDisksInDoubtListenLong(t *testing.T) {
	idle := func(address string, d time.Duration) report { return report{Address: address, Cluster: 9, Idle: d} }
	copied := idle("b", time.Hour)
	copied.Copied = true
	for name, c := range map[string]struct {
		reports map[string]report
		want    time.Duration
	}{
		"a short power cut":    {byAddress(idle("a", 8*time.Second), idle("b", time.Hour)), listenBriefly},
		"with an empty disk":   {byAddress(idle("a", 8*time.Second), report{Address: "b"}), 8 * time.Second},
		"with a copied one":    {byAddress(idle("a", 8*time.Second), copied), 8 * time.Second},
		"all may be snapshots": {byAddress(idle("a", time.Hour), idle("b", time.Hour)), limits.ListenAtMost},
	} {
		if got := listenFor(9, c.reports); got != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}

func TestANodeThatIsFarBehindIsToldHowFarAndWhy(t *testing.T) {
	behind := report{Running: true, Commit: 5, Waiting: catchingUp}
	if got := shortOfServing(behind, report{Commit: 90005}); !strings.Contains(got, "lacks 90000 writes") || !strings.Contains(got, "too slow") {
		t.Error(got)
	}
	if got := shortOfServing(behind, report{Commit: 6}); got != catchingUp {
		t.Errorf("one that has nearly caught up waits for %q", got)
	}
}
