package main

// Fill it, lift the cause, and it must drain. The limits are small, so that filling takes a minute.

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"time"
)

const (
	littleMemory = "memory_mib = 8\n"
	littleSpool  = "spool_mib = 32\n"
	leastSpool   = "spool_mib = 16\n"
	// filling is long enough to fill either, and for every retry to have backed off as far as it will.
	filling = 100 * time.Second
)

// crowd has no fault at all. Its 96 documents are twelve times a node's memory, and a quarter are left half way.
var crowd = trial{name: "a crowd uploads", settings: littleMemory, light: true, run: func(w *world, ctx context.Context, _ *rand.Rand) error {
	w.invite(visit{Count: 32, Documents: 1, Size: 1_000_000, Leaving: 8})
	return w.awaitVisitors(ctx)
}}

// abandoned has twice as many unfinished uploads as fit in memory, and then some that must finish.
var abandoned = trial{name: "abandoned uploads", settings: littleMemory, light: true, run: func(w *world, ctx context.Context, _ *rand.Rand) error {
	w.owe(everything, func() {
		for range 4 {
			w.invite(visit{Count: 3, Documents: 4, Size: 1_000_000, Leaving: 3})
			sleep(ctx, 15*time.Second)
		}
	})
	w.invite(visit{Count: 2, Documents: 2, Size: 1_000_000})
	return w.awaitVisitors(ctx)
}}

// bucketFillsMemory also kills a node of a cluster, whose share the full ones must then take on.
var bucketFillsMemory = trial{name: "the bucket fails, and memory fills", settings: littleMemory, light: true, run: func(w *world, ctx context.Context, dice *rand.Rand) error {
	w.fillBehindTheBucket(ctx, dice, visit{Count: 6 * w.nodes, Documents: 4, Size: 150_000, Leaving: w.nodes})
	if w.nodes > 1 {
		dead := draw(dice, w.find("intake"))
		w.announce("kill %s", dead.name)
		dead.stop(syscall.SIGKILL)
		defer dead.start()
		sleep(ctx, 10*time.Second)
	}
	w.mendBucket()
	return w.awaitVisitors(ctx)
}}

var bucketFillsSpool = trial{name: "the bucket fails, and the spool fills", settings: littleSpool, light: true, run: func(w *world, ctx context.Context, dice *rand.Rand) error {
	w.fillBehindTheBucket(ctx, dice, visit{Count: 15, Documents: 4, Size: 250_000, Leaving: 2})
	w.mendBucket()
	return w.awaitVisitors(ctx)
}}

// chatFillsSpool offers more than twice the cap. The editors must get in and delete that while it still comes.
var chatFillsSpool = trial{name: "chat fills the spool", settings: leastSpool, light: true, run: func(w *world, ctx context.Context, _ *rand.Rand) error {
	w.invite(visit{Count: 24, Flood: true})
	sleep(ctx, filling)
	w.remark("when full: %s", w.mark.status())
	if !w.tell(ctx, clearFile, w.find("editor"), cleared, draining) {
		return fmt.Errorf("the editors had not deleted the flood after %v", draining)
	}
	w.invite(visit{Count: 2, Documents: 2, Size: 1_000_000})
	return w.awaitVisitors(ctx)
}}

// fullSeats has twelve strangers want the six seats that the regular sources leave, while a third of those keep ending
// their sessions and returning. Each return must get in, and no source that an editor has answered may lose its seat.
var fullSeats = trial{name: "the seats are full", settings: "admit = 51\n", light: true, run: func(w *world, ctx context.Context, dice *rand.Rand) error {
	sleep(ctx, 30*time.Second)
	w.write(line{Kind: crowded})
	w.expect(refused)
	w.order(passFile, "")
	w.invite(visit{Count: 4, Passing: true})
	w.owe(everything, func() {
		sleep(ctx, filling/2)
		w.strike(ctx, blow{faultKind: faultKind{name: "kill", do: kill}, targets: []*machine{draw(dice, w.find("intake"))}, lasts: 10 * time.Second})
		sleep(ctx, filling/2)
	})
	w.withdraw(passFile)
	return w.heal(ctx)
}}

// invite has each sources' machine start some more.
func (w *world) invite(v visit) {
	text, err := json.Marshal(v)
	w.must(err)
	w.announce("visitors come: %s", text)
	w.order(visitFile(w.visits), string(text))
	w.visits++
}

// awaitVisitors waits until those that stay have their receipts.
func (w *world) awaitVisitors(ctx context.Context) (err error) {
	w.owe(everything, func() {
		if !w.tell(ctx, lastVisitFile, w.find("source"), served, draining) {
			err = fmt.Errorf("some visitors had no receipts after %v\n%s", draining, w.mark.status())
		}
	})
	return err
}

func (w *world) failBucket(dice *rand.Rand) {
	failure := draw(dice, bucketFailures)
	w.announce("the bucket %s", failure)
	w.order(bucketFile, failure)
}

func (w *world) mendBucket() {
	w.remark("the bucket works again")
	w.withdraw(bucketFile)
}

// fillBehindTheBucket leaves the bucket failing. Chat must go on meanwhile, and some desk must own up.
func (w *world) fillBehindTheBucket(ctx context.Context, dice *rand.Rand, v visit) {
	w.failBucket(dice)
	w.invite(v)
	w.owe(debt{}, func() { sleep(ctx, filling) })
	w.remark("when full: %s", w.mark.status())
	said := strings.Join(w.unwellDesks(ctx), "; ")
	if !strings.Contains(said, "bucket") && !strings.Contains(said, "archive") {
		w.write(line{Kind: untrue, Text: fmt.Sprintf("the bucket had failed for %v, and the desks' /healthz said only %q", filling, said)})
	}
}

// unwellDesks returns what /healthz says on each desk that reports trouble.
func (w *world) unwellDesks(ctx context.Context) (reports []string) {
	for _, m := range w.find("intake") {
		if report := w.health(ctx, m); report != "" {
			reports = append(reports, report)
		}
	}
	return reports
}
