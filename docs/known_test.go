package docs

import (
	"regexp"
	"slices"
	"testing"
)

var (
	mark     = regexp.MustCompile(`(?m)^\s*if known\.(?:Bug|Sometimes)\(t, "(\w+)"`)
	issueRow = regexp.MustCompile(`(?m)^\| (K?\d+) \|`)
)

func TestEveryMarkedBugIsAKnownIssue(t *testing.T) {
	issues := current(t)["docs/known-issues.md"]
	var listed []string
	for _, row := range issueRow.FindAllStringSubmatch(issues, -1) {
		listed = append(listed, row[1])
	}
	for name, text := range files(t, "_test.go") {
		for _, m := range mark.FindAllStringSubmatch(text, -1) {
			if !slices.Contains(listed, m[1]) {
				t.Errorf("%s marks bug %s, which known-issues.md lacks", name, m[1])
			}
		}
	}
}
