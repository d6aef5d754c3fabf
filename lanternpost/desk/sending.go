package desk

// A message that is saved after its request has run out of patience is sent again, and costs as much again. A cell that
// took on every request could so spend all its time on repeats. Requests therefore wait here, where that costs nothing.

import (
	"context"
	"net/http"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost"
)

var errBacklog = problem{http.StatusServiceUnavailable, "The newsroom's cluster is too far behind to take this. It is safe to try again; if this goes on, tell your operator."}

// permitSending waits until few of this node's messages are on their way to a conversation's shard. Each
// shard has its own permits, so that an owner which is gone holds up no other.
func (d *Desk) permitSending(ctx context.Context, id lanternpost.ID) (release func(), err error) {
	box := wick.SessionID(id) // that of a converted conversation is another, which only loosens the bound
	stored, _ := d.sending.LoadOrStore([2]int{int(box.Cell()), int(box.Shard())}, make(chan struct{}, maxSending))
	permits := stored.(chan struct{})
	select {
	case permits <- struct{}{}:
		return func() { <-permits }, nil
	case <-time.After(patience / 2):
		return nil, errBacklog
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
