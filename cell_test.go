package wick_test

import (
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
	"example.org/wick/internal/service/keyfile"
)

func TestASourceThatWasAwayIsToldThatItsCellIsRetired(t *testing.T) {
	t.Parallel()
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
