package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"example.org/wick"
	"example.org/wick/internal/command/everycell"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/newsroom"
)

// archivedPatience is how long a cell has to show that the archives have its writes.
const archivedPatience = 30 * time.Second

// barrier is replaced by tests that run no desk.
var barrier = awaitArchived

// A sweep makes a backup, to learn what every cell needs. That also copies all that the sweep then removes, so
// `restore --archive-only` can bring back a part that a stalled desk had yet to name.
type sweepCmd backupCmd

func (c sweepCmd) Run(ctx context.Context) error {
	cfg, store, err := loadArchive(c.Config)
	if err != nil {
		return err
	}
	_, leftOut := archive.Working(ctx, store, cfg.node.Dir) // a backup would go on without those
	if err := cmp.Or(leftOut, archive.CheckNamed(ctx, store, cfg.address)); err != nil {
		return fmt.Errorf("nothing is removed, since every archive must be known as this newsroom's: %w", err)
	}
	listed, err := archive.ListNames(ctx, store)
	if err != nil {
		return err
	}
	if err := backupCmd(c).save(ctx, cfg, store, nil); err != nil {
		return fmt.Errorf("nothing is removed, since the backup is not whole: %w", err)
	}
	spool := filepath.Join(c.Folder, spoolBackup)
	if err := errors.Join(checkAllSaved(cfg, spool, listed), barrier(ctx, cfg)); err != nil {
		return err
	}
	unnamed, err := archive.Unnamed(listed, cfg.node, spool, archive.KeptBy)
	if err != nil {
		return err
	}
	if err := errors.Join(archive.Sweep(ctx, store, unnamed), cfg.giveFolderToDesk()); err != nil {
		return err
	}
	fmt.Printf("Removed %d documents and histories that no cell knows of. Only %s has them now.\n", len(unnamed), c.Folder)
	return nil
}

// awaitArchived fails unless every cell's log has all that the cell has saved. A restore could otherwise need a part that the
// cell has dropped. A cluster that has been replaced fails too, since it knows nothing of what its successor has added.
func awaitArchived(ctx context.Context, cfg config) error {
	err := everycell.Ask(ctx, cfg.node, string(newsroom.ArchivedMethod), archivedPatience, func(archived bool) error {
		if !archived {
			return newsroom.ErrUnconfirmed
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("nothing is removed, because of %w", err)
	}
	return nil
}

// checkAllSaved fails unless a spool's backup has every cell that this desk or the archive knows of, and no other:
// the log of that would not have been checked.
func checkAllSaved(cfg config, spool string, listed map[string]bool) error {
	if err := everycell.CheckSaved(cfg.node, spool, func(cell wick.Cell) bool { return archive.UsedBy(listed, cell) }); err != nil {
		return fmt.Errorf("nothing is removed, since %w", err)
	}
	return nil
}
