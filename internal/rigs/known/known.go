// Package known marks the tests of bugs that are still open. Such a test runs, and is expected to fail in one way.
//
//	func TestWhatShouldHold(t *testing.T) {
//		if known.Bug(t, "123", "the reply has not come") {
//			return
//		}
//		...
//
// The rest of the test runs in a process of its own. Every message that it prints must have those words, so it logs
// nothing else. Another failure, a panic, a data race or a timeout fails it. The names are those of docs/known-issues.md.
package known

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/apart"
)

// inside names the test for which this process was started.
const inside apart.Reason = "WICK_KNOWN_BUG"

// messageStart is what the testing package puts before each message, its own report of a data race included.
var messageStart = regexp.MustCompile(`(?m)^ +\S+\.go:\d+: `)

// Bug marks a test that shows its bug on every run, and fails it once it no longer does.
// It reports whether the test has been run and judged, and so should return.
func Bug(t *testing.T, bug, failure string) (judged bool) {
	t.Helper()
	if inside.Inside(t) {
		return false
	}
	if passes(t, bug, failure) {
		t.Errorf("known bug %s no longer shows: take the mark off, and the bug out of the known issues", bug)
	}
	return true
}

// Sometimes is Bug for a test that shows its bug only on some runs.
func Sometimes(t *testing.T, bug, failure string) (judged bool) {
	t.Helper()
	if inside.Inside(t) {
		return false
	}
	if passes(t, bug, failure) {
		t.Logf("known bug %s did not show in this run", bug)
	}
	return true
}

// passes runs the test in another process, and ends it if it fails in any way but the expected one.
func passes(t *testing.T, bug, failure string) bool {
	t.Helper()
	again := inside.Command(t)
	output, err := again.CombinedOutput()
	said := string(output)
	switch {
	case err == nil && apart.Verdict(t, said, "PASS"):
		return true
	case err == nil && apart.Verdict(t, said, "SKIP"):
		t.Skipf("the test of known bug %s cannot run here:\n%s", bug, said)
	case again.ProcessState.ExitCode() != 1 || !saysOnly(said, failure): // a panic or a timeout exits with 2
		t.Fatalf("the test of known bug %s should fail with %q alone, but: %v\n%s", bug, failure, err, said)
	}
	t.Logf("known bug %s shows, as expected:\n%s", bug, said)
	return false
}

// saysOnly reports whether a test's output has messages, and each has the words of the failure.
func saysOnly(output, failure string) bool {
	messages := messageStart.Split(output, -1)[1:]
	other := func(message string) bool { return !strings.Contains(message, failure) }
	return failure != "" && len(messages) > 0 && !slices.ContainsFunc(messages, other)
}
