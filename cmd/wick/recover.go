package main

import (
	"archive/zip"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/service/cells"
)

// fromArchives are the flags of a restore for a node that has archive_dirs.
type fromArchives struct {
	Root string    `placeholder:"FILE" help:"The root's file, which alone opens the log. It is needed unless the node's own key file is that. With --root=- it stays with 'wick key answer'."`
	Died time.Time `placeholder:"2027-01-31T14:05:09Z" help:"When the cell stopped. With it, the restore can tell whether the log's end is missing."`
	// Ends a cell that cannot be reached; the gain was not measured. Off because a mistake would stop a working service. Use it
	// only if the nodes are lost to you, and still run. See journal/archive-log.md.
	Force bool `help:"Take over even from nodes that still write to the archives. They then stop for good."`
	// Stands in for proof; there is no gain to measure. Off because a wrong word loses confirmed writes. Use it only when the
	// restore asks for it. See journal/one-rule-for-the-lease.md.
	NodesAreOff bool `help:"Your word that the cell's old nodes are switched off, and will stay off, where the restore cannot prove it."`
	// Undoes a mistake that the log has repeated; there is no gain to measure. Off because it loses confirmed writes. Use it
	// only if the log is damaged or unwanted. See journal/archive-log.md.
	GoBack bool `help:"Restore the backup although the log has later writes, which are then lost."`
}

// recover restores this node's cell, and fences its earlier cluster off.
func (c *clusterRestore) recover(ctx context.Context, cfg intake.Config) error {
	r := intake.Recovery{Root: c.Root, Died: c.Died, Force: c.Force, GoBack: c.GoBack, Stopped: c.NodesAreOff}
	r.Waiting = func() {
		fmt.Println("Waiting for the authorities to give the old nodes up. That takes about a minute.")
	}
	if c.File != "" {
		backup, err := openCellBackup(c.File, uint8(cfg.Cell))
		if err != nil {
			return err
		}
		defer backup.Close()
		r.Copy = backup
	}
	tenths := 0
	r.Progress = func(done, total int) {
		if 10*done/total > tenths && done < total {
			tenths = 10 * done / total
			fmt.Printf("%d0%% of the log is read.\n", tenths)
		}
	}
	recovered, err := intake.Recover(ctx, cfg, r)
	switch {
	case errors.Is(err, intake.ErrRanOn):
		return fmt.Errorf("nothing was restored, since %w: find a later copy of one, or to lose the rest, leave out --died", err)
	case errors.Is(err, intake.ErrUnproven):
		return fmt.Errorf("nothing was restored, since %w. Once you know that its nodes are switched off, and will stay off, add --nodes-are-off", err)
	case errors.Is(err, intake.ErrAlive):
		return fmt.Errorf("nothing was restored, since %w: stop its nodes, or if you cannot, add --force", err)
	case errors.Is(err, intake.ErrOldCopy):
		return fmt.Errorf("nothing was restored, since the log has writes that %s lacks: name no backup, or to lose them, add --go-back", c.File)
	case err != nil:
		return fmt.Errorf("nothing was restored: %w", err)
	}
	fmt.Printf("Restored cell %d. Start this node, and any peers with their folders moved away. Keep those folders.\n", cfg.Cell)
	fmt.Println("See that the old nodes stay off. One that cannot reach the archives may confirm writes until this node is up, and those are lost.")
	if !recovered.Time.IsZero() {
		fmt.Printf("It is as it was at %s.\n", recovered.Time.UTC().Format(time.RFC3339))
	}
	if recovered.Stale {
		fmt.Println("If the cell ran for longer than that, what it saved since is lost.")
	}
	return nil
}

// openCellBackup opens one cell's backup, which may be part of a file of several.
func openCellBackup(path string, cell uint8) (io.ReadCloser, error) {
	several, err := zip.OpenReader(path)
	if err != nil {
		return os.Open(path)
	}
	for number, file := range cells.PartsOf(&several.Reader) {
		if number == cell {
			part, err := file.Open()
			if err != nil {
				several.Close()
			}
			return struct {
				io.Reader
				io.Closer
			}{part, several}, err
		}
	}
	several.Close()
	return nil, fmt.Errorf("%s has no backup of cell %d", path, cell)
}
