package replica

import (
	"slices"
	"testing"
)

// A hall is the roll calls of several nodes, whose signs arrive at once or not at all.
type hall map[string]*rollCall

func newHall(names ...string) hall {
	h := hall{}
	for _, name := range names {
		h[name] = &rollCall{others: map[string]*attendance{}, majority: len(names)/2 + 1}
	}
	h.pass(1, allLinks)
	return h
}

func allLinks(from, to string) bool { return true }

func without(names ...string) func(from, to string) bool {
	return func(from, to string) bool { return !slices.Contains(names, from) && !slices.Contains(names, to) }
}

// pass lets ticks go by, and returns every node that anyone took for gone meanwhile.
func (h hall) pass(ticks int, linked func(from, to string) bool) (gone []string) {
	for range ticks {
		for _, c := range h {
			c.tick()
		}
		for from, sender := range h {
			for to, c := range h {
				if from != to && linked(from, to) {
					c.hear(from, sender.missed())
					gone = append(gone, c.gone()...)
				}
			}
		}
	}
	slices.Sort(gone)
	return slices.Compact(gone)
}

func (h hall) expect(t *testing.T, ticks int, linked func(from, to string) bool, want ...string) {
	t.Helper()
	if gone := h.pass(ticks, linked); !slices.Equal(gone, want) {
		t.Fatalf("%v were taken for gone, and not %v", gone, want)
	}
}

func TestANodeIsGoneOnceAMajorityMissesIt(t *testing.T) {
	three := newHall("a", "b", "c")
	three.expect(t, leastPatience, without("c"))
	three.expect(t, 1, without("c"), "c")

	five := newHall("a", "b", "c", "d", "e")
	five.expect(t, leastPatience+1, without("d", "e"), "d", "e")
}

func TestOneBrokenLinkLosesNoNode(t *testing.T) {
	onlyThroughB := func(from, to string) bool { return from == "b" || to == "b" }
	newHall("a", "b", "c").expect(t, 10*mostPatience, onlyThroughB)
}

func TestLinksMayComeBackOneByOneAfterAnOutage(t *testing.T) {
	h := newHall("a", "b", "c")
	h.expect(t, 2*mostPatience, without("a", "b", "c"))
	h.expect(t, mostPatience/2, without("c"))
	h.expect(t, mostPatience, allLinks)
	h.expect(t, leastPatience+1, without("c"), "c")
}

func TestPatienceGrowsWithLateSignsAndShrinksAgain(t *testing.T) {
	h := newHall("a", "b", "c")
	for _, gap := range []int{leastPatience - 1, 2 * leastPatience, 4 * leastPatience} {
		h.expect(t, gap, without("c"))
		h.expect(t, 1, allLinks)
	}
	h.expect(t, 2*gapMemory, allLinks)
	h.expect(t, leastPatience+1, without("c"), "c")
}

func TestAReturnDoesNotSlowTheNextTakeover(t *testing.T) {
	h := newHall("a", "b", "c")
	h.expect(t, 2*mostPatience, without("c"), "c")
	h.pass(2, allLinks)
	h.expect(t, mostPatience, allLinks) // c was the one cut off, and is wary for this long
	h.expect(t, leastPatience+1, without("b"), "b")
}

func TestAQuickRestartIsNotLateness(t *testing.T) {
	h := newHall("a", "b", "c")
	h.pass(mostPatience/2, without("c"))
	h["a"].greet("c", nil)
	if patience := h["a"].patience(); patience != leastPatience {
		t.Errorf("patience is %d ticks", patience)
	}
}

func TestARefusedConnectionNeedsNoPatienceButStillAMajority(t *testing.T) {
	h := newHall("a", "b", "c")
	h.pass(mostPatience/2, without("c"))
	h.pass(1, allLinks) // so that all are as patient as they can be
	h["a"].refused("c")
	h.expect(t, 1, without("c"))
	h["b"].refused("c")
	h.expect(t, 1, without("c"), "c")
}
