package main

import (
	"context"
	"testing"
	"time"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
)

// A gateway that has just started may not yet know of a relay in every layer.
func TestPingWaitsForAViewWithAPath(t *testing.T) {
	virtual.Test(t, testPingWaitsForAViewWithAPath)
}

func testPingWaitsForAViewWithAPath(t *testing.T) {
	network := testnet.Start(t, testnet.Options{Relays: 1, Gateways: 1})
	relay := network.Tiers[0][0]
	must.Succeed(t, relay.Stop())
	network.Await(t, func(v *directory.View) bool { return len(v.Nodes(0)) == 0 })

	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	client, err := connect(ctx, network.NetworkFile)
	if err == nil {
		client.Close()
		t.Fatal("it was ready to ping with no path")
	}
	relay.Start()
	must.Get(connect(t.Context(), network.NetworkFile))(t).Close()
}
