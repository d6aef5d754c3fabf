package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"example.org/wick"
	"example.org/wick/internal/command/backupfile"
	"example.org/wick/internal/command/spoolconfig"
	"example.org/wick/internal/network/charter"
	"example.org/wick/internal/service/cells"
	"example.org/wick/internal/service/keyfile"
	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/fanout"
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
	listed, err := archive.ListNames(ctx, store)
	if err != nil {
		return err
	}
	if err := backupCmd(c).Run(ctx); err != nil {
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
	for _, cell := range cells.Load(cfg.node.Dir).With(cells.Cell{Number: uint8(cfg.node.Cell)}) {
		if cell.Emptied {
			continue
		}
		if err := askArchived(ctx, cfg, cell); err != nil {
			return fmt.Errorf("nothing is removed, because of cell %d: %w", cell.Number, err)
		}
	}
	return nil
}

func askArchived(ctx context.Context, cfg config, cell cells.Cell) error {
	spool, err := spoolconfig.OfCell(cfg.node, cell)
	if err != nil {
		return err
	}
	client, err := replica.NewClient(spool)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, archivedPatience)
	defer cancel()
	nodes := peer.NewRemote(client).Any(append([]string{spool.Address}, spool.Peers...))
	archived, err := peer.Method[fanout.None, bool](newsroom.ArchivedMethod).Ask(ctx, nodes, fanout.None{})
	if err == nil && !archived {
		return newsroom.ErrUnconfirmed
	}
	return err
}

// checkAllSaved fails unless a spool's backup has every cell that this desk or the archive knows of, and no other:
// the log of that would not have been checked.
func checkAllSaved(cfg config, spool string, listed map[string]bool) error {
	keys, err := keyfile.Load(cfg.node.Key)
	if err != nil {
		return err
	}
	list := cells.Load(cfg.node.Dir).With(cells.Cell{Number: uint8(cfg.node.Cell)})
	inBackup := backupfile.Cells(cfg.node, spool)
	for number, standing := range keys.Charter.Cells {
		cell, known := list.Find(uint8(number))
		saved := slices.Contains(inBackup, wick.Cell(number))
		hasParts := standing != charter.Retired && archive.UsedBy(listed, wick.Cell(number))
		switch {
		case saved && !known:
			return fmt.Errorf("nothing is removed, since this desk has not heard of cell %d: see `wick cluster status`", number)
		case !saved && !cell.Emptied && (known || hasParts):
			return fmt.Errorf("nothing is removed, since cell %d has not said what it needs: start it, or if it is gone for good, "+
				"retire it with `wick key cells`, give this desk the new key file, and take the cell off the roster", number)
		}
	}
	return nil
}
