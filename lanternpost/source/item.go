package source

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/words"
)

const entryPrefix = "entry-"

func entryKey(e lanternpost.Entry) string { return fmt.Sprint(entryPrefix, e.Position) }

// positionOf returns the position of the entry that an [Item]'s Key names, or -1.
func positionOf(key string) int {
	position, err := strconv.Atoi(strings.TrimPrefix(key, entryPrefix))
	if err != nil {
		return -1
	}
	return position
}

// unfinished reports whether e is a document that is on its way.
func unfinished(e lanternpost.Entry) bool {
	return e.Document != nil && e.Standing == lanternpost.Waiting
}

// gapItem is the newsroom's word that it has left some of the history out.
func gapItem(l *words.Language, status lanternpost.Status) Item {
	item := Item{Key: "gap", Notice: true, Time: today(), DayOnly: true}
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
	return Item{Key: fmt.Sprint("restored-", status.Restored.Unix(), "-", status.RestoredAt), Notice: true, Time: status.Restored, DayOnly: true, Text: text}
}

// unshownItem is the newsroom's word that another device has sent or fetched something, which a withheld history keeps from this one.
func unshownItem(l *words.Language, status lanternpost.Status) Item {
	text := l.Say("Your codename has been used on another device. The replies that it fetched, and what it sent, are not shown here, because your codename brings back no history. If that was not you, someone else has your codename.")
	return Item{Key: fmt.Sprint("unshown-", status.Unshown), Notice: true, Time: today(), DayOnly: true, Text: text}
}

func (c *Client) item(e lanternpost.Entry, status lanternpost.Status, now time.Time) Item {
	l := c.Language()
	item := Item{Key: entryKey(e), Time: e.Time, DayOnly: e.DayOnly, Text: strings.ToValidUTF8(string(e.Text), "\uFFFD")}
	item.Mine = e.Kind == lanternpost.FromSource || e.Kind == lanternpost.Upload
	voided := status.Unknown != nil && status.Unknown.Voided
	if voided && e.Standing == lanternpost.Forgotten { // a voiding deletes nothing
		e.Standing = lanternpost.Unconfirmed
	}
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
		item.Text = l.Say("This copy of Lanternpost is too old") + ". " + getNewer.In(l)
	case lanternpost.FromSource:
		item.Dismissible = e.Cancellable
	case lanternpost.FromEditor:
		if e.Document != nil {
			c.describeFile(&item, e, now)
		}
	case lanternpost.Upload:
		c.describeDocument(&item, e, slices.Contains(status.Cancelling, e.Position), now)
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
func (c *Client) describeDocument(item *Item, e lanternpost.Entry, unheard bool, now time.Time) {
	l := c.Language()
	d := e.Document
	item.Name = cmp.Or(d.Name, l.Say("A document")) // a deleted one comes back with no name or size
	if d.Name != "" {
		item.Size = l.Size(d.Size)
	}
	item.bytes = d.Size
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
		c.describeProgress(item, e, now)
	}
}

func (c *Client) describeProgress(item *Item, e lanternpost.Entry, now time.Time) {
	l := c.Language()
	d := e.Document
	item.Percent = int(100 * d.Saved / d.Size)
	item.Progress = l.Say("{saved} of {size}", l.Size(d.Saved), item.Size)
	if speed := c.speed(e.Position, d.Saved, now); speed >= 1 {
		left := time.Duration(min(float64(d.Size-d.Saved)/speed+1, 1e9)) * time.Second
		item.Progress += " · " + l.Say("{speed} a second · about {time} left", l.Size(int64(speed)), l.Span(left))
	}
}

// speedWindow is long enough to smooth over several round trips.
const speedWindow = 20 * time.Second

// A speedometer remembers how far a document had got at recent times.
type speedometer []reading

type reading struct {
	at    time.Time
	saved int64
}

// speed is in bytes a second, and zero until it is known.
func (c *Client) speed(position int, saved int64, now time.Time) float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.speeds[position]
	if len(s) == 0 || now.Sub(s[len(s)-1].at) >= time.Second {
		s = append(s, reading{now, saved})
	}
	// The wait before the first bytes are saved is delay, not speed.
	for len(s) > 1 && (now.Sub(s[1].at) >= speedWindow || s[1].saved == 0) {
		s = s[1:]
	}
	c.speeds[position] = s
	if elapsed := now.Sub(s[0].at); elapsed >= 2*time.Second {
		return float64(saved-s[0].saved) / elapsed.Seconds()
	}
	return 0
}

// today dates a notice that has no time of its own. A finer one would make each view news, so that a page would never rest, or count as shown.
func today() time.Time { return time.Now().Truncate(24 * time.Hour) }
