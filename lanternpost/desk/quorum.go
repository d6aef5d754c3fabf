package desk

// With several cells, a change to the staff is confirmed once enough cells have it. Before a node
// lets anyone in, it catches up from enough cells, in a round that all its requests share.
//
// Enough is a majority, so that every round meets every confirmed change. It is also enough if all the
// other cells are down, as the authorities see it, and this cell has stayed up since they went: then
// nothing can have been confirmed without it. That lets editors work on in one cell of two. A cell
// that was itself down has no such right, since it may have missed a removal.

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/lanternpost/fanout"
)

const (
	// roundEvery is the least time from one round's start to the next, whatever strangers ask for.
	roundEvery = 250 * time.Millisecond
	// idleRoundEvery keeps a cell up to date that no editor is using.
	idleRoundEvery = 2 * time.Second
	// stragglers is how long a majority waits for the rest. A round must end well within trustFor.
	stragglers = 100 * time.Millisecond
	// unbroken is the longest gap between two good rounds for a cell to count as having stayed up. It
	// covers the time that the authorities take to see that another cell is down.
	unbroken = 15 * time.Second
	// survivorKey is present while this cell is carrying on without a majority. It outlasts a restart.
	survivorKey = "survivor"
)

var errRetired = problem{http.StatusServiceUnavailable, "This desk's cell has been retired. Use the desk of another."}

// rounds is a node's catching up.
type rounds struct {
	mu      sync.Mutex
	running *round    // or nil
	tried   time.Time // when the latest began
	good    findings  // of the latest good one
}

// findings are a copy of the staff that has every change which was confirmed before asOf. With one
// cell there is no copy, and the store is read.
type findings struct {
	asOf  time.Time
	staff staff // never changed
}

// consult decodes an entry of the staff into v, if it exists.
func (d *Desk) consult(ctx context.Context, f findings, key string, v any) error {
	if f.staff == nil {
		_, err := d.load(ctx, key, v)
		return err
	}
	if f.staff[key] == nil {
		return nil
	}
	return json.Unmarshal(f.staff[key], v)
}

type round struct {
	done chan struct{}
	err  error // set before done is closed
}

// catchUp returns once this cell has every change that was confirmed before since.
func (d *Desk) catchUp(ctx context.Context, since time.Time) (none findings, err error) {
	for d.cells.Several() {
		good, r := d.joinRound(since)
		if r == nil {
			return good, nil
		}
		select {
		case <-r.done:
			err = r.err
		case <-ctx.Done():
			if err == nil {
				err = ctx.Err()
			}
			return none, err
		}
		if err == errRetired {
			return none, err
		}
	}
	return findings{asOf: time.Now()}, nil
}

// joinRound returns the findings of a good round that is recent enough, or else a round to wait for.
func (d *Desk) joinRound(since time.Time) (good findings, wait *round) {
	rs := &d.rounds
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if !rs.good.asOf.Before(since) && !rs.good.asOf.Round(0).Before(since.Round(0)) { // by both clocks, as in elapsed
		return rs.good, nil
	}
	if rs.running == nil {
		rs.running = &round{done: make(chan struct{})}
		go d.runRound(rs.running, time.Until(rs.tried.Add(roundEvery)), rs.good.staff)
	}
	return good, rs.running
}

func (d *Desk) runRound(r *round, pause time.Duration, known staff) {
	time.Sleep(pause)
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	began := time.Now()
	found, err := d.pull(ctx, known)

	rs := &d.rounds
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.tried = began
	if err == nil {
		rs.good = findings{began, found}
	}
	r.err = err
	rs.running = nil
	close(r.done)
}

func (d *Desk) keepCatchingUp(ctx context.Context) error {
	for tick := time.Tick(idleRoundEvery); ; {
		if d.cells.Several() {
			d.joinRound(time.Now().Add(-idleRoundEvery / 2))
		} else {
			d.rounds.noteAlone()
		}
		select {
		case <-tick:
		case <-ctx.Done():
			return nil
		}
	}
}

// noteAlone counts the only cell as caught up, so that it carries on when a second is listed and not yet started.
func (rs *rounds) noteAlone() {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.good = findings{asOf: time.Now()}
}

func (rs *rounds) stayedUp() bool {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return elapsed(rs.good.asOf) < unbroken
}

// pull merges the other cells' copies of the staff into this cell's, and returns the result. A cell
// sends nothing if its copy is the known one, which an earlier round has saved here.
//
// Editors' messages wait whenever a round outlasts their check, so all its reads go side by side.
func (d *Desk) pull(ctx context.Context, known staff) (staff, error) {
	if d.retired() {
		return nil, errRetired
	}
	var here staff
	var mark intake.Entry
	var reads errgroup.Group
	reads.Go(func() (err error) {
		here, err = d.staffHere(ctx)
		return err
	})
	reads.Go(func() (err error) {
		mark, err = d.node.Get(ctx, survivorKey)
		return err
	})
	copies, missing := canvass(d, staffMethod, known.digest())
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	news := staff{}
	for _, theirs := range copies {
		for key, value := range theirs {
			merged := mergeValues(key, here[key], value)
			if !slices.Equal(merged, here[key]) {
				here[key] = merged
				news[key] = merged
			}
		}
	}
	if err := d.merge(ctx, news); err != nil {
		return nil, err
	}
	return here, d.enough(ctx, mark, len(copies), missing)
}

// canvass asks the other cells. It returns when all have answered or failed, or soon after a
// majority has answered. The rest are then missing, and their questions go on.
func canvass[In, Out any](d *Desk, method intake.Method[In, Out], question In) (values []Out, missing fanout.Silence) {
	missing = d.cells.Others()
	others := len(missing)
	answers := fanout.Start(context.Background(), d.cells, missing, method, question, fanout.Patience)
	var impatient <-chan time.Time
	for range others {
		select {
		case a := <-answers:
			if a.Err == nil {
				values = append(values, a.Value)
				missing = slices.DeleteFunc(missing, func(cell wick.Cell) bool { return cell == a.Cell })
			}
		case <-impatient:
			return values, missing
		}
		if impatient == nil && isMajority(len(values), missing) {
			impatient = time.After(stragglers)
		}
	}
	return values, missing
}

// isMajority reports whether this cell, with so many others, outnumbers those that are missing.
func isMajority(others int, missing fanout.Silence) bool { return 1+others > len(missing) }

// enough fails unless this cell may go on without the missing ones.
func (d *Desk) enough(ctx context.Context, mark intake.Entry, answered int, missing fanout.Silence) error {
	mark.Key = survivorKey
	marked := mark.Value != nil
	switch {
	case isMajority(answered, missing) && marked:
		return d.forget(ctx, mark)
	case isMajority(answered, missing):
		return nil
	case !d.allDown(missing):
		return missing // it may be this cell that is cut off
	case marked:
		return nil
	case d.rounds.stayedUp():
		return d.store(ctx, mark, true)
	}
	return missing
}

func (d *Desk) allDown(cells []wick.Cell) bool {
	return !slices.ContainsFunc(cells, func(cell wick.Cell) bool { return !d.node.CellDown(cell) })
}

// publish is store for an entry of the staff. It returns once enough cells have it.
func (d *Desk) publish(ctx context.Context, e intake.Entry, v any) error {
	if err := d.store(ctx, e, v); err != nil {
		return err
	}
	value, _ := json.Marshal(v) // plain structs always encode
	return d.push(ctx, staff{e.Key: value})
}

// publishOver is publish for a value that outranks whatever is there.
func (d *Desk) publishOver(ctx context.Context, key string, v any) error {
	value, _ := json.Marshal(v) // plain structs always encode
	if err := d.mergeEntry(ctx, key, value); err != nil {
		return err
	}
	return d.push(ctx, staff{key: value})
}

// push sends news to the other cells, until enough have it or ctx ends.
func (d *Desk) push(ctx context.Context, news staff) error {
	for d.cells.Several() {
		saved, missing := canvass(d, mergeMethod, news)
		mark, err := d.node.Get(ctx, survivorKey)
		if err != nil {
			return err
		}
		err = d.enough(ctx, mark, len(saved), missing)
		if err == nil {
			return nil
		}
		select {
		case <-time.After(roundEvery):
		case <-ctx.Done():
			return err
		}
	}
	return nil
}
