package main

// Faults that last minutes. Most leave a working network and a majority of the intake nodes, so the
// sessions must go on while the fault lasts, and not only afterwards.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"
)

// Errors of a clock, in seconds. A year is more than the desks' keep_days.
const (
	hour = 3600
	year = 366 * 24 * hour
)

// A longFault hits one machine of a kind, or all of them.
type longFault struct {
	name string
	whom string
	all  bool
	size int64  // of a jump or a delay
	from string // for a cut, the kind of machine on the far side
	do   func(w *world, b blow, m *machine, wait func())
}

func wrongClock(whom string, by int64) longFault {
	name := fmt.Sprintf("clock off by %v", time.Duration(by)*time.Second)
	return longFault{name: name, whom: whom, size: by, do: turn(clockKnob)}
}

// bootWithWrongClock is a machine whose clock's battery has died.
func bootWithWrongClock(whom string, by int64) longFault {
	f := wrongClock(whom, by)
	f.name = "started with its " + f.name
	f.do = func(_ *world, b blow, m *machine, wait func()) {
		m.stop(syscall.SIGKILL)
		m.turn(clockKnob, b.size)
		m.start()
		wait()
		m.turn(clockKnob, 0)
	}
	return f
}

// cutFrom cuts one intake node off from one kind of machine, and leaves it its other links.
func cutFrom(kind string) longFault {
	return longFault{name: "cut from every " + kind, whom: "intake", from: kind, do: cut(true, true)}
}

var longFaults = []longFault{
	wrongClock("intake", 600), wrongClock("intake", -600), wrongClock("intake", -3*hour), wrongClock("intake", 3*hour),
	bootWithWrongClock("intake", year), bootWithWrongClock("intake", -year),
	wrongClock("source", -2*hour), wrongClock("source", year), bootWithWrongClock("source", 2*hour),
	wrongClock("authority", year), wrongClock("authority", -3*hour),
	wrongClock("relay", 3*hour), wrongClock("relay", -3*hour), wrongClock("gateway", 3*hour), wrongClock("gateway", -year),
	cutFrom("authority"), cutFrom("relay1"), cutFrom("relay3"), cutFrom("intake"),
	{name: "kill", whom: "intake", do: kill},
	{name: "pause", whom: "intake", do: pause},
	{name: "full disk", whom: "intake", do: fillDisk},
	{name: "slow disk", whom: "intake", size: int64(2 * time.Second), do: turn(syncKnob)},
	{name: "pause", whom: "source", do: pause},
	{name: "pause", whom: "gateway", do: pause},
	{name: "outage", whom: "authority", all: true, do: kill},
	{name: "outage", whom: "gateway", all: true, do: kill},
	{name: "outage", whom: "intake", all: true, do: kill},
}

// long is a trial of one given fault, and then one that the seed draws.
func long(first longFault) trial {
	run := func(w *world, ctx context.Context, dice *rand.Rand) error {
		sleep(ctx, 10*time.Second) // for there to be something to lose
		for _, f := range []longFault{first, draw(dice, longFaults)} {
			w.endure(ctx, dice, f)
			if err := w.heal(ctx); err != nil {
				return fmt.Errorf("after %s, %s: %w", f.whom, f.name, err)
			}
		}
		return nil
	}
	return trial{name: first.whom + ", " + first.name, run: run}
}

// endure keeps up one fault for longer than a key lives, and than anything may stand still.
func (w *world) endure(ctx context.Context, dice *rand.Rand, f longFault) {
	b := blow{
		faultKind: faultKind{name: f.name, do: f.do},
		lasts:     100*time.Second + time.Duration(dice.IntN(30))*time.Second,
		targets:   w.find(f.whom),
		size:      f.size,
	}
	if !f.all {
		b.targets = []*machine{draw(dice, b.targets)}
	}
	if f.from != "" {
		b.others = slices.DeleteFunc(w.find(f.from), func(m *machine) bool { return m == b.targets[0] })
	}
	strike := func() { w.strike(ctx, b) }
	switch {
	case f.whom == "source":
		w.owe(debt{Documents: true, Except: b.targets[0].name}, strike)
	case f.whom != "authority" && len(b.targets) == len(w.find(f.whom)): // none is left to do their work
		strike()
	default:
		w.owe(everything, strike)
	}
}
