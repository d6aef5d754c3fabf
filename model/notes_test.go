package model

import (
	"maps"
	"testing"

	"example.org/wick/internal/rigs/known"
)

// The cells that are searched.
var (
	threeDesks      = notesRules{desks: 3, voters: 3, entries: 3, claims: 1, oldDisks: 1}
	restarting      = notesRules{desks: 3, voters: 3, entries: 2, claims: 2, oldDisks: 1, crashes: 1, looseClaims: true}
	fiveDesks       = notesRules{desks: 5, voters: 5, entries: 2, claims: 1, oldDisks: 1}
	oneToTwo        = notesRules{desks: 2, voters: 1, entries: 4, claims: 1, oldDisks: 1, changes: 2}
	twoToThree      = notesRules{desks: 3, voters: 2, entries: 3, claims: 1, oldDisks: 1, changes: 1}
	threeToTwo      = notesRules{desks: 3, voters: 3, entries: 3, claims: 1, oldDisks: 1, changes: 1}
	marking         = notesRules{desks: 3, voters: 3, entries: 3, claims: 1, oldDisks: 1, flips: 2}
	lifting         = notesRules{desks: 3, voters: 3, entries: 3, claims: 1, oldDisks: 1, flips: 2, unlisted: true}
	twoOld          = notesRules{desks: 3, voters: 3, entries: 2, claims: 2, oldDisks: 2}
	oneEmpty        = notesRules{desks: 3, voters: 3, entries: 2, claims: 2, oldDisks: 1, emptyDisks: 1, crashes: 1}
	proceeding      = notesRules{desks: 3, voters: 3, entries: 2, claims: 2, oldDisks: 1, crashes: 2, proceeds: true}
	proceedingEmpty = notesRules{desks: 3, voters: 3, entries: 2, claims: 2, emptyDisks: 1, crashes: 2, proceeds: true}
	excused         = notesRules{desks: 3, voters: 3, entries: 3, claims: 2, oldDisks: 1, crashes: 1}
	oldArchive      = notesRules{desks: 3, voters: 3, entries: 2, claims: 1, oldDisks: 1, archiveGoesBack: true}
	witnessed       = notesRules{desks: 3, voters: 3, entries: 2, claims: 2, oldDisks: 2, archiveGoesBack: true, witnesses: true}
)

// These begin part of the way through a story.
var (
	threeToFour = notesRules{desks: 4, voters: 3, entries: 3, claims: 1, oldDisks: 1, changes: 1, opening: []string{
		"desk 2's disk is copied", "desk 0 proposes to promote desk 3", "desk 3 acknowledges up to entry 1",
		"desk 2 is elected in term 2",
	}}
	unmounted = notesRules{desks: 3, voters: 3, entries: 3, oldDisks: 2, emptyDisks: 1, opening: []string{
		"desk 0's disk is copied", "desk 2 is elected in term 2", "desk 2's disk is copied",
	}}
	threeOfFive = notesRules{desks: 5, voters: 5, entries: 2, claims: 2, oldDisks: 2, opening: []string{
		"desk 0's disk is copied", "desk 1's disk is copied", "desk 0 appends entry 1", "desk 1 acknowledges up to entry 1",
		"desk 0 notes that its term goes on without desk 3", "desk 0 notes that its term goes on without desk 4",
	}}
)

func (m notesRules) with(change func(*notesRules)) notesRules {
	change(&m)
	return m
}

func (m notesRules) explore() verdict { return explore(&m) }

func expectOfEach(t *testing.T, broken string, cells map[string]notesRules) {
	t.Parallel()
	for name, m := range cells {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expect(t, broken, m.explore)
		})
	}
}

func TestNotesLoseNoWrite(t *testing.T) {
	cells := map[string]notesRules{
		"three":                     threeDesks,
		"restarting":                restarting,
		"five":                      fiveDesks,
		"excusing":                  excused.with(func(m *notesRules) { m.claims = 1 }),
		"one to two":                oneToTwo,
		"two to three":              twoToThree,
		"three to two":              threeToTwo,
		"marking":                   marking,
		"three to four":             threeToFour,
		"three of five":             threeOfFive,
		"lifting":                   lifting,
		"two old, and a crash":      twoOld.with(func(m *notesRules) { m.crashes = 1 }),
		"an old and an empty":       oneEmpty,
		"proceeding":                proceeding,
		"proceeding, one empty":     proceedingEmpty,
		"two old, but witnessed":    witnessed,
		"the archive alone is back": {desks: 3, voters: 3, entries: 2, claims: 2, crashes: 2, archiveGoesBack: true},
	}
	if *large {
		maps.Copy(cells, map[string]notesRules{
			"large/three":            {desks: 3, voters: 3, entries: 4, claims: 1, oldDisks: 1},
			"large/restarting":       {desks: 3, voters: 3, entries: 3, claims: 2, oldDisks: 1, crashes: 1, looseClaims: true},
			"large/two old of five":  {desks: 5, voters: 5, entries: 2, claims: 2, oldDisks: 2},
			"large/five, restarting": {desks: 5, voters: 5, entries: 2, claims: 2, oldDisks: 1, crashes: 1},
			"large/one to three":     {desks: 3, voters: 1, entries: 4, claims: 1, oldDisks: 1, changes: 2},
			"large/three to four":    {desks: 4, voters: 3, entries: 3, claims: 1, oldDisks: 1, changes: 1},
			"large/four to five":     {desks: 5, voters: 4, entries: 2, claims: 1, oldDisks: 1, changes: 1},
			"large/mark and lift":    {desks: 3, voters: 3, entries: 4, claims: 1, oldDisks: 1, flips: 2},
			"large/changes, marked":  {desks: 3, voters: 3, entries: 4, claims: 1, oldDisks: 1, changes: 1, flips: 1, unlisted: true},
			"large/replacing": {desks: 4, voters: 3, entries: 4, claims: 1, oldDisks: 1, changes: 2, opening: []string{
				"desk 1's disk is copied", "desk 0 proposes to remove desk 2", "desk 1 acknowledges up to entry 1",
			}},
			"large/proceeding":          {desks: 3, voters: 3, entries: 3, claims: 2, oldDisks: 1, crashes: 2, proceeds: true},
			"large/an old and an empty": {desks: 3, voters: 3, entries: 3, claims: 2, oldDisks: 1, emptyDisks: 1, crashes: 1},
			"large/witnessed":           {desks: 3, voters: 3, entries: 3, claims: 2, oldDisks: 2, witnesses: true},
		})
	}
	expectOfEach(t, "", cells)
}

// This is what is left of bug 2540. A start that waits for every desk does not have it.
func TestWhatNotesCanLose(t *testing.T) {
	expectOfEach(t, confirmedLost, map[string]notesRules{"an old disk and old archive": oldArchive})
}

func TestAnOldDiskAndAnUnmountedOneLoseNoWrite(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "3321", confirmedLost) {
		return
	}
	expect(t, "", unmounted.explore)
}

func TestNotesLetAMajorityServe(t *testing.T) {
	serving := func(m *notesRules) { m.wantServing = true }
	expectOfEach(t, neverServes, map[string]notesRules{
		"three":          threeDesks.with(serving),
		"five":           fiveDesks.with(serving),
		"after a lift":   lifting.with(serving),
		"after a growth": twoToThree.with(serving),
	})
}

func TestNotesPlantedBugsAreCaught(t *testing.T) {
	t.Parallel()
	for _, plant := range []struct {
		bug, where string
		m          notesRules
	}{
		{"a majority commits with no note", "", threeDesks},
		{"a leader lists no claims", "", threeDesks},
		{"a leader goes by its last entry", " at a mark", marking},
		{"a leader goes by its last entry", " at a removal", threeToTwo},
		{"a leader goes by its last commit", " at a lift", lifting},
		{"a desk goes by its last entry", " at a lift", lifting},
		{"a desk goes by its last commit", " at a mark", marking},
		{"a desk goes by its last commit", " at a removal", threeToTwo},
		{"a start reads no notes", "", threeDesks},
		{"a note serves the next book", "", marking},
		{"a desk is judged by another's book", "", marking},
		{"desks that have all restarted vouch for themselves", " on two old disks", twoOld},
		{"desks that have all restarted vouch for themselves", " after the word", proceeding},
		{"the word passes over a running desk", "", proceeding},
		{"the word passes over an old disk", "", proceeding},
		{"the word outlasts a desk's return", "", proceeding.with(func(m *notesRules) { m.entries = 3 })},
		{"an empty disk runs under its old ID", "", proceedingEmpty},
		{"a desk vouches before it has caught up", "", threeOfFive},
		{"an applicant is excused with no election", "", excused},
		{"a start does not jump", "", threeDesks},
		{"a running desk answers without jumping", "", threeOfFive},
		{"two claims share a block", "", restarting},
		{"a start sets no bar", "", threeDesks},
		{"a start asks no witness", "", witnessed},
	} {
		t.Run(plant.bug+plant.where, func(t *testing.T) {
			t.Parallel()
			plant.m.bug = plant.bug
			broken := confirmedLost
			if plant.m.witnesses {
				broken = witnessedLost
			}
			expect(t, broken, plant.m.explore)
		})
	}
}
