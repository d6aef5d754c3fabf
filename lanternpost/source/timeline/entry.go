package timeline

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/bundle"
	"example.org/wick/lanternpost/words"
)

const entryPrefix = "entry-"

func entryKey(e lanternpost.Entry) string { return fmt.Sprint(entryPrefix, e.Position) }

// PositionOf returns the position of the entry that an [Item]'s Key names, or -1.
func PositionOf(key string) int {
	position, err := strconv.Atoi(strings.TrimPrefix(key, entryPrefix))
	if err != nil {
		return -1
	}
	return position
}

// GetNewer is the advice for a program that is too old for the newsroom.
var GetNewer = words.New("Get the latest Lanternpost in the way that you got this one, or reload its page. Nothing is lost, so do not erase the conversation.")

// Describe returns an entry's item, without the notices that [Items] gives it.
func Describe(l *words.Language, e lanternpost.Entry, status lanternpost.Status) Item {
	item := Item{Key: entryKey(e), Position: e.Position, Time: e.Time, DayOnly: e.DayOnly, Text: strings.ToValidUTF8(string(e.Text), "\uFFFD")}
	item.Mine = e.Kind == lanternpost.FromSource || e.Kind == lanternpost.Upload
	voided := status.Unknown != nil && status.Unknown.Voided
	if item.Mine || e.Standing == lanternpost.Forgotten {
		item.Tone, item.State = state(l, e)
	}
	item.Pending = item.Mine && e.Standing == lanternpost.Waiting
	item.Unsent = item.Mine && e.Standing.Missing() && e.Standing != lanternpost.Failed
	item.Undelivered = item.Unsent && (e.Standing == lanternpost.Undelivered || e.Standing == lanternpost.Held)
	answered := status.Err == nil && !status.Returning || status.Unknown != nil
	item.Resendable = e.Standing.Missing() && e.Kept && answered && !voided
	switch e.Kind {
	case lanternpost.Unavailable:
		item.Text = l.Say("This copy of Lanternpost is too old") + ". " + GetNewer.In(l)
		item.Withheld = true
	case lanternpost.FromSource:
		item.Dismissible = e.Cancellable
	case lanternpost.FromEditor:
		if e.Document != nil {
			describeFile(l, &item, e)
		}
	case lanternpost.Upload:
		describeDocument(l, &item, e, slices.Contains(status.Cancelling, e.Position))
		item.Cancellable = e.Kept && !voided
		item.Dismissible = e.Cancellable && !e.Kept && status.Unknown == nil
	}
	return item
}

// state says how far an entry has got.
func state(l *words.Language, e lanternpost.Entry) (Tone, string) {
	switch {
	case e.Standing == lanternpost.Unconfirmed:
		return Good, l.Say("The newsroom saved this earlier, and has not said whether it still has it")
	case e.Standing == lanternpost.Doubtful:
		return Bad, l.Say("The newsroom may no longer have this")
	case e.Standing == lanternpost.Forgotten:
		return Bad, l.Say("The newsroom no longer has this under your codename")
	case e.Standing == lanternpost.Undelivered:
		return Bad, l.Say("Not delivered")
	case e.Standing == lanternpost.Held:
		return Bad, l.Say("Held back, since you may have sent it from another device")
	case e.Delivery == wick.DeliverySaved:
		return Good, l.Say("Saved by the newsroom")
	case e.Delivery == wick.DeliveryFailed:
		return Bad, l.Say("May not have arrived")
	case e.Delivery == wick.DeliveryAway:
		return Waiting, l.Say("Waiting for the connection")
	}
	return Waiting, l.Say("On its way")
}

// describeDocument completes a document's item. unheard says that the newsroom has yet to answer its cancellation.
func describeDocument(l *words.Language, item *Item, e lanternpost.Entry, unheard bool) {
	d := e.Document
	item.Name = cmp.Or(d.Name, l.Say("A document")) // a deleted one comes back with no name or size
	if d.Name != "" {
		item.Size = l.Size(d.Size)
	}
	item.Bytes = d.Size
	item.Moved = d.Saved
	item.content = d.Hash
	if d.Sealed {
		item.content = d.Original
	}
	item.Sealed = d.Sealed
	item.Cancelled = d.Cancelled
	item.MayHaveArrived = d.MayHaveArrived
	item.Deleted = d.Deleted
	arrived := d.Verdict == lanternpost.Verified
	switch {
	case d.Deleted && arrived:
		item.State = l.Say("No longer on the newsroom's servers")
	case d.Cancelled && arrived:
		item.Tone = Bad
		item.State = l.Say("Cancelled too late: the newsroom has all of it. Ask the editors to delete it")
	case d.Cancelled && d.MayHaveArrived:
		item.State = l.Say("Cancelled, but all of it may already have left: the newsroom may have it")
	case d.Cancelled && unheard:
		item.Tone = Waiting
		item.State = l.Say("Stopped here, but the newsroom has not heard yet")
	case d.Cancelled:
		item.State = l.Say("Cancelled")
	case d.Verdict == lanternpost.Declined, d.Deleted: // before all of it had arrived
		item.State = l.Say("Not taken: the newsroom has declined this document, and may decline others")
	case e.Standing == lanternpost.Arrived:
		item.State = l.Say("Received in full by the newsroom")
		item.Receipt = d.Hash.String()
	case e.Standing == lanternpost.Unconfirmed && arrived:
		item.Receipt = d.Hash.String()
	case e.Standing == lanternpost.Failed:
		item.State = l.Say("Did not arrive whole: send it again")
	case item.Tone != Waiting:
	case d.Saved >= d.Size:
		item.Percent = 100
		item.Progress = l.Say("All sent; waiting for the receipt")
	default:
		item.Moving = true
	}
}

// describeFile completes the item of an editor's file. Its name is made fit to show and to save under.
func describeFile(l *words.Language, item *Item, e lanternpost.Entry) {
	d := e.Document
	item.Name = l.Say("A file") // one that was deleted comes with no name or size
	if d.Size > 0 {
		item.Name = bundle.Portable(d.Name)
		item.Size = l.Size(d.Size)
	}
	item.File = File{Offered: true, Fetchable: !d.Accepted && !d.Deleted && e.Standing != lanternpost.Forgotten, Fetching: d.Accepted && !d.Fetched, Fetched: d.Fetched}
	item.Bytes = d.Size
	item.Moved = d.Saved
	switch {
	case d.Fetched:
		item.Tone = Good
		item.State = l.Say("Fetched, and kept inside Lanternpost")
	case d.Accepted:
		item.State = l.Say("Being fetched")
		item.Moving = true
	case d.Deleted:
		item.State = l.Say("No longer on the newsroom's servers")
	case d.Verdict == lanternpost.Damaged:
		item.Tone = Bad
		item.State = l.Say("It could not be fetched whole. Check that the disk has room and try again, or ask the editors to send it again")
	case item.State == "":
		item.State = l.Say("Offered, and not fetched")
	}
}
