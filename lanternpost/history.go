package lanternpost

import (
	"bytes"
	"context"
	"slices"

	"example.org/wick"
	"example.org/wick/lanternpost/internal/device"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/sealing"
)

// Read returns the history in a folder. It changes nothing and sends nothing.
func Read(dir string, secret Secret) ([]Entry, error) {
	d, err := read(dir, secret)
	if err != nil {
		return nil, err
	}
	if left := backlogOf(d); left != nil {
		left.open(d, secret)
	}
	// A stream that is not listed would count as saved to its end.
	return history(d, wick.Status{State: wick.Open, Away: true, Streams: []wick.StreamStatus{{ID: wick.StreamID(d.Chat)}}})
}

func read(dir string, secret Secret) (*device.Device, error) {
	records, err := wick.ReadRecords(sessionDir(dir), secret.folderKey())
	if err == nil && device.Old(records) {
		records, err = device.Convert(records, device.Leftovers{}, nil, placeOf)
	}
	if err != nil {
		return nil, err
	}
	return device.Load(device.Map(records), [32]byte{})
}

// Irreplaceable reports whether a folder has replies that no later return would bring again: the history is
// withheld, and the newsroom may have heard that they are saved. It changes nothing and sends nothing.
func Irreplaceable(dir string, secret Secret) (bool, error) {
	d, err := read(dir, secret)
	if err != nil {
		return false, err
	}
	isReply := func(position int) bool { return d.Entry(position).Kind == format.Reply }
	return (d.Home != nil || d.Converted) && d.Choices[format.NoHistory].Wanted && slices.ContainsFunc(d.Order(), isReply), d.Err()
}

// look is update for what changes nothing.
func (c *Conversation) look(ctx context.Context, fn func(*device.Device, *wick.Tx) error) error {
	return c.transact(ctx, func(tx *wick.Tx) error {
		d, err := device.Load(tx, c.veil)
		if err != nil {
			return err
		}
		return fn(d, tx)
	})
}

// statusOf is the session's status, in which one that is being replaced counts as its successor.
func (c *Conversation) statusOf(tx *wick.Tx) wick.Status {
	status := tx.Status()
	if c.move.Load().leaves(tx.Session()) {
		return wick.Status{State: wick.Opening, Gateways: status.Gateways}
	}
	return status
}

// History returns all the entries, with how far the source's own have got. They are in the newsroom's order as far as the
// last return, and then in that of their positions. If the newsroom seals, some positions are not shown.
func (c *Conversation) History(ctx context.Context) (entries []Entry, err error) {
	err = c.lookOpened(ctx, func(d *device.Device, tx *wick.Tx) error {
		entries, err = history(d, c.statusOf(tx))
		return err
	})
	return entries, err
}

func history(d *device.Device, status wick.Status) ([]Entry, error) {
	entries := arrange(d, d.Order(), status)
	return entries, d.Err()
}

// describe returns an entry as the application sees it. One that only a later release can read is Unavailable.
func describe(d *device.Device, e device.Entry, status wick.Status) Entry {
	described := Entry{
		Position: e.Position, Kind: Unavailable, EntryID: EntryID(e.ID), Refers: EntryID(e.Refers), Seq: e.Number,
		Time: e.Time, DayOnly: e.DayOnly, ID: e.Label, Standing: d.Reported(e), Replaced: e.Replaced,
		Format: Format(e.Format), Seal: d.Verdict(e), Order: d.Flaw(e),
	}
	described.Delivery = delivery(d, described, status)
	switch {
	case e.Unopened || e.Format > format.Stored:
	case e.Kind == format.Message:
		described.Kind = FromSource
		described.Text = bytes.Clone(d.Text(e))
		described.Kept = described.Text != nil
		described.Cancellable = d.Cancellable(e)
	case e.File != nil:
		described.Kind = FromEditor
		described.Document = describeAttachment(d, e)
	case e.Kind == format.Reply:
		described.Kind = FromEditor
		described.Text = bytes.Clone(d.Text(e))
	case e.Document != nil:
		described.Kind = Upload
		described.Document = describeDocument(d, e, status)
		described.Kept = d.HasCopy(e.Position)
		described.Cancellable = d.Cancellable(e)
	}
	if described.Kind == FromEditor && described.Seal == sealing.Former {
		described.Doubted = bytes.Clone(d.Doubted(e.Position))
	}
	// A document that has arrived stays so for its sender, whoever has wanted rid of it since.
	if described.Standing == Settled && e.Document.Fate.Verdict == format.Verified {
		described.Delivery = wick.DeliverySaved
	}
	return described
}

func delivery(d *device.Device, e Entry, status wick.Status) wick.Delivery {
	switch {
	case e.Standing == Arrived || e.Standing == Unconfirmed:
		return wick.DeliverySaved
	case e.Standing != Waiting || isOver(status):
		return wick.DeliveryFailed
	case status.Away:
		return wick.DeliveryAway
	}
	flight, written := slices.BinarySearchFunc(d.Outbox.Flight, e.Position, func(f device.Flight, position int) int { return f.Position - position })
	if written {
		// The acknowledgement alone does not make it saved.
		return min(status.Delivery(wick.StreamID(d.Chat), d.Outbox.Flight[flight].End), wick.DeliverySent)
	}
	if _, offered := progress(d, e.Position, status); offered {
		return wick.DeliverySent
	}
	return wick.DeliveryQueued
}

// progress returns how many bytes of the document at a position the newsroom has acknowledged, if it has a stream.
func progress(d *device.Device, position int, status wick.Status) (saved int64, offered bool) {
	for _, u := range d.Uploads[:min(len(d.Uploads), format.MaxUploads)] {
		for _, st := range status.Streams {
			if u.Position == position && u.Start > 0 && !u.Reset && st.ID == wick.StreamID(u.Stream) {
				return u.From + max(st.Saved-u.Start, 0), true
			}
		}
	}
	return 0, false
}

func describeDocument(d *device.Device, e device.Entry, status wick.Status) *Document {
	doc := e.Document
	arrived := doc.Fate.Verdict == format.Verified
	described := &Document{
		Name: doc.Name, Size: doc.Size, Hash: Hash(doc.Hash), Sealed: doc.Sealed, Original: Hash(doc.Original),
		Verdict: Verdict(doc.Fate.Verdict), Cancelled: doc.Withdrawn || doc.Fate.Cancelled, Deleted: doc.Fate.Deleted,
		MayHaveArrived: doc.Withdrawn && (doc.Gone || arrived),
	}
	if !d.Verdict(e).Good() {
		described.Name = ""
	}
	described.Saved, _ = progress(d, e.Position, status)
	described.Saved = max(described.Saved, doc.Fate.Offset)
	if arrived {
		described.Saved = doc.Size
	}
	return described
}

// Home returns the cell to which a folder's beginning has gone, or that has welcomed it, if there is one. It changes nothing and sends nothing.
func Home(dir string, secret Secret) (cell wick.Cell, chosen bool) {
	d, err := read(dir, secret)
	if err != nil || d.Home == nil {
		return 0, false
	}
	return wick.Cell(d.Home.Cell), true
}
