package main

// Trials of a service with several cells. A cell that is down may stall its own sessions, and no others.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.org/wick"
)

// drawCell returns the nodes of one cell. With one cell it leaves the dice alone.
func (w *world) drawCell(dice *rand.Rand) []*machine {
	if w.cells == 1 {
		return w.find("intake")
	}
	return w.nodesOf(wick.Cell(dice.IntN(w.cells)))
}

func (w *world) nodesOf(cell wick.Cell) []*machine {
	return slices.DeleteFunc(w.find("intake"), func(m *machine) bool { return m.cell != cell })
}

// drawCellOutage returns one of the ways in which a cell stops serving.
func (w *world) drawCellOutage(dice *rand.Rand) blow {
	nodes := w.drawCell(dice)
	return draw(dice, []blow{
		{faultKind: faultKind{name: "power cut", do: powerCut}, targets: nodes},
		{faultKind: faultKind{name: "pause", do: pause}, targets: nodes},
		{faultKind: faultKind{name: "cut", do: cut(true, true)}, targets: nodes, others: without(w.find(""), nodes...)},
		{faultKind: faultKind{name: "kill most of a cell", do: kill}, targets: nodes[:len(nodes)/2+1]},
	})
}

// returnFor has the tip line's sources return again and again, for a time.
func (w *world) returnFor(ctx context.Context, d time.Duration) {
	w.order(returnFile, "")
	sleep(ctx, d)
	w.withdraw(returnFile)
}

// cellsGoDown has a cell down twice, for longer than anything may stand still. The first time sources
// return by their codenames meanwhile, and the second time new ones come, who must get their receipts.
var cellsGoDown = trial{name: "a cell is down", light: true, run: func(w *world, ctx context.Context, dice *rand.Rand) error {
	const outage = stallLimit + 20*time.Second
	sleep(ctx, 10*time.Second)
	err := w.whileACellIsDown(ctx, dice, func() error {
		w.returnFor(ctx, 15*time.Second)
		sleep(ctx, outage-15*time.Second)
		return nil
	})
	if err != nil {
		return err
	}
	return w.whileACellIsDown(ctx, dice, func() error {
		if w.work != tipsWork {
			sleep(ctx, outage)
			return nil
		}
		w.invite(visit{Count: 4, Documents: 1, Size: 100_000})
		sleep(ctx, outage)
		if !w.tell(ctx, lastVisitFile, w.find("source"), served, draining) {
			return errors.New("with one cell down, some newcomers had no receipts")
		}
		return nil
	})
}}

func (w *world) whileACellIsDown(ctx context.Context, dice *rand.Rand, meanwhile func() error) error {
	err := w.heal(ctx)
	if err != nil {
		return err
	}
	b := w.drawCellOutage(dice)
	down := cellName(b.targets[0].cell)
	b.until = func() {
		w.owe(debt{Down: down}, func() { err = meanwhile() })
		// The operator is on no side of a cut, and so finds that cell's cluster sound. Its desks must then tell.
		if b.name != "cut" && w.mark.serving() == nil {
			w.write(line{Kind: untrue, Text: down + " is down, and `wick cluster status` finds all well"})
		}
		if b.name == "cut" && w.work.atDesk() && len(w.unwellDesks(ctx)) == 0 {
			w.write(line{Kind: untrue, Text: down + " is cut off, and every /healthz finds all well"})
		}
	}
	w.strike(ctx, b)
	if err != nil {
		return err
	}
	return w.heal(ctx)
}

// cellIsAdded follows the manual: a cell joins the running line, and the first is closed. Its sources must still return to it.
// Then the new cell is down while the whole network restarts, and so forgets all that it was told.
var cellIsAdded = trial{name: "a cell is added, and one closed", lateCell: true, light: true, run: func(w *world, ctx context.Context, _ *rand.Rand) (err error) {
	sleep(ctx, 15*time.Second)
	w.owe(everything, func() {
		err = w.addLateCell(ctx)
		if err != nil {
			return
		}
		w.announce("cell 0 is closed")
		err = command(w.mark.Wick, "cluster", "close", w.find("intake")[0].file(), "0")
		w.invite(visit{Count: 4, Regular: true})
		sleep(ctx, 10*time.Second)
		w.returnFor(ctx, 30*time.Second)
		sleep(ctx, stallLimit-20*time.Second) // so that a return that is kept out stands still for too long
	})
	if err != nil {
		return err
	}
	w.announce("cell 0 is opened")
	err = command(w.mark.Wick, "cluster", "open", w.find("intake")[0].file(), "0")
	if err != nil {
		return err
	}
	network := slices.Concat(w.find("authority"), w.find("relay"), w.find("gateway"))
	w.strike(ctx, blow{faultKind: faultKind{name: "outage", do: kill}, targets: w.nodesOf(1), until: func() {
		w.strike(ctx, blow{faultKind: faultKind{name: "outage", do: kill}, targets: network, lasts: 3 * time.Second})
		w.returnFor(ctx, 40*time.Second)
	}})
	return w.heal(ctx)
}}

func (w *world) addLateCell(ctx context.Context) error {
	w.announce("a cell is added")
	err := os.Rename(filepath.Join(w.mark.Plan, "whole-roster.toml"), filepath.Join(w.mark.Plan, "roster.toml"))
	if err != nil {
		return err
	}
	w.must(command(w.mark.Wick, "key", "cells", filepath.Join(w.mark.Plan, rootFile), "--add", fmt.Sprint(w.cells-1)))
	var late []*machine
	for _, m := range w.machines {
		if m.spare {
			late = append(late, m)
			w.must(command(w.mark.Wick, "cluster", "create", m.file()))
		}
	}
	for _, m := range late {
		m.spare = false
		m.start()
	}
	listed := await(ctx, recovery, func() bool { return strings.Contains(w.mark.status(), late[0].clusterAddress()) })
	if !listed {
		return fmt.Errorf("the new cell was not listed within %v\n%s", recovery, w.mark.status())
	}
	return w.mark.await(ctx)
}

// arrivalsAroundOutages takes a cell down just as sources begin and return, so that some open in two cells.
var arrivalsAroundOutages = trial{name: "arrivals around outages", light: true, run: func(w *world, ctx context.Context, dice *rand.Rand) error {
	sleep(ctx, 10*time.Second)
	for range 6 {
		b := w.drawCellOutage(dice)
		b.at = time.Duration(500+dice.IntN(1500)) * time.Millisecond
		b.lasts = time.Duration(3+dice.IntN(15)) * time.Second
		w.invite(visit{Count: 4, Documents: 1, Size: 20_000})
		go w.returnFor(ctx, 4*time.Second)
		w.strike(ctx, b)
		sleep(ctx, 8*time.Second)
	}
	return errors.Join(w.heal(ctx), w.awaitVisitors(ctx))
}}

// cellStandsAlone leaves the first cell untouched. The other dies with most of the authorities, and later is cut off and
// then stopped. Each time an editor must stay signed in at the first, sign in anew, and list its conversations.
var cellStandsAlone = trial{name: "a cell stands alone", light: true, run: func(w *world, ctx context.Context, _ *rand.Rand) error {
	const alone = stallLimit + 10*time.Second
	editor := &editorCmd{Plan: w.mark.Plan, Wick: w.mark.Wick, Patience: 30 * time.Second}
	w.must(editor.connect())
	editor.plan.Desks = editor.plan.Desks[:w.nodes]
	editor.signIn(ctx)
	other := w.nodesOf(1)
	meanwhile := func() {
		w.owe(debt{Down: cellName(1)}, func() { sleep(ctx, alone) })
		if err := editor.worksOn(ctx); err != nil {
			w.write(line{Kind: stuck, Text: fmt.Sprintf("%v after the other cell went down, %v", alone, err)})
		}
	}
	death := blow{faultKind: faultKind{name: "kill", do: kill}, targets: slices.Concat(other, w.find("authority")[:2]), until: meanwhile}
	parting := blow{faultKind: faultKind{name: "cut from the other cell", shared: true, do: cut(true, true)}, targets: other, others: w.nodesOf(0), until: func() {
		go w.returnFor(ctx, 10*time.Second) // so that some wait in the wrong cell as it stops
		w.strike(ctx, blow{faultKind: faultKind{name: "stop", do: stop}, targets: other, at: 20 * time.Second, until: meanwhile})
	}}
	for _, b := range []blow{death, parting} {
		if err := w.heal(ctx); err != nil {
			return err
		}
		w.strike(ctx, b)
	}
	return w.heal(ctx)
}}

// addedCellIsLost is cellStandsAlone, once the other cell has been added. Half of the codenames then lead to that
// cell first, though their conversations are not there.
var addedCellIsLost = trial{name: "a cell is added, and then lost", lateCell: true, light: true, run: func(w *world, ctx context.Context, dice *rand.Rand) error {
	sleep(ctx, 15*time.Second)
	if err := w.addLateCell(ctx); err != nil {
		return err
	}
	return cellStandsAlone.run(w, ctx, dice)
}}
