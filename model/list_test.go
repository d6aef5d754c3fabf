package model

import (
	"maps"
	"testing"
)

const (
	firstTwo   deskSet = 0b11
	firstThree deskSet = 0b111
)

var (
	listing        = listRules{desks: 3, voters: 3, entries: 3, draws: 1, oldDisks: 1, flips: 1}
	listRestarting = listRules{desks: 3, voters: 3, entries: 3, draws: 2, oldDisks: 1, crashes: 1, flips: 1}
	listEmptied    = listRules{desks: 3, voters: 3, entries: 3, draws: 2, emptyDisks: 1, crashes: 1, flips: 1}
	listOfFive     = listRules{desks: 5, voters: 5, entries: 2, draws: 1, oldDisks: 1, emptyDisks: 1, flips: 1}
	listUnmounted  = listRules{desks: 3, voters: 3, entries: 3, draws: 1, oldDisks: 2, emptyDisks: 1, flips: 1, opening: []string{
		"desk 0's disk is copied", "desk 2 is elected in term 2", "desk 2's disk is copied",
	}}
	listOfTwo       = listRules{desks: 3, voters: 3, entries: 3, draws: 1, oldDisks: 1, flips: 1, listed: firstTwo}
	listOfAll       = listRules{desks: 3, voters: 3, entries: 3, draws: 1, oldDisks: 1, flips: 1, listed: firstThree} // as earlier releases left it
	listRemoving    = listRules{desks: 3, voters: 3, entries: 3, draws: 1, oldDisks: 1, changes: 1, listed: firstTwo}
	listGrowing     = listRules{desks: 3, voters: 2, entries: 3, draws: 1, oldDisks: 1, changes: 1, listed: firstTwo}
	twoOld          = listRules{desks: 3, voters: 3, entries: 2, draws: 2, oldDisks: 2, crashes: 1, listed: firstTwo}
	proceeding      = listRules{desks: 3, voters: 3, entries: 2, draws: 2, oldDisks: 1, crashes: 2, proceeds: true, listed: firstTwo}
	proceedingEmpty = listRules{desks: 3, voters: 3, entries: 2, draws: 2, emptyDisks: 1, crashes: 2, proceeds: true, listed: firstTwo}
	threeOfFive     = listRules{desks: 5, voters: 5, entries: 2, draws: 2, oldDisks: 2, listed: firstThree, opening: []string{
		"desk 0's disk is copied", "desk 1's disk is copied", "desk 0 appends entry 1", "desk 1 acknowledges up to entry 1",
	}}

	// These are for waits, whose calm adds an entry.
	listWaiting       = listRules{desks: 3, voters: 3, entries: 2, draws: 1, oldDisks: 1, emptyDisks: 1, crashes: 1, flips: 1}
	listProceeding    = listRules{desks: 3, voters: 3, entries: 2, draws: 1, emptyDisks: 1, crashes: 2, flips: 1, proceeds: true}
	listWaitingOfFive = listRules{desks: 5, voters: 5, entries: 2, draws: 1, emptyDisks: 1, crashes: 1, flips: 1}
)

func (m listRules) with(change func(*listRules)) listRules {
	change(&m)
	return m
}

func (m listRules) explore() verdict { return explore(&m) }

func expectOfEach(t *testing.T, broken string, cells map[string]listRules) {
	t.Parallel()
	for name, m := range cells {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expect(t, broken, m.explore)
		})
	}
}

func TestTheListLosesNoWrite(t *testing.T) {
	cells := map[string]listRules{
		"restarting":             listRestarting,
		"emptied":                listEmptied,
		"five":                   listOfFive,
		"unmounted":              listUnmounted,
		"a removal":              {desks: 3, voters: 3, entries: 3, draws: 1, oldDisks: 1, changes: 1, flips: 1},
		"proceeding":             listProceeding,
		"two are listed":         listOfTwo,
		"all are listed":         listOfAll,
		"removing a listed desk": listRemoving,
		"two old, and a crash":   twoOld,
		"proceeding, one old":    proceeding,
		"proceeding, one empty":  proceedingEmpty,
		"three of five":          threeOfFive,
		"one to two":             {desks: 2, voters: 1, entries: 4, draws: 1, oldDisks: 1, changes: 2, flips: 1},
		"two to three":           listGrowing,
		"three to four": {desks: 4, voters: 3, entries: 3, draws: 1, oldDisks: 1, changes: 1, listed: firstTwo, opening: []string{
			"desk 2's disk is copied", "desk 0 proposes to promote desk 3", "desk 3 acknowledges up to entry 1", "desk 2 is elected in term 2",
		}},
	}
	if *large {
		maps.Copy(cells, map[string]listRules{
			"large/two old and an empty": {desks: 3, voters: 3, entries: 3, draws: 2, oldDisks: 2, emptyDisks: 1, crashes: 1, flips: 1},
			"large/rising blocks":        {desks: 3, voters: 3, entries: 3, draws: 2, oldDisks: 2, emptyDisks: 1, crashes: 1, flips: 1, risingBlocks: true},
			"large/three starts":         {desks: 3, voters: 3, entries: 3, draws: 3, oldDisks: 2, crashes: 2, flips: 1},
			"large/two lists":            {desks: 3, voters: 3, entries: 4, draws: 2, oldDisks: 1, crashes: 1, flips: 2},
			"large/two lists, emptied":   {desks: 3, voters: 3, entries: 4, draws: 2, emptyDisks: 1, crashes: 1, flips: 2},
			"large/proceeding":           {desks: 3, voters: 3, entries: 3, draws: 2, oldDisks: 1, emptyDisks: 1, crashes: 2, flips: 1, proceeds: true},
			"large/three to two":         {desks: 3, voters: 3, entries: 4, draws: 1, oldDisks: 1, emptyDisks: 1, changes: 1, flips: 1},
			"large/three to four":        {desks: 4, voters: 3, entries: 3, draws: 1, oldDisks: 1, emptyDisks: 1, changes: 1, flips: 1},
			"large/five":                 {desks: 5, voters: 5, entries: 3, draws: 1, oldDisks: 1, emptyDisks: 1, flips: 1},
			"large/two old of five":      {desks: 5, voters: 5, entries: 3, draws: 2, oldDisks: 2, flips: 1},
			"large/five, restarting":     {desks: 5, voters: 5, entries: 2, draws: 2, oldDisks: 1, crashes: 1, listed: firstThree},
			"large/one to three":         {desks: 3, voters: 1, entries: 4, draws: 1, oldDisks: 1, changes: 2, flips: 1},
			"large/four to five":         {desks: 5, voters: 4, entries: 2, draws: 1, oldDisks: 1, changes: 1, listed: firstThree},
			"large/replacing": {desks: 4, voters: 3, entries: 4, draws: 1, oldDisks: 1, changes: 2, listed: firstTwo, opening: []string{
				"desk 1's disk is copied", "desk 0 proposes to remove desk 2", "desk 1 acknowledges up to entry 1",
			}},
		})
	}
	expectOfEach(t, "", cells)
}

func TestTheListsPlantedBugsAreCaught(t *testing.T) {
	cells := map[string]listRules{}
	for bug, m := range map[string]listRules{
		"a majority commits without a listed desk":           listing,
		"a silent desk is excused":                           listing,
		"a start does not jump":                              listing,
		"a start sets no bar":                                listing,
		"a leader goes by its last commit":                   listing,
		"a desk goes by its last entry":                      listing,
		"an applicant is excused with no election":           listRestarting,
		"a listed desk need not answer":                      listRestarting,
		"desks that have all restarted vouch for themselves": listRestarting,
		"a start by all never draws a block":                 listUnmounted,
		"a leader goes by its last entry":                    listOfTwo,
		"a desk goes by its last commit":                     listOfTwo,
		"the word passes over a running desk":                proceeding,
		"the word passes over an old disk":                   proceeding,
		"the word outlasts a desk's return":                  proceeding.with(func(m *listRules) { m.entries = 3 }),
		"an empty disk runs under its old ID":                proceedingEmpty,
		"a desk vouches before it has caught up":             threeOfFive.with(func(m *listRules) { m.oldDisks = 3 }),
		"a running desk answers without jumping":             proceeding,
	} {
		m.bug = bug
		cells[bug] = m
	}
	for _, bug := range []string{"a leader goes by its last entry", "a desk goes by its last commit"} {
		cells[bug+" at a removal"] = listRemoving.with(func(m *listRules) { m.bug = bug })
	}
	expectOfEach(t, confirmedLost, cells)
}

func TestTheListLetsAMajorityServe(t *testing.T) {
	serving := func(m *listRules) { m.wantServing = true }
	expectOfEach(t, neverServes, map[string]listRules{
		"three":          listing.with(serving),
		"five":           threeOfFive.with(serving),
		"after a growth": listGrowing.with(serving),
	})
}

func TestWhichWaitsEnd(t *testing.T) {
	t.Parallel()
	planted := func(m listRules, bug string) listRules { return m.with(func(m *listRules) { m.bug = bug }) }
	type search struct {
		m      listRules
		owed   func(*listRules, *listState) bool
		broken string
	}
	searches := map[string]search{
		"the list keeps its promise":       {listWaiting, theListsPromise, ""},
		"the list keeps it among five":     {listWaitingOfFive, theListsPromise, ""},
		"an operator ends every other":     {listProceeding, aSoundMajority, ""},
		"plain Raft would end more":        {listWaiting, aMajorityRuns, waitsForEver},
		"planted: an applicant is awaited": {planted(listWaiting, "an applicant is waited for"), allAreBack, waitsForEver},
		"planted: an empty disk is silent": {planted(listWaitingOfFive, "an empty disk is no answer"), theListsPromise, waitsForEver},
	}
	if *large {
		maps.Copy(searches, map[string]search{
			"large/the list":    {listRules{desks: 3, voters: 3, entries: 3, draws: 1, oldDisks: 1, emptyDisks: 1, crashes: 1, flips: 2}, theListsPromise, ""},
			"large/five":        {listRules{desks: 5, voters: 5, entries: 2, draws: 1, oldDisks: 1, emptyDisks: 1, crashes: 1, flips: 1}, theListsPromise, ""},
			"large/an operator": {listRules{desks: 3, voters: 3, entries: 3, draws: 1, emptyDisks: 1, crashes: 2, flips: 2, proceeds: true}, aSoundMajority, ""},
		})
	}
	for name, s := range searches {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expect(t, s.broken, func() verdict { return s.m.exploreWaits(s.owed) })
		})
	}
}
