package lanternpost

import (
	"context"
	"slices"
	"sync"

	"example.org/wick"
	"example.org/wick/lanternpost/internal/device"
	"example.org/wick/lanternpost/internal/format"
)

// The recent replies are the last so many, or more if those weigh less than this: some hundred of the usual length.
const (
	leastRecent  = 4
	recentWeight = 48 << 10
)

// recent is what [Conversation.Recent] has read of the history. No entry changes its kind, and no reply its words.
type recent struct {
	sync.Mutex
	read    int   // entries
	own     []int // the positions of the source's own
	replies []int // and of the newest of the rest
	weight  int64 // of replies
}

// Recent is History without the older of the replies before the position unseen, and says how many those are. It does not
// read them. So a newsroom cannot, by having sent many, keep busy a program that shows the conversation, and keeps a clock too.
func (c *Conversation) Recent(ctx context.Context, unseen int) (entries []Entry, omitted int, err error) {
	r := &c.recent
	err = c.look(ctx, func(d *device.Device, tx *wick.Tx) error {
		r.Lock()
		defer r.Unlock()
		r.catchUp(d)
		shown := slices.Concat(r.own, r.replies)
		for position := unseen; len(r.replies) > 0 && position < r.replies[0]; position++ {
			shown = append(shown, position)
		}
		slices.Sort(shown)
		shown = slices.Compact(shown)
		omitted = d.Entries - len(shown)
		status := c.statusOf(tx)
		for _, position := range d.Arrange(shown) {
			entries = append(entries, describe(d, d.Entry(position), status))
		}
		return d.Err()
	})
	return entries, omitted, err
}

func (r *recent) catchUp(d *device.Device) {
	for ; r.read < d.Entries; r.read++ {
		if d.Entry(r.read).Own() {
			r.own = append(r.own, r.read)
			continue
		}
		r.replies = append(r.replies, r.read)
		r.weight += format.Weight(d.Body(r.read))
		for len(r.replies) > leastRecent && r.weight > recentWeight {
			r.weight -= format.Weight(d.Body(r.replies[0]))
			r.replies = r.replies[1:]
		}
	}
}
