package desk

// A cell is retired only when it has no conversation left. What its desk still has then is its copy
// of the staff, and its lines of the audit log, which an open cell inherits.

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"example.org/wick/intake"
	"example.org/wick/lanternpost/fanout"
)

// bequestLines go to the heir at a time.
const bequestLines = 512

var inheritMethod = intake.Method[[]intake.Entry, fanout.None]("desk.inherit")

var errRetired = problem{http.StatusServiceUnavailable, "This desk's cell has been retired. Use the desk of another."}

var errNoHeir = errors.New("no open cell answers, to take this cell's audit log: open one, or wait for one that is down")

// ownCell returns this node's cell as the view has it. One that is retired is not listed.
func (d *Desk) ownCell() (info intake.CellInfo, listed bool) {
	cells := d.node.Cells()
	i := slices.IndexFunc(cells, func(c intake.CellInfo) bool { return c.Cell == d.node.Cell() })
	if i < 0 {
		return info, false
	}
	return cells[i], true
}

func (d *Desk) retired() bool {
	_, listed := d.ownCell()
	return !listed && d.cells.Several()
}

// closing reports whether this cell could be retired at any moment.
func (d *Desk) closing() bool {
	info, _ := d.ownCell()
	return d.retired() || d.cells.Several() && info.Admission == intake.CellClosed
}

// saveLine adds a line to the audit log. A closed cell may have handed its log over already, so
// its lines go to an open one. If none answers they stay here, and the next handOver takes them.
func (d *Desk) saveLine(ctx context.Context, line intake.Entry) error {
	if d.closing() && d.bequeath(ctx, []intake.Entry{line}) == nil {
		return nil
	}
	if d.retired() {
		return errRetired
	}
	return d.swap(ctx, line) // it may be there already
}

// handOver leaves this cell with nothing that the others lack. If it is cut short, the next goes on from there.
func (d *Desk) handOver(ctx context.Context) error {
	if !d.closing() {
		return errors.New("the cell was closed only just now: try again in a few seconds")
	}
	here, err := d.staffHere(ctx)
	if err != nil {
		return err
	}
	taken, silent := fanout.Gather(ctx, d.cells, d.cells.Others(), mergeMethod, here, patience)
	if len(taken) == 0 {
		return fmt.Errorf("another cell must take a copy of the editors' accounts, and %w", silent)
	}
	for {
		lines, err := d.entries(ctx, strings.TrimSuffix(auditPrefix, "/"), "", bequestLines) // lines, and the entries of bundles
		if err != nil || len(lines) == 0 {
			return err
		}
		if err := d.bequeath(ctx, lines); err != nil {
			return err
		}
		if err := forEach(ctx, lines, d.forget); err != nil {
			return err
		}
	}
}

// bequeath has the first open cell that answers save some lines.
func (d *Desk) bequeath(ctx context.Context, lines []intake.Entry) error {
	for _, heir := range d.node.Cells() {
		if heir.Cell == d.node.Cell() || heir.Admission == intake.CellClosed {
			continue
		}
		_, err := fanout.Ask(ctx, d.cells, heir.Cell, inheritMethod, lines, fanout.Patience)
		if err == nil {
			return nil
		}
	}
	return errNoHeir
}

// inherit saves another cell's lines.
func (d *Desk) inherit(ctx context.Context, lines []intake.Entry) (fanout.None, error) {
	if d.closing() {
		return fanout.None{}, errors.New("this cell is closed too")
	}
	return fanout.None{}, forEach(ctx, lines, func(ctx context.Context, line intake.Entry) error {
		return d.swap(ctx, intake.Entry{Key: line.Key, Value: line.Value}) // it may be there already
	})
}
