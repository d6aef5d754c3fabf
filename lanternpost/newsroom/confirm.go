package newsroom

// Whatever takes access away holds at once, and is confirmed only once the archives have its commit, so that no restore undoes it.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/lanternpost/fanout"
)

// confirmPatience is how long an editor waits for that.
const confirmPatience = 10 * time.Second

// ArchivedMethod has a cell wait until its archives have all that it has saved, and say whether they do.
const ArchivedMethod = intake.Method[fanout.None, bool]("newsroom.archived/1")

// ErrUnconfirmed means that an act is done, and that a restore could still undo it.
var ErrUnconfirmed = errors.New("the archives do not have that yet")

// An acts is the deletions, restrictions and key lists that wait to be confirmed together.
type acts struct {
	mu      sync.Mutex
	cells   map[wick.Cell]bool
	deleted []wick.SessionID
}

type actsKey struct{}

// Confirming returns a context in which deletions, restrictions and key lists do not wait for the archives, and a function that waits
// for them all, or gives [ErrUnconfirmed]. In any other context each waits by itself, and does not say if that fails.
func (n *Newsroom) Confirming(ctx context.Context) (_ context.Context, confirm func() error) {
	a := &acts{cells: map[wick.Cell]bool{}}
	return context.WithValue(ctx, actsKey{}, a), func() error {
		if len(a.cells) == 0 { // as after nearly every message
			return nil
		}
		err := n.archivedIn(ctx, slices.Collect(maps.Keys(a.cells)))
		if err == nil {
			n.awaitChores(ctx, deletePatience, a.deleted...)
		}
		return err
	}
}

// confirm follows an act on a box. One that has deleted it also waits a while for its parts to leave the archive.
func (n *Newsroom) confirm(ctx context.Context, box wick.SessionID, deleted bool) {
	var gone []wick.SessionID
	if deleted {
		gone = append(gone, box)
	}
	n.confirmIn(ctx, []wick.Cell{box.Cell()}, gone)
}

// confirmIn follows an act in some cells.
func (n *Newsroom) confirmIn(ctx context.Context, cells []wick.Cell, deleted []wick.SessionID) {
	a, later := ctx.Value(actsKey{}).(*acts)
	if !later {
		ctx, confirm := n.Confirming(ctx)
		n.confirmIn(ctx, cells, deleted)
		confirm() // the log goes on trying, and health says if it fails
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, cell := range cells {
		a.cells[cell] = true
	}
	a.deleted = append(a.deleted, deleted...)
}

// Archived returns once the archives have all that any cell had saved before the call, or gives [ErrUnconfirmed].
func (n *Newsroom) Archived(ctx context.Context) error { return n.archivedIn(ctx, n.cells.All()) }

func (n *Newsroom) archivedIn(ctx context.Context, cells []wick.Cell) error {
	ctx, cancel := context.WithTimeout(ctx, confirmPatience) // a cell that waits for its archive still answers probes
	defer cancel()
	answers, silent := fanout.Gather(ctx, n.cells, cells, ArchivedMethod, fanout.None{}, confirmPatience)
	if len(silent) > 0 || slices.Contains(answers, false) {
		return ErrUnconfirmed
	}
	return nil
}

// archivedHere gives a failure as an answer, since the cell itself is not silent.
func (n *Newsroom) archivedHere(ctx context.Context, _ fanout.None) (bool, error) {
	return n.node.Archived(ctx) == nil, nil
}
