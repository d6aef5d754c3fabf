package newsroom

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick"
	"example.org/wick/lanternpost/internal/conversation"
)

const (
	day = 24 * time.Hour
	// maxBlurring is the most conversations that one node rewrites at once, beside its real work.
	maxBlurring = 8
)

// DayOf returns the start of a time's day, in UTC.
func DayOf(t time.Time) time.Time { return conversation.DayOf(t) }

// Blur takes the time of day off all that is dated before the day of a time, in the conversations that
// this node owns. It knows of them from Watch.
func (n *Newsroom) Blur(ctx context.Context, before time.Time) error {
	before = DayOf(before)
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(maxBlurring)
	for _, box := range n.sharpBefore(before) {
		if n.node.Owns(box) {
			g.Go(func() error { return unlessAbsent(callBlur.tell(ctx, n, box, before)) })
		}
	}
	return g.Wait()
}

func (n *Newsroom) sharpBefore(before time.Time) (boxes []wick.SessionID) {
	cards, _ := n.catalogue.Cards(Top)
	for card := range cards {
		if card.sharp != 0 && card.sharp < dayNumber(before) {
			boxes = append(boxes, card.Box)
		}
	}
	return boxes
}
