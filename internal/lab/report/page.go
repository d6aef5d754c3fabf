package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"slices"
	"strings"

	"example.org/wick/internal/lab/scenario"
)

//go:embed page.html
var pageText string

var pageTemplate = template.Must(template.New("page").Parse(pageText))

// points is about how many a line has: enough to see a fault begin, and few
// enough that each is a quantile of something.
const points = 90

// A timeline cuts the run into steps, and places times across a chart.
type timeline struct {
	span
	step moment
}

func newTimeline(s *scenario.Scenario, end moment) timeline {
	t := timeline{span: span{-after(s.Warmup), max(end, after(s.Duration))}}
	t.step = max(second, (t.end-t.start)/points/second*second)
	t.start -= (t.step + t.start%t.step) % t.step // so that a step begins with the traffic
	return t
}

func (t timeline) steps() int { return int((t.end-t.start)/t.step) + 1 }

func (t timeline) index(at moment) int {
	return int((min(max(at, t.start), t.end) - t.start) / t.step)
}

// x is in percent of a chart's width.
func (t timeline) x(at moment) float64 {
	return 100 * float64(min(max(at, t.start), t.end)-t.start) / float64(t.end-t.start)
}

type (
	page struct {
		*Report
		Scenario *scenario.Scenario
		Bands    []band // the warm-up and the drain
		Faults   []band
		Ticks    []tick
		Charts   []chart
	}
	band struct {
		Label, Text string
		X, Width    float64
	}
	tick struct {
		At    float64
		Label string
	}
	chart struct {
		Title, Note string
		Lines       []line
		Ticks       []tick
		Infinite    []float64 // where a value is off the top
	}
	line struct {
		Name   string
		values []float64 // by step; NaN where there is none
		Path   string
	}
)

func (t timeline) band(s span, label, text string) band {
	return band{label, text, t.x(s.start), t.x(s.end) - t.x(s.start)}
}

func writePage(w io.Writer, sc *scenario.Scenario, j *Judgement, r *Report) error {
	t := newTimeline(sc, after(j.End.Sub(j.Start)))
	p := page{Report: r, Scenario: sc, Faults: j.Machines.Faults}
	p.Bands = []band{t.band(span{t.start, 0}, "warm-up", ""), t.band(span{after(sc.Duration), t.end}, "drain", "")}
	every := roundStep((t.end - t.start).seconds() / 7)
	for s := 0 - math.Floor(-t.start.seconds()/every)*every; s <= t.end.seconds(); s += every {
		p.Ticks = append(p.Ticks, tick{t.x(moment(s * float64(second))), fmt.Sprint(Figure(s), " s")})
	}
	p.Charts = []chart{
		j.Replies.chart(t, "Reply wait", "Seconds until an editor's message is saved by the source, by when it was written."),
		j.stockChart(sc.Sessions.Capacity),
		j.lossChart(),
		j.coresChart(),
		{Title: "Memory", Note: "The most MiB that any intake node has taken since it started.", Lines: []line{{Name: "intake", values: j.Machines.IntakeRSSByStep}}},
		j.SourceChat.chart(t, "Source wait", "Seconds until a source's message is saved by the intake."),
	}
	for i := range p.Charts {
		p.Charts[i].layOut(t)
	}
	return pageTemplate.Execute(w, p)
}

func (s *strike) label() string {
	if len(s.nodes) == 1 {
		return s.do + " " + s.nodes[0]
	}
	// Name what the nodes have in common: "relay-2", or only "relay".
	kind := s.nodes[0][:max(0, strings.LastIndex(s.nodes[0], "-"))]
	if kind == "" || slices.ContainsFunc(s.nodes, func(n string) bool { return !strings.HasPrefix(n, kind) }) {
		kind = scenario.RoleOf(s.nodes[0])
	}
	return fmt.Sprintf("%s %d × %s", s.do, len(s.nodes), kind)
}

func (s *strike) when() string {
	if s.end == never {
		return fmt.Sprintf("from %.0f s", s.start.seconds())
	}
	return fmt.Sprintf("%.0f to %.0f s", s.start.seconds(), s.end.seconds())
}

// quantileLine plots one quantile of each step's values.
func quantileLine(name string, steps [][]float64, q float64) line {
	values := make([]float64, len(steps))
	for i, step := range steps {
		values[i] = float64(quantile(step, q))
		if len(step) == 0 {
			values[i] = math.NaN()
		}
	}
	return line{Name: name, values: values}
}

func (c *chatWaits) chart(t timeline, title, note string) chart {
	steps := make([][]float64, t.steps())
	for n, sent := range c.Sent {
		i := t.index(sent)
		steps[i] = append(steps[i], c.Waits[n].seconds())
	}
	return chart{Title: title, Note: note, Lines: []line{quantileLine("99th percentile", steps, 0.99), quantileLine("median", steps, 0.5)}}
}

func (j *Judgement) stockChart(capacity int) chart {
	steps := make([][]float64, len(j.Stocks))
	for i := range steps {
		for stock, sessions := range j.Stocks[i] {
			steps[i] = append(steps[i], slices.Repeat([]float64{float64(stock)}, sessions)...)
		}
	}
	return chart{
		Title: "Stock",
		Note:  fmt.Sprintf("Blocks that the intake holds for a session, at their lowest in each step. The capacity is %d; one session in 16 is followed.", capacity),
		Lines: []line{quantileLine("1st percentile", steps, 0.01), quantileLine("median", steps, 0.5)},
	}
}

func (j *Judgement) lossChart() chart {
	lost := make([]float64, len(j.RepliesLost))
	for i := range lost {
		lost[i] = 100 * float64(j.RepliesLost[i]) / float64(j.RepliesSent[i]) // NaN where none were sent
	}
	return chart{Title: "Loss", Note: "Percent of replies that never reached their source, by when they were sent.", Lines: []line{{Name: "replies lost", values: lost}}}
}

func (j *Judgement) coresChart() chart {
	c := chart{Title: "CPU", Note: "Cores in use by all the processes of each role, as the kernel counts them."}
	for _, role := range roles {
		c.Lines = append(c.Lines, line{Name: role, values: j.Machines.CoresByStep[role]})
	}
	return c
}

// roundStep is the least of 1, 2 or 5 times a power of ten that reaches x.
func roundStep(x float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(x)))
	for _, m := range []float64{1, 2, 5} {
		if m*power >= x {
			return m * power
		}
	}
	return 10 * power
}

// layOut picks the vertical scale, and draws the lines in a box of 100 by 100.
func (c *chart) layOut(t timeline) {
	top := 0.01
	for _, line := range c.Lines {
		for _, v := range line.values {
			if v > top && !math.IsInf(v, 1) {
				top = v
			}
		}
	}
	every := roundStep(top / 4)
	rows := math.Ceil(top / every)
	for row := 0.0; row <= rows; row++ {
		c.Ticks = append(c.Ticks, tick{100 - 100*row/rows, Figure(row * every).String()})
	}
	for n := range c.Lines {
		var path strings.Builder
		joined := false
		for i, v := range c.Lines[n].values {
			x := t.x(t.start + moment(i)*t.step + t.step/2)
			y := 100 - 100*v/(rows*every)
			switch {
			case math.IsInf(v, 1):
				c.Infinite = append(c.Infinite, x)
			case math.IsNaN(v):
			case joined:
				fmt.Fprintf(&path, "L%.2f %.2f", x, y)
			default:
				fmt.Fprintf(&path, "M%.2f %.2fh0", x, y) // a lone point shows as a dot
			}
			joined = !math.IsInf(v, 1) && !math.IsNaN(v)
		}
		c.Lines[n].Path = path.String()
	}
}
