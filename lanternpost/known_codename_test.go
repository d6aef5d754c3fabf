package lanternpost

import (
	"strings"
	"testing"

	"example.org/wick/internal/rigs/known"
)

func TestACodenamesHyphensDoNotCount(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1048", "without its hyphen gives") {
		return
	}
	for _, word := range []string{"drop-down", "felt-tip", "t-shirt"} {
		want := "abacus abdomen abide ability ablaze able " + word
		if _, err := ParseCodename(want); err != nil {
			t.Fatal(err)
		}
		if got, err := ParseCodename(strings.ReplaceAll(want, "-", "")); string(got) != want {
			t.Errorf("%s without its hyphen gives %q, %v", word, got, err)
		}
	}
}
