package timeline

import (
	"slices"
	"time"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/words"
)

// heldAfter is many times what a message takes, so one that is still on its way is being held back.
const heldAfter = time.Minute

// explainQuotas says why messages and documents wait, if it may be because the newsroom is rationing the sources that no
// editor has answered. items are those of history, in its order. The connection has been good since a time.
func explainQuotas(l *words.Language, items []Item, history []lanternpost.Entry, since, now time.Time) {
	if now.Sub(since) <= heldAfter || slices.ContainsFunc(history, func(e lanternpost.Entry) bool { return e.Kind == lanternpost.FromEditor }) {
		return
	}
	documents := 0
	going := false // some document is, and the rest may only be waiting their turn
	for i, e := range history {
		if e.Kind == lanternpost.Upload {
			documents++
			going = going || items[i].Tone == Waiting && (documents <= format.FewDocuments || e.Document.Saved > 0)
		}
	}
	behind := false // a document that is going, for which a message may be waiting
	for i, e := range history {
		behind = behind || going && e.Document != nil && items[i].Tone == Waiting
		unexplained := e.Document == nil && !behind || e.Document != nil && !going && !e.Document.Cancelled
		if items[i].Tone == Waiting && unexplained && now.Sub(e.Time) > heldAfter {
			items[i].State = l.Say("Waiting: the newsroom takes only so much until an editor has answered. Stay connected or come back, and it will go by itself")
		}
	}
}
