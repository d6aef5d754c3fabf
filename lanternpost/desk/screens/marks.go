package screens

// Invisible marks in a text can name the source who passed it on, and an editor who quotes the text would publish
// them. So whatever is for people to read has a label in the place of each run of marks, and not the marks themselves.

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"example.org/wick/lanternpost/invisible"
)

// A stretch is some text that can be seen, and the number of marks that follow it.
type stretch struct {
	Text  string
	Marks int
}

// Label stands for the marks.
func (s stretch) Label() string { return Count(s.Marks, "invisible mark") }

// stretches cuts a clean text at its marks. A mark that takes room leaves an ordinary space.
func stretches(text string) []stretch {
	var all []stretch
	from := 0
	for at, r := range invisible.Marks(text) {
		if at > from || len(all) == 0 {
			all = append(all, stretch{Text: text[from:at]})
		}
		last := &all[len(all)-1]
		last.Marks++
		if unicode.Is(unicode.Z, r) && !strings.HasSuffix(last.Text, " ") {
			last.Text += " "
		}
		from = at + utf8.RuneLen(r)
	}
	return append(all, stretch{Text: text[from:]})
}

// labelMarks returns a clean text with its labels in brackets.
func labelMarks(text string) string {
	var labelled strings.Builder
	for _, s := range stretches(text) {
		labelled.WriteString(s.Text)
		if s.Marks > 0 {
			labelled.WriteString("[" + s.Label() + "]")
		}
	}
	return labelled.String()
}

// A markedText is a message as a page shows it.
type markedText struct {
	Stretches []stretch
	Marks     int
}

// maxLabelled bounds the labels in one message, each of which is many times the size of its mark.
const maxLabelled = 50

func marked(message []byte) markedText {
	all := stretches(clean(string(message)))
	var t markedText
	var rest strings.Builder
	for i, s := range all {
		t.Marks += s.Marks
		if i >= maxLabelled {
			rest.WriteString(s.Text)
		}
	}
	t.Stretches = append(all[:min(len(all), maxLabelled)], stretch{Text: rest.String()})
	return t
}
