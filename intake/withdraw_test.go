package intake_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"example.org/wick/intake"
	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store"
)

func TestANodeThatReachesNoRelayGivesUpItsShards(t *testing.T) {
	virtual.Test(t, testANodeThatReachesNoRelayGivesUpItsShards)
}

func testANodeThatReachesNoRelayGivesUpItsShards(t *testing.T) {
	s := testservice.New(t, testnet.Options{Intakes: 3}, intake.Config{})
	var healed atomic.Bool
	s.Configs[0].DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		for _, relay := range s.Net.Tiers[0] {
			if address == relay.Address && !healed.Load() {
				return nil, errors.New("a firewall is in the way")
			}
		}
		return netio.Dial(ctx, network, address)
	}
	s.Start()
	troubles := func() string { return strings.Join(s.Nodes[0].Troubles(), "\n") }
	testnet.Eventually(t, "the others to have every shard", func() bool {
		return strings.Contains(troubles(), "gave up its shards") && s.Nodes[1].Shards()+s.Nodes[2].Shards() == store.Shards
	})
	if why := troubles(); !strings.Contains(why, "relays") {
		t.Errorf("the reason given is %q", why)
	}
	must.Get(s.Dial(s.Source()))(t)

	healed.Store(true)
	testnet.Eventually(t, "its return", func() bool { return troubles() == "" && s.Nodes[0].Shards() > 0 })
}

func TestANodeSaysWhenNoPathIsLeft(t *testing.T) {
	virtual.Test(t, testANodeSaysWhenNoPathIsLeft)
}

func testANodeSaysWhenNoPathIsLeft(t *testing.T) {
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	for _, gateway := range s.Net.Tiers[directory.GatewayTier] {
		gateway.Stop()
	}
	testnet.Eventually(t, "the trouble to show", func() bool {
		return strings.Contains(strings.Join(s.Nodes[0].Troubles(), "\n"), "no gateway is up")
	})
	if s.Nodes[0].Shards() != store.Shards {
		t.Error("it gave up shards, which no other node could serve better")
	}
}
