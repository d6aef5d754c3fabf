package archive

// This file moves a newsroom from one archive to another. None of it needs a node.

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// BeginMove is [Copy], ahead of a [Move], while the desks still use the old archive.
func BeginMove(ctx context.Context, to, from Archive, needed ...Part) (copied int64, err error) {
	if _, err := markFor(ctx, to, from); err != nil {
		return 0, err
	}
	if from != nil {
		writeMark(ctx, from, copiedName, tenancy{}) // one that takes no more writes is all the more to be copied
	}
	return Copy(ctx, to, from, false, needed...)
}

// Move makes the last copy of an archive, and takes its mark to the successor. First it closes the old one. A desk
// looks at the mark after each part that it puts, so even one that still runs relies on nothing that the copy misses.
// It can be run again if it is cut short.
func Move(ctx context.Context, to, from Archive, needed ...Part) (copied int64, err error) {
	m, err := markFor(ctx, to, from)
	if err != nil || from == nil {
		return 0, errors.Join(err, checkOpen(ctx, from))
	}
	if err := writeMark(ctx, from, markName, mark{Address: m.Address, Leaving: true}); err != nil {
		return 0, fmt.Errorf("the old folder or bucket could not be closed, so try again. If it will take no more writes, "+
			"stop every desk, and run `lanternpost-desk move --read-only`: %w", err)
	}
	c := &copying{last: true}
	err = c.rest(ctx, to, from, needed, func() error { return writeMark(ctx, from, copiedName, tenancy{}) })
	if err != nil {
		return c.outcome(errors.Join(err, reopen(context.WithoutCancel(ctx), from, m)))
	}
	err = writeMark(ctx, to, markName, m)
	if err == nil {
		err = timed{from}.Delete(ctx, markName)
	}
	return c.outcome(err)
}

// ErrMoved is how [MoveFromReadOnly] refuses a new archive that has a mark.
var ErrMoved = errors.New("the new folder or bucket has been used, or this move has already ended: start the desks with it, or give an empty one")

// MoveFromReadOnly is [Move] for an archive that takes no writes, and so cannot be closed. If any desk can
// still add to that, the new one will lack it.
func MoveFromReadOnly(ctx context.Context, to, from Archive, needed ...Part) (copied int64, err error) {
	m, err := markFor(ctx, to, from)
	if err != nil || from == nil {
		return 0, err
	}
	if used, err := readMark(ctx, to, markName, new(mark)); used || err != nil { // a repeat would bring back what has been deleted since
		return 0, cmp.Or(err, checkApart(ctx, to, from), ErrMoved)
	}
	c := &copying{last: true}
	err = c.rest(ctx, to, from, needed, func() error { return nil })
	if err == nil {
		err = writeMark(ctx, to, markName, m)
	}
	return c.outcome(err)
}

// Abandon leaves a gap in an archive that [MoveFromReadOnly] has copied. It keeps its mark, and gets no more memos, so
// a restore would otherwise take it for whole.
func Abandon(ctx context.Context, a Archive) error {
	if a == nil {
		return nil
	}
	return leaveGap(ctx, a)
}

// rest makes a move's last copy, of all but the mark. It calls begin once it knows that the two archives are apart.
func (c *copying) rest(ctx context.Context, to, from Archive, needed []Part, begin func() error) error {
	used, err := readMark(ctx, to, markName, new(mark))
	c.renews = !used
	if err == nil {
		err = checkApart(ctx, to, from)
	}
	if err == nil {
		err = begin()
	}
	if err == nil {
		_, err = c.run(ctx, to, from, needed)
	}
	if err == nil {
		err = dropDeleted(ctx, to, from, needed)
	}
	if err == nil {
		err = endTenancies(ctx, to)
	}
	return err
}

const (
	// copiedName is in an archive that a move has begun to copy. A desk then notes there each name that it removes,
	// after deletedPrefix. Both go with the tenancies.
	copiedName    = tenancyPrefix + "copied"
	deletedPrefix = tenancyPrefix + "deleted-"
)

// noteDeleted tells a move, if one has begun, of a name that has just been removed.
func noteDeleted(ctx context.Context, a Archive, name string) error {
	copied, err := readMark(ctx, a, copiedName, new(tenancy))
	if err != nil || !copied {
		return err
	}
	return a.Put(ctx, deletedPrefix+name, 0, nil)
}

// dropDeleted removes what an earlier run of a move has copied, and the desks say that they have deleted since.
// That the old archive lacks something is no reason: it may have lost that.
func dropDeleted(ctx context.Context, to, from Archive, needed []Part) error {
	present, err := ListNames(ctx, from)
	if err != nil {
		return err
	}
	for _, part := range needed { // a restore may have brought it back
		present[part.Name] = true
	}
	for note := range present {
		name, deleted := strings.CutPrefix(note, deletedPrefix)
		if !deleted || present[name] || !ownName.MatchString(name) {
			continue
		}
		if err := (timed{to}).Delete(ctx, name); err != nil {
			return err
		}
	}
	return nil
}

// ownName matches the names of documents and segments, and nothing else that a bucket is likely to have.
var ownName = regexp.MustCompile(`^[A-Z2-7]{24,26}$`)

// reopen gives an archive back to its desks, unless it has gone, as when its disk is unmounted.
func reopen(ctx context.Context, a Archive, m mark) error {
	if _, err := findMark(ctx, a); err != nil {
		return err
	}
	return writeMark(ctx, a, markName, m)
}

// checkOpen fails if a move that was killed has left an archive closed. Only the operator may open it: desks may be using its successor.
func checkOpen(ctx context.Context, a Archive) error {
	if m, _ := findMark(ctx, a); m.Leaving {
		return errLeaving
	}
	return nil
}

// checkApart fails if two archives are one.
func checkApart(ctx context.Context, to, from Archive) error {
	name := "probe-" + rand.Text()
	if err := writeMark(ctx, to, name, mark{}); err != nil {
		return err
	}
	same, err := readMark(ctx, from, name, new(mark))
	if same {
		err = errors.New("the copy would go to the same folder or bucket that it comes from: choose another place, and do not empty this one")
	}
	return errors.Join(err, timed{to}.Delete(ctx, name))
}

// endTenancies leaves an archive to whichever clusters of its newsroom are next given it.
func endTenancies(ctx context.Context, a Archive) error {
	names, err := ListNames(ctx, a)
	for name := range names {
		if strings.HasPrefix(name, tenancyPrefix) {
			err = errors.Join(err, timed{a}.Delete(ctx, name))
		}
	}
	return err
}
