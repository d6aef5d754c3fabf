package health

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

const quickSync = 3 * time.Millisecond

// A node is a Machine, and all that can go wrong around it.
type node struct {
	*Machine
	sync, wait time.Duration
	queue      time.Duration // that its commits stand in, while it has shards
	troubles   []Kind
	down, old  bool
	unapplied  uint64  // of the ten entries that are committed in each tick
	blocked    []*node // that it cannot call

	withdrawals int
	withdrawn   bool
}

func (n *node) seen() (troubles []Trouble) {
	for _, kind := range n.troubles {
		troubles = append(troubles, Trouble{Kind: kind, Why: fmt.Sprint("kind ", kind)})
	}
	return troubles
}

func (n *node) verdict() Verdict { return n.Verdict(n.seen()) }

func (n *node) has(kind Kind) bool {
	return slices.ContainsFunc(n.verdict(), func(t Trouble) bool { return t.Kind == kind })
}

func (n *node) mend() {
	*n = node{Machine: n.Machine, sync: quickSync, withdrawals: n.withdrawals, withdrawn: n.withdrawn}
}

// A world is a cell. Its nodes tick in a random order, its calls take up to two ticks and a tenth of them are lost.
type world struct {
	t       *testing.T
	dice    *rand.Rand
	nodes   []*node
	leader  *node
	moves   int // of the lead
	now     int
	trips   map[[2]*node]time.Duration
	flights []flight
}

type flight struct {
	due    int
	arrive func()
}

// eachWorld runs a story from many seeds, in cells of three and of five. The first node leads.
func eachWorld(t *testing.T, story func(w *world, first, second *node)) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w := &world{t: t, dice: rand.New(rand.NewPCG(seed, 1))}
			for i := range 3 + 2*(seed%2) {
				w.nodes = append(w.nodes, &node{Machine: New(fmt.Sprint("desk", i)), sync: quickSync})
			}
			w.leader = w.nodes[0]
			w.pass(5 * time.Second)
			story(w, w.nodes[0], w.nodes[1])
		})
	}
}

func (w *world) others(n *node) []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(other *node) bool { return other == n })
}

func (w *world) pass(d time.Duration) {
	for range ticks(d) {
		w.now++
		for _, i := range w.dice.Perm(len(w.nodes)) {
			if n := w.nodes[i]; !n.down && !n.old {
				w.tick(n)
			}
		}
		flights := w.flights
		w.flights = nil
		for _, f := range flights {
			if f.due > w.now {
				w.flights = append(w.flights, f)
			} else {
				f.arrive()
			}
		}
	}
}

// commitTime has a commit wait for its own node, for the leader, and for the quickest majority.
func (w *world) commitTime(n *node) time.Duration {
	var parts []time.Duration
	for _, other := range w.nodes {
		parts = append(parts, other.sync+other.wait+w.trips[[2]*node{w.leader, other}])
	}
	slices.Sort(parts)
	took := 2*(n.sync+n.wait) + w.trips[[2]*node{n, w.leader}] + w.leader.sync + 2*w.leader.wait + parts[len(parts)/2]
	if !n.withdrawn {
		took += n.queue
	}
	return took + time.Duration(w.dice.Int64N(int64(took/2)))
}

func (w *world) tick(n *node) {
	signs := Signs{Sync: n.sync + time.Duration(w.dice.Int64N(int64(n.sync/4))), Wait: n.wait, Leading: w.leader == n, Troubles: n.seen()}
	signs.Commit = w.commitTime(n)
	signs.Committed = 10 * uint64(w.now)
	signs.Applied = (10 - n.unapplied) * uint64(w.now)
	for _, other := range w.others(n) {
		signs.Peers = append(signs.Peers, other.address)
	}
	n.Tick(signs)
	if n.Withdrawn() && !n.withdrawn {
		n.withdrawals++
		_, told := n.verdict().Withdrawn()
		w.expect(told, n.address+" can say why it withdraws")
	}
	n.withdrawn = n.Withdrawn()
	for _, other := range w.others(n) {
		if w.leader == n && n.Heir() == other.address && !other.down {
			w.leader = other
			w.moves++
		}
		if !other.down && !slices.Contains(n.blocked, other) && w.dice.IntN(10) > 0 {
			w.call(n, other)
		}
	}
}

func (w *world) call(from, to *node) {
	vitals := from.Vitals()
	w.flights = append(w.flights, flight{w.now + w.dice.IntN(2), func() {
		if to.old {
			from.Declined(to.address)
			return
		}
		to.Called(vitals)
		answer := to.Vitals()
		w.flights = append(w.flights, flight{w.now, func() {
			from.Answered(answer)
			load := time.Duration(w.dice.Int64N(int64(50 * time.Millisecond)))
			from.Timed(to.address, w.trips[[2]*node{from, to}]+load)
		}})
	}})
}

func (w *world) expect(holds bool, what string) {
	w.t.Helper()
	if holds {
		return
	}
	var states strings.Builder
	for _, n := range w.nodes {
		fmt.Fprintf(&states, "\n%s: leads %v, withdrawn %v (%d times), %v", n.address, n == w.leader, n.withdrawn, n.withdrawals, n.verdict())
	}
	w.t.Fatalf("after %v it is not so that %s%s", time.Duration(w.now)*TickEvery, what, &states)
}

// expectWithdrawn checks that these nodes are, and that no other ever has.
func (w *world) expectWithdrawn(sick ...*node) {
	w.t.Helper()
	for _, n := range w.nodes {
		_, told := n.verdict().Withdrawn()
		if slices.Contains(sick, n) {
			w.expect(n.withdrawn && told && w.leader != n, n.address+" has given up its shards and the lead, and says so")
		} else {
			w.expect(n.withdrawals == 0, n.address+" has kept its shards")
		}
	}
}

func (w *world) expectWell() {
	w.t.Helper()
	for _, n := range w.nodes {
		w.expect(n.down || len(n.verdict()) == 0, n.address+" is well")
	}
}

// An illness is one way for a node to be sick, and how soon it must have withdrawn for that.
type illness struct {
	kind   Kind
	within time.Duration
	strike func(*world, *node)
}

func given(kind Kind) func(*world, *node) {
	return func(_ *world, n *node) { n.troubles = append(n.troubles, kind) }
}

var illnesses = []illness{
	{SlowDisk, 3 * time.Second, func(_ *world, n *node) { n.sync = 100 * time.Millisecond }},
	{SlowDisk, 3 * time.Second, func(_ *world, n *node) { n.sync = 2 * time.Second }},
	{Stalled, 3 * time.Second, func(_ *world, n *node) { n.wait = time.Second }},
	{Service, 21 * time.Second, given(Service)},
	{StaleView, 5 * time.Second, given(StaleView)},
	{DiskFull, 5 * time.Second, given(DiskFull)},
	{NoRelays, 5 * time.Second, given(NoRelays)},
	{Mute, 7 * time.Second, func(w *world, n *node) { n.blocked = w.others(n) }},
	{Deaf, 7 * time.Second, func(w *world, n *node) {
		for _, other := range w.others(n) {
			other.blocked = append(other.blocked, n)
		}
	}},
}

// local are those that a node has by itself.
var local = illnesses[:7]

func (w *world) mend() {
	for _, n := range w.nodes {
		n.mend()
	}
}
