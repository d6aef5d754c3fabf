// Package apart runs a test again in a process of its own, for a test that changes something of the whole process.
package apart

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// A Reason is why a test runs apart. It is the variable of the environment that names the test to the new process.
type Reason string

// Inside reports whether this process was started for t.
func (r Reason) Inside(t *testing.T) bool { return os.Getenv(string(r)) == t.Name() }

// ownFiles matches the flags that name files which only the first process may write.
var ownFiles = regexp.MustCompile(`^-test\.(testlogfile|\w+profile|trace)=`)

// Command returns a command that runs t alone, once, with this process's flags.
func (r Reason) Command(t *testing.T) *exec.Cmd {
	var levels []string
	for level := range strings.SplitSeq(t.Name(), "/") {
		levels = append(levels, "^"+regexp.QuoteMeta(level)+"$")
	}
	flags := slices.DeleteFunc(slices.Clone(os.Args[1:]), ownFiles.MatchString)
	flags = append(flags, "-test.v=true", "-test.count=1", "-test.run="+strings.Join(levels, "/"))
	again := exec.Command(os.Args[0], flags...)
	again.Env = append(os.Environ(), string(r)+"="+t.Name())
	return again
}

// Verdict reports whether the output of a Command gives t that verdict: PASS, FAIL or SKIP.
func Verdict(t *testing.T, output, verdict string) bool {
	return strings.Contains(output, "--- "+verdict+": "+t.Name()+" ")
}

// Run runs a Command, and has t end as it did there.
func Run(t *testing.T, again *exec.Cmd) {
	t.Helper()
	output, err := again.CombinedOutput()
	said := string(output)
	switch {
	case err == nil && Verdict(t, said, "PASS"):
		t.Log(indented(said))
	case err == nil && Verdict(t, said, "SKIP"):
		t.Skip(indented(said))
	default:
		t.Errorf("in its own process (%v):%s", err, indented(said))
	}
}

// indented keeps the other process's verdicts from being read as this one's.
func indented(output string) string {
	return strings.ReplaceAll("\n"+strings.TrimSpace(output), "\n", "\n| ")
}
