package stream

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// conclude finishes a stream of a's whose two bytes b has. If it is cut, a third never arrives.
func conclude(a, b *peer, id ID, cut bool) {
	b.Stream(id).Close()
	if cut {
		a.must(a.Stream(id).Write([]byte("c")))
	}
	a.Stream(id).CloseWrite()
	settle(a, b)
}

func TestCutsAreExactWhateverOrderStreamsFinishIn(t *testing.T) {
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 1))
		a, b := newPair(t)
		var open []ID
		wasCut := map[ID]bool{}
		for range 120 {
			open = append(open, a.open(false, []byte("ab")).id)
			settle(a, b)
			if len(open) < 20 {
				continue
			}
			at := random.IntN(len(open))
			wasCut[open[at]] = random.IntN(3) > 0
			conclude(a, b, open[at], wasCut[open[at]])
			open = slices.Delete(open, at, at+1)
			if random.IntN(4) == 0 {
				a.save()
				a.must(a.restart())
			}
		}
		unopened, _ := a.Next(false)
		for _, c := range []Cuts{a.Cuts(), a.AllCuts()} {
			for id, cut := range wasCut {
				if !c.Spare(id, 2) || cut && c.Spare(id, 3) {
					t.Errorf("seed %d: stream %d is misjudged", seed, id)
				}
			}
			if c.Spare(unopened, 1) || c.Spare(unopened+kinds, 1) || c.Spare(bulkBit, 1) {
				t.Errorf("seed %d: a stream that was never opened has delivered a byte", seed)
			}
		}
		if c := a.AllCuts(); !c.Spare(open[0], 2) || c.Spare(open[0], 3) {
			t.Errorf("seed %d: an unfinished stream is misjudged", seed)
		}
	}
}

func TestCutsThatAreForgottenAreDoubted(t *testing.T) {
	a, b := newPair(t)
	finish := func(cut bool) ID {
		id := a.open(false, []byte("ab")).id
		settle(a, b)
		conclude(a, b, id, cut)
		return id
	}
	whole := finish(false)
	var cut []ID
	var stale Cuts
	for i := range maxOutcomes + 3 {
		cut = append(cut, finish(true))
		if i == 2*maxCuts {
			stale = a.AllCuts()
		}
	}
	check := func() {
		t.Helper()
		c := a.AllCuts()
		spared := slices.ContainsFunc(cut[:4*maxCuts], func(id ID) bool { return c.Spare(id, 3) })
		if spared || !c.Spare(whole, 2) || len(a.outcomes[0]) > maxOutcomes {
			t.Errorf("with %d outcomes, a stream is misjudged", len(a.outcomes[0]))
		}
	}
	check()
	a.save()
	a.disk[keyEarlier] = []byte(stale) // as an earlier program leaves it
	a.must(a.restart())
	check()
}

func TestStoredCutsThatListOnlyCutStreamsAreRead(t *testing.T) {
	if c := Cuts("4 2\n"); !c.Spare(0, 9) || !c.Spare(4, 2) || c.Spare(4, 3) || !c.Spare(8, 9) || !Cuts("").Spare(0, 9) {
		t.Error("a stream is misjudged")
	}
}

// The list is bounded, since the other end can cut any number of streams.
func TestAWholeStreamIsNeverCalledDroppedHoweverManyAreCutAroundIt(t *testing.T) {
	a, b := newPair(t)
	var ids []ID
	for i := range maxOutcomes + 2 {
		ids = append(ids, a.open(false, []byte("ab")).id)
		settle(a, b)
		conclude(a, b, ids[i], i != 1)
	}
	c := a.Cuts()
	if slices.ContainsFunc(ids, func(id ID) bool { return c.Dropped(id, 2) }) {
		t.Error("bytes that arrived are called dropped")
	}
	if !c.Dropped(ids[0], 3) || !c.Dropped(ids[len(ids)-1], 3) {
		t.Error("a byte that was refused is not called dropped")
	}
}
