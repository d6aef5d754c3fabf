package archive

// What the scrub has found is kept in the spool, so that every node of the cell tells of it, and a restart forgets nothing.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/wick/intake"
)

const (
	// FindingsKey is the shared entry.
	FindingsKey = "archive-findings"
	// maxReported bounds the damage that readers hand to the next pass. The scrub's own reading finds the rest.
	maxReported = 16
)

type findings struct {
	// Short and Lost count the parts that some archive lacks, and that all do.
	Short, Lost int `json:",omitempty"`
	// Losses counts, for ever, what was found missing or damaged in an archive that had been filled.
	Losses int `json:",omitempty"`
	// LossAt is when the latest was.
	LossAt time.Time `json:",omitzero"`
	// Filled names the archives that had everything when the last pass ended, and that no node has started without, or anew with, since.
	Filled []string `json:",omitempty"`
	// Mending is the parts that are being copied, and Hopeless some of those that no archive gives. Each pass begins with both.
	// Any more of those than Lost counts are unreadable: an archive fails on them, and has not said that it lacks them.
	Mending, Hopeless []suspect `json:",omitempty"`
	// Reported is the parts that readers have found damaged in some archive.
	Reported []Part `json:",omitempty"`
}

func (f *findings) addLosses(count int, now time.Time) {
	if count > 0 {
		f.Losses += count
		f.LossAt = now
	}
}

func (f *findings) addReports(reported []Part) {
	for _, p := range reported {
		f.Reported = withReport(f.Reported, p)
	}
}

// A suspect is a part to be read from every archive.
type suspect struct {
	Part
	Holder holder
}

// An alarm is one node's view of the findings.
type alarm struct {
	mu sync.Mutex
	alarmView
	reported []Part
}

type alarmView struct {
	latest   findings
	lasts    time.Duration // from a loss
	stalled  bool          // this node's passes keep failing
	read     bool          // the findings have been, since this node started
	hasKept  bool          // the cell has had an archive, and so may have something to fill one with
	behind   bool          // the findings call fewer archives filled than this node has
	unmarked bool          // one of them lacks its marks
}

func (v alarmView) filling() bool { return v.behind || v.unmarked }

func (a *alarm) view() alarmView {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.alarmView
}

func (a *alarm) findings() findings { return a.view().latest }

func (a *alarm) update(change func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	change()
}

// report has the next pass look at a part.
func (a *alarm) report(p Part) { a.update(func() { a.reported = withReport(a.reported, p) }) }

func withReport(reported []Part, p Part) []Part {
	if len(reported) >= maxReported || slices.Contains(reported, p) {
		return reported
	}
	return append(reported, p)
}

func (a *alarm) takeReports() (reported []Part) {
	a.mu.Lock()
	defer a.mu.Unlock()
	reported = a.reported
	a.reported = nil
	return reported
}

// troubles name no archive and no part, since anyone may ask for them. The log does.
func (a *alarm) troubles(now time.Time) (troubles []string) {
	f := a.findings()
	a.mu.Lock()
	defer a.mu.Unlock()
	if f.Lost > 0 {
		troubles = append(troubles, fmt.Sprintf("%d parts of documents or history have no copy in any archive: "+
			"bring them back with `lanternpost-desk restore --archive-only`, or delete the conversations that one desk's log names", f.Lost))
	}
	if len(f.Hopeless) > f.Lost {
		troubles = append(troubles, "some parts of documents or history cannot be read from any archive, which may still have them, as in cold storage: one desk's log has the archives' own words")
	}
	if a.stalled {
		troubles = append(troubles, "the archives cannot be compared or mended: this desk's log says why")
	}
	switch {
	case a.filling():
		troubles = append(troubles, "an archive is new, was emptied or has been left out, and is being filled from any other: drop none until this ends")
	case f.Short > 0:
		troubles = append(troubles, fmt.Sprintf("%d parts of documents or history are missing or damaged in one archive, and are being copied from the other: drop neither until this ends", f.Short))
	case f.Lost == 0 && now.Sub(f.LossAt).Abs() < a.lasts:
		troubles = append(troubles, "an archive had lost data, which has been copied back: one desk's log says which, so find out why")
	}
	return troubles
}

// updateFindings reads the findings, and saves what change makes of them.
func (c *Client) updateFindings(ctx context.Context, change func(*findings)) error {
	for {
		e, err := c.node.Get(ctx, FindingsKey)
		if err != nil {
			return err
		}
		var f findings
		json.Unmarshal(e.Value, &f) // if there are none, the next pass makes them
		before, _ := json.Marshal(f)
		change(&f)
		e.Value, _ = json.Marshal(f) // numbers and text always encode
		if !bytes.Equal(e.Value, before) {
			err = c.node.Swap(ctx, e)
		}
		if err == nil {
			c.alarm.update(func() { c.alarm.latest = f })
		}
		if !errors.Is(err, intake.ErrConflict) {
			return err
		}
	}
}
