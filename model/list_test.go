package model

import (
	"maps"
	"testing"
)

// withoutNotes gives a search the rules that keep the in-sync set, and have no notes.
func withoutNotes(m notesRules) notesRules {
	m.noNotes = true
	m.unlisted = true
	return m
}

var (
	listing        = withoutNotes(notesRules{desks: 3, voters: 3, entries: 3, claims: 1, oldDisks: 1, flips: 1})
	listRestarting = withoutNotes(notesRules{desks: 3, voters: 3, entries: 3, claims: 2, oldDisks: 1, crashes: 1, flips: 1})
	listEmptied    = withoutNotes(notesRules{desks: 3, voters: 3, entries: 3, claims: 2, emptyDisks: 1, crashes: 1, flips: 1})
	listOfFive     = withoutNotes(notesRules{desks: 5, voters: 5, entries: 2, claims: 1, oldDisks: 1, emptyDisks: 1, flips: 1})
	listUnmounted  = withoutNotes(notesRules{desks: 3, voters: 3, entries: 3, claims: 1, oldDisks: 2, emptyDisks: 1, flips: 1, opening: unmounted.opening})

	// These are for waits, whose calm adds an entry.
	listWaiting       = withoutNotes(notesRules{desks: 3, voters: 3, entries: 2, claims: 1, oldDisks: 1, emptyDisks: 1, crashes: 1, flips: 1})
	listProceeding    = withoutNotes(notesRules{desks: 3, voters: 3, entries: 2, claims: 1, emptyDisks: 1, crashes: 2, flips: 1, proceeds: true})
	listWaitingOfFive = withoutNotes(notesRules{desks: 5, voters: 5, entries: 2, claims: 1, emptyDisks: 1, crashes: 1, flips: 1})
)

func TestTheListLosesNoWrite(t *testing.T) {
	cells := map[string]notesRules{
		"restarting": listRestarting,
		"emptied":    listEmptied,
		"five":       listOfFive,
		"unmounted":  listUnmounted,
		"a removal":  withoutNotes(notesRules{desks: 3, voters: 3, entries: 3, claims: 1, oldDisks: 1, changes: 1, flips: 1}),
		"proceeding": listProceeding,
	}
	if *large {
		maps.Copy(cells, map[string]notesRules{
			"large/two old and an empty": withoutNotes(notesRules{desks: 3, voters: 3, entries: 3, claims: 2, oldDisks: 2, emptyDisks: 1, crashes: 1, flips: 1}),
			"large/rising blocks":        withoutNotes(notesRules{desks: 3, voters: 3, entries: 3, claims: 2, oldDisks: 2, emptyDisks: 1, crashes: 1, flips: 1, risingBlocks: true}),
			"large/three starts":         withoutNotes(notesRules{desks: 3, voters: 3, entries: 3, claims: 3, oldDisks: 2, crashes: 2, flips: 1}),
			"large/two lists":            withoutNotes(notesRules{desks: 3, voters: 3, entries: 4, claims: 2, oldDisks: 1, crashes: 1, flips: 2}),
			"large/two lists, emptied":   withoutNotes(notesRules{desks: 3, voters: 3, entries: 4, claims: 2, emptyDisks: 1, crashes: 1, flips: 2}),
			"large/proceeding":           withoutNotes(notesRules{desks: 3, voters: 3, entries: 3, claims: 2, oldDisks: 1, emptyDisks: 1, crashes: 2, flips: 1, proceeds: true}),
			"large/three to two":         withoutNotes(notesRules{desks: 3, voters: 3, entries: 4, claims: 1, oldDisks: 1, emptyDisks: 1, changes: 1, flips: 1}),
			"large/three to four":        withoutNotes(notesRules{desks: 4, voters: 3, entries: 3, claims: 1, oldDisks: 1, emptyDisks: 1, changes: 1, flips: 1}),
			"large/five":                 withoutNotes(notesRules{desks: 5, voters: 5, entries: 3, claims: 1, oldDisks: 1, emptyDisks: 1, flips: 1}),
			"large/two old of five":      withoutNotes(notesRules{desks: 5, voters: 5, entries: 3, claims: 2, oldDisks: 2, flips: 1}),
		})
	}
	expectOfEach(t, "", cells)
}

func TestTheListsPlantedBugsAreCaught(t *testing.T) {
	cells := map[string]notesRules{}
	for bug, m := range map[string]notesRules{
		"a majority commits with no note":                    listing,
		"a silent desk is excused":                           listing,
		"a start does not jump":                              listing,
		"a start sets no bar":                                listing,
		"a leader goes by its last commit":                   listing,
		"a desk goes by its last entry":                      listing,
		"an applicant is excused with no election":           listRestarting,
		"a listed desk need not answer":                      listRestarting,
		"desks that have all restarted vouch for themselves": listRestarting,
		"a start by all never draws a block":                 listUnmounted,
	} {
		m.bug = bug
		cells[bug] = m
	}
	expectOfEach(t, confirmedLost, cells)
}

func TestWhichWaitsEnd(t *testing.T) {
	t.Parallel()
	planted := func(m notesRules, bug string) notesRules { return m.with(func(m *notesRules) { m.bug = bug }) }
	type search struct {
		m      notesRules
		owed   func(*notesRules, *notesState) bool
		broken string
	}
	searches := map[string]search{
		"the list keeps its promise":       {listWaiting, theListsPromise, ""},
		"the list keeps it among five":     {listWaitingOfFive, theListsPromise, ""},
		"an operator ends every other":     {listProceeding, aSoundMajority, ""},
		"notes end all that Raft does":     {threeDesks.with(func(m *notesRules) { m.entries = 2 }), aMajorityRuns, ""},
		"the list does not":                {listWaiting, aMajorityRuns, waitsForEver},
		"planted: an applicant is awaited": {planted(listWaiting, "an applicant is waited for"), allAreBack, waitsForEver},
		"planted: an empty disk is silent": {planted(listWaitingOfFive, "an empty disk is no answer"), theListsPromise, waitsForEver},
	}
	if *large {
		maps.Copy(searches, map[string]search{
			"large/the list":    {withoutNotes(notesRules{desks: 3, voters: 3, entries: 3, claims: 1, oldDisks: 1, emptyDisks: 1, crashes: 1, flips: 2}), theListsPromise, ""},
			"large/five":        {withoutNotes(notesRules{desks: 5, voters: 5, entries: 2, claims: 1, oldDisks: 1, emptyDisks: 1, crashes: 1, flips: 1}), theListsPromise, ""},
			"large/an operator": {withoutNotes(notesRules{desks: 3, voters: 3, entries: 3, claims: 1, emptyDisks: 1, crashes: 2, flips: 2, proceeds: true}), aSoundMajority, ""},
			"large/notes":       {notesRules{desks: 3, voters: 3, entries: 2, claims: 1, oldDisks: 1, emptyDisks: 1, crashes: 1, looseClaims: true}, aMajorityRuns, ""},
		})
	}
	for name, s := range searches {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expect(t, s.broken, func() verdict { return s.m.exploreWaits(s.owed) })
		})
	}
}
