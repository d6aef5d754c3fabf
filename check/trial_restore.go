package main

import (
	"context"
	"math/rand/v2"
	"path/filepath"
	"time"
)

// goingBack restores an old backup twice, and so loses messages and whole conversations that were saved.
// Between the two, one machine's sources start with a wrong clock.
var goingBack = trial{name: "an old backup is restored", run: func(w *world, ctx context.Context, dice *rand.Rand) error {
	o := newOperator(w, dice)
	sleep(ctx, 20*time.Second)
	if err := o.goBack(ctx); err != nil {
		return err
	}
	m := draw(dice, w.find("source"))
	by := draw(dice, []int64{2 * hour, -2 * hour, year})
	w.announce("the clock of %s is off by %d s", m.name, by)
	m.turn(clockKnob, by)
	w.order(clockFile, m.name)
	w.watch(ctx, debt{Except: m.name}, stallLimit+15*time.Second)
	w.withdraw(clockFile)
	m.turn(clockKnob, 0)
	if err := w.heal(ctx); err != nil {
		return err
	}
	return o.goBack(ctx)
}}

func (o *operator) goBack(ctx context.Context) error {
	backup := filepath.Join(o.scratch, "backup")
	if err := command(o.mark.Wick, "cluster", "backup", o.ownFile(), backup); err != nil {
		return err
	}
	o.order(lateFile, "")
	o.watch(ctx, everything, 20*time.Second)
	o.announce("every disk is lost, and a backup is restored")
	killAll(o.members())
	if err := o.restore(draw(o.dice, o.members()), backup); err != nil {
		return err
	}
	return o.heal(ctx)
}
