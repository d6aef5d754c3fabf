package port_test

import (
	"sync"
	"sync/atomic"
	"testing"

	"example.org/wick/internal/client/port"
	"example.org/wick/internal/hop/agent"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/intakeport"
)

func TestSourcesAvoidANodeThatTheLastLayerCannotReach(t *testing.T) {
	virtual.Test(t, testSourcesAvoidANodeThatTheLastLayerCannotReach)
}

func testSourcesAvoidANodeThatTheLastLayerCannotReach(t *testing.T) {
	net := testnet.Start(t, testnet.Options{Intakes: 2, Service: service})
	nodes := net.Tiers[directory.IntakeTier]
	var cut [2]atomic.Bool
	var received [2]atomic.Int64
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for i, nd := range nodes {
		report := func() directory.Report {
			r := nd.Report()
			if cut[i].Load() {
				r.Contact = directory.UnreachedMark
			}
			return r
		}
		n := must.Get(node.Open(nd.Config, node.Hooks{}))(t)
		cfg := agent.Config{Report: report, Charter: testnet.Root.Charter(0, 0, nil)}
		server := must.Get(intakeport.NewServer(n, cfg, func([]byte) { received[i].Add(1) }))(t)
		running.Go(func() { server.Run(t.Context()) })
	}
	cut[0].Store(true)
	s := newSource(t, port.ClientConfig{Network: net.Network})
	testnet.Eventually(t, "a view with both nodes, and the mark", func() bool {
		return len(s.View().Intakes(service)) == 2 && s.View().Entry(nodes[0].ID).Report.Unreached()
	})
	sendUntil := func(i int) {
		testnet.Eventually(t, "messages", func() bool {
			s.Send([]byte(greeting))
			return received[i].Load() >= 100
		})
	}
	sendUntil(1)
	if lost := received[0].Load(); lost > 30 {
		t.Errorf("%d messages went to the node that is cut off", lost)
	}
	cut[1].Store(true) // a few relays may still reach either
	sendUntil(0)
}
