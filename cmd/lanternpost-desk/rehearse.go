package main

import (
	"context"
	"errors"
	"fmt"

	"example.org/wick/internal/base/durable"
	"example.org/wick/internal/command/backupfile"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/desk"
	"example.org/wick/lanternpost/newsroom"
)

// rehearse does a restore's work, calls no desk, and leaves nothing that one could serve from. A desk on the copy
// would have a live desk's keys, so the network and the other cells could not tell the two apart.
func (c restoreCmd) rehearse(ctx context.Context, cfg config, store newsroom.Archive, spool string) error {
	if err := archive.CheckUnused(ctx, store); err != nil {
		return err
	}
	needed, err := archive.Needed(cfg.node, spool, desk.KeptBy)
	if err != nil {
		return fmt.Errorf("%s: %w", spool, err)
	}
	kept, err := c.archive(cfg)
	if err != nil {
		return err
	}
	var damage error
	parts, err := filesIn(string(kept.Folder))
	if err == nil && len(parts)+len(needed) > 0 {
		damage, err = copied(archive.BackUp(ctx, store, kept, needed...))
	}
	if err != nil {
		return err
	}
	scratch, err := scratchFolder(cfg)
	if err != nil {
		return err
	}
	defer durable.RemoveAll(scratch)
	if err := errors.Join(backupfile.Rehearse(ctx, cfg.node, spool, scratch), damage); err != nil {
		return err
	}
	fmt.Println("The backup is sound: every cell's spool was restored, and every part that they need was copied and read.")
	fmt.Println("The spools are removed again, so there is no desk to start. You may empty the rehearsal's folder or bucket.")
	return nil
}
