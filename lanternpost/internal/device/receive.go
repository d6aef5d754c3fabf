package device

// What a device makes of the newsroom's frames.

import (
	"cmp"
	"slices"
	"time"

	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/sealing"
)

const (
	// maxHops allows for a wrong cell, and then for a conversation that is not in its codename's shard. Each
	// hop dials the gateways again unless the pacing is constant, so a newsroom must not have many.
	maxHops = 3
	// maxDocuments is above what a newsroom takes, and bounds one that lies.
	maxDocuments = 1 << 16
	// maxSpanned is more IDs than a conversation can have. A short frame names many, and each costs a look.
	maxSpanned = 1 << 19
)

// Receive takes a frame from the chat of a session that is at a place. Each kind is allowed only at some stages.
func (d *Device) Receive(m Moment, at Place, frame format.Frame) error {
	returning := d.Stage == Returning
	opening := returning || d.Stage == Beginning
	switch f := frame.(type) {
	case format.Probe:
		return nil
	case format.Entry:
		if returning || d.Stage == Ready && f.Kind != format.Message && f.Kind != format.Document {
			return d.merge(m, f)
		}
	case format.Preview:
		if returning && len(d.Census.Listed) == 0 {
			return d.takePreview(f)
		}
	case format.State:
		if returning && d.Census.Spanned < maxSpanned || d.Stage == Ready && f.Span.Count == 1 {
			d.takeState(f)
			return nil
		}
	case format.Gap:
		if returning {
			earlier := d.Census.Gap
			f.Unavailable = f.Unavailable || earlier != nil && earlier.Unavailable
			f.Stored = f.Stored || earlier != nil && earlier.Stored
			d.Census.Gap = &f
			d.Gap = &f
			return nil
		}
	case format.Poll:
		if d.Stage == Ready && f.Number <= d.Polls.Written {
			d.answered(f.Number)
			return nil
		}
	case format.Activity:
		if returning {
			d.Census.Activity = f
			return nil
		}
	case format.Trimmed:
		if returning {
			d.Census.Trimmed = true
			return nil
		}
	case format.Teams:
		if returning {
			d.Teams = f
			return nil
		}
	case format.Restriction:
		if d.underWay() {
			return d.takeRestriction(f)
		}
	case format.Restored:
		if d.Restore == nil || d.Restore.Era != f.Era {
			d.Restore = &Restore{f, d.Entries}
			d.Census.Restored = returning
		}
		return nil
	case format.Choice:
		if d.Stage == Ready {
			d.Choices[f.Option].Lasting = d.Choices[f.Option].Wanted
			return nil
		}
	case format.Welcome:
		if opening {
			d.welcome(m, at, f)
			return nil
		}
	case format.Unknown:
		if returning {
			d.deny(at, f)
			return nil
		}
	case format.Elsewhere:
		if opening && d.Hops < maxHops {
			d.Hops++
			d.Early = d.Early && returning // nothing of this session is filed
			d.Leave(Route{Return: true, Cell: &f.Cell, Shard: &f.Shard})
			return nil
		}
	}
	return format.ErrMalformed
}

// merge takes an entry, which this device may have already.
func (d *Device) merge(m Moment, f format.Entry) error {
	d.Weight[slot(f.Kind)] += format.Weight(f.Body)
	tooMany := f.Kind == format.Document && d.Weight[f.Kind] > maxDocuments*format.Weight(make([]byte, format.MaxName))
	if tooMany || d.Weight[slot(f.Kind)] > 2*format.MaxChat || f.Kind == format.Reply && d.Weight[f.Kind] > format.MaxChat {
		return format.ErrMalformed
	}
	e, known := d.find(f.ID)
	if !known && f.Kind == format.Reply && f.Format == format.Plain && f.Refers.Legacy() { // see [format.ArrivalID]
		e, known = d.find(f.Refers)
		f.Refers = 0
	}
	switch {
	case known && (e.Kind != f.Kind || f.Kind == format.Reply && (e.File == nil) != (f.File == nil)):
		return format.ErrMalformed
	case known:
		d.noteRepeat(&e)
		d.revive(&e, f)
		d.reopenAudience(&e, f)
		d.recognise(e, f)
	default:
		e = d.adopt(m, f)
	}
	if d.Stage == Returning && !d.Census.Listed.Has(e.Position) {
		d.Census.Listed.add(e.Position)
		d.Census.Order.add(e.Position)
	}
	if d.Stage == Returning && d.Absent.Has(e.Position) {
		d.Census.Back.add(e.Position)
	}
	d.Absent.remove(e.Position)
	return nil
}

func fateOf(f format.Entry) format.Fate {
	if f.File != nil {
		return f.File.Fate
	}
	return format.Fate{Verdict: format.Verified}
}

func (d *Device) recognise(e Entry, f format.Entry) {
	if e.Own() {
		d.Count[e.Kind] = max(d.Count[e.Kind], int(f.Number)+1)
		if e.Kind == format.Message && e.Number != int(f.Number) {
			e.Number = int(f.Number)
			d.put(e)
		}
		d.learn(e, fateOf(f))
	}
	d.noteDeletion(e, fateOf(f).Deleted)
}

// adopt adds an entry that is new to this device.
func (d *Device) adopt(m Moment, f format.Entry) Entry {
	e := Entry{ID: f.ID, Kind: f.Kind, Format: f.Format, Refers: f.Refers, Number: int(f.Number), Time: m.Now, Foreign: true, Saved: true}
	if d.Stage == Returning {
		e.Time = f.Time
		e.DayOnly = f.Time.Equal(f.Time.Truncate(24 * time.Hour))
		e.Late = d.Holed
	}
	if f.Kind == format.Reply && f.Number == 0 { // as all are, if the history is withheld
		e.Number = d.Count[f.Kind]
	}
	e.Unopened = d.needsVerdict(f)
	if f.Kind == format.Document {
		e.Saved = f.File.Fate.Verdict == format.Verified
	}
	d.describeFile(&e, f)
	d.append(&e, f.Body)
	if e.Own() && e.Saved {
		d.Rivals.Shown.add(e.Position)
	}
	switch {
	case e.Unopened:
		d.Unopened++
	case f.Kind == format.Reply:
		d.News = append(d.News, e)
	}
	if f.File != nil && !e.Unopened && d.Sealing != nil { // it is deleted, and may be a parent
		d.index(nameKey(sealing.NameOf(d.Sealing.Thread.Anchor, f.TravelsAs(), e.ID)), e.Position)
	}
	return e
}

func (d *Device) describeFile(e *Entry, f format.Entry) {
	switch {
	case f.Kind == format.Document:
		e.Document = d.documentOf(f)
	case f.File != nil:
		e.File = &Document{Size: f.File.Size, Hash: f.File.Hash, Sealed: f.File.Sealed, Fate: format.Fate{Deleted: f.File.Fate.Deleted}}
	}
}

func (d *Device) documentOf(f format.Entry) *Document {
	file := f.File
	doc := &Document{Size: file.Size, Hash: file.Hash, Original: d.veil(f.ID, file.Original), Sealed: file.Sealed, Fate: file.Fate, Offered: true}
	if f.Format == format.Plain && !d.needsVerdict(f) {
		doc.Name = string(f.Body)
	}
	return doc
}

// revive takes a document that this device has known only as deleted, and that a restore has brought back.
func (d *Device) revive(e *Entry, f format.Entry) {
	if doc := cmp.Or(e.Document, e.File); doc == nil || len(f.Body) == 0 || doc.Name != "" || d.Size(e.Position) > 0 {
		return
	}
	e.Format = f.Format
	d.describeFile(e, f)
	e.Unopened = d.needsVerdict(f)
	d.put(*e)
	if e.Unopened || e.File != nil {
		d.records.Put(keyAt(bodyPrefix, e.Position), f.Body)
	}
	if e.Unopened {
		d.Unopened++
		d.reconsiderFrom(e.Position)
	}
}

func (d *Device) takeState(f format.State) {
	if d.Stage == Returning {
		d.Census.Spanned += int(f.Span.Count)
	}
	for i := range format.EntryID(f.Span.Count) {
		e, known := d.find(f.Span.First + i)
		if !known || !e.Own() {
			d.noteDeletion(e, f.Fate.Deleted)
			continue
		}
		d.learn(e, f.Fate)
		if d.Stage == Returning {
			d.Census.Stated.add(e.Position)
			continue
		}
		if f.Fate.Deleted {
			d.free(e.Position)
		}
		d.Cancels = slices.DeleteFunc(d.Cancels, func(c Cancel) bool { return c.Position == e.Position && c.Written })
	}
}

// learn takes the newsroom's word on one of the source's entries.
func (d *Device) learn(e Entry, fate format.Fate) Entry {
	changed := !e.Saved && fate.Verdict == format.Verified
	e.Saved = e.Saved || changed
	if changed && e.Foreign {
		d.Rivals.Shown.add(e.Position)
	}
	news := changed
	if doc := e.Document; doc != nil {
		judged := fate.Verdict != format.Unfinished
		news = judged && fate.Verdict != doc.Fate.Verdict && !doc.Withdrawn
		changed = changed || doc.Fate != fate || doc.Gone && judged
		doc.Fate = fate
		doc.Gone = doc.Gone && !judged
	}
	if changed {
		d.put(e)
	}
	if news {
		d.News = append(d.News, e)
	}
	return e
}
