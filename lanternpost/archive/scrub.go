package archive

// One node of each cell compares the archives with the spool, in passes, and mends each archive from the others.
// Only what the spool needs is copied, and only if the spool's key opens it. So nothing deleted or forged can spread.

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/base/when"
	"example.org/wick/lanternpost/fanout"
)

// The pace. A pass lists every part, and reads some.
const (
	// ScrubEvery is the rest after a pass of a desk's. restEach is added for each record and part.
	ScrubEvery = 30 * time.Second
	restEach   = 2 * time.Millisecond
	// A listing pauses for listPause after each listPage parts.
	listPage  = 1000
	listPause = 100 * time.Millisecond
	// Every part is read once in readCycle, but each pass reads at least readLeast, and none reads more than one in each readGap.
	readCycle = 7 * 24 * time.Hour
	readLeast = 4
	readBatch = 16
	readGap   = 100 * time.Millisecond
	// Between two passes, each node reads the findings so often.
	followsPerRest = 6
	// After a loss has been mended, health goes on failing for so many rests, so that a monitor cannot miss it.
	alarmRests = 6
	// It also fails once so many passes in a row have.
	stalledAfter = 4
	// The marks are written again so often, or a provider's rule for old objects would take them before anything else.
	remarkEvery = 12 * time.Hour
	// mendBatch is how many suspects are held in memory, and noted in the spool, at a time.
	mendBatch = 128
)

// Scrub keeps the archives whole, and this node's [Client.Troubles] true of them, until ctx ends. Every node should run it.
// It rests for at least every between passes.
func (c *Client) Scrub(ctx context.Context, keeper Keeper, every time.Duration) {
	if c.node.Recovered().Rehearsal {
		return
	}
	c.alarm.update(func() { c.alarm.lasts = alarmRests * every })
	urgent := make(chan struct{}, 1)
	var following sync.WaitGroup
	defer following.Wait()
	following.Go(func() { c.followFindings(ctx, every, urgent) })
	s := &scrubber{Client: c, keeper: keeper, copies: Copies(timed{c.store}), every: every, rest: every, readAt: time.Now()}
	for failures := 0; ; {
		least := (s.rest - every) / 4 // or a fault that lasts would have passes follow each other with no pause
		when.Sleep(ctx, least)
		select {
		case <-ctx.Done():
			return
		case <-urgent:
		case <-time.After(s.rest - least):
		}
		var err error
		if c.node.Leads() {
			err = s.pass(ctx)
		}
		if err != nil && ctx.Err() == nil {
			c.log.Warn("the archives could not be compared, and will be again", "err", err)
		}
		failures++
		if err == nil || c.Failing() { // that has its own alarm
			failures = 0
		}
		c.alarm.update(func() { c.alarm.stalled = failures >= stalledAfter })
	}
}

// Begin has a node that starts learn what the scrub has found, before anybody asks for its health.
func (c *Client) Begin(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	c.readFindings(ctx, nil) // Scrub does it again, and no part is put before it has succeeded
}

// readFindings also hands in some reports. The first time, it brings the filled archives and the known ones up to date with this node's.
func (c *Client) readFindings(ctx context.Context, reported []Part) error {
	own := names(Copies(c.store))
	first := !c.alarm.view().read
	note, err := c.node.Get(ctx, MarkedKey) // this is read first, since Claim writes it after the findings
	if err != nil {
		return err
	}
	err = c.updateFindings(ctx, func(f *findings) {
		f.addReports(reported)
		if first {
			known, _ := loadKnown(c.dir) // Claim says what is wrong with that file
			f.Filled = stillFilled(f.Filled, own, known)
		}
	})
	if err != nil {
		return err
	}
	if first {
		saveKnown(ctx, c.store, c.dir)
	}
	c.alarm.update(func() {
		c.alarm.read = true
		c.alarm.hasKept = note.Value != nil
		c.alarm.behind = c.alarm.hasKept && len(c.alarm.latest.Filled) < len(own)
	})
	return nil
}

// followFindings hands in what this node's readers have found, learns what the scrub has, and says when a pass should not wait.
func (c *Client) followFindings(ctx context.Context, every time.Duration, urgent chan<- struct{}) {
	var markedAt time.Time // when every archive was last seen to have its marks
	for ; ctx.Err() == nil; when.Sleep(ctx, every/followsPerRest) {
		reported := c.alarm.takeReports()
		c.readFindings(ctx, reported) // if that fails, the last that were read stand
		if c.alarm.view().hasKept && (time.Since(markedAt) > every || !c.health.right.Load()) {
			brief, cancel := context.WithTimeout(ctx, fetchTimeout)
			unfilled, err := c.asUser(intake.Entry{}).unfilled(brief, c.store)
			cancel()
			if err == nil { // the probe reports the rest
				c.alarm.update(func() { c.alarm.unmarked = len(unfilled) > 0 })
			}
			if err == nil && len(unfilled) == 0 {
				markedAt = time.Now()
			}
		}
		if v := c.alarm.view(); v.filling() || len(v.latest.Reported) > 0 {
			select {
			case urgent <- struct{}{}:
			default:
			}
		}
		if len(reported) > 0 { // a reader may be of any cell, and only the part's own can mend it
			fanout.Gather(ctx, c.cells, c.cells.Others(), damagedMethod, reported, fanout.Patience) // one that is silent finds it in its turn
		}
	}
}

var damagedMethod = intake.Method[[]Part, fanout.None]("newsroom.damaged/1")

// takeDamage answers another cell's followFindings.
func (c *Client) takeDamage(ctx context.Context, reported []Part) (fanout.None, error) {
	return fanout.None{}, c.updateFindings(ctx, func(f *findings) { f.addReports(reported) })
}

// A scrubber is what one pass leaves to the next.
type scrubber struct {
	*Client
	keeper      Keeper
	copies      []Archive
	every, rest time.Duration
	read        Part // the last that was read in its turn
	hurry       int  // how many are still to be read at the greatest pace
	readAt      time.Time
	markedAt    time.Time
}

// An inventory has every part that the cell needs, by name.
type inventory map[string]*listing

type listing struct {
	holder  holder
	numbers []int    // in order
	listed  []uint64 // for each, a bit for each archive that lists it
}

// pass looks at every part that some archive does not list, or that is in doubt, and at those whose turn it is to be read.
func (s *scrubber) pass(ctx context.Context) error {
	var earlier findings
	if err := s.updateFindings(ctx, func(f *findings) { earlier = *f }); err != nil {
		return err
	}
	m := &mending{scrubber: s, wasFilled: earlier.Filled, alarmed: earlier.Lost > 0, examined: map[Part]bool{}}
	if err := m.begin(ctx); err != nil {
		return err
	}
	if err := m.examine(ctx, slices.Concat(earlier.Mending, earlier.Hopeless), true); err != nil {
		return err
	}
	all, parts, err := s.takeInventory(ctx)
	if err != nil {
		return err
	}
	unlisted, err := s.compareListings(ctx, all)
	if err != nil {
		return err
	}
	for _, p := range earlier.Reported {
		if st := all[p.Name]; st != nil { // or it is another cell's, which has been told too
			unlisted = append(unlisted, suspect{p, st.holder})
		}
	}
	m.waiting = len(unlisted)
	for batch := range slices.Chunk(unlisted, mendBatch) {
		m.waiting -= len(batch)
		if err := m.examine(ctx, batch, false); err != nil {
			return err
		}
	}
	for batch := range slices.Chunk(s.nextToRead(all, m.due(parts)), readBatch) {
		if err := m.examine(ctx, batch, false); err != nil {
			return err
		}
		when.Sleep(ctx, time.Duration(len(batch))*readGap)
	}
	if m.found || m.unreadable > 0 { // an archive that has lost one part has often damaged others
		s.hurry = parts
	}
	return m.end(ctx, earlier.Reported)
}

// due returns how many parts are to be read now. None is while an archive waits to be marked as filled.
func (m *mending) due(parts int) int {
	if len(m.unfilled) > 0 {
		return 0
	}
	share := time.Since(m.readAt).Seconds() / readCycle.Seconds()
	m.readAt = time.Now()
	count := min(parts, readLeast+min(max(int(float64(parts)*share), m.hurry), int(m.rest/readGap)))
	m.hurry = max(m.hurry-count, 0)
	return count
}

func (s *scrubber) takeInventory(ctx context.Context) (all inventory, parts int, err error) {
	all = inventory{}
	records := 0
	err = s.eachHolding(ctx, s.keeper, func(who holder, h holding) {
		records++
		if len(h.numbers) > 0 {
			all[h.name] = &listing{who, slices.Sorted(slices.Values(h.numbers)), make([]uint64, len(h.numbers))}
		}
	})
	for _, st := range all {
		parts += len(st.numbers)
	}
	s.rest = s.every + time.Duration(records+parts)*restEach
	return all, parts, err
}

// compareListings returns the parts that some archive does not list. All were stored before the listings began.
func (s *scrubber) compareListings(ctx context.Context, all inventory) (unlisted []suspect, err error) {
	if len(all) == 0 {
		return nil, nil
	}
	for i, a := range s.copies {
		count := 0
		for p, err := range a.Parts(ctx) {
			if err != nil {
				return nil, failureIn(a, err)
			}
			if st := all[p.Name]; st != nil {
				if at, found := slices.BinarySearch(st.numbers, p.Number); found {
					st.listed[at] |= 1 << i
				}
			}
			count++
			if count%listPage == 0 {
				when.Sleep(ctx, listPause)
			}
		}
	}
	for name, st := range all {
		for at, listed := range st.listed {
			if listed != 1<<len(s.copies)-1 {
				unlisted = append(unlisted, suspect{Part{Name: name, Number: st.numbers[at]}, st.holder})
			}
		}
	}
	return unlisted, nil
}

// nextToRead goes round all the parts in order. It begins anywhere, so that frequent restarts leave none unread for ever.
func (s *scrubber) nextToRead(all inventory, count int) (turns []suspect) {
	names := slices.Sorted(maps.Keys(all))
	if s.read.Name == "" && count > 0 {
		s.read.Name = names[rand.IntN(len(names))]
	}
	last := s.read
	first, _ := slices.BinarySearch(names, last.Name)
	for i := first; len(turns) < count; i++ {
		name := names[i%len(names)]
		for _, number := range all[name].numbers {
			if len(turns) < count && (i > first || name != last.Name || number > last.Number) {
				s.read = Part{Name: name, Number: number}
				turns = append(turns, suspect{s.read, all[name].holder})
			}
		}
	}
	return turns
}
