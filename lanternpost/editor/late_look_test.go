package editor

import (
	"slices"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/desk/screens"
)

func TestALookThatARestrictionOvertakesNamesReadersThatThereWere(t *testing.T) {
	virtual.Test(t, testALookThatARestrictionOvertakesNamesReadersThatThereWere)
}

func testALookThatARestrictionOvertakesNamesReadersThatThereWere(t *testing.T) {
	w, mara := sealed(t)
	mara.hire("kim", true)
	mara.hire("lena", true)
	s := w.tip(0, "tip")
	mara.reads(s, "tip")
	mara.call(204, "PATCH", path(s), object{"editors": []string{"mara", "kim"}})
	earlier := must.Get(w.Rooms[0].Look(t.Context(), s.ID))(t).Summary
	mara.restrict(s, "mara", "lena")
	later := must.Get(w.Rooms[0].Look(t.Context(), s.ID))(t).Summary
	shown := screens.Conversation{}
	shown.Summary = earlier
	testnet.Eventually(t, "the program to have the later one", func() (has bool) {
		must.Succeed(t, mara.program.with(s.ID, func(c *conversation) error {
			has = !c.row.Changed.Before(later.Changed)
			if has {
				mara.program.reveal(mara.program.keyring.Load(), c, &shown)
			}
			return nil
		}))
		return has
	})
	if !slices.Equal(shown.Editors, earlier.Editors) && !slices.Equal(shown.Editors, later.Editors) {
		t.Error("it names", shown.Editors)
	}
}
