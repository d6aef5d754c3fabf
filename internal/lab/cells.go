package lab

import (
	"slices"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/lab/scenario"
)

// cellOf gives the cell of an intake node, and zero for any other process.
func (l *Layout) cellOf(name string) wick.Cell {
	cell := slices.IndexFunc(l.Scenario.Network.CellNodes(), func(nodes []string) bool { return slices.Contains(nodes, name) })
	return wick.Cell(max(cell, 0))
}

// cells lists the intake nodes of each cell.
func (l *Layout) cells() [][]Process {
	var cells [][]Process
	for _, p := range l.withRole(scenario.Intake) {
		if int(p.Cell) == len(cells) {
			cells = append(cells, nil)
		}
		cells[p.Cell] = append(cells[p.Cell], p)
	}
	return cells
}

// listCells has the service's root sign the list of cells.
func (l *Layout) listCells() error {
	var order intake.CellOrder
	for cell := range l.cells() {
		order.Add = append(order.Add, wick.Cell(cell))
	}
	return intake.ListCells(l.path(serviceFile), order)
}

// admit is a cell's part of the scenario's limit, which is for the whole service.
func (l *Layout) admit(cell wick.Cell) int {
	limit := l.Scenario.Sessions.Admit
	if limit == 0 {
		return 0
	}
	// Zero would mean no limit, so every cell takes at least one.
	return max(1, scenario.Part(limit, int(cell), len(l.cells())))
}
