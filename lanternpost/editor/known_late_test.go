package editor

import (
	"testing"

	"example.org/wick/internal/rigs/known"
)

// To the program, a request that was held up is one that was written earlier, and comes last.
func TestALateOpeningWithNoVersionLiftsNoRestriction(t *testing.T) {
	if known.Bug(t, "1327", "has lifted the restriction") {
		return
	}
	w, mara := sealed(t)
	s := w.tip(0, "the ledger")
	mara.restrict(s, "mara")
	if status, _, _ := mara.try("PATCH", path(s), object{"editors": []string{}}); status < 400 {
		t.Error("the late request has lifted the restriction")
	}
}
