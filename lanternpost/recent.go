package lanternpost

import (
	"context"
	"maps"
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

// recent is what [Conversation.Recent] has read of the history. No entry changes its kind.
type recent struct {
	sync.Mutex
	read    int   // entries
	own     []int // the positions of the source's own
	replies []int // and of the newest of the rest
	weights []int64
	weight  int64        // of replies
	hidden  int          // entries that are never shown
	asked   map[int]bool // the files that the person has said yes to, even if one has failed since
	opened  int          // the position before which the last call had all opened
}

// Recent is History without the older of the replies before the position unseen, and says how many those are. It does not
// read them. So a newsroom cannot, by having sent many, keep busy a program that shows the conversation, and keeps a clock too.
// It keeps each file that has been accepted.
func (c *Conversation) Recent(ctx context.Context, unseen int) (entries []Entry, omitted int, err error) {
	r := &c.recent
	err = c.lookOpened(ctx, func(d *device.Device, tx *wick.Tx) error {
		r.Lock()
		defer r.Unlock()
		if d.Sealing != nil && r.read > 0 {
			unseen = min(unseen, r.opened)
		}
		r.catchUp(d)
		shown := slices.AppendSeq(slices.Concat(r.own, r.replies), maps.Keys(r.asked))
		for position := unseen; len(r.replies) > 0 && position < r.replies[0]; position++ {
			if d.Entry(position).Kind != format.Audience {
				shown = append(shown, position)
			}
		}
		slices.Sort(shown)
		shown = slices.Compact(shown)
		omitted = d.Entries - r.hidden - len(shown)
		entries = arrange(d, d.Arrange(shown), c.statusOf(tx))
		return d.Err()
	})
	return entries, omitted, err
}

func (r *recent) catchUp(d *device.Device) {
	if d.Sealing != nil {
		r.opened = d.Sealing.Reached
	}
	if r.asked == nil {
		r.asked = map[int]bool{}
	}
	for _, dl := range d.Downloads {
		r.asked[dl.Position] = true
	}
	for ; r.read < d.Entries; r.read++ {
		switch e := d.Entry(r.read); {
		case e.Own():
			r.own = append(r.own, r.read)
		case e.Kind == format.Audience:
			r.hidden++
		default:
			r.addReply(r.read, format.Weight(nil)+int64(d.Size(r.read)))
		}
	}
}

func (r *recent) addReply(position int, weight int64) {
	r.replies = append(r.replies, position)
	r.weights = append(r.weights, weight)
	r.weight += weight
	for len(r.replies) > leastRecent && r.weight > recentWeight {
		r.weight -= r.weights[0]
		r.replies = r.replies[1:]
		r.weights = r.weights[1:]
	}
}
