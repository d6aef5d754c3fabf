package wick_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

func TestTheCardIsThereOffline(t *testing.T) {
	virtual.Test(t, testTheCardIsThereOffline)
}

func testTheCardIsThereOffline(t *testing.T) {
	s := testservice.New(t, testnet.Options{}, intake.Config{})
	must.Succeed(t, intake.SignCard(s.Configs[0].Key, []byte("who we are")))
	s.Start()
	cfg := s.Source()
	check := func(when string, card wick.Card) {
		if card.Serial == 0 || string(card.Text) != "who we are" {
			t.Errorf("%s the card is %+v", when, card)
		}
	}
	must.Get(s.Dial(cfg))(t).Close()
	s.Stop(0)
	must.Succeed(t, s.Net.Close())
	check("offline", must.Get(s.Dial(cfg))(t).Card())
}

// The network has forgotten a revocation, and the thief's node is the service again.
func TestANewSessionKnowsOfTheRevocationsThatTheEarlierOneSaw(t *testing.T) {
	virtual.Test(t, testANewSessionKnowsOfTheRevocationsThatTheEarlierOneSaw)
}

func testANewSessionKnowsOfTheRevocationsThatTheEarlierOneSaw(t *testing.T) {
	s := testservice.New(t, testnet.Options{}, intake.Config{})
	keyFile := s.Configs[0].Key
	stolen := must.Get(os.ReadFile(keyFile))(t)
	stolenDisk := filepath.Join(t.TempDir(), "spool")
	must.Succeed(t, os.CopyFS(stolenDisk, os.DirFS(s.Configs[0].Dir)))
	order := intake.Order{Add: []intake.Identity{{1}}, Revoke: true}
	must.Succeed(t, intake.Certify(keyFile, filepath.Join(t.TempDir(), "unused.key"), order))
	s.Start()
	earlier := s.Source()
	must.Succeed(t, must.Get(s.Dial(earlier))(t).Close())

	s.Stop(0)
	must.Succeed(t, s.Net.Close())
	must.Succeed(t, os.WriteFile(keyFile, stolen, 0o600))
	s.Configs[0].Dir = stolenDisk
	for _, nd := range slices.Concat(s.Net.Authorities, slices.Concat(s.Net.Tiers[:directory.IntakeTier]...)) {
		nd.Start()
	}
	s.Start()

	ctx, giveUp := context.WithCancel(testservice.Context(t))
	defer giveUp()
	next := s.Source()
	next.Key = earlier.Key
	next.Earlier = earlier.Dir
	next.OnTrouble = func(trouble error) {
		if errors.Is(trouble, wick.ErrServiceDown) {
			giveUp()
		}
	}
	session, err := wick.Dial(ctx, s.Address, next)
	if err == nil {
		session.Close()
	}
	if !errors.Is(err, context.Canceled) {
		t.Errorf("dialling the thief gave %v", err)
	}
}
