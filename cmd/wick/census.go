package main

import (
	"context"
	"errors"
	"fmt"

	"example.org/wick/internal/service/cells"
	"example.org/wick/internal/service/peer"
	"example.org/wick/internal/service/store/replica"
)

// confirmCells is for a command that must leave no cell out. It replaces the list of cells with that of a node,
// in any cell, that hears the authorities now. It fails if there is no such node.
func (s *service) confirmCells(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, cells.ConfirmPatience+askTimeout)
	defer cancel()
	type answer struct {
		address string
		list    cells.List
		err     error
	}
	answers := make(chan answer)
	over := make(chan struct{})
	defer close(over)
	asked := 0
	for _, cell := range s.cells {
		spool, err := s.spool(cell)
		if err != nil { // it cannot be asked, and another may do
			continue
		}
		client, err := replica.NewClient(spool)
		if err != nil {
			return err
		}
		defer client.Close()
		for _, address := range addressesOf(spool) {
			asked++
			go func() {
				list, err := cells.MethodConfirmedList.Ask(ctx, client.Shared(address), peer.None{})
				select {
				case answers <- answer{address, list, err}:
				case <-over:
				}
			}()
		}
	}
	var why error
	for range asked {
		a := <-answers
		if a.err == nil {
			s.cells = a.list.With(s.own())
			return nil
		}
		why = errors.Join(why, fmt.Errorf("%s: %w", a.address, a.err))
	}
	return errors.Join(errors.New("no node can say which cells there are now: see `wick cluster status`"), why)
}
