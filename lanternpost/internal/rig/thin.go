package rig

import (
	"testing"
	"time"

	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/lanternpost/newsroom"
)

// StartThin starts one node, with one relay in each layer. Relays' cover is most of what a long story costs.
func StartThin(t testing.TB, cfg newsroom.Config) *Rig {
	t.Helper()
	return start(t, testnet.Options{Relays: 1, Cells: 1, Intakes: 1}, cfg)
}

// StartAsDeployed starts one node, in a network with the scenarios' holds, which loses a tenth of the packets at each hop.
func StartAsDeployed(t testing.TB, cfg newsroom.Config) *Rig {
	t.Helper()
	return start(t, testnet.Options{Relays: 3, Hold: 450 * time.Millisecond, Loss: 0.1}, cfg)
}
