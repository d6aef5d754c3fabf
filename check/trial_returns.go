package main

// Sources return by their codenames, again and again, while something is broken. They stop before it is
// mended: a further return would hide what a node does when it wakes with old work in hand.

import (
	"context"
	"math/rand/v2"
	"time"
)

var returnsAroundPauses = trial{name: "returns around pauses", light: true, run: func(w *world, ctx context.Context, dice *rand.Rand) error {
	for range 10 {
		w.returnDuring(ctx, blow{faultKind: faultKind{name: "pause", do: pause}, targets: []*machine{draw(dice, w.find("intake"))}})
	}
	return w.heal(ctx)
}}

var returnsAroundOutages = trial{name: "returns around outages", light: true, run: func(w *world, ctx context.Context, dice *rand.Rand) error {
	w.failBucket(dice)
	w.order(returnFile, withDocuments)
	w.watch(ctx, debt{}, 40*time.Second)
	w.withdraw(returnFile)
	w.mendBucket()
	for range 5 {
		w.returnDuring(ctx, w.drawOutage(dice))
	}
	w.flapBucket(ctx)
	return w.heal(ctx)
}}

// flapBucket has the bucket come back again and again, while old sessions still have parts on their way to it.
func (w *world) flapBucket(ctx context.Context) {
	w.announce("the bucket comes and goes")
	w.order(returnFile, withDocuments)
	for range 4 {
		w.order(bucketFile, bucketBusy)
		sleep(ctx, 10*time.Second)
		w.withdraw(bucketFile)
		sleep(ctx, 2*time.Second)
	}
	w.withdraw(returnFile)
}

func (w *world) drawOutage(dice *rand.Rand) blow {
	intakes := w.find("intake")
	one := []*machine{draw(dice, intakes)}
	return draw(dice, []blow{
		{faultKind: faultKind{name: "power cut", do: powerCut}, targets: one},
		{faultKind: faultKind{name: "power cut", do: powerCut}, targets: intakes},
		{faultKind: faultKind{name: "pause", do: pause}, targets: intakes},
		{faultKind: faultKind{name: "cut", do: cut(true, true)}, targets: one, others: without(intakes, one...)},
		{faultKind: faultKind{name: "slow disk", do: turn(syncKnob)}, targets: one, size: int64(2 * time.Second)},
		{faultKind: faultKind{name: "outage", do: kill}, targets: w.find("gateway")},
	})
}

// returnDuring has the returns start before a blow, and last long enough for several to follow a takeover.
func (w *world) returnDuring(ctx context.Context, b blow) {
	const (
		before = 3 * time.Second
		during = 11 * time.Second
		rest   = 3 * time.Second
	)
	w.order(returnFile, "")
	enough := time.AfterFunc(before+during, func() { w.withdraw(returnFile) })
	defer enough.Stop()
	b.at = before
	b.lasts = during + rest
	w.strike(ctx, b)
	sleep(ctx, 8*time.Second) // for its shards to move back
}
