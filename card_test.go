package wick_test

import (
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/must"
	"example.org/wick/internal/testnet"
	"example.org/wick/internal/testservice"
)

func TestTheCardIsThereBeforeASessionAndOffline(t *testing.T) {
	t.Parallel()
	s := testservice.New(t, testnet.Options{}, intake.Config{})
	must.Succeed(t, intake.SignCard(s.Configs[0].Key, []byte("who we are")))
	s.Start()
	cfg := s.Source()
	check := func(when string, card wick.Card) {
		if card.Serial != 1 || string(card.Text) != "who we are" {
			t.Errorf("%s the card is %+v", when, card)
		}
	}
	check("with no session", must.Get(wick.ReadCard(testservice.Context(t), s.Address, cfg))(t))
	must.Get(s.Dial(cfg))(t).Close()
	s.Stop(0)
	must.Succeed(t, s.Net.Close())
	check("offline", must.Get(s.Dial(cfg))(t).Card())
}
