package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"example.org/wick"
	"example.org/wick/internal/command/backupfile"
	"example.org/wick/internal/service/cells"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/desk"
)

// A sweep makes a backup, to learn what every cell needs. That also copies all that the sweep then removes, so
// `restore --archive-only` can bring back a part that a stalled desk had yet to name.
type sweepCmd backupCmd

func (c sweepCmd) Run(ctx context.Context) error {
	cfg, store, err := loadArchive(c.Config)
	if err != nil {
		return err
	}
	if store == nil {
		return errors.New("the desk's file has no folder or bucket, so there is nothing to sweep")
	}
	// A rehearsal knows nothing of what the live desks have added.
	if err := archive.CheckTenancy(ctx, store, cfg.node.Dir, wick.Cell(cfg.node.Cell)); err != nil {
		return err
	}
	listed, err := archive.ListNames(ctx, store)
	if err != nil {
		return err
	}
	if err := backupCmd(c).Run(ctx); err != nil {
		return fmt.Errorf("nothing is removed, since the backup is not whole: %w", err)
	}
	spool := filepath.Join(c.Folder, spoolBackup)
	saved := backupfile.Cells(cfg.node, spool)
	for _, cell := range cells.Load(cfg.node.Dir) {
		if !cell.Emptied && !slices.Contains(saved, wick.Cell(cell.Number)) {
			return fmt.Errorf("nothing is removed, since cell %d has not said what it needs: start it, or if it is lost for good, take it off the roster", cell.Number)
		}
	}
	unnamed, err := archive.Unnamed(listed, cfg.node, spool, desk.KeptBy)
	if err != nil {
		return err
	}
	if err := errors.Join(archive.Sweep(ctx, store, unnamed), cfg.giveFolderToDesk()); err != nil {
		return err
	}
	fmt.Printf("Removed %d documents and histories that no cell knows of. Only %s has them now.\n", len(unnamed), c.Folder)
	return nil
}
