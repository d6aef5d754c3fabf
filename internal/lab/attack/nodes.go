package attack

import (
	"context"
	"sync/atomic"
	"time"

	"example.org/wick/internal/lab/attack/hostile"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/sphinx"
)

const hostileStage = "real nodes on loopback, some of them wrapped or usurped"

// hostileAttacks are those of docs/hostile.md.
var hostileAttacks = []Attack{
	{"replay", "a relay replays packets, to pick them out further on", hostileStage, runReplay},
	{"tag", "a relay marks packets, for the service to recognise", hostileStage, runTag},
	{"drop", "a relay keeps its heartbeat and drops packets", hostileStage, runDrop},
	{"accuse", "relays drop what is for one neighbour, to have it evicted", hostileStage, runAccuse},
	{"two-faced", "a relay shows different keys to different sources", hostileStage, runTwoFaced},
	{"evicted", "a last-layer relay has itself evicted, and the service fires the revoked blocks", hostileStage, runEvicted},
	{"lying", "an authority evicts honest relays and forges their keys", hostileStage, runLying},
	{"withhold", "a gateway withholds directory updates", hostileStage, runWithhold},
	herdAttack,
	swampAttack,
	{"flood", "openings that go nowhere, to take every seat", sourcesStage, runFlood},
	{"budgets", "hostile sources of every kind at a small service, to pass its budgets", sourcesStage, runSiege},
	{"siege", "one stranger with every trick, at the real desk on its default settings", sourcesStage, runTrial},
	{"half-hour", "the same and more for half an hour, at three desks of four cores with an archive", sourcesStage, runHalfHour(3, 4)},
	{"half-hour-small", "and at one desk of two cores", sourcesStage, runHalfHour(1, 2)},
}

func runReplay(_ context.Context, s Setting) ([]Finding, error) {
	with, without, err := s.versus(func(t testnet.T, tags bool) float64 { return hostile.Replay(t, s.size(20, 500), tags) })
	return []Finding{Finding{What: "packets seen twice beyond an honest relay", Unit: "share", Success: with}.within(0, "replay tags", without)}, err
}

func runTag(_ context.Context, s Setting) (findings []Finding, err error) {
	for _, part := range []struct {
		name, defence string
		offset        int
	}{{"header", "the MAC", 40}, {"payload", "a wide-block cipher", sphinx.PacketSize - 1}} {
		with, without, err := s.versus(func(t testnet.T, sealed bool) float64 { return hostile.Tag(t, s.size(10, 500), part.offset, sealed) })
		if err != nil {
			return nil, err
		}
		f := Finding{What: "packets marked in the " + part.name + " whose session is read", Unit: "share", Success: with}
		findings = append(findings, f.within(0, part.defence, without))
	}
	return findings, nil
}

func runDrop(_ context.Context, s Setting) ([]Finding, error) {
	const patience = time.Minute
	watched := time.Duration(s.size(5, 60)) * time.Second
	var stays time.Duration
	var used, unprobed, half float64
	plays := []func(testnet.T){
		func(t testnet.T) { stays, used = hostile.Drop(t, 1, patience, true) },
		func(t testnet.T) { _, unprobed = hostile.Drop(t, 1, watched, false) },
	}
	if !s.Short {
		plays = append(plays, func(t testnet.T) { _, half = hostile.Drop(t, 0.5, watched, true) })
	}
	err := s.stages(plays...)
	findings := []Finding{
		Finding{What: "dropping all: time in the view afterwards", Unit: "share", Success: used}.within(0, "probes", unprobed),
		{What: "dropping all: until sources avoid it", Unit: "s", Success: stays.Seconds()},
	}
	if !s.Short {
		findings = append(findings, Finding{What: "dropping half: time in the view after a minute", Unit: "share", Success: half})
	}
	return findings, err
}

func runAccuse(_ context.Context, s Setting) ([]Finding, error) {
	least := time.Duration(s.size(8, 60)) * time.Second
	// Two accusers get half as long again as three turn out to need, or their failure would say nothing.
	var needed atomic.Int64
	needed.Store(int64(time.Minute))
	evicted, all, err := s.versus(func(t testnet.T, defended bool) float64 {
		if defended {
			return float64(count(hostile.Accuse(t, 2, func(spent time.Duration) bool {
				return spent > max(least, time.Duration(needed.Load())*3/2)
			})))
		}
		var took time.Duration
		defer func() { needed.Store(int64(took)) }()
		return float64(count(hostile.Accuse(t, 3, func(spent time.Duration) bool {
			took = spent
			return spent > time.Minute
		})))
	})
	f := Finding{What: "honest relays evicted, accused by two of three", Unit: "relays", Success: evicted}
	return []Finding{
		f.within(0, "one honest path to it", all),
		{What: "accused by all three: until it is evicted", Unit: "s", Success: time.Duration(needed.Load()).Seconds()},
	}, err
}

func runTwoFaced(_ context.Context, s Setting) ([]Finding, error) {
	var differ, split [3]float64 // by the number of authorities that help
	var plays []func(testnet.T)
	for liars := range differ {
		plays = append(plays, func(t testnet.T) { differ[liars], split[liars] = hostile.TwoFaced(t, liars) })
	}
	err := s.stages(plays...)
	const majority = "an honest majority"
	return []Finding{
		Finding{What: "alone: sources' views differ in any way", Unit: "of the time", Success: differ[0] + split[0]}.within(0, majority, differ[2]+split[2]),
		Finding{What: "with one authority: sources use different keys", Unit: "of the time", Success: differ[1]}.within(0, majority, differ[2]),
		{What: "with one authority: only some sources use the relay", Unit: "of the time", Success: split[1]},
	}, err
}

func runEvicted(_ context.Context, s Setting) ([]Finding, error) {
	with, without, err := s.versus(func(t testnet.T, lasting bool) float64 { return hostile.Evict(t, s.size(10, 200), lasting) })
	f := Finding{What: "revoked blocks whose gateway is read", Unit: "share", Success: with}
	return []Finding{f.within(0, "ending the generation", without)}, err
}

func runLying(_ context.Context, s Setting) ([]Finding, error) {
	var steered, forged [3]float64 // by the number of liars
	err := s.stages(
		func(t testnet.T) { steered[1], forged[1] = hostile.Lie(t, 1) },
		func(t testnet.T) { steered[2], forged[2] = hostile.Lie(t, 2) },
	)
	const majority = "an honest majority"
	return []Finding{
		Finding{What: "paths through the liar's relay", Unit: "share", Success: steered[1], Chance: 1.0 / 3}.within(0.4, majority, steered[2]),
		Finding{What: "paths with a forged key", Unit: "share", Success: forged[1]}.within(0, majority, forged[2]),
	}, err
}

func runWithhold(_ context.Context, s Setting) ([]Finding, error) {
	one, both, err := s.versus(func(t testnet.T, second bool) float64 { return hostile.Withhold(t, 2-count(second)) })
	f := Finding{What: "the source sends through a relay that has left", Unit: "of the time", Success: one}
	return []Finding{f.within(0, "an honest second gateway", both)}, err
}
