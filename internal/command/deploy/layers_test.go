package deploy_test

import (
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"example.org/wick/intake"
	"example.org/wick/internal/command/deploy"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

// No probe can blame any one relay of a layer that drops everything, so all stay in the view.
func TestNothingIsGreenWhileNothingPassesTheLayers(t *testing.T) {
	virtual.Test(t, testNothingIsGreenWhileNothingPassesTheLayers)
}

func testNothingIsGreenWhileNothingPassesTheLayers(t *testing.T) {
	var cut atomic.Bool
	hooks := func(nd *testnet.Node) node.Hooks {
		return node.Hooks{In: func(next node.Sink) node.Sink {
			return func(p *node.Packet) {
				if nd.Tier != 1 || !cut.Load() {
					next(p)
				}
			}
		}}
	}
	s := testservice.Start(t, testnet.Options{Authorities: 3, Hooks: hooks}, intake.Config{})
	status := func() error { return deploy.Status(t.Context(), s.Net.NetworkFile, 0, io.Discard) }
	troubles := func() string { return strings.Join(s.Nodes[0].Troubles(), "\n") }
	well := func() bool { return troubles() == "" && status() == nil }
	testnet.Eventually(t, "all to be well", well)

	cut.Store(true)
	if err := status(); err == nil || !strings.Contains(err.Error(), "nothing passes") {
		t.Errorf("the status ends with %v", err)
	}
	testnet.Eventually(t, "the desk to notice", func() bool { return strings.Contains(troubles(), "through the layers") })
	cut.Store(false)
	testnet.Eventually(t, "the trouble to end", well)
}
