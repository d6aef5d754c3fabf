package archive

// This file is what a pass of the scrub does with the parts that it suspects.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"example.org/wick/intake"
	"golang.org/x/sync/errgroup"
)

// A mending is one pass's work on its suspects.
type mending struct {
	*scrubber
	wasFilled []string
	alarmed   bool  // some parts had no copy, so one that has a single copy may be on its way back
	unfilled  []int // among the copies
	examined  map[Part]bool
	waiting   int  // suspects that are still to be examined
	found     bool // a loss
	lost      int
	hopeless  []suspect
}

// A flaw is a needed part that some archives cannot give.
type flaw struct {
	suspect
	sound  []byte // or nil, if none can
	lacked []Archive
}

// checkFilled fails if no archive is known to have everything, as when the only one that does has been unmounted.
func (m *mending) checkFilled(ctx context.Context) (unfilled []int, err error) {
	unfilled, err = m.asUser(intake.Entry{}).unfilled(ctx, m.store)
	if err == nil && len(unfilled) == len(m.copies) {
		err = ErrOtherArchive
	}
	return unfilled, err
}

func (m *mending) begin(ctx context.Context) (err error) {
	m.unfilled, err = m.checkFilled(ctx)
	for _, i := range m.unfilled {
		if err == nil && slices.Contains(m.wasFilled, m.copies[i].String()) {
			m.log.Error("an archive has lost its mark, so it was emptied or is not mounted; it is being filled from the other", "archive", m.copies[i].String())
			err = m.updateFindings(ctx, func(f *findings) { f.addLosses(1, m.node.Now()) })
		}
	}
	return err
}

// examine reads some parts from every archive, raises the alarm for those that are flawed, and then mends them.
// If a mend of them may have been cut short, it removes those that have been deleted since.
func (m *mending) examine(ctx context.Context, suspects []suspect, cutShort bool) error {
	suspects = slices.DeleteFunc(slices.Clone(suspects), func(p suspect) bool {
		done := m.examined[p.Part]
		m.examined[p.Part] = true
		return done
	})
	flaws := make([]flaw, len(suspects))
	err := inParallel(ctx, len(suspects), func(ctx context.Context, i int) (err error) {
		flaws[i], err = m.inspect(ctx, suspects[i])
		if err == nil && cutShort {
			err = m.removeIfDeleted(ctx, suspects[i])
		}
		return err
	})
	flaws = slices.DeleteFunc(flaws, func(f flaw) bool { return f.lacked == nil })
	if err != nil || len(flaws) == 0 {
		return err
	}
	if _, err := m.checkFilled(ctx); err != nil {
		return err
	}
	flaws, err = m.raiseAlarm(ctx, flaws)
	if err != nil {
		return err
	}
	return inParallel(ctx, len(flaws), func(ctx context.Context, i int) error { return m.mend(ctx, flaws[i]) })
}

func inParallel(ctx context.Context, count int, fn func(ctx context.Context, i int) error) error {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(maxCopying)
	for i := range count {
		g.Go(func() error { return fn(ctx, i) })
	}
	return g.Wait()
}

// inspect returns a flaw only if the part was needed both before and after it was read.
func (m *mending) inspect(ctx context.Context, p suspect) (f flaw, err error) {
	h, needed, err := m.isNeeded(ctx, p)
	if err != nil || !needed {
		return flaw{}, err
	}
	f.suspect = p
	for _, a := range m.copies {
		sealed, err := m.readCopy(ctx, a, p.Part)
		switch {
		case err != nil:
			return flaw{}, failureIn(a, err)
		case h.opens(p.Number, sealed):
			f.sound = sealed
		default:
			f.lacked = append(f.lacked, a)
		}
	}
	if f.lacked != nil {
		_, needed, err = m.isNeeded(ctx, p)
	}
	if err != nil || !needed {
		return flaw{}, err
	}
	return f, nil
}

// readCopy returns nothing if an archive has no such part, or fails on it twice and works otherwise, as with a bad sector.
func (m *mending) readCopy(ctx context.Context, a Archive, p Part) ([]byte, error) {
	for range 2 {
		sealed, err := a.Get(ctx, p.Name, p.Number)
		if err == nil || errors.Is(err, ErrLost) || errors.Is(err, fs.ErrNotExist) {
			return sealed, nil
		}
		if _, err := a.Get(ctx, markName, 0); unlessMissing(err) != nil {
			return nil, err
		}
	}
	return nil, ctx.Err()
}

func (m *mending) isNeeded(ctx context.Context, p suspect) (h holding, needed bool, err error) {
	h, err = m.holdingOf(ctx, m.keeper, p.Holder)
	if err == nil {
		needed, err = m.needs(ctx, h, p.Name, p.Number)
	}
	return h, needed, err
}

// raiseAlarm saves what has been found, and returns the flaws that can be mended.
func (m *mending) raiseAlarm(ctx context.Context, flaws []flaw) (mendable []flaw, err error) {
	var noted []suspect
	losses := 0
	for _, f := range flaws {
		part := fmt.Sprintf("%s/%d", f.Name, f.Number)
		if f.sound == nil {
			m.lost++
			if len(m.hopeless) < mendBatch {
				m.hopeless = append(m.hopeless, f.suspect)
				m.log.Error("a part has no copy in any archive", "part", part, "conversation", f.Holder.Box, "record", f.Holder.Key)
			}
			continue
		}
		mendable = append(mendable, f)
		noted = append(noted, f.suspect)
		for _, a := range f.lacked {
			if slices.Contains(m.wasFilled, a.String()) || !m.isFilling(a) {
				losses++
				m.losses.Do(func() {
					m.log.Error("an archive has lost a part, which is being copied from the other", "archive", a.String(), "part", part)
				})
			}
		}
	}
	m.found = m.found || losses > 0
	return mendable, m.updateFindings(ctx, func(f *findings) {
		f.Mending = noted
		f.Short = len(noted) + m.waiting
		f.Lost = max(f.Lost, m.lost)
		if !m.alarmed {
			f.addLosses(losses, m.node.Now())
		}
	})
}

func (m *mending) isFilling(a Archive) bool {
	return slices.ContainsFunc(m.unfilled, func(i int) bool { return m.copies[i].String() == a.String() })
}

func (m *mending) mend(ctx context.Context, f flaw) error {
	for _, a := range f.lacked {
		if err := putAndReadBack(ctx, a, f.Name, f.Number, f.sound); err != nil {
			return failureIn(a, err)
		}
	}
	return m.removeIfDeleted(ctx, f.suspect)
}

// removeIfDeleted follows every mend, which may have landed just after the part's deletion.
func (m *mending) removeIfDeleted(ctx context.Context, p suspect) error {
	h, err := m.holdingOf(ctx, m.keeper, p.Holder)
	if err != nil || h.name == p.Name || h.unreadable {
		return err
	}
	return m.Remove(ctx, p.Name)
}

// end marks the archives that have been filled, and saves the pass's findings.
func (m *mending) end(ctx context.Context, reported []Part) error {
	if _, err := m.checkFilled(ctx); err != nil {
		return err
	}
	for _, i := range m.unfilled {
		if err := m.asUser(intake.Entry{}).markFilled(ctx, m.copies[i]); err != nil {
			return failureIn(m.copies[i], err)
		}
		m.log.Info("an archive has been filled", "archive", m.copies[i].String())
	}
	return m.updateFindings(ctx, func(f *findings) {
		*f = findings{Lost: m.lost, Hopeless: m.hopeless, Losses: f.Losses, LossAt: f.LossAt, Reported: f.Reported}
		f.Reported = slices.DeleteFunc(f.Reported, func(p Part) bool { return slices.Contains(reported, p) })
		for _, a := range m.copies {
			f.Filled = append(f.Filled, a.String())
		}
	})
}
