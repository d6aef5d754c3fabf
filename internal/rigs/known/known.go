// Package known marks the tests of bugs that are still open. Such a test runs, and is expected to fail.
//
//	func TestWhatShouldHold(t *testing.T) {
//		if known.Bug(t, 123) {
//			return
//		}
//		...
//
// The rest of the test runs in a process of its own, so it may also panic. The numbers are those of docs/known-issues.md.
package known

import (
	"bytes"
	"flag"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// inside names the test for which this process was started.
const inside = "WICK_KNOWN_BUG"

// Bug marks a test that shows its bug on every run, and fails it once it no longer does.
// It reports whether the test has been run and judged, and so should return.
func Bug(t *testing.T, number int) (judged bool) {
	t.Helper()
	if os.Getenv(inside) == t.Name() {
		return false
	}
	if passes(t, number) {
		t.Errorf("known bug %03d no longer shows: take the mark off, and the bug out of docs/known-issues.md", number)
	}
	return true
}

// Sometimes is Bug for a test that shows its bug only on some runs.
func Sometimes(t *testing.T, number int) (judged bool) {
	t.Helper()
	if os.Getenv(inside) == t.Name() {
		return false
	}
	if passes(t, number) {
		t.Logf("known bug %03d did not show in this run", number)
	}
	return true
}

// passes runs the test in another process.
func passes(t *testing.T, number int) bool {
	t.Helper()
	var levels []string
	for level := range strings.SplitSeq(t.Name(), "/") {
		levels = append(levels, "^"+regexp.QuoteMeta(level)+"$")
	}
	limit := flag.Lookup("test.timeout").Value.String()
	again := exec.Command(os.Args[0], "-test.v", "-test.timeout", limit, "-test.run", strings.Join(levels, "/"))
	again.Env = append(os.Environ(), inside+"="+t.Name())
	said, err := again.CombinedOutput()
	switch {
	case !bytes.Contains(said, []byte("=== RUN   "+t.Name()+"\n")):
		t.Fatalf("the test of known bug %03d did not start: %v\n%s", number, err, said)
	case bytes.Contains(said, []byte("--- SKIP: "+t.Name()+" ")):
		t.Skipf("the test of known bug %03d cannot run here:\n%s", number, said)
	case err != nil:
		t.Logf("known bug %03d shows, as expected:\n%s", number, said)
	}
	return err == nil
}
