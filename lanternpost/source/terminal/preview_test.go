package terminal

import (
	"strings"
	"testing"

	"example.org/wick/lanternpost/source"
	"example.org/wick/lanternpost/words"
)

func TestAPreviewIsForPeopleAndIsWipedBeforeTheHistory(t *testing.T) {
	coming := &source.View{Coming: true, Items: []source.Item{{Key: "newest-1", Previewed: true, Text: "the newest"}}}
	whole := &source.View{Items: []source.Item{{Key: "entry-0", Text: "the oldest"}, {Key: "entry-1", Text: "the newest"}}}
	for _, person := range []bool{true, false} {
		var said strings.Builder
		display := &screen{out: &said, width: 79}
		if person {
			display = newConsole(strings.NewReader(""), &said)
		}
		talk := &terminal{screen: display, Language: words.English, client: source.New(t.TempDir(), nil)}
		s := &shown{states: map[string]string{}, offered: map[string]bool{}}
		talk.update(s, coming)
		if strings.Contains(said.String(), "the newest") != person {
			t.Errorf("to a person %v, a preview is %q", person, said.String())
		}
		talk.update(s, whole)
		talk.update(s, whole)
		screens := strings.Split(said.String(), "\x1b[3J")
		_, after, _ := strings.Cut(screens[len(screens)-1], "the oldest")
		if strings.Count(screens[len(screens)-1], "the newest") != 1 || !strings.Contains(after, "the newest") {
			t.Errorf("to a person %v, the screen ends as %q", person, screens[len(screens)-1])
		}
	}
}
