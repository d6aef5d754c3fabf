package model

import (
	"regexp"
	"strings"
	"testing"
)

// These keep the search to seconds. journal/pledges.md has the longer ones.
var pledgeBounds = []string{"-DEND=3", "-DFAULTS=1"}

func TestPledgesLoseNoWrite(t *testing.T) {
	t.Parallel()
	out := check(t, "pledge.pml", "-O1", pledgeBounds...)
	if !strings.Contains(out, "errors: 0") || regexp.MustCompile(`too small|not completed|MEMLIM`).MatchString(out) {
		t.Fatal(out)
	}
	t.Log(regexp.MustCompile(`\d+ states, stored`).FindString(out))
}

func TestPledgesAreUsedAndTheirPlantedBugsAreCaught(t *testing.T) {
	t.Parallel()
	wanted := map[string]string{"REACH": "startedOnAWord"}
	for _, bug := range regexp.MustCompile(`BUG_\w+`).FindAllString(string(source(t, "pledge.pml")), -1) {
		wanted[bug] = writeLost
	}
	for name, want := range wanted {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			out := check(t, "pledge.pml", "-O0", append([]string{"-D" + name}, pledgeBounds...)...)
			if !strings.Contains(regexp.MustCompile(`assertion violated .*`).FindString(out), want) {
				t.Fatalf("want a violation with %q:\n%s", want, out)
			}
		})
	}
}
