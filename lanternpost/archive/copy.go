package archive

// This file copies an archive, for a backup or a restore. None of it needs a node.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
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
	overrules     bool // see [Overrule]
	count, unread atomic.Int64
	lost          chan error
}

// Copy gives an archive those of some parts that it lacks or that have rotted, from another, and reads each back.
// It then gives it the other's signatures and mark. It refuses to copy from one that has no mark, or to another newsroom's.
//
// A part that is damaged, cannot be read or is nowhere is left out. So is one that is there already under the key of
// another copy of the spool, which may need it. Copy then finishes the rest, and names some in an error that is [ErrLost].
func Copy(ctx context.Context, to, from Archive, needed ...Part) (copied int64, err error) {
	return new(copying).fill(ctx, to, from, needed)
}

// Overrule is [Copy], but replaces a part that is under another spool's key. It is for the needs of the spool that is to serve from the archive.
func Overrule(ctx context.Context, to, from Archive, needed ...Part) (copied int64, err error) {
	return (&copying{overrules: true}).fill(ctx, to, from, needed)
}

func (c *copying) fill(ctx context.Context, to, from Archive, needed []Part) (copied int64, err error) {
	for _, one := range Copies(to) {
		m, err := c.run(ctx, one, from, needed, isSignature)
		if err == nil {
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
	c := &copying{lost: make(chan error, maxNamed)}
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(maxCopying)
	for _, part := range needed {
		g.Go(func() error {
			_, _, err := c.read(ctx, timed{a}, part, true)
			return err
		})
	}
	_, err := c.outcome(g.Wait())
	return err
}

// BackUp is [Copy], to an archive that no desk is to use. That gets every document and history that it lacks, needed or not.
func BackUp(ctx context.Context, to, from Archive, needed ...Part) (copied int64, err error) {
	if err := checkApart(ctx, to, from); err != nil {
		return 0, err
	}
	c := new(copying)
	m, err := c.run(ctx, to, from, needed, func(p Part) bool { return !isLocal(p) })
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
	if c.lost == nil {
		c.lost = make(chan error, maxNamed)
	}
	if err := c.all(ctx, needed, wanted); err != nil {
		return m, err
	}
	_, err = findMark(ctx, from) // or what seemed to be deleted has gone with all the rest
	return m, err
}

// outcome names what is lost, unless the copy has failed.
func (c *copying) outcome(failure error) (copied int64, err error) {
	if failure != nil {
		return c.count.Load(), failure
	}
	for len(c.lost) > 0 {
		err = errors.Join(err, <-c.lost)
	}
	return c.count.Load(), err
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
		seen[Part{Name: part.Name, Number: part.Number}] = true
		g.Go(func() error { return c.mend(ctx, part) })
	}
	for part, err := range c.from.Parts(ctx) {
		if err != nil {
			return errors.Join(g.Wait(), err)
		}
		if !seen[part] && wanted(part) {
			g.Go(func() error { return c.one(ctx, part, false) })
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
		c.leaveOut(fmt.Errorf("%s/%d %w: %s has it under the key of another copy of the spool, and keeps that. "+
			"If this is a backup, make it in a new folder", part.Name, part.Number, ErrLost, c.to))
		return nil
	}
	return c.one(ctx, part, true)
}

// opens is false of a part that the spool has no key to. After a revocation, a spool that was put back draws another key for an upload.
func (p Part) opens(sealed []byte) bool {
	if p.of == nil {
		return true
	}
	_, err := p.of.Open(startOf(p.Number), sealed)
	return err == nil
}

func (c *copying) one(ctx context.Context, p Part, needed bool) error {
	sealed, ok, err := c.read(ctx, c.from, p, needed)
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
	missing := errors.Is(err, fs.ErrNotExist)
	switch {
	case missing && !needed: // it has just been deleted
	case missing || errors.Is(err, ErrLost):
		c.leaveOut(fmt.Errorf("%s/%d %w", p.Name, p.Number, ErrLost))
	case err != nil && (c.unread.Add(1) > maxUnread || ctx.Err() != nil):
		return nil, false, err
	case err != nil:
		c.leaveOut(fmt.Errorf("%s/%d %w: %v", p.Name, p.Number, ErrLost, err))
	default:
		return sealed, true, nil
	}
	return nil, false, nil
}

func (c *copying) leaveOut(why error) {
	select {
	case c.lost <- why:
	default:
	}
}

// isLocal reports that a part belongs to its archive, and so to no backup: the mark, and what earlier releases put beside it.
func isLocal(p Part) bool {
	return p.Name == markName || strings.HasPrefix(p.Name, markName+"-") || strings.HasSuffix(p.Name, MemoSuffix)
}
