package source

import (
	"slices"
	"time"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/words"
)

// heldAfter is many times what a message takes, so one that is still on its way is being held back.
const heldAfter = time.Minute

// explainQuotas says why items wait, if it may be for the quotas of a source that no editor has
// answered. items are those of history, in its order.
func explainQuotas(l *words.Language, items []Item, history []lanternpost.Entry, now time.Time) {
	if slices.ContainsFunc(history, func(e lanternpost.Entry) bool { return e.Kind == lanternpost.FromEditor }) {
		return
	}
	var documents int64
	for _, e := range history {
		if e.Document != nil {
			documents += max(e.Document.Saved, format.LeastDocument)
		}
	}
	for i, e := range history {
		switch item := &items[i]; {
		case item.Tone != Waiting:
		case e.Document != nil && documents > format.StrangerDocuments:
			item.Progress += " · " + l.Say("slowed until an editor has answered")
		case e.Document == nil && now.Sub(e.Time) > heldAfter:
			item.State = l.Say("Waiting: the newsroom takes only so much until an editor has answered. Stay connected or come back, and it will go by itself")
		}
	}
}
