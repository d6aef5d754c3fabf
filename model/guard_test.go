package model

import (
	"regexp"
	"strings"
	"testing"
)

// A part of each assertion, as spin prints it.
const (
	writeLost      = "last[i]<=last[n]"
	operatorNeeded = "needsOperator"
)

// guardBugs are the faults that the model can plant, and what each must break.
var guardBugs = map[string]string{
	"BUG_ONLY_VOTERS_AWAITED":     writeLost,
	"BUG_INVITED_NOT_AWAITED":     writeLost,
	"BUG_PEERS_IGNORED":           writeLost,
	"BUG_CALLERS_IGNORED":         writeLost,
	"BUG_ONLY_MEMBERS_LOGS_COUNT": writeLost,
	"BUG_RUNNING_LOGS_UNSEEN":     writeLost,
	"BUG_NO_BAR":                  writeLost,
	"BUG_NO_FLOOR":                writeLost,
	"BUG_A_LEARNER_WINS_A_TIE":    operatorNeeded,
}

// The scripts of four and five nodes take minutes with more faults: see journal/changing-members.md.
func TestGuardLosesNoWrite(t *testing.T) {
	t.Parallel()
	for script, faults := range map[string]string{"GROW": "3", "SHRINK": "3", "REJOIN": "3", "REPLACE": "1"} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			out := check(t, "guard.pml", "-O1", "-D"+script, "-DFAULTS="+faults)
			if !strings.Contains(out, "errors: 0") || regexp.MustCompile(`too small|not completed|MEMLIM`).MatchString(out) {
				t.Fatal(out)
			}
			t.Log(regexp.MustCompile(`\d+ states, stored`).FindString(out))
		})
	}
}

func TestGuardsPlantedBugsAreCaught(t *testing.T) {
	t.Parallel()
	for _, bug := range regexp.MustCompile(`BUG_\w+`).FindAllString(string(source(t, "guard.pml")), -1) {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			out := check(t, "guard.pml", "-O0", "-DGROW", "-D"+bug)
			violated := regexp.MustCompile(`assertion violated .*`).FindString(out)
			if guardBugs[bug] == "" || !strings.Contains(violated, guardBugs[bug]) {
				t.Fatalf("want a violation with %q:\n%s", guardBugs[bug], out)
			}
		})
	}
}
