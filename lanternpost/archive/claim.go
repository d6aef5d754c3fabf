package archive

// This file is a running node's side of mark.go.

import (
	"context"
	"errors"

	"example.org/wick/intake"
	"example.org/wick/internal/base/version"
)

func (c *Client) asUser(note intake.Entry) user {
	return user{c.node.Address().String(), c.node.Cell(), string(note.Value) == noteSigned}
}

// A standing is what a node has found in its archive, and in the spool.
type standing struct {
	mark  mark
	found bool // there is a mark
	note  intake.Entry
}

// checkMark fails unless the archive is this cell's to use.
func (c *Client) checkMark(ctx context.Context) (s standing, err error) {
	s.note, err = c.node.Get(ctx, MarkedKey)
	if err == nil {
		s.mark, s.found, err = c.asUser(s.note).check(ctx, c.store, s.note.Value != nil)
	}
	if err == nil || errors.Is(err, ErrOtherArchive) || version.Foreign(err) { // an answer that fails says nothing of whose it is
		c.health.right.Store(err == nil)
	}
	return s, err
}

// Claim fails unless the archive is this cell's to use, and then makes whatever is lacking of the mark, the signature and their note.
func (c *Client) Claim(ctx context.Context) error {
	s, err := c.checkMark(ctx)
	if err != nil {
		return err
	}
	u := c.asUser(s.note)
	copies := Copies(c.store)
	if !u.Signed || s.mark.Address == "" { // a copy that is being filled gets neither from here
		copies, _, err = marked(ctx, c.store)
	}
	if err == nil && s.note.Value == nil { // the cell has kept nothing yet, so none of them lacks anything
		err = c.updateFindings(ctx, func(f *findings) { f.Filled = names(copies) })
	}
	if err == nil {
		err = u.sign(ctx, Mirror(copies...), !s.found)
	}
	if err == nil && s.mark.Address == "" {
		err = writeMark(ctx, Mirror(copies...), markName, mark{Address: u.Address})
	}
	if err != nil {
		return err
	}
	if !u.Signed {
		err := c.node.Swap(ctx, intake.Entry{Key: MarkedKey, Version: s.note.Version, Value: []byte(noteSigned)})
		if err != nil && !errors.Is(err, intake.ErrConflict) && !errors.Is(err, intake.ErrUnknown) {
			return err
		}
		u.Signed = true
	}
	if c.alarm.view().read { // until then the file has to show which archives are new
		err = saveKnown(ctx, c.store, c.dir)
	}
	return errors.Join(err, saveUser(c.dir, u))
}
