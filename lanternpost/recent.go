package lanternpost

import (
	"context"
	"slices"
	"sync"

	"example.org/wick"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/ledger"
)

// The recent replies are the last so many, or more if those weigh less than this: some hundred of the usual length.
const (
	leastRecent  = 4
	recentWeight = 48 << 10
)

// recent is what [Conversation.Recent] has read of the history. No entry changes its kind, and no reply changes at all.
type recent struct {
	sync.Mutex
	read    int   // entries
	own     []int // the positions of those that are not replies
	replies []Entry
	weight  int64 // of replies
	omitted int
}

// Recent is History without the older of the replies before the position unseen, and says how many those are. It does not
// read them. So a newsroom cannot, by having sent many, keep busy a program that shows the conversation, and keeps a clock too.
func (c *Conversation) Recent(ctx context.Context, unseen int) (entries []Entry, omitted int, err error) {
	r := &c.recent
	err = c.transact(ctx, func(tx *wick.Tx) error {
		r.Lock()
		defer r.Unlock()
		var h head
		if _, err := ledger.Get(tx, ledger.Head, &h); err != nil {
			return err
		}
		if err := r.catchUp(tx, h.Entries); err != nil {
			return err
		}
		entries = slices.Clone(r.replies)
		omitted = r.omitted
		for _, position := range r.own {
			var e Entry
			if err := ledger.Entry(tx, position, &e); err != nil {
				return err
			}
			entries = append(entries, e)
		}
		for position := unseen; len(r.replies) > 0 && position < r.replies[0].Position; position++ {
			var e Entry
			if err := ledger.Entry(tx, position, &e); err != nil {
				return err
			}
			if e.Kind == FromEditor {
				entries = append(entries, e)
				omitted--
			}
		}
		status := tx.Status()
		for i := range entries {
			h.noteDelivery(&entries[i], status)
		}
		return nil
	})
	slices.SortFunc(entries, func(a, b Entry) int { return a.Position - b.Position })
	return entries, omitted, err
}

func (r *recent) catchUp(tx *wick.Tx, entries int) error {
	for ; r.read < entries; r.read++ {
		var e Entry
		if err := ledger.Entry(tx, r.read, &e); err != nil {
			return err
		}
		if e.Kind != FromEditor {
			r.own = append(r.own, r.read)
			continue
		}
		r.replies = append(r.replies, e)
		r.weight += format.Weight(e.Text)
		for len(r.replies) > leastRecent && r.weight > recentWeight {
			r.weight -= format.Weight(r.replies[0].Text)
			r.replies = r.replies[1:]
			r.omitted++
		}
	}
	return nil
}
