package timeline

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/bundle"
	"example.org/wick/lanternpost/entry"
	"example.org/wick/lanternpost/sealing"
	"example.org/wick/lanternpost/words"
)

// gapItem is the newsroom's word that it has left some of the history out.
func gapItem(l *words.Language, status lanternpost.Status, now time.Time) Item {
	item := Item{Key: "gap", Position: -1, Notice: true, Time: Today(now), DayOnly: true}
	item.Text = l.Say("The newsroom cannot reach some earlier messages just now. You can still write, and get replies. To see them, reconnect later.")
	if status.Stored && !status.Unavailable {
		item.Text = l.Say("The newsroom has locked away what was written before it began to seal messages. The editors still have that, but your codename no longer brings it back.")
	}
	if status.Lost {
		item.Text = l.Say("Some earlier messages are missing, because the newsroom's copy of them was damaged.")
	}
	return item
}

// restoreItem is the newsroom's word that it was restored, from a backup or its log. No device can list all that this has cost.
func restoreItem(l *words.Language, status lanternpost.Status) Item {
	text := l.Say("The newsroom was restored on {day}. What you or the editors sent before then may be missing, even if it was shown as saved. Send again what matters, and ask the editors to repeat anything that you may have missed.", l.Day(status.Restored.UTC()))
	return Item{Key: fmt.Sprint("restored-", status.Restored.Unix(), "-", status.RestoredAt), Position: -1, Notice: true, Time: status.Restored, DayOnly: true, Text: text}
}

// unshownItem is the newsroom's word that another device has sent or fetched something, which a withheld history keeps from this one.
func unshownItem(l *words.Language, status lanternpost.Status, now time.Time) Item {
	text := l.Say("Your codename has been used on another device. The replies that it fetched, and what it sent, are not shown here, because your codename brings back no history. If that was not you, someone else has your codename.")
	return Item{Key: fmt.Sprint("unshown-", status.Unshown), Position: -1, Notice: true, Time: Today(now), DayOnly: true, Text: text}
}

// Today dates a notice that has no time of its own. A finer one would make each view news, so that a page would never rest, or count as shown.
func Today(now time.Time) time.Time { return now.Truncate(24 * time.Hour) }

// notice is word about an entry. Its key changes with what it says, so that a terminal prints it again.
func notice(e lanternpost.Entry, what fmt.Stringer, text string) Item {
	return Item{Key: fmt.Sprint(what, "-", e.Position), Position: e.Position, Notice: true, Time: e.Time, DayOnly: e.DayOnly, Text: text}
}

// withNotices puts a notice among the items of a history wherever something is wrong with it.
func withNotices(l *words.Language, f Facts, described []Item) (items []Item) {
	history := f.History
	status := f.Status
	m := f.Masthead
	if status.Lost || status.Unavailable || status.Stored {
		items = append(items, gapItem(l, status, f.Now))
	}
	unsealed := func(e lanternpost.Entry) bool {
		return m.Sealing != nil && e.Seal == sealing.Plain && (e.Text != nil || e.Document != nil && e.Document.Name != "")
	}
	firstUnsealed := slices.IndexFunc(history, unsealed)
	firstUnread := slices.IndexFunc(history, func(e lanternpost.Entry) bool { return e.Seal == sealing.Forged || e.Seal == sealing.NoKey })
	restored := !status.Restored.IsZero()
	unshown := status.Unshown > 0
	for i, e := range history {
		if unshown && e.Position >= status.UnshownAt {
			items = append(items, unshownItem(l, status, f.Now))
			unshown = false
		}
		if restored && e.Position >= status.RestoredAt {
			items = append(items, restoreItem(l, status))
			restored = false
		}
		if i == firstUnsealed {
			text := l.Say("This newsroom did not seal messages until {day}. If you began after that, do not trust anything here that is not sealed.", l.Day(m.Sealing.Converted.UTC()))
			items = append(items, notice(e, e.Seal, text))
		}
		if e.Order != sealing.InOrder {
			items = append(items, flawItem(l, e, status, firstUnread >= 0 && firstUnread < i))
		}
		item := described[i]
		if unsealed(e) {
			item.Caution = l.Say("Not sealed: the newsroom's servers could have read or written this")
		}
		if (status.Withheld || status.Withholding) && mayRepeat(history[:i], e) {
			item.Caution = strings.TrimPrefix(item.Caution+". "+l.Say("This may be an earlier reply, shown twice after an upgrade"), ". ")
		}
		if (status.Withheld || status.Withholding) && (item.File.Fetchable || item.File.Fetching) {
			item.Caution = strings.TrimPrefix(item.Caution+". "+cmp.Or(f.CannotFetch, l.Say("Only this device can fetch it, since your codename brings back no history")), ". ")
		}
		if !e.Seal.Good() {
			item = verdictItem(l, e, status.Readers)
		}
		items = append(items, item)
	}
	if unshown {
		items = append(items, unshownItem(l, status, f.Now))
	}
	if restored {
		items = append(items, restoreItem(l, status))
	}
	return items
}

// mayRepeat reports that a reply has the words of an earlier one, and that both are from before replies had IDs.
// Where the history is withheld, the two ends may have no name for such a reply in common.
func mayRepeat(earlier []lanternpost.Entry, e lanternpost.Entry) bool {
	old := func(e lanternpost.Entry) bool {
		return e.Kind == lanternpost.FromEditor && entry.ID(e.EntryID).Legacy()
	}
	return old(e) && slices.ContainsFunc(earlier, func(other lanternpost.Entry) bool { return old(other) && bytes.Equal(other.Text, e.Text) })
}

// verdictItem stands in for an entry that is not to be trusted.
func verdictItem(l *words.Language, e lanternpost.Entry, r *lanternpost.Readers) (item Item) {
	switch e.Seal {
	case sealing.Former:
		item = notice(e, e.Seal, l.Say("Here is a reply from someone who no longer has this conversation, or whose key was replaced. If it is new to you, do not act on it."))
		if r != nil && r.Expired {
			item = notice(e, e.Seal, l.Say("Here is a reply that cannot be checked until the newsroom renews its list of editors."))
			item.Key += "-expired"
		}
		item.Doubted = strings.ToValidUTF8(string(e.Doubted), "\uFFFD")
		if e.Document != nil {
			item.Doubted = l.Say("This is a file, {file}, which cannot be fetched. If you need it, ask the editors to send it again.", bundle.Portable(item.Doubted))
		}
	case sealing.NoKey:
		item = notice(e, e.Seal, l.Say("Something here is sealed to a key that you do not have."))
	default:
		item = notice(e, e.Seal, l.Say("Something here could not be verified, and is not shown. It is damaged or forged."))
		item.Tone = Bad
	}
	item.Withheld = true
	return item
}

// flawItem goes before an entry that is out of place. It is no alarm if something else explains it.
func flawItem(l *words.Language, e lanternpost.Entry, status lanternpost.Status, afterUnread bool) Item {
	restored := !status.Restored.IsZero()
	explained := restored || afterUnread || status.Withholding || status.Withheld || status.Lost || status.Unavailable || status.Stored || status.Returning
	item := notice(e, e.Order, "")
	switch {
	case e.Order == sealing.Missing && explained:
		item.Text = l.Say("What comes next follows something that is not shown here.")
		return item
	case e.Order == sealing.Moved && restored:
		item.Text = l.Say("What comes next arrived out of order, perhaps because the newsroom was restored.")
		return item
	case e.Order == sealing.Missing:
		item.Text = l.Say("Something is missing here: what comes next follows a message that has not reached you.")
	case e.Order == sealing.Moved:
		item.Text = l.Say("What comes next arrived out of order. It is shown where it was written.")
	default:
		item.Text = l.Say("The newsroom's server sent what comes next more than once. It was written only once.")
	}
	item.Tone = Bad
	item.Flaw = e.Order
	return item
}
