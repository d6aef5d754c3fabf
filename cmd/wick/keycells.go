package main

import (
	"errors"
	"fmt"

	"example.org/wick/api"
	"example.org/wick/intake"
)

type keyCells struct {
	Root   string     `arg:"" help:"The root's file."`
	Out    string     `arg:"" optional:"" help:"The nodes' file, which is written again. Leave it out if they run on the root's."`
	Add    []api.Cell `placeholder:"CELL" help:"A cell that is to serve. A root that has no list yet must be told of all."`
	Retire []api.Cell `placeholder:"CELL" help:"A cell that 'wick cluster retire' has ended, or that is lost for good. This is final."`
}

func (c *keyCells) Run() error {
	if len(c.Add)+len(c.Retire) == 0 {
		return errors.New("name a cell with --add or --retire; `wick key show` gives the list")
	}
	written := c.Root
	var nodesFile []string
	if c.Out != "" {
		written = c.Out
		nodesFile = []string{c.Out}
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
