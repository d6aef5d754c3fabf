package model

import (
	"regexp"
	"strings"
	"testing"
)

// A part of each assertion, as spin prints it.
const (
	cellStopped = "serving!=0"
	nodeKeptOut = "keptOut==0"
)

// A search has the names that waits.pml is given, and the assertion that must then fail, if any.
// These take seconds. journal/cell-waits.md has the longer ones.
type search struct{ name, defines, violation string }

func checkWaits(t *testing.T, searches []search) {
	t.Parallel()
	for _, s := range searches {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			var defines []string
			for name := range strings.FieldsSeq(s.defines) {
				defines = append(defines, "-D"+name)
			}
			out := check(t, "waits.pml", "-O0", defines...)
			if !strings.Contains(regexp.MustCompile(`assertion violated .*`).FindString(out), s.violation) {
				t.Fatalf("want a violation with %q:\n%s", s.violation, out)
			}
			whole := strings.Contains(out, "errors: 0") && !regexp.MustCompile(`too small|not completed|MEMLIM`).MatchString(out)
			if s.violation == "" && !whole {
				t.Fatal(out)
			}
		})
	}
}

func TestEachRuleForWaitsIsNeeded(t *testing.T) {
	checkWaits(t, []search{
		{"a broken link", "RULES=CODE-NO_WAIT_FOR_ELECTION EVENTS=2 KINDS=RESTART+LINK", cellStopped},
		{"a hung disk", "RULES=CODE-SICK_IS_ABSENT EVENTS=2 KINDS=RESTART+HANG", cellStopped},
		{"a removed witness", "RULES=CODE-REMOVAL_RELEASES EVENTS=3 KINDS=DIE+CHANGE+REPAIR N=4 SHRINK", nodeKeptOut},
		{"two restarts in a minute", "RULES=CODE-ONE_MINUTE EVENTS=3 KINDS=RESTART+DIE", cellStopped},
		{"a dead learner", "RULES=CODE-NONE_NEED_BE_ABSENT EVENTS=2 KINDS=RESTART+DIE JOIN", cellStopped},
		{"a firewall", "RULES=0 EVENTS=2 KINDS=RESTART+DEAF", cellStopped},
		{"but none for a death and one restart", "RULES=0 EVENTS=2 KINDS=RESTART+DIE", ""},
	})
}

func TestTheCellsWaitsEnd(t *testing.T) {
	checkWaits(t, []search{
		{"any two events", "EVENTS=2", ""},
		{"any three events", "EVENTS=3 ONLY_THE_CELL", ""},
		{"a learner", "EVENTS=2 JOIN", ""},
		{"a replacement", "EVENTS=4 KINDS=DIE+CHANGE+REPAIR N=4 REPLACE", ""},
	})
}

func TestTheRulesForWaitsLoseNoWriteOnThreeNodes(t *testing.T) {
	checkWaits(t, []search{
		{"the code's", "JOIN", ""},
		{"beside an earlier release", "JOIN EARLIER=1", ""},
		{"unless silence ends a pledge", "TRY_SILENCE_RELEASES", writeLost},
		{"unless learners are not awaited", "JOIN FAULTS=2 TRY_LEARNERS_NOT_AWAITED", writeLost},
	})
}
