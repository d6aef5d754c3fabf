package desk

// A cell is retired only when it has no conversation left. What its desk still has then is its copy
// of the staff, and its lines of the audit log, which an open cell inherits.
//
// A node that was paused may serve a bequest late, when its lines have been saved by another and redacted since. So
// the heir first keeps a place for each line, and the write that saves the line deletes its place, or fails.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/fanout"
)

const (
	// bequestLines go to the heir at a time.
	bequestLines = 512
	// placePrefix and a line's key name its place, which has the time at which it was made.
	placePrefix = "bequest/"
	// placeLasts is far longer than a bequest takes.
	placeLasts = 10 * time.Minute
)

var (
	expectMethod = intake.Method[[]string, map[string]int64]("desk.expect/1")
	// fillMethod takes lines that have the versions of their places.
	fillMethod = intake.Method[[]intake.Entry, fanout.None]("desk.fill/1")
)

var errHeirCloses = errors.New("this cell is closed too")

var errRetired = screens.Refusal(http.StatusServiceUnavailable, "This desk's cell has been retired. Use the desk of another.")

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
	taken, silent := fanout.Gather(ctx, d.cells, d.cells.Others(), mergeMethod, here, screens.Patience)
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
		if d.bequeathTo(ctx, heir.Cell, lines) == nil {
			return nil
		}
	}
	return errNoHeir
}

func (d *Desk) bequeathTo(ctx context.Context, heir wick.Cell, lines []intake.Entry) error {
	var keys []string
	for _, line := range lines {
		keys = append(keys, line.Key)
	}
	places, err := fanout.Ask(ctx, d.cells, heir, expectMethod, keys, fanout.Patience)
	if err != nil {
		return err
	}
	lines = slices.Clone(lines)
	for i := range lines {
		lines[i].Version = places[lines[i].Key]
	}
	_, err = fanout.Ask(ctx, d.cells, heir, fillMethod, lines, fanout.Patience)
	return err
}

// expect keeps places for some lines, and returns their versions. Those of a late copy are never filled.
func (d *Desk) expect(ctx context.Context, keys []string) (map[string]int64, error) {
	if d.closing() {
		return nil, errHeirCloses
	}
	var mu sync.Mutex
	places := map[string]int64{}
	return places, forEach(ctx, keys, func(ctx context.Context, key string) error {
		if err := d.swap(ctx, intake.Entry{Key: placePrefix + key, Value: encoded(d.stamp())}); err != nil {
			return err
		}
		place, err := d.node.Get(ctx, placePrefix+key)
		mu.Lock()
		defer mu.Unlock()
		places[key] = place.Version
		return err
	})
}

// fill saves another cell's lines, each instead of its place. It succeeds only if all are here.
func (d *Desk) fill(ctx context.Context, lines []intake.Entry) (fanout.None, error) {
	if d.closing() {
		return fanout.None{}, errHeirCloses
	}
	return fanout.None{}, forEach(ctx, lines, func(ctx context.Context, line intake.Entry) error {
		place := intake.Entry{Key: placePrefix + line.Key, Version: line.Version}
		err := intake.ErrConflict
		if place.Version != 0 {
			err = d.node.Swap(ctx, intake.Entry{Key: line.Key, Value: line.Value}, place)
		}
		if !errors.Is(err, intake.ErrConflict) {
			return err
		}
		there, err := d.node.Get(ctx, line.Key)
		if err != nil || there.Value == nil {
			return cmp.Or(err, intake.ErrConflict)
		}
		return d.forget(ctx, place)
	})
}

// expirePlaces removes those that were never filled.
func (d *Desk) expirePlaces(ctx context.Context, past time.Time) error {
	places, err := d.entries(ctx, placePrefix, "", unlimited)
	old := slices.DeleteFunc(places, func(e intake.Entry) bool { return past.Sub(decoded[time.Time](e.Value)) < placeLasts })
	return cmp.Or(err, forEach(ctx, old, d.forget))
}
