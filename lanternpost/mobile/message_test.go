package mobile

import (
	"strings"
	"testing"
	"time"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/source/timeline"
)

func TestAPhoneSaysWhatHasBecomeOfAnEditorsFile(t *testing.T) {
	file := func(standing lanternpost.Standing, deleted bool) lanternpost.Entry {
		e := lanternpost.Entry{Kind: lanternpost.FromEditor, Standing: standing, Document: &lanternpost.Document{}}
		e.Document.Name = "form.bin"
		e.Document.Size = 99
		e.Document.Deleted = deleted
		return e
	}
	history := []lanternpost.Entry{file(lanternpost.Arrived, false), file(lanternpost.Forgotten, false), file(lanternpost.Failed, true)}
	shown, _ := draw(timeline.Facts{History: history, Status: lanternpost.Status{Withheld: true}, CannotFetch: cannotFetch})
	if shown[0].Detail != "" || shown[0].Notice != cannotFetch || !strings.Contains(shown[1].Detail, "no longer has") || !strings.Contains(shown[2].Detail, "No longer on") {
		t.Errorf("it shows %+v", shown)
	}
}

func TestADenialNamesTheDayOfARestore(t *testing.T) {
	unknown := &lanternpost.UnknownError{Restored: time.Date(2026, 3, 4, 0, 0, 0, 0, time.UTC)}
	if _, reason := stateOf(lanternpost.Status{Unknown: unknown}, false); !strings.Contains(reason, "lost on 4 Mar") {
		t.Errorf("it is told %q", reason)
	}
}
