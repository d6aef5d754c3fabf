package agent

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/hop/keyring"
	"example.org/wick/internal/hop/limits"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
)

// A node that believes in an outage gives up the generation that it has just made.
func TestTheTimeThatKeysTakeToMakeIsNoOutage(t *testing.T) {
	t.Parallel()
	b := newBench(t, 2, time.Hour)
	hang := func(ctx context.Context, _, _ string) (net.Conn, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	made := make(chan time.Time, 1)
	slowly := func([]keyring.Key) {
		time.Sleep(limits.OutageAfter)
		select {
		case made <- time.Now():
		default:
		}
	}
	a := New(Config{Network: b.network, Endpoint: link.Endpoint{Identity: b.gateway.identity, Dialer: hang}, OnKeys: slowly})
	go a.Run(t.Context())
	since := <-made
	for !a.Outage() {
		time.Sleep(10 * time.Millisecond)
	}
	if waited := time.Since(since); waited < limits.OutageAfter {
		t.Errorf("it gave the authorities %v", waited)
	}
}

func TestAnOutageLinksEachNodeToAFewOfManyGateways(t *testing.T) {
	network := *newBench(t, 1, time.Hour).network
	network.Gateways = nil
	for i := range 128 {
		network.Gateways = append(network.Gateways, directory.Peer{Identity: link.Key{byte(i), 1}})
	}
	dialled := make(map[directory.Peer]bool)
	for range 300 {
		a := New(Config{Network: &network, Endpoint: link.Endpoint{Identity: link.NewIdentity()}})
		a.keeper.outage = true
		peers := a.gossipPeers()
		if len(peers) != limits.GossipPeers || !slices.Equal(peers, a.gossipPeers()) {
			t.Fatalf("a node dials %d gateways, or others each time", len(peers))
		}
		for _, peer := range peers {
			dialled[peer] = true
		}
	}
	if len(dialled) != len(network.Gateways) {
		t.Errorf("only %d gateways are dialled", len(dialled))
	}
}
