package attack

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/lab/attack/hostile"
	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/rigs/testnet"
)

const (
	sourcesStage = "real nodes and sources on loopback, and hostile sources with real keys"

	mib = 1 << 20
	// coreHashes is about what one core does in a second.
	coreHashes = 10e6
	// defaultSeats is the intake's default for admit.
	defaultSeats = 100_000
	// boundless is a setting so high that it is never reached.
	boundless = 1 << 24
)

func runFlood(_ context.Context, s Setting) ([]Finding, error) {
	// With much more, the control would at times pass the 2,000 a second at which any opening costs work.
	const controlHellos = 1300
	flood := hostile.Flood{Hellos: 1800, Hashes: coreHashes, Length: 75 * time.Second}
	if s.Short { // it cannot be shorter than the time that it takes to notice an abandoned opening
		flood = hostile.Flood{Admit: 200, Hellos: 40, Hashes: coreHashes / 100, Length: 23 * time.Second}
	}
	free := flood
	free.Hellos = min(flood.Hellos, controlHellos)
	free.Admit = boundless // which the door measures pressure by, so that it never asks for work
	var with, without hostile.Flooded
	defended := func(t testnet.T) { with = flood.Mount(t) }
	control := func(t testnet.T) { without = free.Mount(t) }
	var err error
	if s.Short {
		err = s.stages(defended, control)
	} else { // each takes five cores
		err = errors.Join(s.stage(defended), s.stage(control))
	}
	if err != nil {
		return nil, err
	}
	seats := float64(cmp.Or(flood.Admit, defaultSeats))
	return []Finding{
		Finding{What: "seats held at the end", Unit: "share", Success: with.Seats / seats}.within(0.5, "a proof of work", without.Seats/seats),
		{What: "the most work asked for", Unit: "bits", Success: with.Bits},
		{What: "a real source's wait to get in: median", Unit: "s", Success: quantile(with.Waits, 0.5), Chance: quantile(without.Waits, 0.5)},
		{What: "a real source's wait to get in: longest", Unit: "s", Success: slices.Max(with.Waits), Chance: slices.Max(without.Waits)},
	}, nil
}

// siegeFor returns the siege of docs/hostile.md, or its short form.
func siegeFor(s Setting) hostile.Siege {
	siege := hostile.Siege{
		Network: testnet.Options{Relays: 6, Gateways: 4, Authorities: 3, Intakes: 3, Hold: duration(meanHold), Loss: hopLoss},
		Intake:  intake.Config{Capacity: 64, Admit: 10_000, MemoryMiB: 16, SpoolMiB: 256},
		Honest:  4000, Messages: 100, Hostile: 1000, Every: 200 * time.Millisecond, Hashes: coreHashes,
	}
	siege.Lengths[hostile.Calm] = 30 * time.Second
	siege.Lengths[hostile.Besieged] = 45 * time.Second
	siege.Lengths[hostile.Serial] = 10 * time.Second
	if s.Short {
		siege = hostile.Siege{
			Network: testnet.Options{Intakes: 1, Hold: 30 * time.Millisecond},
			Intake:  intake.Config{Capacity: 64, MemoryMiB: 2, SpoolMiB: 12},
			Honest:  20, Messages: 10, Hostile: 10, Every: 25 * time.Millisecond, Hashes: coreHashes / 100,
		}
		siege.Lengths[hostile.Calm] = time.Second
		siege.Lengths[hostile.Besieged] = 5 * time.Second
	}
	return siege
}

func runSiege(_ context.Context, s Setting) ([]Finding, error) {
	siege := siegeFor(s)
	// Staying within a limit says nothing unless the defence was reached: the streams must hold more than
	// fits the memory that they may keep copies in, and a stock is full at its capacity.
	siege.Enough = hostile.Usage{
		Held:  float64(int64(siege.Network.Intakes) * siege.Intake.MemoryMiB * mib * 3 / 4),
		Stock: float64(siege.Intake.Capacity - 1),
	}
	// Past seven quarters of its budget, a node lets each session have one more request answered.
	limit := hostile.Usage{
		Buffered: float64(int64(siege.Network.Intakes)*siege.Intake.MemoryMiB*mib*7/4 + int64(siege.Hostile/5)*2*hostile.AnswerSize),
		Spool:    float64(2 * siege.Intake.SpoolMiB * mib),
		Stock:    float64(siege.Intake.Capacity),
	}
	open := siege
	open.Intake.Capacity = limits.MaxCapacity
	open.Intake.MemoryMiB = boundless
	open.Intake.SpoolMiB = boundless
	open.Honest = 0
	open.Enough = limit
	open.Lengths = [len(open.Lengths)]time.Duration{}

	// One after the other, since they would share a heap and the cores.
	var with, without hostile.Withstood
	if err := s.stage(func(t testnet.T) { with = siege.Mount(t) }); err != nil {
		return nil, err
	}
	if !with.Peak.Above(siege.Enough) {
		return nil, fmt.Errorf("the hostile sources never pressed the intake: they reached %+v, and not %+v", with.Peak, siege.Enough)
	}
	if err := s.stage(func(t testnet.T) { without = open.Mount(t) }); err != nil {
		return nil, err
	}

	p99 := func(waits []float64) float64 { return quantile(waits, 0.99) }
	calm := p99(with.Replies[hostile.Calm])
	wait := Finding{What: "honest reply wait, p99", Unit: "s", Success: p99(with.Replies[hostile.Besieged]), Chance: calm}
	if !s.Short { // a test has too few messages for a p99, and no machine to itself
		wait = wait.within(1.2*calm, "an intake that never waits for a save", p99(with.Replies[hostile.Serial]))
	}
	return []Finding{
		wait,
		{What: "honest source wait, p99", Unit: "s", Success: p99(with.Answers[hostile.Besieged]), Chance: p99(with.Answers[hostile.Calm])},
		Finding{What: "streams' bytes in memory, all nodes", Unit: "MiB", Success: with.Peak.Buffered / mib}.within(limit.Buffered/mib, "a budget", without.Peak.Buffered/mib),
		Finding{What: "one node's spool", Unit: "MiB", Success: with.Peak.Spool / mib}.within(limit.Spool/mib, "a budget or a cap", without.Peak.Spool/mib),
		Finding{What: "one session's stock", Unit: "blocks", Success: with.Peak.Stock}.within(limit.Stock, "a low capacity", without.Peak.Stock),
		{What: "growth of the heap, the attacker's included", Unit: "MiB", Success: with.Heap / mib},
		{What: "packets into gateways", Unit: "a second", Success: with.Packets[hostile.Besieged], Chance: with.Packets[hostile.Calm]},
		{What: "the most work asked for", Unit: "bits", Success: with.Bits},
	}, nil
}
