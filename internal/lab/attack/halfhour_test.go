//go:build slowbugs

package attack

import (
	"path/filepath"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/child"
	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
)

// mountInFull first builds the desk, which the attack looks for beside this program.
func mountInFull(t *testing.T, name string) *Result {
	must.Succeed(t, child.Build("../../..", filepath.Dir(child.Self()), nil, "./cmd/lanternpost-desk"))
	attacks := must.Get(Select([]string{name}))(t)
	return must.Get(attacks[0].Mount(t.Context(), false, 1))(t)
}

// It takes a large machine for most of an hour. No shorter attack has left anything.
func TestThreeDesksOutlastAHalfHoursAttackAndOnePurgeClearsIt(t *testing.T) {
	if known.Sometimes(t, "465", "the line did not hold") {
		return
	}
	result := mountInFull(t, "half-hour")
	if !result.Held() {
		var table strings.Builder
		result.Print(&table)
		t.Error("the line did not hold:\n" + table.String())
	}
}

// 2 GiB is the bound of the check, and of the shorter attacks.
func TestASmallDeskKeepsWithinItsMemoryUnderAHalfHoursAttack(t *testing.T) {
	if known.Sometimes(t, "321", "the desk took") {
		return
	}
	for _, f := range mountInFull(t, "half-hour-small").Findings {
		if f.What == "one desk's memory" && f.Success > 2048 {
			t.Errorf("the desk took %.0f MiB", f.Success)
		}
	}
}
