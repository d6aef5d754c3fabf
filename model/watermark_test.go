package model

import (
	"regexp"
	"strings"
	"testing"
)

func TestWatermarksLetNoBlockBeSpentTwice(t *testing.T) {
	t.Parallel()
	checkWhole(t, "watermark.pml")
}

func TestEachRuleOfTheWatermarksIsNeeded(t *testing.T) {
	t.Parallel()
	seen := map[string]bool{}
	for _, bug := range regexp.MustCompile(`BUG_\w+`).FindAllString(string(source(t, "watermark.pml")), -1) {
		if seen[bug] {
			continue
		}
		seen[bug] = true
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			out := check(t, "watermark.pml", "-O0", "-D"+bug)
			if !strings.Contains(regexp.MustCompile(`assertion violated .*`).FindString(out), "had&") {
				t.Fatalf("want a block that is spent twice:\n%s", out)
			}
		})
	}
}
