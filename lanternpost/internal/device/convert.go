package device

// Folders of versions 1 to 3 had one session each, and entries with numbers but no IDs.

import (
	"bytes"
	"cmp"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"example.org/wick/lanternpost/internal/format"
)

const (
	oldHeadKey   = "head/"
	oldLogPrefix = "log/"
)

// oldKinds are the kinds by their old numbers.
var oldKinds = [...]format.Kind{format.Message, format.Reply, format.Document}

type oldHead struct {
	Entries int
	Count   [len(oldKinds)]int
	Gap     int
	Out     struct{ Saved int }
	Uploads []struct {
		Position int
		Copy
		Cancelled bool
	}
	Choices map[format.Option]int64
	Tally   struct {
		Session [16]byte
		Live    int // replies that came after the history
	}
}

// An OldEntry is an entry of a folder of version 1 to 3.
type OldEntry struct {
	Kind     uint8
	Seq      int
	Time     time.Time
	DayOnly  bool
	ID       string
	Text     []byte
	Document *struct {
		Name           string
		Size           int64
		Hash, Original Hash
		Sealed         bool
		Verdict        format.Verdict

		Cancelled, MayHaveArrived, Deleted bool
	}
}

// Leftovers are what such a folder's settings kept of the sessions before its last.
type Leftovers struct {
	Unsent  []OldEntry `json:",omitempty"` // they may have failed to deliver these
	Lost    []OldEntry `json:",omitempty"` // the newsroom had these once, and did not bring them back
	Earlier []OldEntry `json:",omitempty"` // of a history that was withheld or unavailable
}

// Old reports whether some records are of version 1 to 3.
func Old(records Map) bool { return records[oldHeadKey] != nil && records[headKey] == nil }

func readOld(records Map) (h oldHead, log []OldEntry, err error) {
	if !Old(records) {
		return h, nil, nil
	}
	if err := json.Unmarshal(records[oldHeadKey], &h); err != nil {
		return h, nil, err
	}
	log = make([]OldEntry, h.Entries)
	for position := range log {
		if err := json.Unmarshal(records[keyAt(oldLogPrefix, position)], &log[position]); err != nil {
			return h, nil, err
		}
	}
	return h, log, nil
}

// Convert returns the records that take the place of old ones, which may be none. tries are those of reconnections that were
// given up, and may have the only copy of a reply. placeOf tells where a session was.
//
// Nothing that it converts goes again by itself, unless a voiding waits. The next session is a return, whose history says what has arrived.
func Convert(old Map, left Leftovers, tries []Map, placeOf func(session [16]byte) Place) (Map, error) {
	h, log, err := readOld(old)
	if err != nil {
		return nil, err
	}
	records := Map{}
	d, _ := Load(records, [32]byte{}) // empty records always load
	for _, o := range left.Earlier {
		d.convert(o, true)
	}
	first := d.Entries
	for _, o := range log {
		d.convert(o, o.Seq < h.Out.Saved)
	}
	if _, withheld := h.Choices[format.NoHistory]; withheld {
		d.nameArrivals(h, first)
	}
	for _, try := range tries {
		if err := d.convertTry(try); err != nil {
			return nil, err
		}
	}
	d.convertMissing(left, log)
	d.convertUploads(h, first)
	for i, kind := range oldKinds {
		d.Count[kind] = h.Count[i]
	}
	for option, end := range h.Choices {
		if option == format.NoHistory || option == format.Void {
			d.Choices[option] = Choice{Wanted: true, Saved: end == 0, Lasting: end == 0 && option == format.NoHistory}
		}
	}
	if h.Tally.Session != [16]byte{} {
		d.Home = new(placeOf(h.Tally.Session))
	}
	d.Converted = true
	d.Holed = h.Gap != 0 || len(left.Earlier) > 0
	d.Held = d.Entries
	d.Next.Return = true
	d.Reconnect()
	return records, d.Save()
}

// convert adds an entry under the ID that the newsroom derives for it. saved counts only for a message.
func (d *Device) convert(o OldEntry, saved bool) Entry {
	e := Entry{Kind: oldKinds[min(int(o.Kind), len(oldKinds)-1)], Number: o.Seq, Time: o.Time, DayOnly: o.DayOnly}
	e.Saved = saved || e.Kind == format.Reply
	if e.Own() {
		e.Label = o.ID
	}
	content := o.Text
	if was := o.Document; was != nil {
		// An earlier release let some names grow past the limit.
		name := strings.ToValidUTF8(was.Name[:min(len(was.Name), format.MaxName)], "")
		e.Document = &Document{Name: name, Size: was.Size, Hash: was.Hash, Original: was.Original, Sealed: was.Sealed,
			Fate: format.Fate{Verdict: was.Verdict, Deleted: was.Deleted}, Offered: true, Gone: was.MayHaveArrived, Withdrawn: was.Cancelled}
		e.Saved = was.Verdict == format.Verified
		content = was.Hash[:]
	}
	e.ID = format.LegacyID(e.Kind, e.Number, content)
	// Numbers began again in each session of a withheld history, so two entries can come to one ID.
	for spare := -1; d.records.Get(idKey(e.ID)) != nil; spare-- {
		e.ID = format.LegacyID(e.Kind, spare, content)
	}
	d.append(&e, o.Text)
	if !e.Saved && e.Document.unjudged() {
		d.Unconfirmed.add(e.Position)
	}
	// The newsroom no longer has the hash of a document that editors had deleted by the time that it was converted.
	deleted := idKey(format.LegacyID(e.Kind, e.Number, make([]byte, len(Hash{}))))
	if e.Document != nil && (e.Saved || e.Document.Withdrawn) && d.records.Get(deleted) == nil {
		d.index(deleted, e.Position)
	}
	return e
}

// nameArrivals has the last session's replies, from a position on, also be found by their [format.ArrivalID].
func (d *Device) nameArrivals(h oldHead, first int) {
	place := h.Tally.Live
	for position := d.Entries - 1; position >= first; position-- {
		if d.Entry(position).Kind == format.Reply {
			place--
			d.index(idKey(format.ArrivalID(h.Tally.Session, place, d.Body(position))), position)
		}
	}
}

// convertTry adds the replies that only a try has. Those of a history that was not withheld will come again.
func (d *Device) convertTry(try Map) error {
	h, log, err := readOld(try)
	if _, withheld := h.Choices[format.NoHistory]; !withheld {
		return err
	}
	had := d.Entries
	for _, o := range log {
		repeated := o.Kind != 1
		for position := 0; position < had && !repeated; position++ {
			repeated = bytes.Equal(d.Body(position), o.Text) && d.Entry(position).Time.Equal(o.Time)
		}
		if !repeated {
			d.convert(o, true)
		}
	}
	return nil
}

// convertMissing adds what was lost or unsent, unless the last session's log has it again.
func (d *Device) convertMissing(left Leftovers, log []OldEntry) {
	again := slices.Clone(log)
	for i, o := range slices.Concat(left.Lost, left.Unsent) {
		if at := slices.IndexFunc(again, o.sentAgainAs); at >= 0 {
			again = slices.Delete(again, at, at+1) // only one: two may say the same
			continue
		}
		o.ID = ""
		d.Absent.add(d.convert(o, i < len(left.Lost)).Position)
	}
}

func (o OldEntry) sentAgainAs(e OldEntry) bool {
	switch {
	case e.Kind != o.Kind || e.Kind == 1:
		return false
	case o.ID != "" && e.ID == o.ID:
		return true
	case o.Document == nil || e.Document == nil:
		return e.Seq >= o.Seq && bytes.Equal(e.Text, o.Text)
	}
	was := o.Document
	now := e.Document
	same := now.Hash == was.Hash || cmp.Or(now.Original, now.Hash) == cmp.Or(was.Original, was.Hash)
	return same && now.Name == was.Name && (was.Verdict != format.Verified || e.Seq >= o.Seq && !now.Cancelled)
}

// convertUploads keeps the copies in the outbox, and the cancellations that were under way. The log starts at a position.
func (d *Device) convertUploads(h oldHead, first int) {
	for _, u := range h.Uploads {
		e := d.Entry(first + u.Position)
		switch {
		case e.Document == nil:
		case u.Cancelled || u.File == "":
			d.withdraw(e)
		default:
			e.Document.Gone = true // nothing says how much of it has left
			d.put(e)
			d.Kept = append(d.Kept, Upload{Position: e.Position, Copy: u.Copy})
		}
	}
}
