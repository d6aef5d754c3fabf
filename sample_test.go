package wick_test

import (
	"bytes"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/client/folder"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

func TestOnlyConsentDrawsNewGateways(t *testing.T) {
	virtual.Test(t, testOnlyConsentDrawsNewGateways)
}

func testOnlyConsentDrawsNewGateways(t *testing.T) {
	service := testservice.Start(t, testnet.Options{Relays: 1, Gateways: 6}, intake.Config{Handle: func(*wick.Tx) error { return nil }})
	cfg := service.Source()
	saved := func(key string) []byte {
		values, _ := folder.Read(cfg.Dir, cfg.Key) // fails while a save is under way
		return values[key]
	}
	sample := func(draw uint64, name string) []byte {
		cfg.GatewayDraw = draw
		session := must.Get(service.Dial(cfg))(t)
		testnet.Eventually(t, "the sample to be saved", func() bool { return string(saved("draw")) == name })
		session.Close()
		return saved("gateways")
	}
	first := sample(0, "0")
	cfg.Dir = t.TempDir()
	if again := sample(0, "0"); !bytes.Equal(again, first) {
		t.Errorf("a new folder with the same key drew %s, and the old one %s", again, first)
	}
	// One draw in 120 is the same by chance.
	drawn := [][]byte{sample(1, "1"), sample(2, "2"), sample(3, "3"), sample(4, "4")}
	if bytes.Equal(bytes.Join(drawn, nil), bytes.Repeat(first, len(drawn))) {
		t.Error("consent changed nothing")
	}
	if kept := sample(0, "4"); !bytes.Equal(kept, drawn[3]) {
		t.Error("the new sample was not kept")
	}
}

func TestASourceWhoseGatewaysAreGoneIsToldHowToGoOn(t *testing.T) {
	virtual.Test(t, testASourceWhoseGatewaysAreGoneIsToldHowToGoOn)
}

func testASourceWhoseGatewaysAreGoneIsToldHowToGoOn(t *testing.T) {
	service := testservice.Start(t, testnet.Options{Relays: 1, Gateways: 6}, intake.Config{Handle: func(*wick.Tx) error { return nil }})
	cfg := service.Source()
	all := cfg.Network.Gateways
	editNetwork(&cfg).Gateways = all[:3]
	must.Get(service.Dial(cfg))(t).Close()
	for _, gateway := range service.Net.Tiers[directory.GatewayTier][:3] {
		gateway.Stop()
	}
	told := func() error {
		trouble := make(chan error, 100)
		cfg := cfg
		cfg.OnTrouble = func(err error) { trouble <- err }
		defer must.Get(service.Dial(cfg))(t).Close()
		return <-trouble
	}
	if err := told(); err == wick.ErrGatewaysGone {
		t.Error("gateways that are only down passed for gone")
	}
	editNetwork(&cfg).Gateways = all[3:]
	if err := told(); err != wick.ErrGatewaysGone {
		t.Errorf("with a file that names none of them, it is told: %v", err)
	}
	cfg.GatewayDraw = 1
	session := must.Get(service.Dial(cfg))(t)
	defer session.Close()
	testnet.Eventually(t, "new gateways", func() bool { return session.Status().Gateways > 0 })
}
