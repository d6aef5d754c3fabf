package lab

import (
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.org/wick/internal/lab/record"
	"example.org/wick/internal/lab/report"
	"example.org/wick/internal/lab/scenario"
)

// outcomeSuffix ends the name of the file that each editors' process leaves among its parts.
const outcomeSuffix = ".outcome.json"

// An outcome is what the checker must know of a district's run, and the layout does not say.
type outcome struct {
	Token      string
	District   int
	Start, End time.Time // of the warm-up, and of the drain
	Attendance *scenario.Attendance
	Refused    []int // at any time
}

// run draws the district's plan as it was followed.
func (l *Layout) run(o outcome) report.Run {
	district := l.district(o.District)
	plan := district.Draw(o.Attendance)
	// Traffic is for open sessions only, and the plan could not know which of
	// those that churn brings would be refused.
	plan.Messages = slices.DeleteFunc(plan.Messages, func(m scenario.Message) bool {
		_, refused := slices.BinarySearch(o.Refused, m.Session)
		return refused
	})
	return report.Run{Scenario: district, Plan: plan, Start: l.zero(o.Start), End: o.End}
}

// Merge joins the records of one run, found anywhere below the folder
// records, and writes the history and the report to out.
func Merge(l *Layout, records, out string, console io.Writer) (*report.Report, error) {
	found, err := survey(l, records)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(out, 0o755); err != nil {
		return nil, err
	}
	if len(found.outcomes) < l.districts() {
		return nil, fmt.Errorf("%s holds no finished run of this plan; fetch the records of every editors' host too", records)
	}
	l.warnOfMissing(found.missing(l), console)
	if err := record.Merge(records, out); err != nil {
		return nil, err
	}
	var runs []report.Run
	for district := range l.districts() {
		runs = append(runs, l.run(found.outcomes[district]))
	}
	return report.Write(out, runs...)
}

// An inventory is what a folder of records holds.
type inventory struct {
	outcomes map[int]outcome // of this layout, by district
	writers  map[string]bool // the hosts and processes that have parts there
}

// survey also makes sure that records holds no more than one run.
func survey(l *Layout, records string) (inventory, error) {
	found := inventory{outcomes: map[int]outcome{}, writers: map[string]bool{}}
	starts := map[string]bool{}
	err := filepath.WalkDir(records, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case filepath.Base(filepath.Dir(path)) == partsDir:
			starts[entry.Name()] = true
		case strings.HasSuffix(path, outcomeSuffix):
			var o outcome
			if err := readJSON(path, &o); err != nil {
				return err
			}
			if o.Token == l.Token {
				found.outcomes[o.District] = o
			}
		default:
			name, _, _ := strings.Cut(entry.Name(), ".")
			found.writers[name] = true
		}
		return nil
	})
	if err == nil && len(starts) > 1 {
		err = fmt.Errorf("%s holds records with %d start times; keep those of one run", records, len(starts))
	}
	return found, err
}

// missing lists the hosts that have no parts.
func (found inventory) missing(l *Layout) (hosts []int) {
	for i := range l.Hosts {
		if !found.writers[hostName(i)] {
			hosts = append(hosts, i)
		}
	}
	return hosts
}

// warnOfMissing only warns, since a host may have been destroyed on purpose.
func (l *Layout) warnOfMissing(hosts []int, console io.Writer) {
	for _, i := range hosts {
		fmt.Fprintf(console, "host %d (%s) has no records here; what it saw will count as not having happened\n", i, l.Hosts[i].Name)
	}
}
