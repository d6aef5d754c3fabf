package calendar

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.org/wick/internal/rigs/golden"
	"example.org/wick/internal/service/store/replica"
)

const (
	year   = 400 * day
	silent = time.Duration(-1)
)

// A cell has nodes that share a record, in a world whose true time it knows.
type cell struct {
	truth  time.Time
	record Record
	nodes  [3]node
}

type node struct {
	Calendar
	monotonic time.Time
}

func newCell() *cell {
	c := &cell{truth: time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)}
	for i := range c.nodes {
		c.nodes[i].monotonic = time.Unix(1, 0)
	}
	return c
}

func (c *cell) pass(d time.Duration) {
	c.truth = c.truth.Add(d)
	for i := range c.nodes {
		c.nodes[i].monotonic = c.nodes[i].monotonic.Add(d)
	}
}

func (c *cell) restart(node int, down time.Duration) {
	c.nodes[node].Calendar = Calendar{}
	c.pass(down)
}

// date has a node consult its own clock and a sole authority's, which are so far ahead, and returns its date.
func (c *cell) date(node int, own, authority time.Duration) time.Time {
	clocks := Clocks{Network: c.truth.Add(own), Agreed: own == authority, All: []time.Time{c.truth.Add(own)}}
	if authority != silent {
		clocks.Network = c.truth.Add(authority)
		clocks.All = append(clocks.All, clocks.Network)
	}
	n := &c.nodes[node]
	record := c.record
	var changed bool
	n.Calendar, changed = n.Consult(n.monotonic, clocks, &record)
	if changed {
		c.record = record
	}
	date, _ := n.Date(n.monotonic, Clocks{})
	return date
}

// agesFromNow checks that what has a date is kept for as long again as a node now sees pass, and hardly longer.
func (c *cell) agesFromNow(t *testing.T, name string, date time.Time) {
	c.date(0, 0, 0)
	c.pass(day)
	c.date(0, 0, 0)
	if c.record.Before(day+time.Minute).After(date) || !c.record.Before(day-time.Minute).After(date) {
		t.Errorf("%s: what is dated %v ages by %+v", name, date, c.record)
	}
}

func TestAWrongClockDatesNothingWrongly(t *testing.T) {
	for name, story := range map[string]struct {
		restarts       bool
		own, authority time.Duration
	}{
		"the only authority goes ahead":          {false, 0, year},
		"it goes back":                           {false, 0, -year},
		"ours goes ahead":                        {false, year, 0},
		"ours goes ahead, and none is heard":     {false, year, silent},
		"we start, and it is ahead":              {true, 0, year},
		"we start, and it is behind":             {true, 0, -time.Hour},
		"we start ahead of it":                   {true, year, 0},
		"we start behind it":                     {true, -year, 0},
		"we start behind, and none is heard":     {true, -10 * time.Minute, silent},
		"we start rightly, and none is heard":    {true, 0, silent},
		"we start behind, and it is further off": {true, -time.Hour, -year},
	} {
		c := newCell()
		c.date(0, 0, 0)
		for range 5 { // no error may grow
			if story.restarts {
				c.restart(0, 0)
			}
			if off := c.date(0, story.own, story.authority).Sub(c.truth); off != 0 {
				t.Errorf("%s: a date is off by %v", name, off)
			}
			if !story.restarts {
				c.pass(day)
			}
		}
	}
}

func TestANodeThatHearsNoAuthorityTakesTheDateFromAnother(t *testing.T) {
	c := newCell()
	c.date(0, 0, 0)
	c.pass(SaveEvery)
	c.date(1, year, silent)
	if _, counted := c.nodes[1].Date(c.nodes[1].monotonic, Clocks{}); counted {
		t.Error("it would delete by a guess")
	}
	c.pass(time.Second)
	c.date(0, 0, 0)
	if off := c.date(1, year, silent).Sub(c.truth); off != 0 {
		t.Errorf("a date is off by %v", off)
	}
}

func TestWhatIsDatedByAWrongGuessIsKeptItsWholeTime(t *testing.T) {
	for name, begin := range map[string]func(*cell){
		"a new cell": func(*cell) {},
		"a cell that was down for longer than the error": func(c *cell) {
			c.date(0, 0, 0)
			c.restart(0, 2*year)
		},
		"a machine that was suspended": func(c *cell) {
			c.date(0, 0, 0)
			c.truth = c.truth.Add(2 * year)
		},
	} {
		c := newCell()
		begin(c)
		date := c.date(0, 0, -year)
		if c.record.Before(time.Second).After(date) {
			t.Errorf("%s: it counts as old at once", name)
		}
		c.restart(0, time.Hour) // and so nothing but the record knows
		c.agesFromNow(t, name, date)
	}
}

// The nodes look at different moments, and restart in turn, and the authority is sometimes down.
func TestRightClocksDelayNoDeletionWhileAnyNodeRuns(t *testing.T) {
	c := newCell()
	began := c.date(0, 0, 0)
	for turn := range 600_000 {
		i := turn % len(c.nodes)
		c.pass(time.Second / 3)
		switch {
		case turn%10_000 == 0:
			c.restart(i, time.Second)
			c.date(i, 0, silent)
		case turn%50_000 > 48_000:
			c.date(i, 0, silent)
		default:
			c.date(i, 0, 0)
		}
	}
	c.date(0, 0, 0)
	if late := began.Sub(c.record.Before(c.truth.Sub(began))); late > time.Minute {
		t.Errorf("deletions are %v late, by %+v", late, c.record)
	}
}

func TestTimeThatNoNodeSawPassCountsForNoAge(t *testing.T) {
	for name, story := range map[string]func(*cell){
		"the cell is down":          func(c *cell) { c.restart(0, year) },
		"the cell is suspended":     func(c *cell) { c.truth = c.truth.Add(year) },
		"all clocks go ahead":       func(c *cell) { c.date(0, year, year) },
		"they go back, and forward": func(c *cell) { c.date(0, -year, -year) },
		"they creep ahead": func(c *cell) {
			for range 100_000 {
				c.truth = c.truth.Add(4 * time.Second)
				c.date(0, 0, 0)
			}
		},
	} {
		c := newCell()
		date := c.date(0, 0, 0)
		story(c)
		c.date(0, 0, 0)
		c.pass(day)
		c.date(0, 0, 0)
		if c.record.Before(day + time.Minute).After(date) {
			t.Errorf("%s: what is dated %v ages by %+v", name, date, c.record)
		}
		if !c.record.Before(day-leastDoubt).After(date) || len(c.record.Doubts) > maxDoubts {
			t.Errorf("%s: what is dated %v does not age by %+v", name, date, c.record)
		}
	}
}

// Any of the clocks are wrong, even all alike, while nodes start, are suspended and lose their authority, and the cell is restored.
func TestNothingEverCountsAsOlderThanItIs(t *testing.T) {
	type stamp struct{ date, made time.Time }
	expired := 0
	defer func() {
		if expired < 10_000 {
			t.Errorf("only %d stamps ever expired", expired)
		}
	}()
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 0))
		pick := func(from ...time.Duration) time.Duration { return from[r.IntN(len(from))] }
		c := newCell()
		var stamps []stamp
		var backup Record
		backedUp := 0
		for range 60 {
			i := r.IntN(len(c.nodes))
			span := pick(time.Second, time.Hour, day, 30*day, 2*year)
			switch r.IntN(8) {
			case 0, 1:
				c.restart(i, span)
			case 2:
				c.pass(span)
				c.nodes[i].monotonic = c.nodes[i].monotonic.Add(-span)
				if date, counted := c.nodes[i].Date(c.nodes[i].monotonic, Clocks{}); counted { // before it has looked at any clock
					stamps = append(stamps, stamp{date, c.truth})
				}
			case 3:
				backup = c.record
				backedUp = len(stamps)
			case 4:
				c.record = backup
				stamps = stamps[:backedUp]
				for i := range c.nodes {
					c.restart(i, span)
				}
			default:
				c.pass(span)
			}
			for other := range c.nodes { // each has looked all along, or knows that it has not
				if other != i && r.IntN(3) == 0 {
					c.nodes[other].Calendar = c.nodes[other].Absent()
				} else if other != i {
					c.date(other, 0, pick(0, silent))
				}
			}
			wrong := func() time.Duration {
				return pick(0, 0, time.Minute, time.Hour, -time.Hour, 3*day, -3*day, year, -year)
			}
			own := wrong()
			date := c.date(i, own, pick(own, own, 0, silent, wrong()))
			stamps = append(stamps, stamp{date, c.truth})
			if _, counted := c.nodes[i].Date(c.nodes[i].monotonic, Clocks{}); !counted {
				continue
			}
			for _, keep := range []time.Duration{day, 30 * day, year} {
				cutoff := c.record.Before(keep).Truncate(day)
				for _, s := range stamps {
					if !s.date.Truncate(day).Before(cutoff) {
						continue
					}
					expired++
					if c.truth.Sub(s.made) < keep {
						t.Fatalf("seed %d: %+v is deleted at %v, to be kept for %v, by %+v", seed, s, c.truth, keep, c.record)
					}
				}
			}
		}
	}
}

func TestGoldenRecord(t *testing.T) { golden.Record[Record](t, "calendar", replica.SpoolFormat) }

func TestWhatIsDatedJustAfterASuspensionIsKeptItsWholeTime(t *testing.T) {
	const asleep = 40 * day
	for name, others := range map[string]bool{"the whole cell sleeps": false, "one node sleeps": true} {
		c := newCell()
		c.date(0, 0, 0)
		c.date(1, 0, 0)
		c.pass(asleep)
		c.nodes[0].monotonic = c.nodes[0].monotonic.Add(-asleep)
		if others {
			c.date(1, 0, 0)
		}
		date := c.date(0, -asleep, -asleep) // what it heard before it slept still seems fresh
		c.restart(0, 2*time.Second)
		c.agesFromNow(t, name, date)
	}
}
