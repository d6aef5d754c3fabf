package archive

// This file copies an archive, for a backup or a restore. None of it needs a node.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

const (
	// maxCopying is how many parts are copied at once.
	maxCopying = 32
	// maxNamed is how many lost parts a copy names.
	maxNamed = 20
	// maxUnread is how many parts may fail to be read before the fault is taken to be the whole archive's.
	maxUnread = 100
)

// A copying is one pass over an archive.
type copying struct {
	to, from      Archive
	others        []Archive // which are asked for a needed part before from is
	overrules     bool      // see [Overrule]
	count, unread atomic.Int64

	mu      sync.Mutex
	leftOut map[Part]bool
	named   []error // why the first few were
}

// Copy gives each of an archive's copies those of some parts that it lacks or that have rotted, from the rest or from another archive,
// and reads each back. It then gives the other's signatures and mark to the copies that have a mark, or to all if none has: only
// the scrub knows when a new copy has what every cell needs. It refuses to copy from one that has no mark, or to another newsroom's.
//
// A part that is damaged, cannot be read or is nowhere is left out. So is one that is there already under the key of
// another copy of the spool, which may need it. Copy then finishes the rest, and names some in an error that is [ErrLost] or [ErrUnreadable].
func Copy(ctx context.Context, to, from Archive, needed ...Part) (copied int64, err error) {
	return new(copying).fill(ctx, to, from, needed)
}

// Overrule is [Copy], but replaces a part that is under another spool's key. It is for the needs of the spool that is to serve from the archive.
func Overrule(ctx context.Context, to, from Archive, needed ...Part) (copied int64, err error) {
	return (&copying{overrules: true}).fill(ctx, to, from, needed)
}

func (c *copying) fill(ctx context.Context, to, from Archive, needed []Part) (copied int64, err error) {
	toMark, _, err := marked(ctx, to)
	if err != nil {
		return 0, err
	}
	for i, one := range Copies(to) {
		marks := slices.Contains(names(toMark), one.String())
		c.others = slices.Delete(slices.Clone(Copies(to)), i, i+1)
		m, err := c.run(ctx, one, from, needed, func(p Part) bool { return marks && isSignature(p) })
		if err == nil && marks {
			err = writeMark(ctx, one, markName, m)
		}
		if err != nil {
			return c.outcome(err)
		}
	}
	return c.outcome(nil)
}

// Verify reads some parts, and names those that it cannot, as [Copy] does.
func Verify(ctx context.Context, a Archive, needed ...Part) error {
	_, err := verify(ctx, a, needed)
	return err
}

// VerifyLive is [Verify], for an archive from which desks delete meanwhile. If some parts fail, it asks again what is needed, and names only those that still are.
func VerifyLive(ctx context.Context, a Archive, needed func() ([]Part, error)) error {
	parts, err := needed()
	if err != nil {
		return err
	}
	failed, err := verify(ctx, a, parts)
	if !errors.Is(err, ErrLost) {
		return err
	}
	parts, err = needed()
	if err != nil {
		return err
	}
	return Verify(ctx, a, slices.DeleteFunc(parts, func(p Part) bool { return !failed[p.place()] })...)
}

func verify(ctx context.Context, a Archive, needed []Part) (failed map[Part]bool, err error) {
	c := new(copying)
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(maxCopying)
	for _, part := range needed {
		g.Go(func() error {
			_, _, err := c.read(ctx, timed{a}, part, true)
			return err
		})
	}
	_, err = c.outcome(g.Wait())
	return c.leftOut, err
}

// BackUp is [Copy], to an archive that no desk is to use. That gets every document and history that it lacks, needed or not.
func BackUp(ctx context.Context, to, from Archive, needed ...Part) (copied int64, err error) {
	if err := checkApart(ctx, to, from); err != nil {
		return 0, err
	}
	c := new(copying)
	m, err := c.run(ctx, to, from, needed, func(p Part) bool { return ownName.MatchString(p.Name) || isSignature(p) })
	if err == nil {
		err = writeMark(ctx, to, markName, mark{Address: m.Address, Backup: true})
	}
	return c.outcome(err)
}

// ListNames returns every name that has a part in an archive, which may be nil.
func ListNames(ctx context.Context, a Archive) (map[string]bool, error) {
	names := map[string]bool{}
	if a == nil {
		return names, nil
	}
	for part, err := range (timed{a}).Parts(ctx) {
		if err != nil {
			return nil, err
		}
		names[part.Name] = true
	}
	return names, nil
}

// markFor returns the mark that a whole copy is to have. It fails if there may be no copy.
func markFor(ctx context.Context, to, from Archive) (mark, error) {
	var present mark
	if _, err := readMark(ctx, to, markName, &present); err != nil {
		return mark{}, err
	}
	m, err := findMark(ctx, from)
	return mark{Address: cmp.Or(m.Address, present.Address)}, cmp.Or(err, m.agrees(present))
}

// run copies the parts that are needed or wanted, and returns the mark that is to go with them.
func (c *copying) run(ctx context.Context, to, from Archive, needed []Part, wanted func(Part) bool) (mark, error) {
	m, err := markFor(ctx, to, from)
	if err != nil {
		return m, err
	}
	c.to = timed{to}
	c.from = timed{from}
	if err := c.all(ctx, needed, wanted); err != nil {
		return m, err
	}
	_, err = findMark(ctx, from) // or what seemed to be deleted has gone with all the rest
	return m, err
}

// outcome names what was left out, unless the copy has failed.
func (c *copying) outcome(failure error) (copied int64, err error) {
	if failure != nil {
		return c.count.Load(), failure
	}
	return c.count.Load(), errors.Join(c.named...)
}

func (c *copying) all(ctx context.Context, needed []Part, wanted func(Part) bool) error {
	seen := map[Part]bool{}
	for part, err := range c.to.Parts(ctx) {
		if err != nil {
			return err
		}
		seen[part] = true
	}
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(maxCopying)
	for _, part := range needed {
		seen[part.place()] = true
		g.Go(func() error { return c.mend(ctx, part) })
	}
	for part, err := range c.from.Parts(ctx) {
		if err != nil {
			return errors.Join(g.Wait(), err)
		}
		if !seen[part] && wanted(part) {
			g.Go(func() error { return c.one(ctx, c.from, part, false) })
		}
	}
	return g.Wait()
}

// mend copies a needed part unless it can be read in its new place.
func (c *copying) mend(ctx context.Context, part Part) error {
	sealed, err := c.to.Get(ctx, part.Name, part.Number)
	if err == nil && part.opens(sealed) {
		return nil
	}
	if err == nil && !c.overrules {
		c.leaveOut(part, fmt.Errorf("%w: %s has it under the key of another copy of the spool, and keeps that. "+
			"If this is a backup, make it in a new folder", ErrLost, c.to))
		return nil
	}
	places := append(slices.Clone(c.others), c.from)
	if unlessMissing(err) != nil && !errors.Is(err, ErrLost) { // it has yet to say that it lacks the part
		places = append(places, c.to)
	}
	if len(places) == 1 {
		return c.one(ctx, c.from, part, true)
	}
	return c.one(ctx, timed{Mirror(places...)}, part, true)
}

// place returns the part without its keys, to compare.
func (p Part) place() Part { return Part{Name: p.Name, Number: p.Number} }

// opens is false of a part that the spool has no key to. After a revocation, a spool that was put back draws another key for an upload.
func (p Part) opens(sealed []byte) bool {
	if p.of == nil {
		return true
	}
	_, err := p.of.Open(startOf(p.Number), sealed)
	return err == nil
}

func (c *copying) one(ctx context.Context, from Archive, p Part, needed bool) error {
	sealed, ok, err := c.read(ctx, from, p, needed)
	if !ok {
		return err
	}
	if !isSignature(p) {
		c.count.Add(1)
	}
	return putAndReadBack(ctx, c.to, p.Name, p.Number, sealed)
}

// read names a part that is lost. It fails only if the fault seems to be the whole archive's.
func (c *copying) read(ctx context.Context, a Archive, p Part, needed bool) (sealed []byte, ok bool, err error) {
	sealed, err = fromAny(ctx, a, func(ctx context.Context, one Archive) ([]byte, error) {
		sealed, err := one.Get(ctx, p.Name, p.Number)
		if err == nil && !p.opens(sealed) {
			return nil, ErrLost
		}
		return sealed, err
	})
	damaged := errors.Is(err, ErrLost)
	gone := damaged || errors.Is(err, fs.ErrNotExist)
	switch {
	case err == nil:
		return sealed, true, nil
	case damaged && isSignature(p): // any file will do for one
		return encodeMark(signature{1}), true, nil
	case gone && !needed: // it has just been deleted, or nothing leads to it
	case gone:
		c.leaveOut(p, ErrLost)
	case c.unread.Add(1) > maxUnread || ctx.Err() != nil:
		return nil, false, err
	default:
		c.leaveOut(p, fmt.Errorf("%w: %v", ErrUnreadable, err))
	}
	return nil, false, nil
}

func (c *copying) leaveOut(p Part, why error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.leftOut == nil {
		c.leftOut = map[Part]bool{}
	}
	if !c.leftOut[p.place()] && len(c.named) < maxNamed {
		c.named = append(c.named, fmt.Errorf("%s/%d %w", p.Name, p.Number, why))
	}
	c.leftOut[p.place()] = true
}
