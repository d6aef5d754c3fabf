package device

// What a device seals. The log has its own entries in the clear, and each session gets them sealed afresh, to the keys of that time.

import (
	"cmp"
	"encoding/json"
	"slices"

	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/sealing"
)

// A dress is how entries may leave in this step.
type dress uint8

const (
	held dress = iota // this run has not heard whether the newsroom seals, or to which keys
	plain
	sealed
)

// MaySendPlain takes the word of this run's view that the newsroom does not seal. A device that has seen it seal does not believe that.
func (d *Device) MaySendPlain() {
	if d.Sealing == nil {
		d.dress = plain
	}
}

// Believe takes the newsroom's latest keys, and what those come to. They may be only the folder's.
func (d *Device) Believe(keys Keys, trust *sealing.Trust, anchor sealing.Fingerprint) {
	d.trust = trust
	if d.Sealing == nil {
		d.Sealing = &Sealing{Thread: sealing.State{Anchor: anchor}}
	}
	d.Sealing.Always = trust.Converted.IsZero()
	if d.Sealing.Keys != keys.Digest {
		d.Sealing.Keys = keys.Digest
		d.Sealing.askAgain()
		record, _ := json.Marshal(keys)
		d.records.Put(keysKey, record)
	}
}

// MaySeal follows [Device.Believe], if those keys are from this run's view.
func (d *Device) MaySeal(thread *sealing.Thread) {
	d.thread = thread
	d.dress = sealed
}

// SavedKeys returns those that a device which seals was last given.
func (d *Device) SavedKeys() (keys Keys) {
	d.err = cmp.Or(d.err, json.Unmarshal(d.records.Get(keysKey), &keys))
	return keys
}

// Trust returns what some keys come to. A list that cannot be read is as none.
func (k Keys) Trust() *sealing.Trust {
	list, _ := sealing.ParseList(k.List)
	return &sealing.Trust{Address: k.Address, Recovery: k.Recovery, Converted: k.Converted, List: list, Began: k.Began}
}

// enchain gives one of the source's own entries its name, and as its parents what the person had when writing it.
func (d *Device) enchain(e *Entry) {
	if d.Sealing == nil || e.Name != (sealing.Name{}) {
		return
	}
	thread := &d.Sealing.Thread
	thread.Fixed = true
	e.Format = format.Sealed
	e.Verdict = sealing.Verified
	e.Name = sealing.NameOf(thread.Anchor, e.Kind, e.ID)
	e.Parents = thread.Parents(e.Kind)
	d.put(*e)
	d.index(nameKey(e.Name), e.Position)
	d.follow(*e)
}

// follow makes an entry a parent of the next, if the newsroom has it or will have it first.
func (d *Device) follow(e Entry) {
	if d.Sealing == nil || e.Verdict != sealing.Verified || e.Kind > format.Document {
		return
	}
	standing := d.Standing(e)
	if e.File != nil {
		e.Kind = sealing.KindAttachment
	}
	if standing == Arrived || standing == Unconfirmed || standing == Waiting && e.Kind == format.Message {
		d.Sealing.Thread.Follow(e.Kind, e.Name, e.Parents)
	}
}

// retrace finds the heads again, once a return has shown what the newsroom has.
func (d *Device) retrace() {
	if d.Sealing == nil {
		return
	}
	d.Sealing.History = d.Entries
	d.findHeads()
}

func (d *Device) findHeads() {
	d.Sealing.Thread.Heads = nil
	for _, position := range d.Order() {
		d.follow(d.Entry(position))
	}
}

// Named returns the position of the entry that has a name.
func (d *Device) Named(name sealing.Name) (position int, found bool) {
	return d.position(nameKey(name))
}

// filedBefore reports whether the newsroom has an entry, or is sure to file it before one of a kind that is written now.
func (d *Device) filedBefore(name sealing.Name, kind format.Kind) bool {
	position, found := d.Named(name)
	inFlight := slices.ContainsFunc(d.Outbox.Flight, func(f Flight) bool { return f.Position == position })
	return found && (inFlight && kind == format.Message || d.Entry(position).Saved && !d.Absent.Has(position))
}

// wrap returns the frame of one of the source's entries as it is to travel. It fails only if the list has a key that is none.
func (d *Device) wrap(e Entry, frame format.Entry) (_ format.Entry, ok bool) {
	if d.dress == plain {
		return frame, true
	}
	d.Undecided = false // this entry settles it
	d.enchain(&e)
	parents := slices.DeleteFunc(slices.Clone(e.Parents), func(name sealing.Name) bool { return !d.filedBefore(name, e.Kind) })
	if len(parents) < len(e.Parents) {
		e.Parents = parents
		d.put(e)
	}
	return d.seal(frame, parents)
}

func (d *Device) seal(frame format.Entry, parents []sealing.Name) (_ format.Entry, ok bool) {
	thread := d.thread.With(d.Sealing.outgoing())
	thread.Heads = parents
	batch, err := thread.Seal(d.trust, frame)
	if err != nil {
		return format.Entry{}, false
	}
	return batch[0].Entry, true
}

// introduce gives editors the source's key, so that they can write first. Each session does, since a restore may have lost it,
// and does again if that could go only to the safe.
func (d *Device) introduce(chat Chat) {
	if d.dress != sealed {
		return
	}
	reach := ToEditors
	if !d.trust.InDate() {
		reach = ToRecovery
	}
	asks := d.querying() && d.Sealing.Query.End == 0
	if d.Sealing.Introduced >= reach && !asks {
		return
	}
	frame, ok := d.seal(format.Entry{ID: format.NewEntryID(), Kind: format.Introduction}, nil)
	if !ok {
		return
	}
	if asks {
		frame.Number = format.Version
	}
	end := chat.Write(frame)
	if end != 0 {
		d.Sealing.Introduced = reach
	}
	if asks {
		d.Sealing.Query.End = end
	}
}

// noteBeginning is for when it is certain that this session begins a conversation.
func (d *Device) noteBeginning() {
	if d.dress == plain || d.Sealing == nil {
		return
	}
	for position := d.Held; position < d.Entries; position++ {
		if d.Entry(position).Format == format.Plain {
			return
		}
	}
	d.Sealing.Thread.BeganSealed = true
}
