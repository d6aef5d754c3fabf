package intake

// The charter lists the service's cells. So a cell is known even while it is down and off the roster, and
// to a cluster that was restored from before it began. docs/keys.md gives the steps.

import (
	"errors"
	"fmt"
	"time"

	"example.org/wick/api"
	"example.org/wick/internal/network/charter"
)

const (
	howToList = "where the root is, run `wick key cells ROOT FILE --add %v`; then copy FILE to this node, and restart it"
	noList    = "the charter does not list the service's cells, so no source can be told that what it asks for is in none of them: " +
		"where the root is, run `wick key cells ROOT FILE --add 0`, with every other cell's number too; then copy FILE to a node, and restart it"
	retiredCell = "the charter has retired this cell, so nobody waits for it while it is down: close it, and once it is empty run `wick cluster retire`"
)

// A CellList is the cells that must all deny a thing before the service may call it absent.
type CellList struct {
	// Cells is as [Node.Cells] gives it.
	Cells []CellInfo
	// Serial is that of the latest charter that this node has. A source with a later [wick.Charter] may know of more cells.
	Serial uint64
	// Complete is false if that charter has no list. There may then be cells that this node has never heard of.
	Complete bool
	// Lost are as [Node.ConfirmCells] gives them. The root may have retired one by mistake, so it counts until it is off the roster.
	Lost []api.Cell
}

// CellList returns the service's cells, and the charter that they follow from. It never waits.
func (n *Node) CellList() CellList {
	latest := n.neighbours.latestCharter() // first, since the cells are never behind it
	return CellList{Cells: n.Cells(), Serial: latest.Serial, Complete: latest.Cells.IsList(), Lost: n.lostIn(n.neighbours.cells())}
}

// checkListed fails if a charter has a list of cells, and that lacks this one.
func checkListed(c *charter.Charter, cell api.Cell) error {
	if c.Cells.Lacks(uint8(cell)) {
		return fmt.Errorf("the charter does not list cell %v: correct `cell` in this node's file, or "+howToList, cell, cell)
	}
	return nil
}

// checkNumberUnused keeps a new cell, whose spool has nothing yet, from taking the number of a retired one.
func (n *Node) checkNumberUnused() error {
	if n.neighbours.latestCharter().Cells[n.cfg.Cell] != charter.Retired {
		return nil
	}
	saved, _, err := n.store.Range(n.ctx, "", "", 1)
	if err != nil || len(saved) > 0 {
		return err
	}
	return fmt.Errorf("the charter has retired cell %d, and a number is never used again: give this cell a new one, and create it again", n.cfg.Cell)
}

// listAdvice says what the operator should do about a charter's list of cells, or is empty.
func listAdvice(c *charter.Charter, own api.Cell) string {
	switch {
	case !c.Cells.IsList():
		return noList
	case c.Cells[own] == charter.Retired:
		return retiredCell
	}
	return ""
}

// A CellOrder changes the charter's list of cells.
type CellOrder struct {
	// Add lists cells as serving. Every other cell then counts them, and waits for them while they are down.
	Add []api.Cell
	// Retire ends that for good. It deletes nothing: a cell that still runs goes on serving its sessions.
	Retire []api.Cell
}

// ListCells has the root sign a change to its list of cells, and keeps that in the root's file. If a nodes' file
// is named, it is written again. A node publishes the list when it next starts, and all the others then follow it.
//
// A root from [NewKey] lists cell 0. One that has no list yet must be told of every cell at once.
func ListCells(rootFile string, order CellOrder, nodesFile ...string) error {
	keys, err := loadCertifiedRoot(rootFile, nodesFile...)
	if err != nil {
		return err
	}
	list, err := order.apply(keys.Charter.Cells)
	if err != nil {
		return err
	}
	keys.SignCells(list, time.Now())
	return saveBoth(keys, rootFile, nodesFile...)
}

// apply returns the list that is to be signed.
func (o CellOrder) apply(list charter.Cells) (charter.Cells, error) {
	for _, cell := range o.Retire {
		list[cell] = charter.Retired
	}
	for _, cell := range o.Add {
		if list[cell] == charter.Retired {
			return list, fmt.Errorf("cell %d is retired, and a number is never used again: give the new cell another", cell)
		}
		list[cell] = charter.Serving
	}
	switch {
	case list[0] == charter.Unlisted:
		return list, errors.New("the root has no list yet, so name every cell that the service has, and cell 0: with --add, or with --retire if there is none of that number")
	case len(list.Numbers(charter.Serving)) == 0:
		return list, errors.New("no cell would be left to serve: add one first")
	}
	return list, nil
}
