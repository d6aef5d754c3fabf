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
	earlier := 0
	for range asked {
		a := <-answers
		if a.err == nil {
			s.cells = a.list.With(s.own())
			return nil
		}
		if errors.Is(a.err, &peer.Error{Code: peer.NoMethod}) {
			earlier++
		}
		why = errors.Join(why, fmt.Errorf("%s: %w", a.address, a.err))
	}
	if earlier > 0 && s.takeSoundNodesList(context.WithoutCancel(ctx)) {
		return nil
	}
	return errors.Join(errors.New("no node can say which cells there are now: see `wick cluster status`"), why)
}

// takeSoundNodesList is for the backup before an upgrade, when the nodes cannot confirm a list.
// It takes that of one which reports no trouble with its view.
func (s *service) takeSoundNodesList(ctx context.Context) bool {
	var sound []string
	for _, node := range s.inspect(ctx, s.own()).nodes {
		if node.Up && node.Waiting == "" && !node.Verdict.DoubtsView() {
			sound = append(sound, node.Address)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	toSound := func(r *peer.Remote, _ []string) peer.Send { return r.Any(sound) }
	list, err := askBy(ctx, s, s.own(), toSound, cells.MethodList, peer.None{})
	if err != nil || len(list) == 0 {
		return false
	}
	s.cells = list.With(s.own())
	return true
}
