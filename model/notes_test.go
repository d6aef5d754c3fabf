package model

import (
	"maps"
	"testing"
)

// The cells that are searched.
var (
	threeDesks = notesRules{desks: 3, voters: 3, entries: 3, claims: 1, oldDisks: 1}
	restarting = notesRules{desks: 3, voters: 3, entries: 2, claims: 2, oldDisks: 1, crashes: 1, looseClaims: true}
	fiveDesks  = notesRules{desks: 5, voters: 5, entries: 2, claims: 1, oldDisks: 1}
	oneToTwo   = notesRules{desks: 2, voters: 1, entries: 4, claims: 1, oldDisks: 1, changes: 2}
	twoToThree = notesRules{desks: 3, voters: 2, entries: 3, claims: 1, oldDisks: 1, changes: 1}
	threeToTwo = notesRules{desks: 3, voters: 3, entries: 3, claims: 1, oldDisks: 1, changes: 1}
	marking    = notesRules{desks: 3, voters: 3, entries: 3, claims: 1, oldDisks: 1, flips: 2}
	lifting    = notesRules{desks: 3, voters: 3, entries: 3, claims: 1, oldDisks: 1, flips: 2, unlisted: true}
	twoOld     = notesRules{desks: 3, voters: 3, entries: 2, claims: 2, oldDisks: 2}
	twoCopies  = notesRules{desks: 3, voters: 3, entries: 2, claims: 2, oldDisks: 2, copiesShow: true}
	oldArchive = notesRules{desks: 3, voters: 3, entries: 2, claims: 1, oldDisks: 1, archiveGoesBack: true}
	witnessed  = notesRules{desks: 3, voters: 3, entries: 2, claims: 2, oldDisks: 2, archiveGoesBack: true, witnesses: true}
)

// These begin part of the way through a story.
var (
	threeToFour = notesRules{desks: 4, voters: 3, entries: 3, claims: 1, oldDisks: 1, changes: 1, opening: []string{
		"desk 2's disk is copied", "desk 0 proposes to promote desk 3", "desk 3 acknowledges up to entry 1",
		"desk 2 is elected in term 2",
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
		"three":                  threeDesks,
		"restarting":             restarting,
		"five":                   fiveDesks,
		"one to two":             oneToTwo,
		"two to three":           twoToThree,
		"three to two":           threeToTwo,
		"marking":                marking,
		"three to four":          threeToFour,
		"three of five":          threeOfFive,
		"lifting":                lifting,
		"two old, and a voucher": twoOld.with(func(m *notesRules) { m.onlyVouched = true }),
		"two copies":             twoCopies,
		"a copy, an old archive": oldArchive.with(func(m *notesRules) {
			m.copiesShow = true
			m.noVoucher = true
			m.crashes = 1
		}),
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
			"large/witnessed": {desks: 3, voters: 3, entries: 3, claims: 2, oldDisks: 2, witnesses: true},
		})
	}
	expectOfEach(t, "", cells)
}

// These are the limits of the fault model. A start that waits for every desk has neither.
func TestWhatNotesCanLose(t *testing.T) {
	expectOfEach(t, confirmedLost, map[string]notesRules{
		"two old disks":                     twoOld,
		"an old disk and old archive":       oldArchive,
		"a copy, a voucher and old archive": oldArchive.with(func(m *notesRules) { m.copiesShow = true }),
	})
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
		{"one complete desk will do", "", threeDesks},
		{"a majority of one will do", "", oneToTwo},
		{"a desk vouches before it has caught up", "", threeOfFive},
		{"two complete desks of five will do", "", threeOfFive},
		{"a start does not jump", "", threeDesks},
		{"a running desk answers without jumping", "", threeOfFive},
		{"two claims share a block", "", restarting},
		{"a start sets no bar", "", threeDesks},
		{"a copy counts as complete", "", twoCopies},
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
