package report

import (
	"strings"
	"testing"

	"example.org/wick/internal/lab/record"
)

func TestAReportSaysWhatWasTheLimit(t *testing.T) {
	full := record.Sample{Host: record.Processors{All: 100, Idle: 1}}
	for name, c := range map[string]struct {
		node        string
		from, until int
		sample      record.Sample
		want        string
	}{
		"a busy host":                       {"host-0", 1, 9, record.Sample{Host: record.Processors{All: 100, Idle: 30}}, "none"},
		"a full one":                        {"host-0", 4, 7, full, "host"},
		"full for a second":                 {"host-0", 4, 5, full, "none"},
		"full in the warm-up":               {"host-0", -9, 0, full, "none"},
		"a starved one":                     {"host-0", 4, 7, record.Sample{Host: record.Processors{All: 100, Idle: 60, Stolen: 10}}, "host"},
		"late sources":                      {"source-0", 4, 5, record.Sample{LagMax: 1e6}, "lab"},
		"late readers":                      {"source-0", 4, 5, record.Sample{ReadersLagMax: 1e6}, "lab"},
		"only the sources' processors full": {"host-0", 4, 7, record.Sample{Host: record.Processors{All: 100, Idle: 70}, Lab: full.Host}, "lab"},
		"the sources' processors starved":   {"host-0", 4, 7, record.Sample{Lab: record.Processors{All: 100, Idle: 60, Stolen: 10}}, "host"},
		"late editors":                      {"editor-0", 4, 5, record.Sample{StallMax: 1e6}, "lab"},
		"a desk that stalls by itself":      {"intake-0", 4, 5, record.Sample{StallMax: 1e6}, "none"},
	} {
		s := soundStory()
		for at := -9; at < 10; at++ {
			sample := record.Sample{}
			if c.node == "host-0" {
				sample.Host = record.Processors{All: 100, Idle: 70}
			}
			if c.from <= at && at < c.until {
				sample = c.sample
			}
			sample.Span = 1e6
			s.add(record.Sampled, float64(at+1), record.Event{Node: c.node, Sample: &sample})
		}
		if got := s.judge(t).Strain; got.Limit != c.want {
			t.Errorf("%s: got %+v, want %q", name, got, c.want)
		}
	}
}

func TestAReportSaysWhatThreadsDid(t *testing.T) {
	s := soundStory()
	whole := load(t, "smoke", 1).Duration
	span := whole.Microseconds()
	s.add(record.Sampled, whole.Seconds(), record.Event{Node: "intake-0", Sample: &record.Sample{Span: span, CPU: 3 * span, Kernel: span, Runnable: 4 * span}})
	if got := s.judge(t).Use["intake"]; got != (Use{Computing: 2, Kernel: 1, Runnable: 4}) {
		t.Errorf("got %+v", got)
	}
}

func TestAReportSaysIfTheSourcesWereMoved(t *testing.T) {
	for _, moved := range []bool{false, true} {
		s := soundStory()
		if moved {
			s.add(record.Moved, -9, record.Event{Node: "host-0"})
		}
		r := s.judge(t)
		var printed strings.Builder
		r.Print(&printed)
		if r.SourcesMoved != moved || strings.Contains(printed.String(), "not as written") != moved {
			t.Errorf("moved is %v, but the report has %v, and prints:\n%s", moved, r.SourcesMoved, &printed)
		}
	}
}
