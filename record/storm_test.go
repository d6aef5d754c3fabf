package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.org/wick/internal/rigs/virtual"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first storm's seed")
	storms    = flag.Uint64("storms", 1, "how many storms to run, on the seeds from that on")
)

// The shape "sealed", smaller, in one process. The sources, the editors, the drawn faults and the judge are those of a real run.
func TestASealedNewsroomInAStorm(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*storms; seed++ {
		virtual.Run(t, fmt.Sprint(seed), func(t *testing.T) { testStorm(t, seed) })
	}
}

func testStorm(t *testing.T, seed uint64) {
	r := rand.New(rand.NewPCG(seed, 0))
	useOneProcess(t, pick(r, []float64{0.02, 0.1, 0.1}))
	w := &world{dir: t.TempDir(), shape: shapeOf("sealed", r), story: dealEveryFault}
	w.oneProcess = true
	w.sources = 4
	w.crowd = 4
	w.storm = 100
	w.between *= 2  // since the deck is dealt too
	w.returns = 0.5 // each stretches a codename twice, and stretching is half of the test's CPU
	events := w.record(seed, r, 1800)
	requireEnough(t, events)
	if judge(events) != 0 {
		t.Error("the judge did not find that every promise held")
	}
	if t.Failed() {
		kept, err := os.MkdirTemp("", fmt.Sprint("wick-storm-", seed, "-"))
		must(err)
		sh(w.dir, "cp", "-r", "record.jsonl", "logs", kept)
		t.Log("the record and the logs are in", kept)
	}
}

// A card is a fault that every storm has, beside those that are drawn. It reports false if another fault is in its way.
type card func(s *storm, r *rand.Rand) bool

var deck = []card{
	func(s *storm, r *rand.Rand) bool { return s.crash(r, one(r, s.desks)) },
	func(s *storm, r *rand.Rand) bool { return s.crash(r, s.cell(0)) },
	func(s *storm, r *rand.Rand) bool { return s.crash(r, one(r, s.role("relay"))) },
	func(s *storm, r *rand.Rand) bool { return s.crash(r, one(r, s.role("gateway"))) },
	func(s *storm, r *rand.Rand) bool {
		desk := one(r, s.desks)
		return s.hit("isolate", desk, 4+16*r.Float64(), func() func() { return machines.cut(desk, s.nodes) })
	},
	func(s *storm, r *rand.Rand) bool { return s.swapDisk(r, pick(r, s.desks), "wipe") },
	func(s *storm, r *rand.Rand) bool {
		desk := pick(r, s.desks)
		if !s.swapDisk(r, desk, "copy") {
			return false
		}
		sleep(5 + 10*r.Float64())
		return s.swapDisk(r, desk, "roll back")
	},
	// Only a refusal is sure to make a write fail. The bucket's client outwaits the others, if they are short.
	func(s *storm, r *rand.Rand) bool { return s.archiveDown(r, "403") },
	func(s *storm, r *rand.Rand) bool { return s.toSomeSource(r, killSource) },
	func(s *storm, r *rand.Rand) bool {
		played := s.toSomeSource(r, func(p *person) {
			p.hurry.Store(true)
			within(120, func() bool { return !p.hurry.Load() && !p.moving.Load() })
		})
		// An editor may have deleted the conversation.
		return played && slices.ContainsFunc(s.people, func(p *person) bool { return p.returned.Load() })
	},
}

func one(r *rand.Rand, nodes []*node) []*node { return []*node{pick(r, nodes)} }

func (s *storm) crash(r *rand.Rand, nodes []*node) bool {
	return s.hit("kill", nodes, 8*r.Float64(), s.halt(syscall.SIGKILL, nodes))
}

func (s *storm) archiveDown(r *rand.Rand, how string) bool {
	if !s.archiving.TryLock() {
		return false
	}
	defer s.archiving.Unlock()
	s.failArchive(how, 10+15*r.Float64())
	return true
}

// toSomeSource does something to one that has a conversation, and will not give it up.
func (s *storm) toSomeSource(r *rand.Rand, do func(*person)) bool {
	p := pick(r, s.people)
	if !p.began.Load() || p.name == "s02" { // see newPerson
		return false
	}
	do(p)
	sleep(5)
	return true
}

// dealEveryFault plays the deck, in an order that the seed draws.
func dealEveryFault(s *storm, r *rand.Rand) {
	for _, i := range r.Perm(len(deck)) {
		persist(fmt.Sprint("card ", i, " could not be played"), func() bool {
			s.calm.RLock()
			defer s.calm.RUnlock()
			return deck[i](s, r)
		})
		sleep(6 * r.Float64())
	}
}

// enough is the least that a storm must have of each kind of event. Of requests, only those that succeeded count.
var enough = map[string]int{
	"fault kill": 4, "fault isolate": 1, "fault wipe": 1, "fault roll back": 1, "fault archive down": 1,
	"fault kill source": 1, "fault kill program": 1, "fault lost laptop": 1,
	"source begin": 2, "source send": 10, "source unlock": 1, "source return": 1,
	"editor write": 20, "editor read": 100, "editor search": 20, "editor keys enrol": 4, "editor keys remove": 1, "editor keys answer": 1,
	"reply shown": 10, "entry verified": 30,
}

// requireEnough fails a storm in which too little happened for a verdict to mean much.
func requireEnough(t *testing.T, events []*Event) {
	had := map[string]int{}
	seen := map[string]bool{}
	once := func(what, tok string) {
		if !seen[what+tok] {
			seen[what+tok] = true
			had[what]++
		}
	}
	for _, e := range events {
		if e.Err == "" {
			had[e.Kind+" "+e.Op]++
		}
		for i := 0; e.View != nil && i < len(e.View.Items); i++ {
			if !e.View.Items[i].Mine {
				once("reply shown", e.View.Items[i].Tok)
			}
		}
		for i := 0; e.Thread != nil && i < len(e.Thread.Entries); i++ {
			once("entry "+e.Thread.Entries[i].Seal, e.Thread.Entries[i].Tok)
		}
	}
	var lacking []string
	for what, least := range enough {
		if had[what] < least {
			lacking = append(lacking, fmt.Sprintf("%s %d of %d", what, had[what], least))
		}
	}
	t.Logf("%.0f s, %d events, %d replies shown, %d entries verified", now(), len(events), had["reply shown"], had["entry verified"])
	if len(lacking) > 0 {
		slices.Sort(lacking)
		t.Error("too little happened:", strings.Join(lacking, ", "))
	}
}
