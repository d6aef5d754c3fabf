package main

// The trial of the blocks that a cell keeps through a restart of all its nodes.

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"
)

// wholeRestarts has the whole cell restart, so that it keeps its blocks. Then every disk is put back by hand, to a
// moment ago. That keeps the era and the shelves, and only the first relays can show it. While one remembers, the cell must
// refuse to serve. Once all have forgotten it cannot tell, and still no block may be spent twice.
var wholeRestarts = trial{name: "whole restarts, and disks put back", keyLifetime: time.Hour, run: func(w *world, ctx context.Context, dice *rand.Rand) error {
	o := newOperator(w, dice)
	nodes := w.find("intake")
	sleep(ctx, 15*time.Second)
	for _, down := range []faultKind{{name: "stop", do: stop}, {name: "power cut", do: powerCut}, {name: "kill", do: kill}} {
		w.strike(ctx, blow{faultKind: down, targets: nodes, lasts: time.Duration(dice.IntN(8000)) * time.Millisecond})
		if err := w.heal(ctx); err != nil {
			return err
		}
	}
	kept := func(m *machine) bool { return len(m.logged("keeping the reply blocks")) > 0 }
	if !slices.ContainsFunc(nodes, kept) {
		w.write(line{Kind: stuck, Text: "in three restarts of the whole cell, no node kept its blocks"})
	}

	killAll(nodes)
	for _, m := range nodes {
		o.copyDisk(m, m.disk+".copy")
	}
	startAll(nodes)
	if err := w.mark.await(ctx); err != nil {
		return err
	}
	sleep(ctx, time.Duration(1+dice.IntN(5))*time.Second) // so short that some sessions lose nothing
	w.announce("every disk is put back")
	killAll(nodes)
	w.write(line{Kind: wentBack})
	w.expect(failed)
	putBack := func() {
		for _, m := range nodes {
			o.putBack(m, diskCopy{path: m.disk + ".copy"})
		}
	}
	putBack()
	if dice.IntN(2) == 0 { // one witness forgets
		w.strike(ctx, blow{faultKind: faultKind{name: "kill", do: kill}, targets: []*machine{draw(dice, w.find("relay1"))}})
	}
	w.wantRefusal(ctx, nodes)
	putBack()
	w.strike(ctx, blow{faultKind: faultKind{name: "kill", do: kill}, targets: w.find("relay1")})
	startAll(nodes)
	if err := w.mark.await(ctx); err != nil {
		return err
	}
	w.watch(ctx, everything, 30*time.Second)
	return nil
}}

// wantRefusal starts nodes whose disks have gone back, and stops them once each has said so.
func (w *world) wantRefusal(ctx context.Context, nodes []*machine) {
	served := func() (times int) {
		for _, m := range nodes {
			times += len(m.logged(`"msg":"serving"`))
		}
		return times
	}
	before := served()
	for _, m := range nodes {
		m.start()
		m.ail()
	}
	silent := func(m *machine) bool { return len(m.logged("has gone back in time")) == 0 }
	refused := await(ctx, recovery, func() bool { return !slices.ContainsFunc(nodes, silent) })
	killAll(nodes)
	if !refused || served() > before {
		w.write(line{Kind: stuck, Text: "disks that were put back have not all been refused"})
	}
}
