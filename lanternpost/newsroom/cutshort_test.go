package newsroom_test

import (
	"slices"
	"testing"

	"example.org/wick/internal/rigs/virtual"
)

func TestRestoresThatWereCutShortAreStaleOnlyIfOneOfThemWas(t *testing.T) {
	virtual.Test(t, testRestoresThatWereCutShortAreStaleOnlyIfOneOfThemWas)
}

func testRestoresThatWereCutShortAreStaleOnlyIfOneOfThemWas(t *testing.T) {
	r, _ := startLogged(t, 1)
	for _, stale := range [][]bool{{false}, {true}, {false, false}, {true, false}, {false, true}, {false}} {
		if err := r.Rooms[0].Archived(t.Context()); err != nil {
			t.Fatal(err)
		}
		for _, one := range stale {
			r.RecoverHalfway(0, one)
		}
		r.Recover(0)
		room := r.Rooms[0]
		if suspends := room.Suspended().Equal(room.Restored()); suspends != slices.Contains(stale, true) {
			t.Errorf("after restores that were cut short, and stale as in %v, a whole one suspends the accounts: %t", stale, suspends)
		}
	}
}
