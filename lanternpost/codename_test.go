package lanternpost

import (
	"math"
	"strings"
	"testing"
)

func TestCodenameHoldsNinetyBits(t *testing.T) {
	// The words are drawn without repeats.
	var bits float64
	for i := range CodenameWords {
		bits += math.Log2(float64(len(wordList()) - i))
	}
	if bits < 90 {
		t.Errorf("%.1f bits", bits)
	}
}

func TestParseCodename(t *testing.T) {
	c := NewCodename()
	if got, err := ParseCodename(" " + strings.ToUpper(strings.ReplaceAll(string(c), " ", ",\n ")) + "\n"); got != c || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
	for word := range wordList() {
		want := Codename(strings.TrimSpace(strings.Repeat(word+" ", CodenameWords)))
		if got, err := ParseCodename(strings.Repeat(word+"-", CodenameWords)); got != want {
			t.Errorf("with hyphens, %q gave %q, %v", word, got, err)
		}
		if half, _, joined := strings.Cut(word, "-"); joined && wordList()[half] {
			t.Errorf("%q could be read as two words", word)
		}
	}
	for typed, want := range map[string]string{
		"abacus abdomen": "this has 2",
		"abacus abdomen abiding abilitty ablaze able abnormal": "word 4",
	} {
		if _, err := ParseCodename(typed); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "abil") {
			t.Errorf("%q: %v", typed, err)
		}
	}
}

// If this changes, no codename that a source has written down works any more.
func TestCodenameVector(t *testing.T) {
	const c = Codename("abacus abdomen abiding ability ablaze able abnormal")
	if got := c.Secret("wick1one").ID().String(); got != "068c6972d9de6ce709132bfdc3914faf" {
		t.Errorf("got %s", got)
	}
	if c.Secret("wick1two").ID().String() == "068c6972d9de6ce709132bfdc3914faf" {
		t.Error("two newsrooms can link one codename")
	}
}

func FuzzParseCodename(f *testing.F) {
	f.Add(string(NewCodename()))
	f.Fuzz(func(t *testing.T, typed string) {
		if c, err := ParseCodename(typed); err == nil {
			if again, err := ParseCodename(string(c)); again != c || err != nil {
				t.Errorf("%q is not canonical", c)
			}
		}
	})
}

func TestACodenamesHyphensDoNotCount(t *testing.T) {
	t.Parallel()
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
