package device

import (
	"slices"

	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/tipline"
)

// A Standing is what a device can truly say of an entry.
type Standing = tipline.Standing

// The standings.
const (
	Waiting     = tipline.Waiting
	Arrived     = tipline.Arrived
	Settled     = tipline.Settled
	Failed      = tipline.Failed
	Undelivered = tipline.Undelivered
	Lost        = tipline.Forgotten
	Unconfirmed = tipline.Unconfirmed
	Doubtful    = tipline.Doubtful
	Uncertain   = tipline.Uncertain
	Held        = tipline.Held
)

// Standing judges an entry by what the newsroom has said of it.
func (d *Device) Standing(e Entry) Standing {
	var fate format.Fate
	if e.Document != nil {
		fate = e.Document.Fate
	}
	absent := d.Absent.Has(e.Position)
	unconfirmed := d.Unconfirmed.Has(e.Position)
	switch {
	case fate.Cancelled, fate.Deleted && fate.Verdict == format.Verified, e.Document != nil && e.Document.Withdrawn:
		return Settled
	case fate.Verdict == format.Declined, fate.Deleted:
		return Failed
	case absent && e.Saved:
		return Lost
	case fate.Verdict == format.Damaged:
		return Failed
	case e.Held && !e.Saved:
		return Held
	case !e.Saved && (unconfirmed || absent && e.ID.Legacy()): // whose ID rests on a number that may be wrong
		return Uncertain
	case absent:
		return Undelivered
	case unconfirmed && d.Restore != nil:
		return Doubtful
	case unconfirmed:
		return Unconfirmed
	case e.Saved && (e.Document == nil || fate.Verdict == format.Verified):
		return Arrived
	case e.Document.awaitsReceipt():
	case e.Document != nil && indexOf(d.Uploads, e.Position) < 0: // it was cut off, and this device is not to go on with it
		return Failed
	}
	return Waiting
}

// Reported is the standing that the person is told. A void codename leads to no entry, but a voiding deletes nothing:
// editors may have all that has left this device, and nobody can be asked. What was lost before the voiding stays lost.
func (d *Device) Reported(e Entry) Standing {
	standing := d.Standing(e)
	switch {
	case d.Denial == nil || !d.Denial.Voided:
	case standing == Lost && d.Unconfirmed.Has(e.Position):
		return Unconfirmed
	case standing == Undelivered && (e.Document == nil || e.Document.Offered):
		return Uncertain
	}
	return standing
}

// awaitsReceipt reports that the newsroom has all of a document, and its archives do not yet. It is false for nil.
func (doc *Document) awaitsReceipt() bool {
	return doc != nil && doc.Fate.Offset > 0 && doc.Fate.Offset == doc.Size
}

// Own reports whether the entry is the source's, from whichever device.
func (e Entry) Own() bool { return e.Kind == format.Message || e.Kind == format.Document }

// content is the hash of a document as the person chose it, or zero if that is not known.
func (doc *Document) content() Hash {
	if doc.Sealed {
		return doc.Original
	}
	return doc.Hash
}

// same reports whether two documents are one file under one name. A name that has yet to be opened counts as the same.
func (doc *Document) same(other *Document) bool {
	if doc.Name != other.Name && (doc.Name != "" && other.Name != "" || doc.content() != other.content()) {
		return false
	}
	if doc.content() == (Hash{}) || other.content() == (Hash{}) { // as for one that was sealed before entries had IDs
		return doc.Size == other.Size
	}
	return doc.content() == other.content()
}

// HasCopy reports whether the outbox has the document at a position.
func (d *Device) HasCopy(position int) bool {
	i := indexOf(d.Uploads, position)
	return i >= 0 && !d.Uploads[i].Reset || indexOf(d.Kept, position) >= 0
}

func indexOf(uploads []Upload, position int) int {
	return slices.IndexFunc(uploads, func(u Upload) bool { return u.Position == position })
}

// AllSent reports that nothing waits for the newsroom: no message, document or cancellation.
func (d *Device) AllSent() bool {
	return d.Outbox.Waiting+len(d.Outbox.Flight)+len(d.Uploads)+len(d.Cancels) == 0
}

// AnyMissing reports that an entry which was written on this device has failed to arrive, and has not been sent again or cancelled.
func (d *Device) AnyMissing() bool {
	for position := range d.Entries {
		if e := d.Entry(position); e.Own() && !e.Foreign && !e.Saved && d.wanting(e) {
			return true
		}
	}
	return false
}

// Withheld reports whether the newsroom has saved the choice of no history.
func (d *Device) Withheld() bool { return d.Choices[format.NoHistory].Saved }

// WithheldForGood reports that no restore could undo that choice.
func (d *Device) WithheldForGood() bool { return d.Choices[format.NoHistory].Lasting }

// Returning reports that a return is under way, or is about to be.
func (d *Device) Returning() bool { return d.Stage == Returning || d.Stage == Leaving && d.Next.Return }

// Unanswered reports that this session's hello has had no welcome, and no history.
func (d *Device) Unanswered() bool {
	return d.Stage == Beginning || d.Stage == Returning && len(d.Census.Listed)+d.Census.Previews == 0
}

// Denied reports that the newsroom's last word was that it has no such conversation, so that there is no session.
func (d *Device) Denied() bool { return d.Stage == Unknown || d.Stage == Lapsed }

// rooted reports that this folder has begun or had a conversation, so its codename is not merely mistyped.
func (d *Device) rooted() bool { return d.Home != nil || d.Converted }

// Voided reports whether the voiding that this device asked for is certain, which only the newsroom can say.
func (d *Device) Voided() bool {
	void := d.Choices[format.Void]
	return void.Lasting || void.Wanted && d.Stage == Unknown && d.Denial.Voided
}

// voidsWithoutConversation reports that a voiding is still owed to a newsroom which has denied the conversation.
func (d *Device) voidsWithoutConversation() bool {
	return d.Choices[format.Void].Wanted && d.rooted() && d.Denial != nil && !d.Denial.Voided
}
