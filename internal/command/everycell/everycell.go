// Package everycell is for an operator's command that must leave none of a service's cells out.
package everycell

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.org/wick/api"
	"example.org/wick/intake"
	"example.org/wick/internal/command/backupfile"
	"example.org/wick/internal/command/spoolconfig"
	"example.org/wick/internal/network/charter"
	"example.org/wick/internal/service/cells"
	"example.org/wick/internal/service/keyfile"
	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store/replica"
)

func knownTo(node intake.Config) cells.List {
	return cells.Load(node.Dir).With(cells.Cell{Number: uint8(node.Cell)})
}

// Ask calls a method that takes nothing at each cell that a node knows of, and fails unless every answer passes a check.
func Ask[A any](ctx context.Context, node intake.Config, method string, patience time.Duration, check func(A) error) error {
	for _, cell := range knownTo(node) {
		if cell.Emptied {
			continue
		}
		answer, err := ask(ctx, node, cell, peer.Method[peer.None, A](method), patience)
		if err == nil {
			err = check(answer)
		}
		if err != nil {
			return fmt.Errorf("cell %d: %w", cell.Number, err)
		}
	}
	return nil
}

func ask[A any](ctx context.Context, node intake.Config, cell cells.Cell, method peer.Method[peer.None, A], patience time.Duration) (answer A, err error) {
	spool, err := spoolconfig.OfCell(node, cell)
	if err != nil {
		return answer, err
	}
	client, err := replica.NewClient(spool)
	if err != nil {
		return answer, err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return method.Ask(ctx, peer.NewRemote(client).Any(append([]string{spool.Address}, spool.Peers...)), peer.None{})
}

// CheckSaved fails unless a backup has every cell that a node knows of, or that has left traces, and no other.
func CheckSaved(node intake.Config, backup string, hasTraces func(api.Cell) bool) error {
	keys, err := keyfile.Load(node.Key)
	if err != nil {
		return err
	}
	list := knownTo(node)
	inBackup := backupfile.Cells(node, backup)
	for number, standing := range keys.Charter.Cells {
		cell, known := list.Find(uint8(number))
		saved := slices.Contains(inBackup, api.Cell(number))
		traced := standing != charter.Retired && hasTraces(api.Cell(number))
		switch {
		case saved && !known:
			return fmt.Errorf("this desk has not heard of cell %d: see `wick cluster status`", number)
		case !saved && !cell.Emptied && (known || traced):
			return fmt.Errorf("cell %d has not said what it needs: start it, or if it is gone for good, "+
				"retire it with `wick key cells`, give this desk the new key file, and take the cell off the roster", number)
		}
	}
	return nil
}
