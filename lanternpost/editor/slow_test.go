//go:build slowbugs

package editor

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/rig"
)

func TestEverySearchIsRightOrSaysThatItLacksSomething(t *testing.T) {
	virtual.Test(t, testEverySearchIsRightOrSaysThatItLacksSomething)
}

func testEverySearchIsRightOrSaysThatItLacksSomething(t *testing.T) {
	w, store := folding(t)
	mara := w.enrolling()
	saidBy := map[string]*rig.Source{} // nil once that is deleted
	s := w.Begin()
	say := func() {
		word := fmt.Sprint("word", len(saidBy))
		w.say(s, word+padding)
		saidBy[word] = s
	}
	erase := func() {
		s.Close()
		must.Succeed(t, w.Rooms[0].Delete(t.Context(), s.ID))
		for word, by := range saidBy {
			if by == s {
				saidBy[word] = nil
			}
		}
		s = w.Begin()
	}
	loseUnfetched := func() {
		mara.stop()
		store.lost.Store(false)
		say()
		w.folds(s)
		store.lost.Store(true)
		mara.start()
		mara.keys() // it fetches nothing until a request brings a sign-in
	}
	steps := slices.Repeat([]func(){say, say, erase, loseUnfetched,
		func() { mara.desks.deaf.Store(!mara.desks.deaf.Load()) },
		func() { mara.desks.failing.Store(!mara.desks.failing.Load()) },
	}, 2)
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	allWhole := func() bool {
		whole := true
		for _, word := range slices.Sorted(maps.Keys(saidBy)) {
			page := must.Get(mara.program.List(mara.context(), screens.ListRequest{Query: screens.Query{Search: word}, Limit: 2}))(t)
			by := saidBy[word]
			if slices.ContainsFunc(page.Rows, func(r screens.Row) bool { return by == nil || r.ID != by.ID }) || by != nil && len(page.Rows) == 0 && page.Whole() {
				t.Fatalf("a search for %s has %d rows, and the gaps %+v", word, len(page.Rows), page.Gaps)
			}
			whole = whole && page.Whole()
		}
		return whole
	}
	for _, step := range steps {
		step()
		allWhole()
	}
	store.lost.Store(false)
	w.awaits("no search has gaps once the faults have ended", allWhole)
}

func TestTipsArriveAfterManyDeletionsWhileACellIsDown(t *testing.T) {
	virtual.Test(t, testTipsArriveAfterManyDeletionsWhileACellIsDown)
}

func testTipsArriveAfterManyDeletionsWhileACellIsDown(t *testing.T) {
	mara := inCells(t, 2).enrolling()
	flood := make([]lanternpost.ID, 3*filing.MaxLogs)
	var sources sync.WaitGroup
	for some := range slices.Chunk(flood, 48) {
		sources.Go(func() {
			for i := range some {
				s := mara.BeginIn(0)
				some[i] = s.ID
				s.Close()
			}
		})
	}
	sources.Wait()
	mara.awaits("the flood is listed", func() bool { return len(slices.Collect(mara.program.allRows())) == len(flood) })
	mara.Stop(1)
	for _, id := range flood {
		sources.Go(func() { must.Succeed(t, mara.Rooms[0].Delete(t.Context(), id)) })
	}
	sources.Wait()
	mara.tipInFirstCell("harbour")
	mara.awaits("the new tip is listed", func() bool { return mara.shows("", "harbour") })
}
