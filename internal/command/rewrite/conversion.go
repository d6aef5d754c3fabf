// Package rewrite converts a whole cell from an earlier level of the spool. A restore that goes back uses it too. It works on a
// copy in memory, of which nothing is saved until all is done, so a step need not allow for a crash.
//
//	files.go       a node's disk, or a backup, read and written again
//	amend.go       a backup that is changed by what the log has had since
//	conversion.go  the order of the steps
//	level7.go      the transport's own steps to level 7
//	rewrite.go     what a step can read and change
//	stored.go      one session, as a step finds it
//	keys.go        where sessions, records and shared entries are
//	memory.go      the copy
package rewrite

import (
	"fmt"
	"slices"
	"time"

	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/daybook"
	"example.org/wick/internal/service/store/replica"
)

// A Step is one part of a conversion.
type Step struct {
	// Level is the first that does not need the step.
	Level int
	Name  string
	Do    func(*Rewrite) error
}

// A Rewrite is a cell that is being converted.
type Rewrite struct {
	Spool *Memory
	// From is the level at which the cell was stored.
	From int
	// Revocations is how often the service has revoked its keys.
	Revocations int
	Now         time.Time
	// Era is the cluster's. It is zero for a backup, whose restore will begin another.
	Era uint64
	// Cells is how many are converted together, as those of one backup are.
	Cells int
	// ListedCells is how many the service's keys list as serving.
	ListedCells int
	// PackTables are those that a session in a vault may gain, and stay there.
	PackTables []string
	// Findings say what the steps could not put right, each in a sentence for the operator.
	Findings []string

	tables []string // that any session has a key in
}

// Report adds a finding.
func (w *Rewrite) Report(format string, args ...any) {
	w.Findings = append(w.Findings, fmt.Sprintf(format, args...))
}

// Convert brings the cell to the present level, by a service's steps and the transport's. At each level the service's come first.
func (w *Rewrite) Convert(service ...Step) error {
	if err := w.postDaybook(); err != nil {
		return fmt.Errorf("reading the daybook: %w", err)
	}
	steps := slices.Concat(service, []Step{{5, "end sessions", endEarliestSessions}}, stepsTo7)
	slices.SortStableFunc(steps, func(a, b Step) int { return a.Level - b.Level })
	for _, step := range steps {
		if w.From >= step.Level {
			continue
		}
		if err := step.Do(w); err != nil {
			return fmt.Errorf("%s: %w", step.Name, err)
		}
	}
	return nil
}

// endEarliestSessions ends those of levels 1 and 2, which cannot go on. A service's own steps have first taken what it wants from their streams.
func endEarliestSessions(w *Rewrite) error {
	if w.From > 2 {
		return nil
	}
	return w.EndEachSession(func(*Stored) error { return nil })
}

// postDaybook gives every value a key of its own, so that the steps need read nothing else.
func (w *Rewrite) postDaybook() error {
	read := func(prefix, after string, limit int) ([]store.Entry, error) {
		return w.Spool.Page(prefix, after, limit), nil
	}
	var shards []int
	for shard := range store.Shards {
		shards = append(shards, shard)
	}
	books, err := daybook.Open(read, shards, nil)
	if err != nil {
		return err
	}
	noKeys := func(string, string, int) ([]replica.Entry, error) { return nil, nil }
	for _, book := range books {
		notes, _ := book.Range(noKeys, "", "", 0) // only the keys can fail
		for _, note := range notes {
			w.Spool.Put(note)
		}
	}
	for e := range w.Spool.Scan(daybookSpace) {
		w.Spool.Delete(e.Key)
	}
	return nil
}
