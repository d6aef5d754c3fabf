// Package timeline judges what a source is told of a conversation: each entry's state, what is missing or replaced, which flaws
// are explained, and the notices. It has no clock, goroutine or I/O. The pages, the terminal and package mobile only draw its items.
package timeline

import (
	"slices"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/words"
)

// Facts are what a device knows at one instant.
type Facts struct {
	// History is in the order in which it is to be shown.
	History  []lanternpost.Entry
	Status   lanternpost.Status
	Masthead lanternpost.Masthead
	// Connected is since when the connection has been good. It is Now if that is not so.
	Now, Connected time.Time
	// CannotFetch is for a program that fetches no files. It takes the place of the caution that only this device can.
	CannotFetch string
}

// Items returns the entries that are to be shown, in order, and the notices among them.
func Items(l *words.Language, f Facts) []Item {
	f.History = slices.DeleteFunc(slices.Clone(f.History), Superseded)
	items := make([]Item, len(f.History))
	for i, e := range f.History {
		items[i] = Describe(l, e, f.Status)
	}
	explainQuotas(l, items, f.History, f.Connected, f.Now)
	return withNotices(l, f, items)
}

// Across returns the status that holds for a history which was read between two.
func Across(before, after lanternpost.Status) lanternpost.Status {
	after.CaughtUp = after.CaughtUp && before.CaughtUp
	after.Returning = after.Returning || before.Returning
	return after
}

// Superseded reports that a later sending stands for an entry which did not arrive, so that only that one is shown.
func Superseded(e lanternpost.Entry) bool {
	cancelled := e.Standing == lanternpost.Settled && e.Document.Verdict != lanternpost.Verified
	return e.Replaced && (e.Standing.Missing() || cancelled)
}

// UnderWay counts what the newsroom has yet to save.
func UnderWay(items []Item) (n int) {
	for _, item := range items {
		if item.Tone == Waiting && !item.Cancelled {
			n++
		}
	}
	return n
}

// Missing reports whether something of the source's has failed to arrive, and has not been sent again.
func Missing(items []Item) bool {
	for i, item := range items {
		failed := item.Mine && item.Tone == Bad && !item.Cancelled
		again := func(later Item) bool { return later.repeats(item) }
		if failed && !slices.ContainsFunc(items[i+1:], again) {
			return true
		}
	}
	return false
}

// Over reports whether nothing more will be sent in a session.
func Over(status wick.Status, err error) bool { return err != nil || status.State == wick.Ending }
