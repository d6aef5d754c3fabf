package model

import (
	"maps"
	"testing"
)

// listing is three desks that keep the in-sync set, and have no notes. The other searches change it.
var listing = notesRules{desks: 3, voters: 3, entries: 3, claims: 1, oldDisks: 1, flips: 1, unlisted: true, noNotes: true}

var (
	listRestarting = listing.with(func(m *notesRules) { m.crashes, m.claims = 1, 2 })
	listEmptied    = listing.with(func(m *notesRules) { m.oldDisks, m.emptyDisks, m.crashes, m.claims = 0, 1, 1, 2 })
	listOfFive     = listing.with(func(m *notesRules) { m.desks, m.voters, m.entries, m.emptyDisks = 5, 5, 2, 1 })
	listUnmounted  = listing.with(func(m *notesRules) { m.oldDisks, m.emptyDisks, m.opening = 2, 1, unmounted.opening })

	// These are for waits, whose calm adds an entry.
	listWaiting       = listing.with(func(m *notesRules) { m.entries, m.emptyDisks, m.crashes = 2, 1, 1 })
	listProceeding    = listWaiting.with(func(m *notesRules) { m.oldDisks, m.crashes, m.proceeds = 0, 2, true })
	listWaitingOfFive = listOfFive.with(func(m *notesRules) { m.oldDisks, m.crashes = 0, 1 })
)

func TestTheListLosesNoWrite(t *testing.T) {
	cells := map[string]notesRules{
		"restarting": listRestarting,
		"emptied":    listEmptied,
		"five":       listOfFive,
		"unmounted":  listUnmounted,
		"a removal":  listing.with(func(m *notesRules) { m.changes = 1 }),
		"proceeding": listProceeding,
	}
	if *large {
		maps.Copy(cells, map[string]notesRules{
			"large/two old and an empty": listRestarting.with(func(m *notesRules) { m.oldDisks, m.emptyDisks = 2, 1 }),
			"large/rising blocks":        listRestarting.with(func(m *notesRules) { m.oldDisks, m.emptyDisks, m.risingBlocks = 2, 1, true }),
			"large/three starts":         listing.with(func(m *notesRules) { m.oldDisks, m.crashes, m.claims = 2, 2, 3 }),
			"large/two lists":            listRestarting.with(func(m *notesRules) { m.entries, m.flips = 4, 2 }),
			"large/two lists, emptied":   listEmptied.with(func(m *notesRules) { m.entries, m.flips = 4, 2 }),
			"large/proceeding":           listRestarting.with(func(m *notesRules) { m.emptyDisks, m.crashes, m.proceeds = 1, 2, true }),
			"large/three to two":         listing.with(func(m *notesRules) { m.entries, m.changes, m.emptyDisks = 4, 1, 1 }),
			"large/three to four":        listing.with(func(m *notesRules) { m.desks, m.changes, m.emptyDisks = 4, 1, 1 }),
			"large/five":                 listOfFive.with(func(m *notesRules) { m.entries = 3 }),
			"large/two old of five":      listOfFive.with(func(m *notesRules) { m.entries, m.oldDisks, m.emptyDisks, m.claims = 3, 2, 0, 2 }),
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
			"large/the list":    {listWaiting.with(func(m *notesRules) { m.entries, m.flips = 3, 2 }), theListsPromise, ""},
			"large/five":        {listWaitingOfFive.with(func(m *notesRules) { m.oldDisks = 1 }), theListsPromise, ""},
			"large/an operator": {listProceeding.with(func(m *notesRules) { m.entries, m.flips = 3, 2 }), aSoundMajority, ""},
			"large/notes":       {restarting.with(func(m *notesRules) { m.claims, m.emptyDisks = 1, 1 }), aMajorityRuns, ""},
		})
	}
	for name, s := range searches {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expect(t, s.broken, func() verdict { return s.m.exploreWaits(s.owed) })
		})
	}
}
