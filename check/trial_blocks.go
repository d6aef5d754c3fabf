package main

// Trials of the times at which blocks are handled in another way than usual.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"time"
)

// gatewaysRestart has blocks outlast their gateways' keys, while the relays replay what they have sent.
// The restarts are far enough apart for the authorities to keep no gateway out for long.
var gatewaysRestart = trial{name: "gateways restart", run: func(w *world, ctx context.Context, dice *rand.Rand) error {
	sleep(ctx, 10*time.Second)
	for round := range 6 {
		b := blow{faultKind: faultKind{name: "kill", do: kill}, targets: w.find("gateway"), lasts: time.Duration(dice.IntN(5000)) * time.Millisecond}
		if round%2 == 1 {
			b.targets = without(b.targets, draw(dice, b.targets))
		}
		w.strike(ctx, b)
		err := w.heal(ctx)
		if err != nil {
			return err
		}
	}
	return nil
}}

// takeoversOnSlowDisks slows every intake node's disk until commits queue. Then owners keep changing.
var takeoversOnSlowDisks = trial{name: "takeovers on slow disks", slowDisks: true, run: func(w *world, ctx context.Context, dice *rand.Rand) error {
	const slowSync = 150 * time.Millisecond
	sleep(ctx, 10*time.Second)
	w.announce("every intake node's disk is slow")
	for _, m := range w.find("intake") {
		m.turn(syncKnob, int64(slowSync))
	}
	w.owe(everything, func() {
		for range 6 {
			sleep(ctx, time.Duration(10+dice.IntN(6))*time.Second)
			one := draw(dice, w.find("intake"))
			b := draw(dice, []blow{
				{faultKind: faultKind{name: "pause", do: pause}},
				{faultKind: faultKind{name: "power cut", do: powerCut}},
				{faultKind: faultKind{name: "cut", do: cut(true, true)}, others: without(w.find("intake"), one)},
			})
			b.targets = []*machine{one}
			b.lasts = time.Duration(1+dice.IntN(6)) * time.Second
			w.strike(ctx, b)
		}
	})
	for _, m := range w.find("intake") {
		m.turn(syncKnob, 0)
	}
	return w.heal(ctx)
}}

func (m *machine) shelf() string    { return filepath.Join(m.data(), "shelf") }
func (m *machine) oldShelf() string { return m.disk + ".shelf" }

// copyShelves does not stop the nodes, so a copy may be torn as well as old.
func (w *world) copyShelves() {
	for _, m := range w.find("intake") {
		w.must(shell(`rm -rf $2; cp -a $1 $2`, m.shelf(), m.oldShelf()))
	}
}

// replaceShelf gives a stopped node a copy of a shelf, or none.
func (m *machine) replaceShelf(with string) {
	m.w.must(shell(`mkdir -p -m 700 $1; rm -rf $2; [ -z "$3" ] || cp -a $3 $2`, m.data(), m.shelf(), with))
}

// oldShelves has one node or all come back with shelves whose blocks have been spent since, or with none.
var oldShelves = trial{name: "old shelves", keyLifetime: time.Hour, run: func(w *world, ctx context.Context, dice *rand.Rand) error {
	sleep(ctx, 10*time.Second)
	for round := range 6 {
		w.copyShelves()
		sleep(ctx, time.Duration(4+dice.IntN(8))*time.Second)
		b := blow{targets: w.find("intake"), lasts: time.Duration(dice.IntN(6000)) * time.Millisecond}
		if round%3 == 2 {
			b.targets = []*machine{draw(dice, b.targets)}
		}
		shelves := map[*machine]string{}
		for _, m := range b.targets {
			shelves[m] = draw(dice, []string{m.oldShelf(), m.oldShelf(), ""})
		}
		down := draw(dice, []faultKind{{name: "kill", do: kill}, {name: "stop", do: stop}, {name: "power cut", do: powerCut}})
		b.faultKind = faultKind{name: down.name + ", and old shelves", do: func(w *world, b blow, m *machine, wait func()) {
			down.do(w, b, m, func() {
				wait()
				if down.name == "power cut" {
					m.remount()
				}
				m.replaceShelf(shelves[m])
			})
		}}
		w.strike(ctx, b)
		if err := w.heal(ctx); err != nil {
			return err
		}
	}
	return nil
}}

// shardsComeAndGo has nodes lose their shards and regain them in one life: at rest, and while they are still loading them.
var shardsComeAndGo = trial{name: "shards come and go", keyLifetime: time.Hour, run: func(w *world, ctx context.Context, dice *rand.Rand) error {
	sleep(ctx, 10*time.Second)
	nodes := w.find("intake")
	for round := range 6 {
		if round%3 == 2 {
			w.strike(ctx, blow{faultKind: faultKind{name: "outage", do: kill}, targets: nodes})
			sleep(ctx, time.Duration(500+dice.IntN(2500))*time.Millisecond)
		}
		one := draw(dice, nodes)
		b := draw(dice, []blow{
			{faultKind: faultKind{name: "pause", do: pause}},
			{faultKind: faultKind{name: "cut", do: cut(true, true)}, others: without(nodes, one)},
		})
		b.targets = []*machine{one}
		b.lasts = time.Duration(5+dice.IntN(5)) * time.Second
		w.strike(ctx, b)
		if err := w.mark.await(ctx); err != nil {
			return err
		}
		w.watch(ctx, everything, 15*time.Second) // for its shards to move back
	}
	return nil
}}

// lateIntake kills every block while the intake is down, and brings the network back long before it. So the sources'
// first aid comes to nothing. They must give it again at once, and not at their next probe.
var lateIntake = trial{name: "the intake comes back late", keyLifetime: time.Hour, run: func(w *world, ctx context.Context, dice *rand.Rand) (err error) {
	const promptly = 18 * time.Second // the sources probe every 15 to 45 s, so a wider limit would not tell the two apart
	const watched = 35 * time.Second
	sleep(ctx, 15*time.Second)
	for range 2 {
		layer := w.find(fmt.Sprint("relay", 1+dice.IntN(3)))
		w.strike(ctx, blow{faultKind: faultKind{name: "outage", do: kill}, targets: w.find("intake"), until: func() {
			w.strike(ctx, blow{faultKind: faultKind{name: "outage", do: kill}, targets: layer, at: 5 * time.Second, lasts: 5 * time.Second})
			sleep(ctx, time.Duration(45+dice.IntN(30))*time.Second)
			w.order(greetFile, "") // a stall counts only from when something waits
		}})
		if err := w.mark.await(ctx); err != nil {
			return err
		}
		w.watch(ctx, debt{Documents: true, Within: promptly}, watched)
		w.withdraw(greetFile)
	}
	return nil
}}

// blackHoles has a whole layer keep its links and its heartbeats, and drop every packet. The view may show nothing of
// that, nor of its end. So the limit is the bound of docs/resumption.md for a source that nothing has told, and half again.
var blackHoles = trial{name: "a layer is a black hole", keyLifetime: time.Hour, run: func(w *world, ctx context.Context, dice *rand.Rand) error {
	const untold = 3 * time.Minute
	sleep(ctx, 15*time.Second)
	for _, lasts := range []int{10 + dice.IntN(20), 60 + dice.IntN(40)} {
		layer := w.find(fmt.Sprint("relay", 1+dice.IntN(3)))
		w.strike(ctx, blow{faultKind: faultKind{name: "black hole", do: turn(lossKnob)}, targets: layer, size: 100, lasts: time.Duration(lasts) * time.Second})
		if err := w.mark.await(ctx); err != nil {
			return err
		}
		w.watch(ctx, debt{Documents: true, Within: untold}, 0)
	}
	return nil
}}

// shelvesRot damages the shelves of running nodes, which have no other copy of the blocks that they are to spend.
// Every second time it damages them all. Otherwise one keeps its shelf, and is cut off from the rest for a while.
var shelvesRot = trial{name: "shelves rot under their owners", keyLifetime: time.Hour, run: func(w *world, ctx context.Context, dice *rand.Rand) error {
	harms := []func(*machine) error{
		func(m *machine) error { return flipBits(filepath.Join(m.shelf(), "*"), 100) },
		func(m *machine) error { return shell(`truncate -s 0 $1/*`, m.shelf()) },
		func(m *machine) error { return shell(`cp $1/* $2`, m.oldShelf(), m.shelf()) }, // into the files that are open
	}
	sleep(ctx, 10*time.Second)
	for round := range 2 * len(harms) {
		w.copyShelves()
		harmed := w.find("intake")
		spared := draw(dice, harmed)
		w.owe(everything, func() {
			sleep(ctx, 10*time.Second)
			w.announce("shelves rot")
			for _, m := range without(harmed, spared) {
				w.must(harms[round/2](m))
			}
			if round%2 == 1 {
				w.must(harms[round/2](spared))
			} else {
				w.strike(ctx, blow{faultKind: faultKind{name: "cut", do: cut(true, true)}, targets: []*machine{spared}, others: without(harmed, spared), lasts: 10 * time.Second})
			}
			sleep(ctx, 10*time.Second)
		})
	}
	w.owe(everything, func() { sleep(ctx, stallLimit+10*time.Second) })
	return w.heal(ctx)
}}
