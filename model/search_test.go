package model

import (
	"flag"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// This switch adds the larger searches; there is no gain to measure. It is off because they take minutes and gigabytes.
// Use it after a change to the rules. See journal/archive-log.md and journal/the-list-without-notes.md.
var large = flag.Bool("large", false, "also run the larger searches of the models in Go")

var hashSeed = maphash.MakeSeed()

// A step tells what happened, in a form that costs nothing until it is printed.
type step struct {
	format string // with a verb for each argument that it uses, by its index
	a, b   int
}

func (s step) String() string {
	if !strings.Contains(s.format, "%") {
		return s.format
	}
	return fmt.Sprintf(s.format, s.a, s.b)
}

// A system is a model whose states are plain values.
type system[S any] interface {
	start() S
	// steps calls to with each state that can follow, and the promise that it breaks, if any.
	steps(s *S, to func(next *S, how step, broken string))
	// hash tells states apart. With 64 bits, the odds that two of 100 million collide are 1 in 3,700.
	hash(s *S) uint64
}

// A verdict is the end of a search.
type verdict struct {
	states int
	broken string
	story  []step
}

func (v verdict) String() string {
	lines := []string{fmt.Sprintf("after %d states: %s", v.states, v.broken)}
	for _, s := range v.story {
		lines = append(lines, s.String())
	}
	return strings.Join(lines, "\n\t")
}

// explore visits every state. It goes breadth first, for a shortest story, but with -large depth first, which needs less memory.
func explore[S any](m system[S]) (v verdict) {
	first := m.start()
	parents := map[uint64]uint64{m.hash(&first): 0}
	for waiting := []*S{&first}; len(waiting) > 0; {
		var at *S
		if *large {
			at = waiting[len(waiting)-1]
			waiting = waiting[:len(waiting)-1]
		} else {
			at, waiting[0] = waiting[0], at
			waiting = waiting[1:]
		}
		from := m.hash(at)
		m.steps(at, func(s *S, _ step, broken string) {
			h := m.hash(s)
			if _, seen := parents[h]; broken != "" {
				v.broken = broken
			} else if !seen {
				parents[h] = from
				waiting = append(waiting, new(*s))
			}
		})
		if v.broken != "" {
			return verdict{len(parents), v.broken, retell(m, parents, from, v.broken)}
		}
	}
	return verdict{states: len(parents)}
}

// retell finds again the steps that led to a state, and from there to a broken promise.
func retell[S any](m system[S], parents map[uint64]uint64, end uint64, promise string) (story []step) {
	path := []uint64{0}
	for h := end; parents[h] != 0; h = parents[h] {
		path = append(path, h)
	}
	at := m.start()
	for _, want := range slices.Backward(path) {
		from := at
		var taken step
		m.steps(&from, func(s *S, how step, broken string) {
			if want == 0 && broken == promise || broken == "" && m.hash(s) == want {
				at = *s
				taken = how
			}
		})
		story = append(story, taken)
	}
	return story
}

// walk draws stories that are too long for a search. It draws a kind of step first, by weights of each story's own,
// so that the kinds with many choices do not crowd out the rest. atEnd judges each last state.
func walk[S any](m system[S], seeds, length int, atEnd func(*S) (broken string)) (v verdict) {
	type choice struct {
		next   S
		how    step
		broken string
	}
	var choices []choice
	for seed := range uint64(seeds) {
		random := rand.New(rand.NewPCG(seed, 0))
		weights := map[string]float64{}
		at := m.start()
		v.story = nil
		for range length {
			choices = choices[:0]
			kinds := map[string]float64{}
			here := m.hash(&at)
			m.steps(&at, func(s *S, how step, broken string) {
				if broken != "" || m.hash(s) != here {
					choices = append(choices, choice{*s, how, broken})
					kinds[how.format]++
				}
			})
			if len(choices) == 0 {
				break
			}
			chosen := 0
			total := 0.0
			for i, c := range choices {
				if c.broken != "" {
					return verdict{v.states, fmt.Sprintf("%s (seed %d)", c.broken, seed), append(v.story, c.how)}
				}
				if weights[c.how.format] == 0 {
					weights[c.how.format] = float64(int(1) << random.IntN(6))
				}
				weight := weights[c.how.format] / kinds[c.how.format]
				total += weight
				if random.Float64()*total < weight {
					chosen = i
				}
			}
			at = choices[chosen].next
			v.story = append(v.story, choices[chosen].how)
			v.states++
		}
		if broken := atEnd(&at); broken != "" {
			return verdict{v.states, fmt.Sprintf("%s (seed %d)", broken, seed), v.story}
		}
	}
	return verdict{states: v.states}
}

// expect runs a search, which must break a promise that begins as given, or none if that is empty.
func expect(t *testing.T, broken string, run func() verdict) {
	t.Helper()
	began := time.Now()
	v := run()
	if !strings.HasPrefix(v.broken, broken) || broken == "" && v.broken != "" {
		t.Fatalf("want %q, but %v", broken, v)
	}
	t.Logf("in %.1f s, %v", time.Since(began).Seconds(), v)
}
