package intake_test

import (
	"testing"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

// Its nodes hold the root. Whoever asks every cell would otherwise wait for the stranger's for ever.
func TestAStrangerOnTheRosterAddsNoCell(t *testing.T) {
	virtual.Test(t, testAStrangerOnTheRosterAddsNoCell)
}

func testAStrangerOnTheRosterAddsNoCell(t *testing.T) {
	s := testservice.Start(t, testnet.Options{Authorities: 1}, intake.Config{})
	s.Net.AddCell(t) // the root has not listed this one
	s.AddCell()
	s.Start()
	testnet.Eventually(t, "the service's own new cell to be known", func() bool { return knows(s.Nodes[0], 2) })
	if knows(s.Nodes[0], 1) {
		t.Errorf("the cells are %v", s.Nodes[0].Cells())
	}
}
