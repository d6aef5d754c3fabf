package device

// A folder of version 4 or 5 is brought up to date as it is loaded.

import (
	"encoding/json"
	"slices"
)

func (d *Device) upgrade() error {
	if d.Version == 4 {
		d.migrateChoice()
	}
	if d.Version <= 5 {
		if err := d.migrateSplices(); err != nil {
			return err
		}
		if d.Stage == Returning { // the order of the history so far was not kept
			d.Leave(d.Next)
		}
		d.sealAgain()
	}
	d.Version = Format.Newest
	return nil
}

// sealAgain replaces a session in which entries are on their way to the safe alone. Version 5 cannot read this release's
// key list, and so takes it for none. Each session seals afresh.
func (d *Device) sealAgain() {
	listless := d.Sealing != nil && d.Sealing.Keys&1 == 0 // that bit says whether the list is in date
	switch {
	case !listless || len(d.Outbox.Flight)+len(d.Uploads) == 0:
	case d.Stage == Ready:
		d.Reconnect()
	case d.Stage == Beginning:
		d.Leave(d.Next)
	}
}

// migrateSplices keeps the order of version 5, which showed the entries from one position up to another before an earlier one.
func (d *Device) migrateSplices() error {
	var old struct {
		Splices []struct{ From, To, Before int }
	}
	if err := json.Unmarshal(d.loaded, &old); err != nil || len(old.Splices) == 0 || d.records.Get(orderKey) != nil {
		return err
	}
	order := d.Order()
	for _, s := range old.Splices {
		moved := func(position int) bool { return position >= s.From && position < s.To }
		run := slices.DeleteFunc(slices.Clone(order), func(position int) bool { return !moved(position) })
		order = slices.DeleteFunc(order, moved)
		order = slices.Insert(order, max(slices.Index(order, s.Before), 0), run...)
		for _, position := range run {
			e := d.Entry(position)
			e.Late = true
			d.put(e)
		}
	}
	d.setOrder(order)
	return d.err
}
