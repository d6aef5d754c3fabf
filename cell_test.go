package wick_test

import (
	"os"
	"slices"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/command/netplan"
	"example.org/wick/internal/hop/agent"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/keyfile"
)

func TestASourceThatWasAwayIsToldThatItsCellIsRetired(t *testing.T) {
	virtual.Test(t, testASourceThatWasAwayIsToldThatItsCellIsRetired)
}

func testASourceThatWasAwayIsToldThatItsCellIsRetired(t *testing.T) {
	s := testservice.Start(t, testnet.Options{}, intake.Config{Handle: testservice.Echo})
	cfg := s.Source()
	must.Get(s.Dial(cfg))(t).Close()
	s.Stop(0)

	// Only the node's last report is left of it, and nobody answers a knock.
	identity := must.Get(netplan.Identity(s.Configs[0].Identity))(t)
	certificate, _, err := must.Get(keyfile.Load(s.Configs[0].Key))(t).Certificate(identity.Key())
	must.Succeed(t, err)
	retired := func() directory.Report {
		return directory.Report{Admission: directory.Retired, Certificate: certificate}
	}
	go agent.New(agent.Config{Network: s.Net.Network, Endpoint: link.Endpoint{Identity: identity}, Intake: true, Report: retired}).Run(t.Context())

	back := must.Get(s.Dial(cfg))(t)
	testnet.Eventually(t, "the session to fail", func() bool { return back.Status().State == wick.Failed })
}

func TestASourceIsToldWhenTheRootRetiresACellThatIsOffTheRoster(t *testing.T) {
	virtual.Test(t, testASourceIsToldWhenTheRootRetiresACellThatIsOffTheRoster)
}

func testASourceIsToldWhenTheRootRetiresACellThatIsOffTheRoster(t *testing.T) {
	s := testservice.Start(t, testnet.Options{Authorities: 1}, intake.Config{Handle: testservice.Echo})
	without := must.Get(os.ReadFile(s.Net.RosterFile()))(t)
	s.AddCell()
	s.Start()
	cfg := s.Source()
	cfg.Cell = new(wick.Cell(1))
	session := must.Get(s.Dial(cfg))(t)
	s.Stop(1)
	must.Succeed(t, os.WriteFile(s.Net.RosterFile(), without, 0o644))
	s.Net.Tiers[directory.GatewayTier][0].Await(t, func(v *directory.View) bool { return len(v.Cells(s.Address)) == 1 })
	if state := session.Status().State; state != wick.Open {
		t.Fatalf("while its cell is only missing, the session is %v", state)
	}

	must.Succeed(t, intake.ListCells(s.Configs[0].Key, intake.CellOrder{Retire: []wick.Cell{1}}))
	s.Stop(0)
	s.StartNodes([]int{0})
	testnet.Eventually(t, "the session to fail", func() bool { return session.Status().State == wick.Failed })
	if c := session.Charter(); !slices.Equal(c.Retired, []wick.Cell{1}) {
		t.Errorf("the source has %+v", c)
	}
}
