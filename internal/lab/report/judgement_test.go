package report

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/lab/record"
	"example.org/wick/internal/lab/scenario"
)

// One ledger that sees everything is the standard for judging district by district.
func TestDistrictsFindWhatOneJudgeWould(t *testing.T) {
	s := load(t, "nation", 0.002)
	end := start.Add(s.Duration + 30*time.Second)
	whole := &scenario.Plan{}
	var runs []Run
	for _, district := range s.Districts() {
		plan := district.Draw(nil)
		runs = append(runs, Run{Scenario: district, Plan: plan, Start: start, End: end})
		whole.Sessions = append(whole.Sessions, plan.Sessions...)
		whole.Messages = append(whole.Messages, plan.Messages...)
		whole.Strikes = append(whole.Strikes, plan.Strikes...)
	}
	slices.SortFunc(whole.Sessions, func(a, b scenario.Session) int { return a.Number - b.Number })
	dir := enact(t, s, whole, whole.Messages[:len(whole.Messages)-3])

	w, err := record.Create(dir, "planted")
	if err != nil {
		t.Fatal(err)
	}
	for _, session := range []string{"s1", "s2", "s7", "an-unclaimed-id"} {
		spent := record.Event{Ev: record.Spent, T: at(1), Session: session, Block: "twice"}
		w.Write(spent, spent)
		w.Write(record.Event{Ev: record.Kept, T: at(1), Session: session, Stream: "upload-99", From: scenario.Source})
	}
	w.Close()
	if err := record.Merge(dir, dir, nil); err != nil {
		t.Fatal(err)
	}

	judge := func(runs ...Run) (*Report, int) {
		r, err := Write(dir, runs...)
		if err != nil {
			t.Fatal(err)
		}
		for _, v := range r.Violations {
			slices.Sort(v.Evidence)
		}
		page, _ := os.ReadFile(filepath.Join(dir, "report.html"))
		return r, len(page)
	}
	want, wantPage := judge(Run{Scenario: s, Plan: whole, Start: start, End: end})
	got, gotPage := judge(runs...)
	if len(got.Violations) != 2 || got.Violations[0].Count != 4 || got.Violations[1].Count != 4 || got.Undelivered != 3 {
		t.Errorf("%d undelivered, and %+v", got.Undelivered, got.Violations)
	}
	if !reflect.DeepEqual(got.Summary(), want.Summary()) || got.ReplyWait != want.ReplyWait || !reflect.DeepEqual(got.Violations, want.Violations) {
		t.Errorf("by district: %+v\nas a whole: %+v", got, want)
	}
	if len(got.Slowest) != explained || !reflect.DeepEqual(got.Slowest, want.Slowest) {
		t.Errorf("the slowest by district: %+v\nas a whole: %+v", got.Slowest, want.Slowest)
	}
	if gotPage != wantPage {
		t.Errorf("the pages have %d and %d bytes", gotPage, wantPage)
	}
}
