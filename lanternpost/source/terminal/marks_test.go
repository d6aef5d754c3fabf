package terminal

import (
	"io"
	"strings"
	"testing"

	"example.org/wick/lanternpost/words"
)

func TestAPersonChoosesWhatBecomesOfInvisibleMarks(t *testing.T) {
	for typed, want := range map[string]Marks{
		"yes\r":                    RemoveMarks,
		"no\ryes\r":                KeepMarks,
		"no\rno\r":                 "",
		"\r\r":                     "",
		"the next line\r\u200fy\r": RemoveMarks,
		"no\r":                     "", // and then the input ends
	} {
		person := &terminal{screen: newConsole(strings.NewReader(typed), io.Discard), Language: words.English}
		if got, err := person.askAboutMarks(t.Context(), "post\u200bponed"); got != want {
			t.Errorf("%+q gave %q, %v", typed, got, err)
		}
	}
}

func TestATypedLineThatIsNotUTF8IsKnownForThat(t *testing.T) {
	for typed, want := range map[string]bool{"Se\xf1or Pe\xf1a\r": true, "Señor Peña\r": false} {
		if l := <-newConsole(strings.NewReader(typed), io.Discard).next(); l.garbled != want {
			t.Errorf("%+q gave %+v", typed, l)
		}
	}
}
