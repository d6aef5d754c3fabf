package attack

import (
	"context"
	"sync/atomic"
	"time"

	"example.org/wick/internal/lab/attack/hostile"
	"example.org/wick/internal/rigs/testnet"
)

// This file judges the attacks on real gateways.

var (
	herdAttack     = Attack{"herd", "a stranger takes down every gateway but its own", hostileStage, runHerd}
	swampAttack    = Attack{"swamp", "a stranger floods a gateway, and stalls handshakes at an authority", hostileStage, runSwamp}
	crowdingAttack = Attack{"crowding", "the service fills one gateway's queues, to find its constant sources", hostileStage, runCrowding}
)

func runHerd(_ context.Context, s Setting) ([]Finding, error) {
	length := time.Duration(s.size(11, 600)) * time.Second // a standby is dialled after 8 s
	var findings []Finding
	for _, layout := range []struct {
		what  string
		sites int
	}{{"sources gained, of those that had not drawn its gateway", 0}, {"the same, with the gateways in three sites", 3}} {
		with, without, err := s.versus(func(t testnet.T, kept bool) float64 {
			return hostile.Herd(t, s.size(6, gatewayCount), layout.sites, s.size(30, 400), length, kept)
		})
		if err != nil {
			return findings, err
		}
		f := Finding{What: layout.what, Unit: "share", Success: with}
		findings = append(findings, f.within(0, "a sample that is kept", without))
	}
	return findings, nil
}

func runSwamp(_ context.Context, s Setting) ([]Finding, error) {
	least := time.Duration(s.size(8, 60)) * time.Second
	links := s.size(400, 2000)
	// The flood lasts until it has evicted the control's gateway, or its failure would say nothing.
	var controlOver atomic.Bool
	var with, without hostile.Swamped
	err := s.stages(
		func(t testnet.T) {
			with = hostile.Swamp(t, links, true, func(spent time.Duration) bool { return spent < least || !controlOver.Load() })
		},
		func(t testnet.T) {
			defer controlOver.Store(true)
			without = hostile.Swamp(t, links, false, func(spent time.Duration) bool { return spent < time.Minute })
		},
	)
	if err != nil {
		return nil, err
	}
	held, unlimited, err := s.versus(func(t testnet.T, limited bool) float64 { return hostile.Stall(t, s.size(10, 500), limited) })
	return []Finding{
		Finding{What: "gateways evicted, or given a strike", Unit: "gateways", Success: with.Evicted}.within(0, "serving probes first", without.Evicted),
		Finding{What: "an honest source's longest ping", Unit: "s", Success: with.Wait}.within(2.5, "an address of its own", without.Wait),
		Finding{What: "handshakes left open after 250 KB", Unit: "share", Success: held}.within(0, "a limit on their length", unlimited),
	}, err
}

func runCrowding(_ context.Context, s Setting) ([]Finding, error) {
	crowding := hostile.Crowding{
		Network: testnet.Options{Relays: 3, Gateways: gatewayCount, Hold: duration(meanHold), Loss: hopLoss},
		Sources: 360, Volley: 40, Copies: 1,
	}
	if s.Short {
		crowding = hostile.Crowding{Network: testnet.Options{Relays: 1, Gateways: 4}, Sources: 8, Volley: 12, Copies: 32}
	}
	var areas [2]float64
	measure := func(shared bool) func(testnet.T) {
		return func(t testnet.T) {
			c := crowding
			c.Shared = shared
			users, others, overloaded := c.Mount(t)
			if overloaded && s.Short { // which is a leak that the threat model admits, and says nothing of the queues
				c.InStep = true
				users, others, _ = c.Mount(t)
			}
			areas[count(shared)] = auc(users, others)
		}
	}
	err := s.stages(measure(false), measure(true))
	f := Finding{What: "sources of the crowded gateway, by the replies that they lose", Unit: "AUC", Chance: 0.5, Success: areas[0]}
	return []Finding{f.within(watchAUC, "a queue for each link", areas[1])}, err
}
