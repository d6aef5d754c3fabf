package known

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// TestMarked does nothing, unless TestVerdicts has started it.
func TestMarked(t *testing.T) {
	const failure = "as it should"
	mark, steps, _ := strings.Cut(os.Getenv("WICK_KNOWN_CASE"), " ")
	if mark == "always" && Bug(t, "001", failure) || mark == "sometimes" && Sometimes(t, "001", failure) {
		return
	}
	for step := range strings.FieldsSeq(steps) {
		switch step {
		case "fails":
			t.Error(failure)
		case "strays":
			t.Error("the port is taken")
		case "mutely":
			t.Fail()
		case "panics":
			panic(failure)
		}
	}
}

func TestVerdicts(t *testing.T) {
	for _, c := range []struct {
		name, says string
		passes     bool
	}{
		{"always fails", "known bug 001 shows", true},
		{"always fails fails", "known bug 001 shows", true},
		{"always panics", "should fail with", false},
		{"always fails panics", "should fail with", false},
		{"always strays", "should fail with", false},
		{"always fails strays", "should fail with", false},
		{"always mutely", "should fail with", false},
		{"always passes", "take the mark off", false},
		{"sometimes fails", "known bug 001 shows", true},
		{"sometimes strays", "should fail with", false},
		{"sometimes passes", "did not show", true},
	} {
		run := exec.Command(os.Args[0], "-test.v", "-test.run", "^TestMarked$")
		run.Env = append(os.Environ(), "WICK_KNOWN_CASE="+c.name)
		said, err := run.CombinedOutput()
		if (err == nil) != c.passes || !strings.Contains(string(said), c.says) {
			t.Errorf("%s: %v\n%s", c.name, err, said)
		}
	}
}
