package rig

import (
	"testing"

	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/lanternpost/newsroom"
)

// StartThin starts one node, with one relay in each layer. Relays' cover is most of what a long story costs.
func StartThin(t testing.TB, cfg newsroom.Config) *Rig {
	t.Helper()
	return start(t, testnet.Options{Relays: 1, Cells: 1, Intakes: 1}, cfg)
}
