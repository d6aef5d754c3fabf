package device

// A person whose message or document is stuck on one device often sends it from another. The first must not then send it too.

import (
	"bytes"
	"slices"

	"example.org/wick/lanternpost/internal/format"
)

// noteActivity finds what other devices have done since this one's last session.
func (d *Device) noteActivity(withheld bool) {
	others := false
	for _, kind := range format.ActivityKinds {
		tag := *d.Census.Activity.Of(kind)
		if tag != *d.Activity.Of(kind) && tag != format.SessionTag(d.Session, kind) {
			others = true
			d.Rivals.Sent[kind] = true
			d.Rivals.Hidden[kind] = d.Rivals.Hidden[kind] || withheld || d.Gap != nil
		}
	}
	// A restore may bring back the tag of this device's own earlier session, and has a notice of its own.
	if others && withheld && d.Session != (SessionID{}) && !d.Census.Restored {
		if d.Unshown == nil {
			d.Unshown = &Unshown{}
		}
		d.Unshown.Returns++
		d.Unshown.Position = d.Entries
	}
}

// holdRepeats leaves to the person whatever waits here, and may have come from another device. It is for when a history is open,
// and nothing has yet been written. Whoever has asked for a voiding has decided.
func (d *Device) holdRepeats() {
	rivals := d.Rivals
	d.Rivals = Rivals{}
	if rivals.Sent == [kinds]bool{} || d.AllSent() || d.Choices[format.Void].Wanted {
		return
	}
	var shown, waiting []Entry
	for position := range d.Entries {
		if e := d.Entry(position); rivals.Shown.Has(position) {
			shown = append(shown, e)
		} else if d.Standing(e) == Waiting && !e.Document.awaitsReceipt() {
			waiting = append(waiting, e)
		}
	}
	heldMessages := 0
	for _, e := range waiting {
		repeats := func(rival Entry) bool { return rival.Kind == e.Kind && d.mayRepeat(e, rival) }
		e.Held = rivals.Hidden[e.Kind] || rivals.Sent[e.Kind] && slices.ContainsFunc(shown, repeats)
		switch {
		case e.Held && e.Document != nil:
			d.holdDocument(e)
		case e.Held:
			d.Absent.add(e.Position)
			heldMessages++
		case e.Document == nil:
			e.Number -= heldMessages
		}
		d.put(e)
	}
	d.Outbox.Waiting -= heldMessages
	d.Count[format.Message] -= heldMessages
	if d.Sealing != nil {
		d.findHeads()
	}
}

// mayRepeat reports that nothing shows two entries of one kind to differ. Of a document that is deleted, nothing is left to compare.
func (d *Device) mayRepeat(e, rival Entry) bool {
	if e.Document == nil {
		return bytes.Equal(d.Text(e), d.Text(rival))
	}
	return rival.Document.Fate.Deleted && rival.Document.Name == "" || rival.Document.same(e.Document)
}

func (d *Device) holdDocument(e Entry) {
	i := indexOf(d.Uploads, e.Position)
	d.Kept = append(d.Kept, Upload{Position: e.Position, Copy: d.Uploads[i].Copy})
	d.Uploads = slices.Delete(d.Uploads, i, i+1)
}
