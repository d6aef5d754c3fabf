//go:build slowbugs

package attack

import (
	"slices"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
)

// It takes a large machine for most of an hour. No shorter attack has left anything.
func TestThreeDesksOutlastAHalfHoursAttackAndOnePurgeClearsIt(t *testing.T) {
	if known.Sometimes(t, 465) {
		return
	}
	attacks := All()
	halfHour := attacks[slices.IndexFunc(attacks, func(a Attack) bool { return a.Name == "half-hour" })]
	result := must.Get(halfHour.Mount(t.Context(), false, 1))(t)
	if !result.Held() {
		var table strings.Builder
		result.Print(&table)
		t.Error("\n" + table.String())
	}
}

// 2 GiB is the bound of the check, and of the shorter attacks.
func TestASmallDeskKeepsWithinItsMemoryUnderAHalfHoursAttack(t *testing.T) {
	if known.Sometimes(t, 321) {
		return
	}
	attacks := All()
	halfHour := attacks[slices.IndexFunc(attacks, func(a Attack) bool { return a.Name == "half-hour-small" })]
	for _, f := range must.Get(halfHour.Mount(t.Context(), false, 1))(t).Findings {
		if f.What == "one desk's memory" && f.Success > 2048 {
			t.Errorf("the desk took %.0f MiB", f.Success)
		}
	}
}
