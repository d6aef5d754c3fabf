package device

// How a return ends: the device judges each of its entries, and decides what goes again.

import (
	"cmp"
	"slices"

	"example.org/wick/lanternpost/internal/format"
)

func (d *Device) welcome(m Moment, at Place, w format.Welcome) {
	known := d.Conversation != ConversationID{}
	changed := known && d.Conversation != w.Conversation
	if d.Stage == Returning {
		d.Gap = d.Census.Gap
		expected := d.expectedBeforeVoiding(changed)
		if changed || !known && d.Early {
			d.Held = d.Entries
		}
		if changed && !d.sharesHistory() {
			d.Sealing.forgetReaders()
		}
		d.dropGuesses()
		d.judge(w.Withheld, changed)
		d.noteReplacements()
		d.sayAgain(m, expected)
		d.takeUpMessages(w)
		d.Count[format.Document] = max(d.Count[format.Document], int(w.Documents))
		d.takeUpDocuments()
		d.reorder()
		if known && !changed {
			d.noteActivity(w.Withheld)
		}
		// A restore may have undone a choice, which then goes again. So does any that was never confirmed to this device, even another's.
		noHistory := &d.Choices[format.NoHistory]
		*noHistory = Choice{Wanted: noHistory.Wanted || w.Withheld, Saved: w.Withheld, Lasting: w.Withheld && noHistory.Lasting}
		d.Choices[format.Void].Saved = false
		d.Holed = d.Holed || d.Gap != nil || w.Withheld
		d.applyNextTeam()
		d.doubtTeam()
		d.retrace()
	} else {
		d.noteBeginning()
	}
	d.Stage = Ready
	d.Home = &at
	d.Conversation = w.Conversation
	d.Session = d.session
	d.Activity = d.Census.Activity
	d.Early = false
	d.Hops = 0
	d.Census = Census{}
	d.Denial = nil
	d.answered(d.Polls.Written)
	if !d.OpeningHistory() {
		d.holdRepeats()
		d.endPreview()
	}
}

// dropGuesses is for a converted folder, which knows a deleted document by its number alone. A restore may have given that to another.
func (d *Device) dropGuesses() {
	if d.Restore == nil || !d.Converted {
		return
	}
	for position := range d.Entries {
		e := d.Entry(position)
		if e.ID.Legacy() && !e.Foreign && e.Document != nil && e.Document.Fate.Deleted && !e.Document.Withdrawn {
			e.Document.Fate.Deleted = false
			d.put(e)
			d.Census.Listed.remove(position)
		}
	}
}

// judge finds which entries the newsroom lacks.
func (d *Device) judge(withheld, changed bool) {
	whole := !withheld && (d.Gap == nil || !d.Gap.Unavailable && !d.Gap.Stored)
	var absent, unconfirmed Set
	for position := range d.Entries {
		if d.Census.Listed.Has(position) {
			continue
		}
		e := d.Entry(position)
		asked := e.Own() && !e.ID.Legacy() && position >= d.Census.Asked && !(d.Census.Trimmed && e.Kind == format.Message)
		stated := d.Census.Stated.Has(position)
		if doc := e.Document; doc != nil && doc.Fate.Offset > 0 && !stated { // a restore has lost its beginning
			doc.Fate.Offset = 0
			d.put(e)
		}
		switch {
		case stated && (!whole || e.Document != nil): // a message that was filed can have been damaged since
		case !e.Saved && !e.Foreign && !e.Replaced && !e.Held && position >= d.Held && !stated && e.Document.unjudged(): // rule 2
		case whole || asked:
			absent.add(position)
		case (changed || d.Absent.Has(position)) && !d.Census.Restored: // only a restore brings anything back
			absent.add(position)
		case e.Own():
			unconfirmed.add(position)
		}
	}
	d.Absent = absent
	d.Unconfirmed = unconfirmed
}

// unjudged reports that the newsroom has given no verdict on a document. It holds for nil.
func (doc *Document) unjudged() bool { return doc == nil || doc.Fate.Verdict == format.Unfinished }

// noteReplacements finds the entries that the person has sent again from another device.
func (d *Device) noteReplacements() {
	var unarrived []Entry // documents
	for position := range d.Entries {
		e := d.Entry(position)
		if e.Foreign && e.Own() && !d.Absent.Has(position) {
			d.replaceBy(e, unarrived)
		}
		if e.Document != nil && !e.Replaced && (d.Standing(e) == Waiting || d.Standing(e).Missing()) {
			unarrived = append(unarrived[max(len(unarrived)-maxUnarrived, 0):], e)
		}
	}
}

// freeReplaced gives up the copies that another device has sent. It is for when a history's names are open, and nothing has yet been written.
func (d *Device) freeReplaced() {
	d.noteReplacements()
	for _, u := range slices.Concat(d.Kept, d.Uploads) {
		if d.Entry(u.Position).Replaced {
			d.free(u.Position)
		}
	}
	d.holdRepeats()
}

// maxUnarrived keeps a history of nothing but failures from taking long to compare.
const maxUnarrived = 256

// replaceBy notes what a later entry stands for: the entry that it refers to, and if it is a document that has
// arrived, the sendings of the same file that have not.
func (d *Device) replaceBy(later Entry, unarrived []Entry) {
	replace := func(old Entry) {
		if !old.Replaced {
			old.Replaced = true
			d.put(old)
		}
	}
	old, found := d.find(later.Refers)
	if found && old.Kind == later.Kind && old.Position < later.Position {
		cancelled := later.Document != nil && later.Document.Fate.Cancelled
		// This device's copy is worth more than another's failure, and a cancelled sending does not make up for a loss.
		if later.Saved || cancelled && !old.Saved || !cancelled && (!d.HasCopy(old.Position) || old.Document.Fate.Deleted) {
			replace(old)
		}
	}
	if later.Document == nil || !later.Saved {
		return
	}
	for _, old := range unarrived {
		// A name that is still sealed may be another. So a copy that can still go is not given up for it.
		if !later.Document.same(old.Document) || later.Unopened && d.HasCopy(old.Position) {
			continue
		}
		old = d.Entry(old.Position)
		if !old.Replaced && !old.Saved && !d.Absent.Has(old.Position) {
			d.withdraw(old) // another device may be unable to tell that they are one file
		}
		replace(old)
	}
}

// takeUpMessages puts those that wait on their way, under the numbers that the newsroom will give them.
func (d *Device) takeUpMessages(w format.Welcome) {
	d.Outbox = Outbox{}
	if !w.Withheld {
		d.Count[format.Message] = int(w.Messages)
	}
	for position := d.Held; position < d.Entries; position++ {
		if e := d.Entry(position); e.Kind == format.Message && d.Standing(e) == Waiting {
			if !w.Withheld {
				d.renumber(e)
			}
			d.Outbox.Waiting++
			d.Weight[e.Kind] += d.ownWeight(d.Text(e))
		}
	}
}

// expectedBeforeVoiding returns the messages that were saved or on their way when the person asked for a voiding that is
// still to go. That erases the folder, so they cannot wait for the person. What editors have deleted is left out.
func (d *Device) expectedBeforeVoiding(changed bool) (positions []int) {
	if !d.Choices[format.Void].Wanted {
		return nil
	}
	justConverted := d.Converted && d.Conversation == ConversationID{}
	for position := range d.Entries {
		e := d.Entry(position)
		onItsWay := justConverted && !d.Absent.Has(position)
		if e.Kind == format.Message && !(changed && e.Saved) && (onItsWay || !d.Standing(e).Missing()) {
			positions = append(positions, position)
		}
	}
	return positions
}

// sayAgain sends those of some messages that are missing. Any later one that waits is put behind them, to keep the order.
func (d *Device) sayAgain(m Moment, positions []int) {
	began := false
	for _, position := range positions {
		old := d.Entry(position)
		displaced := began && d.Standing(old) == Waiting
		if !displaced && !d.wanting(old) {
			continue
		}
		_, err := d.queue(m, Entry{}, d.Text(old), &old) // one that no longer fits stays as it is
		began = began || err == nil
		if displaced && err == nil {
			d.Absent.add(position)
		}
	}
}

func (d *Device) renumber(e Entry) {
	if e.Number != d.Count[e.Kind] {
		e.Number = d.Count[e.Kind]
		d.put(e)
	}
	d.Count[e.Kind]++
}

func (d *Device) takeUpDocuments() {
	copies := slices.Concat(d.Kept, d.Uploads)
	slices.SortFunc(copies, func(a, b Upload) int { return cmp.Compare(a.Position, b.Position) })
	standings := make([]Standing, len(copies))
	for i, u := range copies {
		standings[i] = d.Standing(d.Entry(u.Position))
	}
	d.Uploads = nil
	d.Kept = nil
	for i, u := range copies {
		e := d.Entry(u.Position)
		switch standing := standings[i]; {
		case e.Document == nil:
		case e.Replaced || standing == Arrived || standing == Settled:
			d.Freed = append(d.Freed, u.Copy)
		case standing == Waiting && u.Position >= d.Held:
			d.Uploads = append(d.Uploads, Upload{Position: u.Position, Copy: u.Copy, From: e.Document.Fate.Offset})
		default:
			d.Kept = append(d.Kept, u)
		}
	}
	// A restore can bring back what was cancelled.
	for position := range d.Entries {
		e := d.Entry(position)
		if e.Document != nil && e.Document.Withdrawn && d.Census.found(position) && !e.Saved {
			d.withdraw(e)
		}
	}
}

func (c *Census) found(position int) bool { return c.Listed.Has(position) || c.Stated.Has(position) }

// deny takes the newsroom's word that the codename has no conversation. All that this device has is then only here.
func (d *Device) deny(at Place, u format.Unknown) {
	d.Leave(Route{Return: true, Cell: &at.Cell})
	d.Stage = Unknown
	d.endPreview()
	u.Voided = u.Voided || d.Denial != nil && d.Denial.Voided // editors may have deleted it since
	d.Unconfirmed = d.presumedKept(u)
	d.Denial = &u
	d.Restore = nil
	d.Gap = nil
	d.Held = d.Entries
	d.Early = false
	for position := range d.Entries {
		d.Absent.add(position)
	}
	d.Outbox = Outbox{}
	d.Kept = append(d.Kept, d.Uploads...)
	d.Uploads = nil
	d.Cancels = nil
	d.stopDownloads()
	d.Choices[format.NoHistory] = Choice{Wanted: d.Choices[format.NoHistory].Wanted}
	d.returnToVoid()
}

// presumedKept returns the saved entries that editors may be taken to have in spite of a denial: after a voiding,
// those of which this device had no doubt. It is for before the denial is noted.
func (d *Device) presumedKept(u format.Unknown) (kept Set) {
	if !u.Voided {
		return nil
	}
	for position := range d.Entries {
		if e := d.Entry(position); e.Saved && !d.Reported(e).Missing() {
			kept.add(position)
		}
	}
	return kept
}
