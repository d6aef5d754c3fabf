package timeline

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
	since := now.Add(-time.Hour)
	told := func() (said [3]bool) {
		items := []Item{{Tone: Waiting}, {Tone: Waiting}, {Tone: Waiting}, {}}
		explainQuotas(words.English, items, history, since, now)
		for i := range said {
			said[i] = strings.Contains(items[i].State+items[i].Progress, "until an editor has answered")
		}
		return said
	}
	if got := told(); got != [3]bool{true, false, false} {
		t.Errorf("a stranger is told: %v", got)
	}
	since = now.Add(-time.Second)
	if got := told(); got != [3]bool{} {
		t.Errorf("just after an outage it is told: %v", got)
	}
	since = now.Add(-time.Hour)
	history[0], history[2] = history[2], history[0]
	if got := told(); got != [3]bool{} {
		t.Errorf("of a message behind its document it is told: %v", got)
	}
	history[0], history[2] = history[2], history[0]
	history = append(history, lanternpost.Entry{Kind: lanternpost.FromEditor})
	if got := told(); got != [3]bool{} {
		t.Errorf("one that has been answered is told: %v", got)
	}
}

func TestASourceIsToldWhyItsSeventeenthDocumentWaits(t *testing.T) {
	history := make([]lanternpost.Entry, 18)
	for i := range history {
		history[i] = lanternpost.Entry{Time: time.Now().Add(-time.Hour), Kind: lanternpost.Upload, Document: &lanternpost.Document{}}
	}
	told := func(firstWaiting int) bool {
		items := make([]Item, len(history))
		for i := range items {
			if i >= firstWaiting {
				items[i].Tone = Waiting
			} else {
				items[i].Tone = Good
			}
		}
		explainQuotas(words.English, items, history, time.Time{}, time.Now())
		return strings.Contains(items[17].State, "until an editor has answered")
	}
	if !told(16) || told(15) {
		t.Errorf("it is told so after 16 have arrived: %t, and after 15: %t", told(16), told(15))
	}
	history[16].Document.Saved = 1
	if told(16) {
		t.Error("it is told so while another is going")
	}
}
