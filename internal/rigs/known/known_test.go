package known

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// TestMarked does nothing, unless TestVerdicts has started it.
func TestMarked(t *testing.T) {
	mark, body, _ := strings.Cut(os.Getenv("WICK_KNOWN_CASE"), " ")
	if mark == "always" && Bug(t, 1) || mark == "sometimes" && Sometimes(t, 1) {
		return
	}
	switch body {
	case "fails":
		t.Error("as it should")
	case "panics":
		panic("as it should")
	}
}

func TestVerdicts(t *testing.T) {
	for _, c := range []struct {
		name, says string
		passes     bool
	}{
		{"always fails", "known bug 001 shows", true},
		{"always panics", "known bug 001 shows", true},
		{"always passes", "take the mark off", false},
		{"sometimes fails", "known bug 001 shows", true},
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
