package archive

// This file is a running node's side of mark.go.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"example.org/wick/intake"
	"example.org/wick/internal/base/durable"
	"example.org/wick/internal/base/version"
)

func (c *Client) noteText() string { return fmt.Sprintf("%x", c.node.Era()) }

func (c *Client) asUser(note intake.Entry) user {
	return user{c.node.Address().String(), c.node.Cell(), c.node.Era(), string(note.Value) == c.noteText()}
}

// checkMark fails unless the archive is this cluster's to use.
func (c *Client) checkMark(ctx context.Context) (s standing, err error) {
	note, err := c.node.Get(ctx, MarkedKey)
	u := c.asUser(note)
	if err == nil {
		s, err = u.check(ctx, c.store, note.Value != nil)
	}
	s.note = note
	s.guest = u.yieldsTo(s.tenancy)
	if err == nil && !s.guest {
		c.health.heldBack.Store(false)
	}
	if err == nil || notOurs(err) { // an answer that fails says nothing of whose it is
		c.health.right.Store(err == nil)
	}
	return s, err
}

func notOurs(err error) bool {
	return errors.Is(err, ErrOtherArchive) || err == errOtherCluster || version.Foreign(err)
}

// Claim fails unless the archive is this cluster's to use, and then makes whatever is lacking of the mark, the tenancy and their note.
func (c *Client) Claim(ctx context.Context) error {
	s, err := c.checkMark(ctx)
	u := c.asUser(s.note)
	if err == errOtherCluster { // so that the operator can take it back from any desk
		return errors.Join(err, saveUser(c.dir, u))
	}
	if err != nil || c.store == nil {
		return err
	}
	if err := c.takeIfTold(ctx, u, &s); err != nil {
		return err
	}
	if err := u.sign(ctx, c.store, !s.found); err != nil {
		return err
	}
	if s.markedAnew() {
		if err := leaveGap(ctx, c.store); err != nil {
			return err
		}
	}
	if s.mark.Address == "" {
		if err := writeMark(ctx, c.store, markName, mark{Address: u.Address}); err != nil {
			return err
		}
	}
	if s.tenancy.Era == 0 {
		if err := writeMark(ctx, c.store, tenancyName(u.Cell), tenancy{u.Era}); err != nil {
			return err
		}
	}
	if !s.guest {
		if err := u.hold(ctx, c.store); err != nil {
			return err
		}
	}
	if !u.Noted && s.vacant {
		if err := writeMark(ctx, c.store, visitName(u.Cell), tenancy{u.Era}); err != nil {
			return err
		}
	}
	if !u.Noted && !s.guest {
		err := c.node.Swap(ctx, intake.Entry{Key: MarkedKey, Version: s.note.Version, Value: []byte(c.noteText())})
		if err != nil && !errors.Is(err, intake.ErrConflict) && !errors.Is(err, intake.ErrUnknown) {
			return err
		}
		u.Noted = true
	}
	return saveUser(c.dir, u)
}

// takeIfTold heeds [TakeOverAtStart]. A cluster that has had the tenancy never takes it back that way.
func (c *Client) takeIfTold(ctx context.Context, u user, s *standing) error {
	path := filepath.Join(c.dir, takingFile)
	if _, err := os.Stat(path); err != nil {
		return unlessMissing(err)
	}
	if s.guest && !u.Noted {
		if err := writeMark(ctx, c.store, tenancyName(u.Cell), tenancy{u.Era}); err != nil {
			return err
		}
		s.guest = false
		s.vacant = false
	}
	return durable.Remove(path)
}
