package device

// What the person does.

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/tipline"
)

// These are package lanternpost's, and are described there.
var (
	ErrFull      = tipline.ErrFull
	ErrUnknown   = errors.New("the newsroom has no conversation under this codename: check the words and their order, or begin a new one")
	ErrReturning = errors.New("the conversation is still being brought back: wait a moment, then try again")
	ErrVoid      = errors.New("this codename is being voided, so nothing more can be sent under it: begin another conversation")
	ErrTooLate   = errors.New("this document is no longer on its way, so it cannot be cancelled: ask the editors to delete it")
	ErrNoCopy    = errors.New("this device has no copy of that document: choose the file again")
)

// A Moment is what a step needs from outside to make an entry.
type Moment struct {
	Now time.Time
	// NewID returns an ID that no entry has. It must not rest on the records, since a folder can be copied.
	NewID func(format.Kind) format.EntryID
}

// admit returns why nothing can be written now, or nil.
func (d *Device) admit() error {
	switch {
	case d.Choices[format.Void].Wanted:
		return ErrVoid
	case d.Denied():
		return ErrUnknown
	case !d.rooted():
		return ErrReturning
	}
	return d.checkTeam()
}

// Say adds a message, which takes the place of any missing one with the same words. e has only its Label and Covering.
func (d *Device) Say(m Moment, e Entry, text []byte) (Entry, error) {
	for position := range min(8*max(len(d.Absent), len(d.Unconfirmed)), d.Entries) {
		if !d.Absent.Has(position) && !d.Unconfirmed.Has(position) {
			continue
		}
		old := d.Entry(position)
		if old.Kind == format.Message && d.wanting(old) && bytes.Equal(d.Text(old), text) {
			return d.say(m, e, text, &old)
		}
	}
	return d.say(m, e, text, nil)
}

func (d *Device) wanting(e Entry) bool { return !e.Replaced && d.Standing(e).Missing() }

func (d *Device) say(m Moment, e Entry, text []byte, replaced *Entry) (Entry, error) {
	if err := d.admit(); err != nil {
		return e, err
	}
	return d.queue(m, e, text, replaced)
}

func (d *Device) queue(m Moment, e Entry, text []byte, replaced *Entry) (Entry, error) {
	if text == nil {
		return e, ErrNoCopy
	}
	if d.Weight[format.Message]+d.ownWeight(text) > format.MaxChat {
		return e, ErrFull
	}
	e.Kind = format.Message
	d.add(m, &e, text, replaced)
	d.Weight[e.Kind] += d.ownWeight(text)
	d.Outbox.Waiting++
	return e, nil
}

// ownWeight is the most that the newsroom can count for a message, whomever it is sealed to.
func (d *Device) ownWeight(text []byte) int64 {
	if d.Sealing == nil {
		return format.Weight(text)
	}
	return format.Weight(text) + format.MaxWrapping
}

func (d *Device) add(m Moment, e *Entry, body []byte, replaced *Entry) {
	e.ID = m.NewID(e.Kind)
	e.Number = d.Count[e.Kind]
	e.Time = m.Now
	if replaced != nil {
		e.Refers = replaced.ID
		replaced.Replaced = true
		d.put(*replaced)
	}
	d.append(e, body)
	d.enchain(e)
}

// Upload adds a document, which takes the place of any missing sending of the same file.
func (d *Device) Upload(m Moment, label string, doc Document, c Copy) (Entry, error) {
	if err := d.admit(); err != nil {
		return Entry{}, err
	}
	for position := range d.Entries {
		old := d.Entry(position)
		if old.Document != nil && d.wanting(old) && doc.same(old.Document) {
			d.free(position)
			return d.upload(m, label, doc, c, &old), nil
		}
	}
	return d.upload(m, label, doc, c, nil), nil
}

func (d *Device) upload(m Moment, label string, doc Document, c Copy, replaced *Entry) Entry {
	sending := Document{Name: doc.Name, Size: doc.Size, Hash: doc.Hash, Original: doc.Original, Sealed: doc.Sealed}
	e := Entry{Kind: format.Document, Label: label, Document: &sending}
	d.add(m, &e, nil, replaced)
	d.Uploads = append(d.Uploads, Upload{Position: e.Position, Copy: c})
	return e
}

// Resend sends a missing entry again. For any other, and for one that has gone again already, it does nothing.
func (d *Device) Resend(m Moment, position int) error {
	if position < 0 || position >= d.Entries {
		return nil
	}
	old := d.Entry(position)
	if !old.Own() || !d.wanting(old) {
		return nil
	}
	if d.Returning() {
		return ErrReturning // which may yet show that it has arrived
	}
	if old.Document == nil {
		_, err := d.say(m, Entry{}, d.Body(position), &old)
		return err
	}
	if err := d.admit(); err != nil {
		return err
	}
	i := indexOf(d.Kept, position)
	if i < 0 {
		return ErrNoCopy
	}
	if old.Document.unjudged() && !old.Saved && !d.Absent.Has(position) && !d.Unconfirmed.Has(position) { // the newsroom has its beginning
		old.Held = false
		d.put(old)
		d.Uploads = append(d.Uploads, Upload{Position: position, Copy: d.Kept[i].Copy, From: old.Document.Fate.Offset})
	} else {
		d.upload(m, "", *old.Document, d.Kept[i].Copy, &old)
	}
	d.Kept = slices.Delete(d.Kept, i, i+1)
	return nil
}

// free gives up the copy of the document at a position, if there is one. A stream that is open keeps its turn.
func (d *Device) free(position int) {
	if i := indexOf(d.Kept, position); i >= 0 {
		d.Freed = append(d.Freed, d.Kept[i].Copy)
		d.Kept = slices.Delete(d.Kept, i, i+1)
	}
	i := indexOf(d.Uploads, position)
	if i < 0 || d.Uploads[i].Reset {
		return
	}
	d.Freed = append(d.Freed, d.Uploads[i].Copy)
	d.Uploads[i].Reset = true
	if d.Uploads[i].Start == 0 {
		d.Uploads = slices.Delete(d.Uploads, i, i+1)
	}
}

// Cancel stops the document at a position, or whichever sending has taken its place, and has the newsroom delete
// what it has of each sending. Any device can cancel one that has failed. Cancelling twice is harmless.
func (d *Device) Cancel(position int) error {
	if position < 0 || position >= d.Entries {
		return ErrTooLate
	}
	e := d.latestSending(d.Entry(position))
	switch {
	case e.Document != nil && e.Document.Withdrawn:
		return nil
	case e.Document == nil && d.Standing(e) == Held: // the person says that another device's sending stands for it
		e.Replaced = true
		d.put(e)
		return nil
	case !d.Cancellable(e):
		return ErrTooLate
	}
	d.free(e.Position)
	for found := true; found && e.Document != nil && !e.Document.Withdrawn; e, found = d.find(e.Refers) {
		if e.Saved { // the newsroom had it and lost it, and a sending that is cancelled does not make up for that
			e.Replaced = false
			d.put(e)
			break
		}
		e.Document.Withdrawn = true
		d.put(e)
		d.withdraw(e)
	}
	return nil
}

// Cancellable reports that an entry is a document which can still go from this device, or has failed, or a message that is held back.
func (d *Device) Cancellable(e Entry) bool {
	standing := d.Standing(e)
	return d.HasCopy(e.Position) || (standing == Failed || standing == Held && e.Document == nil) && !e.Saved && !e.Replaced
}

func (d *Device) latestSending(e Entry) Entry {
	for position := e.Position + 1; e.Replaced && position < d.Entries; position++ {
		if later := d.Entry(position); later.Refers == e.ID && !later.Foreign {
			e = later
		}
	}
	return e
}

// withdraw tells the newsroom of a cancellation, which tells the other devices.
func (d *Device) withdraw(e Entry) {
	told := slices.ContainsFunc(d.Cancels, func(c Cancel) bool { return c.Position == e.Position })
	if e.Document.Offered && !e.Document.Fate.Cancelled && !told && !d.Denied() {
		d.Cancels = append(d.Cancels, Cancel{Position: e.Position})
	}
}

// Choose makes a choice, which goes in every session until the newsroom has it. A voiding cancels the documents
// that are on their way, and names the last reply that the person was shown. It is stopped if a message cannot go first.
func (d *Device) Choose(option format.Option, shown format.EntryID) {
	c := &d.Choices[option]
	if option == format.Void && !c.Wanted && d.messageAwaitsTeam() {
		d.stopVoiding()
		return
	}
	c.Wanted = true
	if option != format.Void {
		return
	}
	d.VoidingStopped = false
	if c.End == 0 {
		c.Shown = shown
	}
	for _, u := range slices.Concat(d.Uploads, d.Kept) {
		d.Cancel(u.Position) // each has a copy, or is cancelled already
	}
	d.returnToVoid()
}

// returnToVoid leaves a session that was denied for another, whose hello takes the voiding to the newsroom.
func (d *Device) returnToVoid() {
	if d.Stage == Unknown && d.voidsWithoutConversation() && d.Hops < maxHops {
		d.Hops++
		d.Leave(d.Next)
	}
}

// Reconnect has the session replaced by a return. That never begins a conversation.
func (d *Device) Reconnect() {
	d.Hops = 0
	if d.Stage == Leaving && !d.Next.Return {
		return // no hello has left for that beginning
	}
	route := Route{Return: true}
	if d.Home != nil {
		route.Cell = &d.Home.Cell
		route.Shard = &d.Home.Shard
	}
	d.Leave(route)
}

// BeginAgain begins a conversation under a codename that the newsroom does not know, in the cell where it was before.
// At any other stage it does nothing. What the log has so far stays as it is, for the person to decide on.
func (d *Device) BeginAgain() error {
	switch {
	case d.Stage != Unknown:
		return nil
	case d.Denial.Voided || d.Choices[format.Void].Wanted:
		return ErrVoid
	}
	if d.Home == nil {
		d.Home = &Place{Cell: *d.Next.Cell}
	}
	d.Conversation = ConversationID{}
	d.Count = [kinds]int{}
	d.Weight = [kinds]int64{}
	d.Sealing.forgetReaders()
	d.applyNextTeam()
	d.retrace()
	d.Hops = 0
	d.Leave(Route{Cell: &d.Home.Cell})
	return nil
}
