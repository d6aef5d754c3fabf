package intake

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"example.org/wick/internal/cells"
	"example.org/wick/internal/directory"
	"example.org/wick/internal/peer"
	"example.org/wick/internal/session"
	"example.org/wick/internal/store"
)

// An Admission says whether a cell takes new sessions.
type Admission uint8

const (
	// CellOpen takes them.
	CellOpen = Admission(directory.Open)
	// CellFull has no room now, and opens again by itself.
	CellFull = Admission(directory.Full)
	// CellClosed was closed by its operator. It takes only sources that ask for it by [wick.Config.Cell].
	CellClosed = Admission(directory.Closed)
)

func (a Admission) String() string { return directory.Admission(a).String() }

const (
	// admissionEvery is how often a node reads what its operator has ordered, and how full its cell is.
	admissionEvery = time.Second
	// stalledAfter with nothing saved, a node sends newcomers elsewhere. It leaves the view only after strandedAfter.
	stalledAfter = 2 * time.Second
	// viewPatience is longer than the authorities can put off a change in a node's report.
	viewPatience = 30 * time.Second
)

// admission is the seats' ledger as this node last read it.
//
// The operator's order is kept in the ledger, because every new session first raises a count there.
// So a cell is found empty and retired in one swap, and no session can open in between.
type admission struct {
	ordered atomic.Uint32 // an Admission, but never Full
	seated  atomic.Int64
}

func (a *admission) order() directory.Admission { return directory.Admission(a.ordered.Load()) }

// readLedger returns the ledger, and its revision.
func (n *Node) readLedger(ctx context.Context) (l ledger, revision int64, err error) {
	entry, err := n.store.Get(ctx, seatsKey)
	if err != nil {
		return l, 0, err
	}
	copy(l[:], entry.Value)
	n.admission.ordered.Store(uint32(l.order()))
	n.admission.seated.Store(int64(l.total()))
	return l, entry.Revision, nil
}

// followAdmission reads the ledger until the node stops.
func (n *Node) followAdmission() {
	for {
		select {
		case <-time.After(admissionEvery):
			n.readLedger(n.ctx) // after a failure, the last reading stands
		case <-n.ctx.Done():
			return
		}
	}
}

// report returns what the view is to say of this node.
func (n *Node) report() directory.Report {
	report := directory.Report{Admission: n.admission.order(), Contact: n.neighbours.contact, Certificate: n.keyring.signed}
	report.Era = uint32(n.store.Era())
	// A change wakes every source, which is of no use if they have nowhere else to go.
	hasOthers := len(n.neighbours.cells()) > 1
	if report.Admission == directory.Open && hasOthers && n.AtCapacity() {
		report.Admission = directory.Full
	}
	return report
}

// AtCapacity reports whether the cluster takes no newcomers now, as far as this node can tell: its seats
// are taken, it has no room, it cannot save, or it is overloaded. That passes by itself. It never waits.
func (n *Node) AtCapacity() bool {
	stalled := time.Duration(n.health.unsaved.Load()) >= stalledAfter
	seatsTaken := n.admission.seated.Load() >= int64(n.seats.limit)
	return seatsTaken || n.brimming() || stalled || n.strain.overloaded.Load()
}

// closedTo reports whether the operator's order keeps a hello out.
func (n *Node) closedTo(hello *session.Hello) bool {
	order := n.admission.order()
	return order == directory.Retired || order == directory.Closed && !hello.Pinned
}

func (n *Node) cellState(ctx context.Context, _ peer.None) (cells.State, error) {
	l, _, err := n.readLedger(ctx)
	state := cells.State{Admission: l.order(), Sessions: l.total()}
	if state.Admission == directory.Open && n.AtCapacity() {
		state.Admission = directory.Full
	}
	return state, err
}

// changeAdmission carries out an operator's order to open, close or retire this cell.
func (n *Node) changeAdmission(ctx context.Context, order directory.Admission) (peer.None, error) {
	err := n.tryOrder(ctx, order)
	for errors.Is(err, store.ErrConflict) {
		err = n.tryOrder(ctx, order)
	}
	if err == nil && order == directory.Retired {
		err = n.awaitRetiredInView(ctx)
	}
	return peer.None{}, err
}

// awaitRetiredInView keeps the operator from stopping the nodes too soon. The other cells would then
// take this one for a cell that is down, with sessions in it.
func (n *Node) awaitRetiredInView(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, viewPatience)
	defer cancel()
	for {
		own, _ := n.neighbours.cells().Find(uint8(n.cfg.Cell))
		if own.Admission == directory.Retired {
			return nil
		}
		select {
		case <-time.After(directory.HeartbeatEvery):
		case <-ctx.Done():
			return errors.New("the cell is retired, but the authorities have not said so: keep its nodes running, and try again")
		}
	}
}

func (n *Node) tryOrder(ctx context.Context, order directory.Admission) error {
	l, revision, err := n.readLedger(ctx)
	switch {
	case err != nil || l.order() == order:
		return err
	case l.order() == directory.Retired:
		return errors.New("the cell is retired, which is final: add a new one")
	case order == directory.Retired:
		if err := n.checkRetirement(ctx, &l); err != nil {
			return err
		}
	}
	l.setOrder(order)
	if err := n.store.Swap(ctx, store.Change{Key: seatsKey, Value: l[:]}, revision); err != nil {
		return err
	}
	n.admission.ordered.Store(uint32(order))
	n.log.Info("the operator has changed this cell's admission", "cell", n.cfg.Cell, "now", order.String())
	return nil
}

// checkRetirement fails if anything would be lost with this cell.
func (n *Node) checkRetirement(ctx context.Context, l *ledger) error {
	switch {
	case len(n.Cells()) < 2:
		return errors.New("this is the service's only cell")
	case l.order() != directory.Closed:
		return errors.New("the cell still takes newcomers: close it first, with `wick cluster close`")
	case l.total() > 0:
		return fmt.Errorf("the cell still has %d sessions: wait for them to end, or end them", l.total())
	}
	if err := n.checkEmpty(ctx, recordSpace, "records of sessions that are over: delete them, once they are no longer needed"); err != nil {
		return err
	}
	if n.cfg.BeforeRetire != nil {
		return n.cfg.BeforeRetire(ctx)
	}
	return n.checkEmpty(ctx, sharedSpace, "shared entries: the service must move or delete them")
}

func (n *Node) checkEmpty(ctx context.Context, space, what string) error {
	entries, err := n.pager(ctx)(space, "", 1)
	if len(entries) > 0 {
		return errors.New("the cell still has " + what)
	}
	return err
}
