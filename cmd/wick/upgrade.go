package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/service/store/replica"
)

type clusterFinishUpgrade struct{ intakeFile }

// Run looks at every cell before it changes any, since cells call each other. If it fails half way, it can be run again.
func (c *clusterFinishUpgrade) Run(ctx context.Context) error {
	s, err := c.findService(ctx)
	if err != nil {
		return err
	}
	if err := s.confirmCells(ctx); err != nil {
		return err
	}
	states := s.inspectAll(ctx)
	u := upgradeOf(states)
	if len(u.absent) > 0 {
		return fmt.Errorf("%s is not serving, so its release is in doubt: see `wick cluster status`", u.absent[0])
	}
	if u.allKnow < u.someKnow {
		u.print(os.Stdout)
		return errors.New("the upgrade cannot be finished yet")
	}
	if u.lowest >= u.allKnow {
		fmt.Println("There is nothing to finish: the spool is at level", u.lowest, "and no node knows a later one.")
		return nil
	}
	for _, state := range states {
		if state.Admission == directory.Retired {
			continue
		}
		err := s.withAdmin(state.Cell, func(admin *replica.Admin) error { return admin.FinishUpgrade(ctx, u.allKnow) })
		if err != nil {
			return fmt.Errorf("cell %d: %w", state.Number, err)
		}
	}
	fmt.Printf("The upgrade is finished. The spool is at level %d, and earlier releases will refuse to start on it.\n", u.allKnow)
	if u.paused {
		fmt.Println("The nodes now convert it, and serve again once `wick cluster status` succeeds.")
	}
	return nil
}

// An upgrade is how far a service's nodes have got, in levels of the spool.
type upgrade struct {
	lowest   int // of the cells' spools
	highest  int
	allKnow  int
	someKnow int
	absent   []string // the nodes or cells that could not say
	paused   bool     // some cell serves nobody until it is finished
}

func upgradeOf(states []cellStatus) (u upgrade) {
	var levels, known []int
	for _, state := range states {
		if state.err != nil {
			u.absent = append(u.absent, fmt.Sprint("cell ", state.Number))
		}
		u.paused = u.paused || state.isPaused()
		for _, n := range state.nodes {
			switch {
			case n.Removed, n.Invited && !n.Up:
			case !n.Up || n.Waiting != "":
				u.absent = append(u.absent, n.Address)
			default:
				levels = append(levels, n.Level)
				known = append(known, n.NewestLevel)
			}
		}
	}
	if len(known) > 0 {
		u.lowest = slices.Min(levels)
		u.highest = slices.Max(levels)
		u.allKnow = slices.Min(known)
		u.someKnow = slices.Max(known)
	}
	return u
}

// print says what is left to do, if anything.
func (u upgrade) print(w io.Writer) {
	if u.paused {
		fmt.Fprintln(w, "THE SERVICE IS PAUSED: this release cannot use the spool until `wick cluster finish-upgrade` has had it converted.")
	}
	switch {
	case u.allKnow < u.highest:
		fmt.Fprintln(w, "An upgrade is under way, and a cell already has the new formats, so that it cannot go back. Go on with the nodes that still run an earlier release.")
	case u.lowest < u.highest && u.allKnow == u.someKnow:
		fmt.Fprintln(w, "Some cells have the new formats and cannot go back, and others have the old. If that lasts, run `wick cluster finish-upgrade`.")
	case u.allKnow < u.someKnow:
		fmt.Fprintln(w, "An upgrade is under way: some nodes still run an earlier release. Go on with them one at a time, or go back.")
	case u.lowest < u.allKnow && len(u.absent) == 0:
		fmt.Fprintln(w, "Every node is upgraded, and can still go back. To give that up, and have all of the new release, run `wick cluster finish-upgrade`.")
	}
}
