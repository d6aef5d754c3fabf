package lanternpost

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost/internal/device"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/sealing"
)

// A Preview is what to show while a long history comes back, oldest first.
type Preview struct {
	// Newest are its last messages and replies, but for those that this device had before. If the newsroom seals, all are verified.
	// They have no Position, are no events, and will be in the history once that is here.
	Newest []Entry
	// Alone says that the preview hides the whole of the history so far.
	Alone bool

	had int // entries
}

// Hides reports that an entry is of the history that is still coming. A nil Preview hides none.
func (p *Preview) Hides(e Entry) bool {
	return p != nil && e.Position >= p.had && e.Standing != Waiting
}

// WaitPreview is [Conversation.WaitReady], but returns as soon as a long history's [Preview] has come.
func (c *Conversation) WaitPreview(ctx context.Context) error {
	return c.wait(ctx, func(s *step) (bool, error) {
		ready, err := s.isReady()
		return ready || s.Census.Previews > 0 && !s.over, err
	})
}

// Preview returns nil unless a long history is on its way back, and the device had nothing before or has been sent something newer.
func (c *Conversation) Preview(ctx context.Context) (p *Preview) {
	var frames []format.Entry
	var letters []sealing.Letter
	sealed := false
	c.look(ctx, func(d *device.Device, _ *wick.Tx) error { // if this fails, so does History
		frames = d.Previewed()
		sealed = d.Sealing != nil
		return nil
	})
	if len(frames) == 0 {
		return nil
	}
	if sealed {
		letters = c.previewed.unseal(c, frames)
	}
	c.look(ctx, func(d *device.Device, tx *wick.Tx) error {
		var thread *sealing.Thread
		if d.Sealing != nil {
			thread = c.thread()
		}
		newest := d.Newest(frames, letters, thread, c.trustNow(d, tx.Card()))
		if d.Preview == nil || len(newest) == 0 && d.Preview.Had > 0 {
			return nil
		}
		p = &Preview{Alone: d.Preview.Had == 0 && d.AllSent(), had: d.Preview.Had}
		for _, f := range newest {
			p.Newest = append(p.Newest, describePreviewed(f))
		}
		return nil
	})
	return p
}

func describePreviewed(f format.Entry) Entry {
	e := Entry{
		Position: -1, Kind: FromEditor, EntryID: EntryID(f.ID), Refers: EntryID(f.Refers), Seq: int(f.Number), Text: slices.Clone(f.Body),
		Time: f.Time, DayOnly: f.Time.Equal(f.Time.Truncate(24 * time.Hour)), Format: Format(f.Format), Standing: Arrived, Delivery: wick.DeliverySaved,
	}
	if f.Kind == format.Message {
		e.Kind = FromSource
	}
	if f.Format == format.Sealed {
		e.Seal = sealing.Verified
	}
	return e
}

// previewed has the letters of the last preview, by their frames. Unsealing is slow, and so is done once, and outside any step.
type previewed struct {
	sync.Mutex
	letters map[string]sealing.Letter
}

func (p *previewed) unseal(c *Conversation, frames []format.Entry) (letters []sealing.Letter) {
	p.Lock()
	defer p.Unlock()
	earlier := p.letters
	p.letters = map[string]sealing.Letter{}
	for _, f := range frames {
		key := string(format.Encode(f))
		letter, known := earlier[key]
		if !known {
			letter = c.thread().Unseal(&sealing.Trust{Address: c.address}, f)
			yield()
		}
		p.letters[key] = letter
		letters = append(letters, letter)
	}
	return letters
}
