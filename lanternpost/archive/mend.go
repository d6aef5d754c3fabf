package archive

// This file is what a pass of the scrub does with the parts that it suspects.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/wick/intake"
	"golang.org/x/sync/errgroup"
)

// A mending is one pass's work on its suspects.
type mending struct {
	*scrubber
	wasFilled  []string
	alarmed    bool  // some parts had no copy, so one that has a single copy may be on its way back
	unfilled   []int // among the copies
	unmarked   bool  // all of them, so only what they have can show that they are the cell's
	examined   map[Part]bool
	waiting    int  // suspects that are still to be examined
	found      bool // a loss
	lost       int
	unreadable int
	hopeless   []suspect
}

// A flaw is a needed part that some archives cannot give.
type flaw struct {
	suspect
	sound  []byte // or nil, if none can
	lacked []Archive
	unread error // why some of those failed, which have not said that they lack it
}

// checkMarked fails if no archive has its marks, as when the only one that did has been unmounted.
func (m *mending) checkMarked(ctx context.Context) error {
	unmarked, err := m.asUser(intake.Entry{}).unfilled(ctx, m.store)
	if err == nil && len(unmarked) == len(m.copies) {
		return ErrOtherArchive
	}
	return err
}

func (m *mending) begin(ctx context.Context) error {
	unmarked, err := m.asUser(intake.Entry{}).unfilled(ctx, m.store)
	if err != nil {
		return err
	}
	m.unmarked = len(unmarked) == len(m.copies)
	for i, a := range m.copies {
		lacksMark := slices.Contains(unmarked, i)
		wasFilled := slices.Contains(m.wasFilled, a.String())
		if lacksMark || !wasFilled && len(m.wasFilled) < len(m.copies) { // the list may be in the names of another node
			m.unfilled = append(m.unfilled, i)
		}
		if err == nil && lacksMark && wasFilled {
			m.log.Error("an archive has lost its mark: it was emptied, is not mounted, or has a rule that removes old objects", "archive", a.String())
			err = m.updateFindings(ctx, func(f *findings) {
				f.addLosses(1, m.node.Now())
				f.Filled = slices.DeleteFunc(f.Filled, func(name string) bool { return name == a.String() })
			})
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
	if slices.ContainsFunc(flaws, func(f flaw) bool { return f.sound == nil }) {
		if err := m.checkMarked(ctx); err != nil {
			return err
		}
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
		sealed, unread, err := m.readCopy(ctx, a, p.Part)
		switch {
		case err != nil:
			return flaw{}, failureIn(a, err)
		case h.opens(p.Number, sealed):
			f.sound = sealed
		default:
			f.lacked = append(f.lacked, a)
			f.unread = errors.Join(f.unread, failureIn(a, unread))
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

// readCopy returns nothing if an archive has no such part. If that works otherwise, and fails on the part twice, it returns only why:
// a bad sector and cold storage look alike.
func (m *mending) readCopy(ctx context.Context, a Archive, p Part) (sealed []byte, unread, err error) {
	for range 2 {
		sealed, unread = a.Get(ctx, p.Name, p.Number)
		if unlessMissing(unread) == nil || errors.Is(unread, ErrLost) {
			return sealed, nil, nil
		}
		if _, err := a.Get(ctx, markName, 0); unlessMissing(err) != nil {
			return nil, nil, err
		}
	}
	return nil, unread, ctx.Err()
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
			m.noteHopeless(f, part)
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

// noteHopeless counts a part that no archive gives. It is lost only if every one has said so.
func (m *mending) noteHopeless(f flaw, part string) {
	if f.unread == nil {
		m.lost++
	} else {
		m.unreadable++
	}
	if len(m.hopeless) >= mendBatch {
		return
	}
	m.hopeless = append(m.hopeless, f.suspect)
	if f.unread == nil {
		m.log.Error("a part has no copy in any archive", "part", part, "conversation", f.Holder.Box, "record", f.Holder.Key)
	} else {
		m.log.Error("a part cannot be read from any archive", "part", part, "err", f.unread)
	}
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
	if err != nil || h.name == p.Name || h.unreadable || m.unmarked { // with no mark, the deletion itself still waits
		return err
	}
	return m.Remove(ctx, p.Name)
}

// end marks the archives that have been filled, and saves the pass's findings.
func (m *mending) end(ctx context.Context, reported []Part) error {
	unmarked, err := m.asUser(intake.Entry{}).unfilled(ctx, m.store)
	if err != nil {
		return err
	}
	remark := time.Since(m.markedAt) > remarkEvery
	var filled []string
	for i, a := range m.copies {
		filling := slices.Contains(m.unfilled, i)
		switch {
		case !filling && slices.Contains(unmarked, i):
			return failureIn(a, errors.New("it has lost its mark meanwhile"))
		case filling && m.unreadable > 0: // it lacks what another may still have
			continue
		case filling || remark || isNameless(ctx, a):
			if err := m.asUser(intake.Entry{}).markFilled(ctx, a); err != nil {
				return failureIn(a, err)
			}
		}
		if filling {
			m.log.Info("an archive has been filled", "archive", a.String())
		}
		filled = append(filled, a.String())
	}
	if remark {
		m.markedAt = time.Now()
	}
	return m.updateFindings(ctx, func(f *findings) {
		*f = findings{Lost: m.lost, Hopeless: m.hopeless, Losses: f.Losses, LossAt: f.LossAt, Filled: filled, Reported: f.Reported}
		f.Reported = slices.DeleteFunc(f.Reported, func(p Part) bool { return slices.Contains(reported, p) })
	})
}
