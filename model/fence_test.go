package model

import (
	"regexp"
	"strings"
	"testing"
)

func TestGroupsInFlightAreSavedOnceAndInOrder(t *testing.T) {
	t.Parallel()
	checkWhole(t, "fence.pml")
}

func TestEachRuleOfTheFenceIsNeeded(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]string{
		"BUG_ANY_LATER_GROUP_PASSES":      "applied+1",
		"BUG_AN_OLD_COPY_PASSES":          "applied+1",
		"BUG_A_FALLEN_FENCE_PASSES":       "heirWrote",
		"BUG_A_REFUSAL_COUNTS_AS_SAVED":   "applied>=g",
		"BUG_A_GROUP_FOLLOWS_A_HAND_OVER": "late[g]",
		"REACH":                           "reported<", // so every group can be saved
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			out := check(t, "fence.pml", "-O0", "-D"+name)
			if !strings.Contains(regexp.MustCompile(`assertion violated .*`).FindString(out), want) {
				t.Fatalf("want a violation with %q:\n%s", want, out)
			}
		})
	}
}
