package main

// Trials of the two times at which blocks are handled in another way than usual.

import (
	"context"
	"math/rand/v2"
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

// takeoversInARush slows every intake node's disk until commits queue, so that new blocks go unsaved. Then owners keep changing.
var takeoversInARush = trial{name: "takeovers in a rush", slowDisks: true, run: func(w *world, ctx context.Context, dice *rand.Rand) error {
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
