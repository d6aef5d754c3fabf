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

// Merge judges one run by what is found anywhere below the folder records, and writes the report
// to out. If every host's parts are there, it judges those, and writes the history too. If not, it
// adds up the judgements that the hosts made themselves, or failing those makes do with the parts.
func Merge(l *Layout, records, out string, console io.Writer) (*report.Report, error) {
	found, err := survey(l, records)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(out, 0o755); err != nil {
		return nil, err
	}
	hasOutcomes := len(found.outcomes) == l.districts()
	hasAllParts := hasOutcomes && len(found.missing(l)) == 0
	if !hasAllParts && len(found.rulings) == l.districts() {
		return l.mergeRulings(found.rulings, out, console)
	}
	if !hasOutcomes {
		return nil, fmt.Errorf("%s holds no finished run of this plan; fetch the records of every editors' host too", records)
	}
	l.warnOfMissing(found.missing(l), console)
	if err := record.Merge(records, out, l.office().open); err != nil {
		return nil, err
	}
	var runs []report.Run
	for district := range l.districts() {
		runs = append(runs, l.run(found.outcomes[district]))
	}
	return report.Write(out, runs...)
}

func (l *Layout) mergeRulings(rulings map[int]ruling, out string, console io.Writer) (*report.Report, error) {
	var judgements []*report.Judgement
	var missing []int
	for district := range l.districts() {
		judgements = append(judgements, rulings[district].Judgement)
		missing = append(missing, rulings[district].Missing...)
	}
	slices.Sort(missing)
	l.warnOfMissing(slices.Compact(missing), console)
	return report.Combine(out, l.Scenario, judgements)
}

// An inventory is what a folder of records holds of one layout.
type inventory struct {
	outcomes map[int]outcome // by district
	rulings  map[int]ruling  // likewise
	writers  map[string]bool // the hosts and processes that have parts there
	starts   map[string]bool // as partsOf names them
}

// survey also makes sure that records holds no more than one run.
func survey(l *Layout, records string) (inventory, error) {
	found := inventory{outcomes: map[int]outcome{}, rulings: map[int]ruling{}, writers: map[string]bool{}, starts: map[string]bool{}}
	err := filepath.WalkDir(records, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		return found.add(l, path)
	})
	if err == nil && len(found.starts) > 1 {
		err = fmt.Errorf("%s holds records with %d start times; keep those of one run", records, len(found.starts))
	}
	return found, err
}

func (found inventory) add(l *Layout, path string) error {
	switch {
	case filepath.Base(filepath.Dir(path)) == partsDir:
		found.starts[filepath.Base(path)] = true
	case strings.HasSuffix(path, outcomeSuffix):
		var o outcome
		if err := readJSON(path, &o); err != nil {
			return err
		}
		if o.Token == l.Token {
			found.outcomes[o.District] = o
		}
	case strings.HasSuffix(path, rulingSuffix):
		r, err := readRuling(path)
		if err != nil {
			return err
		}
		if r.Token == l.Token {
			found.rulings[r.District] = r
			start := r.Judgement.Start.Add(-l.Scenario.Warmup)
			found.starts[filepath.Base(partsOf("", start))] = true
		}
	default:
		name, _, _ := strings.Cut(filepath.Base(path), ".")
		found.writers[name] = true
	}
	return nil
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
