package source

import (
	"strings"
	"testing"
	"time"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/words"
)

func TestASourceIsToldOfItsQuotasUntilItIsAnswered(t *testing.T) {
	now := time.Now()
	history := []lanternpost.Entry{
		{Time: now.Add(-time.Hour)},
		{Time: now},
		{Time: now.Add(-time.Hour), Kind: lanternpost.Upload, Document: &lanternpost.Document{}},
	}
	told := func() (said [3]bool) {
		items := []Item{{Tone: Waiting}, {Tone: Waiting}, {Tone: Waiting}, {}}
		explainQuotas(words.English, items, history, now)
		for i := range said {
			said[i] = strings.Contains(items[i].State+items[i].Progress, "until an editor has answered")
		}
		return said
	}
	if got := told(); got != [3]bool{true, false, false} {
		t.Errorf("a stranger is told: %v", got)
	}
	history = append(history, lanternpost.Entry{Kind: lanternpost.FromEditor})
	if got := told(); got != [3]bool{} {
		t.Errorf("one that has been answered is told: %v", got)
	}
}
