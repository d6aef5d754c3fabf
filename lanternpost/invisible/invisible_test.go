package invisible

import (
	"strings"
	"testing"
	"unicode/utf8"
)

var needed = map[string]string{
	"plain text":            "The recall\tis postponed.\r\n\f",
	"a Persian half-space":  "نمی\u200cخواهم کتاب\u200cها",
	"one after a vowel":     "خانهٔ\u200cما",
	"a Hindi half form":     "क्\u200dष",
	"a Malayalam ending":    "അവന്\u200d വന്നു",
	"Khmer words":           "ខ្ញុំ\u200bចង់",
	"a family":              "👨\u200d👩\u200d👧",
	"a skin tone":           "👩🏽\u200d💻",
	"a rainbow flag":        "🏳\ufe0f\u200d🌈 ❤\ufe0f\u200d🔥 🏃\u200d♀\ufe0f",
	"a keycap":              "1\ufe0f\u20e3",
	"Scotland's flag":       flags[1],
	"a mark of direction":   "شكرا PDF!\u200f",
	"an Arabic number sign": "\u0600١٢",
	"French":                "«\u00a0Pourquoi\u202f?\u00a0» 1\u202f200\u00a0€",
	"Japanese":              "葛\U000e0100城\u3000\u3000さん",
	"a byte-order mark":     "\ufeffHello",
}

func TestWhatWritingNeedsIsNoMark(t *testing.T) {
	for name, text := range needed {
		if n := Count(text); n != 0 || Remove(text) != text {
			t.Errorf("%s has %d marks", name, n)
		}
	}
}

func TestMarksAreFoundAndRemoved(t *testing.T) {
	for _, c := range []struct {
		text, clean string
		marks       int
	}{
		{"post\u200b\u200c\u200b\u200bponed", "postponed", 4},
		{"post\u200cponed post\u200dponed", "postponed postponed", 2},
		{"نمی\u200c\u200c\u200dخواهم", "نمیخواهم", 3},
		{"نمی\u200bخواهم", "نمیخواهم", 1},
		{"in\u2009May\u00a0or\u2800June\u2028or\u3000not", "in May or June\nor not", 5},
		{"soft\u00adly\u2060 a\ufeffb\u3164", "softly ab", 4},
		{"left\u200f to right\u200e", "left to right", 2},
		{"שלום \u202eabc", "שלום abc", 1},
		{"a\ufe0f 😀\ufe00\U000e0101", "a 😀", 3},
		{"❤\ufe0f\ufe0f\ufe0e", "❤\ufe0f", 2},
		{"😀\u200d\u200d😀", "😀😀", 2},
		{"\U0001f3f4\U000e0034\U000e0032\U000e007f", "\U0001f3f4", 3},
		{"a\x00b\x1b\xff", "ab\xff", 2},
	} {
		n := Count(c.text)
		clean := Remove(c.text)
		if n != c.marks || clean != c.clean {
			t.Errorf("%+q has %d marks, and is %+q without; want %d and %+q", c.text, n, clean, c.marks, c.clean)
		}
	}
}

func FuzzRemove(f *testing.F) {
	for _, text := range needed {
		f.Add(text)
		f.Add(text + "\u200b" + text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if !utf8.ValidString(text) {
			Count(text)
			return
		}
		for at, r := range Marks(text) {
			if !strings.HasPrefix(text[at:], string(r)) || !Is(r) {
				t.Fatalf("%+q has no mark %U at %d", text, r, at)
			}
		}
		clean := Remove(text)
		if n := Count(clean); n != 0 {
			t.Errorf("%+q still has %d marks, as %+q", text, n, clean)
		}
		seen := func(s string) string {
			return strings.Map(func(r rune) rune {
				if Is(r) || r == ' ' || r == '\n' {
					return -1
				}
				return r
			}, s)
		}
		if seen(clean) != seen(text) {
			t.Errorf("%+q reads differently as %+q", text, clean)
		}
	})
}
