package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/command/deploy"
	"example.org/wick/internal/command/netplan"
	"example.org/wick/internal/network/charter"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/service/keyfile"
)

type keyCells struct {
	Root   string      `arg:"" help:"The root's file."`
	Out    string      `arg:"" optional:"" help:"The nodes' file, which is written again. Leave it out if they run on the root's."`
	Add    []wick.Cell `placeholder:"CELL" help:"A cell that is to serve. A root that has no list yet must be told of all."`
	Retire []wick.Cell `placeholder:"CELL" help:"A cell that 'wick cluster retire' has ended, or that is lost for good. This is final."`
}

func (c *keyCells) Run(ctx context.Context) error {
	if len(c.Add)+len(c.Retire) == 0 {
		return errors.New("name a cell with --add or --retire; `wick key show` gives the list")
	}
	written := c.Root
	var nodesFile []string
	if c.Out != "" {
		written = c.Out
		nodesFile = []string{c.Out}
	}
	if err := c.checkEnded(ctx, filepath.Join(filepath.Dir(written), netplan.NetworkFile)); err != nil {
		return err
	}
	if err := intake.ListCells(c.Root, intake.CellOrder{Add: c.Add, Retire: c.Retire}, nodesFile...); err != nil {
		return err
	}
	if err := showKeys(written); err != nil {
		return err
	}
	fmt.Println("Give the nodes their new file, and restart them one at a time. The first to start publishes the list.")
	return nil
}

// checkEnded fails if a network shows a cell at work that is to be retired. The root may be where none can be asked.
func (c *keyCells) checkEnded(ctx context.Context, network string) error {
	root, err := keyfile.Load(c.Root)
	if err != nil || len(c.Retire) == 0 {
		return nil // signing reports a file that is wrong
	}
	view, err := deploy.PublishedView(ctx, network)
	if ctx.Err() != nil {
		return fmt.Errorf("nothing was retired: %w", ctx.Err())
	}
	if err != nil {
		fmt.Printf("The network could not be asked whether that cell has ended, so check its number before any node is given the file: %v\n", err)
		return nil
	}
	for _, number := range c.Retire {
		cell := view.Cell(root.Charter.Address, uint8(number))
		if len(cell.Working) > 0 && cell.Admission != directory.Retired && root.Charter.Cells[number] != charter.Retired {
			return fmt.Errorf("nothing was retired, since cell %d still serves: check the number, and run `wick cluster retire` first", number)
		}
	}
	return nil
}
