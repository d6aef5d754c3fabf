package archive

// This file copies an archive, for a backup or a restore. None of it needs a node.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"example.org/wick/internal/base/when"
	"example.org/wick/lanternpost/internal/conversation"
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
	to, from Archive
	// partial says that it is not to count as whole, and so gets no cell's signature.
	partial bool
	// noteLoss, if set, is called before to is given a memo or a mark that it lacks: see gap.go.
	noteLoss      func() error
	count, unread atomic.Int64
	lost          chan error
}

// Copy gives one archive the parts of another that it lacks, and reads each back. Those that are needed it also
// reads if they are there already, and replaces if they have rotted. If the copy is to count as whole it gives it
// the mark too. It refuses to copy from one that has no mark, or to another newsroom's. Either may be nil, for none.
//
// A part that is damaged or cannot be read, or is needed and nowhere, is left out. Copy then finishes the rest,
// and names some in an error that is [ErrLost].
func Copy(ctx context.Context, to, from Archive, whole bool, needed ...Part) (copied int64, err error) {
	c := &copying{partial: !whole}
	if whole {
		var turn when.Mutex
		once := sync.OnceValue(func() error { return leaveGap(ctx, to) })
		c.noteLoss = func() error {
			turn.Lock() // to wait here, and not in once
			defer turn.Unlock()
			return once()
		}
	}
	m, err := c.run(ctx, to, from, needed)
	if err != nil || !whole || from == nil {
		return c.outcome(err)
	}
	var had mark
	marked, err := readMark(ctx, to, markName, &had)
	if err == nil && (!marked || had.Backup) {
		err = c.noteLoss()
	}
	if err == nil {
		err = writeMark(ctx, to, markName, m)
	}
	return c.outcome(err)
}

// BackUp is [Copy], to an archive that no desk is to use.
func BackUp(ctx context.Context, to, from Archive, needed ...Part) (copied int64, err error) {
	if to != nil && from != nil {
		if err := checkApart(ctx, to, from); err != nil {
			return 0, err
		}
	}
	c := new(copying)
	m, err := c.run(ctx, to, from, needed)
	if err == nil && from != nil {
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
	if from == nil {
		return mark{}, nil
	}
	if to == nil {
		return mark{}, errors.New("there are documents or history to keep: give the desk's file a folder or a bucket")
	}
	var present mark
	if _, err := readMark(ctx, to, markName, &present); err != nil {
		return mark{}, err
	}
	m, err := findMark(ctx, from)
	return mark{Address: cmp.Or(m.Address, present.Address)}, cmp.Or(err, m.agrees(present))
}

// run copies the parts, and returns the mark that is to go with them.
func (c *copying) run(ctx context.Context, to, from Archive, needed []Part) (mark, error) {
	if from == nil && len(needed) > 0 {
		return mark{}, ErrOtherArchive
	}
	m, err := markFor(ctx, to, from)
	if err != nil || from == nil {
		return m, err
	}
	c.to = timed{to}
	c.from = timed{from}
	c.lost = make(chan error, maxNamed)
	if err := c.all(ctx, needed); err != nil {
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

func (c *copying) all(ctx context.Context, needed []Part) error {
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
		if c.partial && isSignature(part) {
			continue
		}
		if !seen[part] && !isMark(part) {
			g.Go(func() error { return c.one(ctx, part, false) })
		}
	}
	return g.Wait()
}

// mend copies a needed part unless it can be read in its new place.
func (c *copying) mend(ctx context.Context, part Part) error {
	if sealed, err := c.to.Get(ctx, part.Name, part.Number); err == nil {
		c.checkKey(part, sealed)
		return nil
	}
	return c.one(ctx, part, true)
}

// checkKey names a part that the spool could not open. After a revocation each copy of a spool draws its own
// key for an upload. The part is not replaced, since another copy may need it as it is.
func (c *copying) checkKey(p Part, sealed []byte) {
	if p.of == nil {
		return
	}
	if _, err := p.of.Open(startOf(p.Number), sealed); err != nil {
		c.leaveOut(fmt.Errorf("%s/%d %w: it is under the key of another copy of the spool. "+
			"Back up to a new folder, or restore to an empty folder or bucket", p.Name, p.Number, ErrLost))
	}
}

func (c *copying) one(ctx context.Context, p Part, needed bool) error {
	sealed, err := c.from.Get(ctx, p.Name, p.Number)
	missing := errors.Is(err, fs.ErrNotExist)
	switch {
	case missing && !needed:
		return nil // it has just been deleted
	case missing || errors.Is(err, ErrLost):
		c.leaveOut(fmt.Errorf("%s/%d %w", p.Name, p.Number, ErrLost))
		return nil
	case err != nil:
		unread := c.unread.Add(1)
		if unread > maxUnread || ctx.Err() != nil {
			return err
		}
		c.leaveOut(fmt.Errorf("%s/%d %w: %v", p.Name, p.Number, ErrLost, err))
		return nil
	}
	c.checkKey(p, sealed)
	if c.noteLoss != nil && strings.HasSuffix(p.Name, conversation.MemoSuffix) {
		if err := c.noteLoss(); err != nil {
			return err
		}
	}
	if !isSignature(p) {
		c.count.Add(1)
	}
	return putAndReadBack(ctx, c.to, p.Name, p.Number, sealed)
}

func (c *copying) leaveOut(why error) {
	select {
	case c.lost <- why:
	default:
	}
}
