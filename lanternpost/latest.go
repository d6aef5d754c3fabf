package lanternpost

import (
	"context"
	"slices"
	"sync"

	"example.org/wick"
	"example.org/wick/lanternpost/internal/device"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/sealing"
)

// The latest entries are at least leastLatest. Older ones leave latestStep at a time, so that a page seldom shifts.
const (
	leastLatest = 200
	latestStep  = 100
)

// Omitted counts the entries that [Conversation.Latest] has left out.
type Omitted struct{ Messages, Replies int }

// latest has the kind of each entry that was found to need no attention, by position, so that it is read only once.
type latest struct {
	sync.Mutex
	settled []format.Kind
}

// Latest is History without its older messages and replies, so that what it costs does not grow with the conversation. It keeps
// every file, and all that has not arrived, is missing or has a bad verdict.
func (c *Conversation) Latest(ctx context.Context) (entries []Entry, omitted Omitted, err error) {
	err = c.lookOpened(ctx, func(d *device.Device, tx *wick.Tx) error {
		c.latest.Lock()
		defer c.latest.Unlock()
		order := d.Order()
		older := max(len(order)-leastLatest, 0) / latestStep * latestStep
		if d.Unreleased > 0 && d.Choices[format.NoHistory].Wanted { // no return would bring again the replies that count as shown
			older = 0
		}
		var shown []int
		for _, position := range order[:older] {
			switch c.latest.settledKind(d, position) {
			case format.Message:
				omitted.Messages++
			case format.Reply:
				omitted.Replies++
			default:
				shown = append(shown, position)
			}
		}
		entries = arrange(d, slices.Concat(shown, order[older:]), c.statusOf(tx))
		return d.Err()
	})
	return entries, omitted, err
}

// settledKind returns zero for an entry that needs attention.
func (l *latest) settledKind(d *device.Device, position int) format.Kind {
	if d.Absent.Has(position) || d.Unconfirmed.Has(position) && d.Restore != nil {
		return 0
	}
	if len(l.settled) < d.Entries {
		l.settled = append(l.settled, make([]format.Kind, d.Entries-len(l.settled))...)
	}
	if l.settled[position] == 0 {
		e := d.Entry(position)
		if e.Saved && e.File == nil && !e.Unopened && d.Verdict(e).Good() && d.Flaw(e) == sealing.InOrder {
			l.settled[position] = e.Kind
		}
	}
	return l.settled[position]
}
