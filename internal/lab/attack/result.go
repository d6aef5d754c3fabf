package attack

import (
	"context"
	"fmt"
	"io"
	"math"
	"os"
	"strconv"
	"text/tabwriter"
	"time"
)

// A Result is what one attack found.
type Result struct {
	Name     string    `json:"name"`
	Title    string    `json:"title"`
	Stage    string    `json:"stage"`
	Seconds  float64   `json:"seconds"`
	Findings []Finding `json:"findings"`
}

// Mount runs the attack, in its short form or in full. An error means that there is no verdict.
// If ctx has ended, the attack's nodes may still be running, and the program should exit.
func (a Attack) Mount(ctx context.Context, short bool, seed uint64) (*Result, error) {
	dir, err := os.MkdirTemp("", "wick-attack-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	start := time.Now()
	findings, err := a.runUntilDone(ctx, Setting{Short: short, Seed: seed, Dir: dir})
	if err != nil {
		return nil, fmt.Errorf("attack %s: %w", a.Name, err)
	}
	for _, f := range findings {
		if math.IsNaN(f.Success) || f.Control != nil && math.IsNaN(f.Control.Success) {
			return nil, fmt.Errorf("attack %s: nothing was measured of %q", a.Name, f.What)
		}
	}
	return &Result{a.Name, a.Title, a.Stage, time.Since(start).Round(100 * time.Millisecond).Seconds(), findings}, nil
}

// runUntilDone walks away from the attack when ctx ends, since a play on real nodes cannot be cut short.
func (a Attack) runUntilDone(ctx context.Context, s Setting) ([]Finding, error) {
	var findings []Finding
	done := make(chan error, 1)
	go func() {
		var err error
		findings, err = a.Run(ctx, s)
		done <- err
	}()
	select {
	case err := <-done:
		return findings, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Held reports whether every limit held, and every control succeeded.
func (r *Result) Held() bool {
	for _, f := range r.Findings {
		if _, ok := f.Verdict(); !ok {
			return false
		}
	}
	return true
}

// Print writes the result as a table.
func (r *Result) Print(out io.Writer) {
	fmt.Fprintf(out, "%s: %s\n(%s; %g s)\n", r.Name, r.Title, r.Stage, r.Seconds)
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\t\tunit\tchance\tattacker\tlimit\tverdict\tcontrol")
	for _, f := range r.Findings {
		var limit, control string
		if f.Limit != nil {
			limit = figure(*f.Limit)
		}
		if f.Control != nil {
			control = figure(f.Control.Success) + " without " + f.Control.Without
		}
		verdict, _ := f.Verdict()
		fmt.Fprintf(table, "\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", f.What, f.Unit, figure(f.Chance), figure(f.Success), limit, verdict, control)
	}
	table.Flush()
	fmt.Fprintln(out)
}

func figure(x float64) string {
	if math.Abs(x) >= 100 {
		return strconv.FormatFloat(x, 'f', 0, 64)
	}
	return strconv.FormatFloat(x, 'g', 3, 64)
}
