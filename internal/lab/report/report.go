// Package report judges a run of the lab by its record.
package report

import (
	"errors"
	"io"
	"time"

	"example.org/wick/internal/lab/scenario"
)

// A Run is what the checker is told beside the record.
type Run struct {
	Scenario *scenario.Scenario
	Plan     *scenario.Plan // a planned message that was never sent counts as undelivered
	Start    time.Time      // the end of the warm-up
	End      time.Time      // the end of the drain
}

// A Report is report.json.
type Report struct{}

// Write checks the merged record in dir, and writes report.json and report.html there.
func Write(dir string, run Run) (*Report, error) { return nil, errors.ErrUnsupported }

// Print writes the table that ends a run.
func (r *Report) Print(w io.Writer) {}

// ExitCode is 1 if a promise was broken, 3 if something was undelivered or an
// [expect] line was missed, and otherwise 0.
func (r *Report) ExitCode() int { return 0 }
