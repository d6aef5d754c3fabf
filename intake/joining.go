package intake

// A new spool has the oldest level, so that a cell which is added during an upgrade can go back with the rest.
// It takes no session until it has learnt the service's level, and has risen to that.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/wick/internal/network/charter"
	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store/replica"
)

const (
	// joinEvery is how often a new cell's node asks the other cells again.
	joinEvery = 200 * time.Millisecond
	// askLevelPatience is how long each has to answer.
	askLevelPatience = 3 * time.Second
	// joinPatience is how long a new cell's node takes to start without an answer.
	joinPatience = 10 * time.Second
)

// levelMethod gives the level of the spool of the cell that answers, or noLevel if that cell is new too.
const levelMethod peer.Method[peer.None, int] = "wick.level/1"

const noLevel = 0

// joining is how far this node's cell has got with that.
type joining struct {
	done    chan struct{} // closed once the cell may take sessions
	overdue atomic.Bool   // that has taken a while, so newcomers are to go elsewhere
}

func (j *joining) isDone() bool {
	select {
	case <-j.done:
		return true
	default:
		return false
	}
}

func (j *joining) isOverdue() bool { return j.overdue.Load() && !j.isDone() }

func (n *Node) answerLevel(ctx context.Context, _ peer.None) (int, error) {
	if n.joining.isDone() {
		return n.Level(), nil
	}
	isNew, err := n.store.IsNew(ctx)
	if isNew {
		return noLevel, err
	}
	return n.Level(), err
}

// join lets the cell take sessions, as soon as its spool has the service's level. The node must have a view.
func (n *Node) join() {
	for n.tryToJoin() != nil {
		select {
		case <-time.After(joinEvery):
		case <-n.ctx.Done():
			return
		}
	}
	close(n.joining.done)
}

func (n *Node) tryToJoin() error {
	isNew, err := n.store.IsNew(n.ctx)
	if err != nil || !isNew {
		return err
	}
	if n.neighbours.latestCharter().Cells[n.cfg.Cell] == charter.Retired {
		err := fmt.Errorf("the charter has retired cell %d, and a number is never used again: give this cell a new one, and create it again", n.cfg.Cell)
		n.stop(err)
		return err
	}
	level, err := n.serviceLevel()
	if err != nil {
		return err
	}
	return n.store.ReachLevel(n.ctx, level)
}

// serviceLevel returns the level that a new cell is to have. One cell that is not new can tell it, since no cell
// rises before every node of the service knows the level. Only if all are new is there no upgrade to allow for.
func (n *Node) serviceLevel() (int, error) {
	list := n.CellList()
	others := slices.DeleteFunc(list.Cells, func(c CellInfo) bool { return c.Cell == n.cfg.Cell })
	ctx, cancel := context.WithTimeout(n.ctx, askLevelPatience)
	defer cancel()
	levels := make([]int, len(others))
	failures := make([]error, len(others))
	var asking sync.WaitGroup
	for i, other := range others {
		asking.Go(func() { levels[i], failures[i] = levelMethod.Ask(ctx, n.toCell(other.Cell), peer.None{}) })
	}
	asking.Wait()
	levels = slices.DeleteFunc(levels, func(level int) bool { return level == noLevel })
	switch {
	case len(levels) > 0:
		return min(slices.Min(levels), replica.SpoolFormat.Newest), nil
	case !list.Complete: // a cell that nobody has listed may be in the middle of an upgrade
		return replica.SpoolFormat.Oldest, errors.Join(failures...)
	}
	return replica.SpoolFormat.Newest, errors.Join(failures...)
}

// awaitJoining waits a while for a new cell to have its level. It takes no hello until it has.
func (n *Node) awaitJoining() error {
	select {
	case <-n.joining.done:
	case <-n.ctx.Done():
		return context.Cause(n.ctx)
	case <-time.After(joinPatience):
		n.joining.overdue.Store(true)
		n.log.Warn("this cell is new, and takes no session until the others have told it the level of their spools: " +
			"start them, put them on the roster, or retire one that is lost for good, with `wick key cells --retire`")
	}
	return nil
}

// attendHellos serves the lobby, once the cell may take sessions.
func (n *Node) attendHellos() {
	select {
	case <-n.joining.done:
		n.attend(n.hellos, (*shard).hello)
	case <-n.ctx.Done():
	}
}
