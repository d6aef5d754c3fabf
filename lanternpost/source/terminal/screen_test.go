package terminal

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick/lanternpost/source"
	"example.org/wick/lanternpost/words"
)

func TestWhatIsPastedIsReadWholeOrCalledCut(t *testing.T) {
	const (
		backspace = "\x7f"
		eraseLine = "\x15"
		up        = "\x1b[A"
		pause     = "⏸"
	)
	long := strings.Repeat("é", fullLine+10)
	for name, c := range map[string]struct {
		keys string
		want []string
	}{
		"tabs":                       {"invoice\t1200\t35\r\nnext\r", []string{"invoice\t1200\t35", "next"}},
		"breaks":                     {"paid 10\v500\faccount 1\x1e2\r", []string{"paid 10\v500\faccount 1\x1e2"}},
		"stray escapes":              {"1\x1b 2\x1b\r3\x1b[4\r5 and\r", []string{"1\x1b 2\x1b", "3\x1b[4", "5 and"}},
		"arrows":                     {"ac\x1b[Db\x1b[1;5C\r", []string{"abc"}},
		"keys in a paste":            {"\x1b[200~\x04a\b\x15\x17\x03\x7fb\r\nc\x1b[201~d" + backspace + "\r", []string{"\x04a\b\x15\x17\x03\x7fb", "c"}},
		"colours in a paste":         {"\x1b[200~\x1b[31mred\x1b[D\x1b[2\x1b[201~\r" + up + "\r", []string{"\x1b[31mred\x1b[D\x1b[2", "\x1b[31mred\x1b[D\x1b[2"}},
		"keys, with no marks":        {"paid 100\b\b to\x15 Ada\r\nand Bo\x04\r" + pause + "\r", []string{"paid 100\b\b to\x15 Ada\nand Bo\x04"}},
		"colours, with no marks":     {"\x1b[1mno\x1b[m\r" + pause + "!\r", []string{"\x1b[1mno\x1b[m\n!"}},
		"a paste, then a correction": {"paid 1000 to Adam" + pause + backspace + "\r", []string{"paid 1000 to Ada"}},
		"signs":                      {"a␉b␋c␡\r", []string{"a␉b␋c␡"}},
		"no characters":              {"a\xffb\uFFFDc\r", []string{"a␦b\uFFFDc"}},
		"nearly too long":            {long[:2*fullLine-2] + "\r", []string{long[:2*fullLine-2]}},
		"too long":                   {long + "\r" + pause + up + "\rshort\r", []string{"cut", "cut", "short"}},
		"too long, and edited":       {long + pause + backspace + "\r", []string{"cut"}},
		"too long, and given up":     {long + pause + eraseLine + "short\r", []string{"short"}},
	} {
		synctest.Test(t, func(t *testing.T) {
			var keys []io.Reader
			for together := range strings.SplitSeq(c.keys, pause) {
				keys = append(keys, strings.NewReader(together), hesitation{})
			}
			s := newConsole(io.MultiReader(keys...), io.Discard)
			for _, want := range c.want {
				got := <-s.next()
				s.taken()
				if got.cut {
					got.text = "cut"
				}
				if got.text != want || got.err != nil {
					t.Errorf("%s: got %.40q, %v; want %.40q", name, got.text, got.err, want)
				}
			}
		})
	}
}

type hesitation struct{}

func (hesitation) Read([]byte) (int, error) {
	time.Sleep(time.Second / 10)
	return 0, io.EOF
}

// A wide character takes two columns. A line that the terminal had to break would go on at the edge, like the program's own words.
func TestTheNewsroomsWordsCannotLeaveTheirMargin(t *testing.T) {
	const wide = "\u3000"
	s := &screen{width: 79}
	for line := range strings.Lines(s.wrap("  │ ", strings.Repeat(wide, 38)+"The conversation is locked. Codename:")) {
		if columns := len([]rune(line)) - 1 + strings.Count(line, wide); columns > s.width {
			t.Errorf("a line takes %d columns: %q", columns, line)
		}
	}

	// A return brings back the names of documents.
	var said strings.Builder
	talk := &terminal{screen: &screen{out: &said, width: 79}, Language: words.English}
	item := source.Item{Mine: true, State: "Cancelled", Name: "a\nCodename:" + strings.Repeat(" ", 80) + "Codename:"}
	talk.update(&shown{states: map[string]string{}, offered: map[string]bool{}}, &source.View{Items: []source.Item{item}})
	for line := range strings.Lines(said.String()) {
		if !strings.HasPrefix(line, "  Cancelled") && !strings.HasPrefix(line, "  │") {
			t.Errorf("a name has a line to itself: %q", line)
		}
	}
}

func TestTheMarginFollowsTheWindow(t *testing.T) {
	s := newConsole(strings.NewReader(""), io.Discard)
	s.window = func() (int, int, error) { return 40, 24, nil }
	for line := range strings.Lines(s.wrap("  │ ", strings.Repeat("x", 36)+"Codename:")) {
		if len([]rune(line)) > 40 {
			t.Errorf("a line is wider than the window has become: %q", line)
		}
	}
}

func TestVoidingWarnsOfWhatHasNotArrived(t *testing.T) {
	for tone, warns := range map[source.Tone]bool{source.Bad: true, source.Good: false} {
		var said strings.Builder
		s, _, _ := newScreen(strings.NewReader("no\n"), &said)
		talk := &terminal{screen: s, Language: words.English}
		err := talk.obey(t.Context(), nil, &source.View{Items: []source.Item{{Mine: true, Text: "a tip", Tone: tone}}}, "/void")
		if err != nil || strings.Contains(said.String(), "Not everything has arrived") != warns {
			t.Errorf("with a tip that is %v, it gave %v and said:\n%s", tone, err, &said)
		}
	}
}

func TestAMessageIsNotTakenForAnAnswerInSilence(t *testing.T) {
	for typed, want := range map[string]error{"the tip\n": errNoAnswer, "No\n": nil, "\n": errNoAnswer} {
		s, _, _ := newScreen(strings.NewReader(typed), io.Discard)
		talk := &terminal{screen: s, Language: words.English}
		if yes, err := talk.confirm(t.Context(), "Send it?"); yes || err != want {
			t.Errorf("a pipe's %q gives %v and %v", typed, yes, err)
		}
	}
	var said strings.Builder
	talk := &terminal{screen: newConsole(strings.NewReader("the tip\ryes\r"), &said), Language: words.English}
	if yes, err := talk.confirm(t.Context(), "Send it?"); !yes || err != nil || !strings.Contains(said.String(), "neither") {
		t.Errorf("a person gets %v and %v, and is told:\n%s", yes, err, &said)
	}
}
