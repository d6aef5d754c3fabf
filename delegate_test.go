package wick_test

import (
	"crypto/ed25519"
	"errors"
	"iter"
	"os"
	"path/filepath"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

func TestWhatTheDelegateSignsReachesSourcesWithNoRestart(t *testing.T) {
	virtual.Test(t, testWhatTheDelegateSignsReachesSourcesWithNoRestart)
}

func testWhatTheDelegateSignsReachesSourcesWithNoRestart(t *testing.T) {
	s := testservice.New(t, testnet.Options{Authorities: 3}, intake.Config{})
	public, delegate, _ := ed25519.GenerateKey(nil)
	must.Succeed(t, intake.SignCardAndDelegate(s.Configs[0].Key, []byte("who we are"), [32]byte(public)))
	s.Start()
	cfg := s.Source()
	next, stop := iter.Pull(must.Get(wick.WatchCard(testservice.Context(t), s.Address, cfg))(t))
	defer stop()
	watchFor := func(text string) {
		for card, more := next(); string(card.Delegated) != text || !more; card, more = next() {
			if !more {
				t.Fatalf("the watch has not had %q", text)
			}
		}
	}
	session := must.Get(s.Dial(cfg))(t)
	must.Succeed(t, s.Nodes[0].PublishDelegated(wick.SignDelegated(delegate, 2, []byte("from a node"))))
	must.Succeed(t, s.Nodes[0].PublishDelegated(wick.SignDelegated(delegate, 1, []byte("earlier"))))
	watchFor("from a node")

	folder := filepath.Join(filepath.Dir(s.Net.Authorities[0].Config.Network), "charters")
	must.Succeed(t, os.Mkdir(folder, 0o700))
	must.Succeed(t, os.WriteFile(filepath.Join(folder, "junk"), []byte("junk"), 0o600))
	must.Succeed(t, os.WriteFile(filepath.Join(folder, "list"), wick.SignDelegated(delegate, 3, []byte("by hand")), 0o600))
	watchFor("by hand")
	testnet.Eventually(t, "the session has it", func() bool { return session.Card().DelegatedSerial == 3 && !session.Card().Began.IsZero() })
	must.Succeed(t, session.Update(t.Context(), func(tx *wick.Tx) error {
		tx.Put("saved", []byte("yes"))
		return nil
	}))
	session.Close()

	must.Succeed(t, intake.SignCardAndDelegate(s.Configs[0].Key, []byte("who we are"), [32]byte{1}))
	s.Stop(0)
	s.Start()
	watchFor("")
	if err := s.Nodes[0].PublishDelegated(wick.SignDelegated(delegate, 4, nil)); !errors.Is(err, intake.ErrNotDelegated) {
		t.Errorf("a delegate that was replaced gets %v", err)
	}

	s.Stop(0)
	must.Succeed(t, s.Net.Close())
	if card := must.Get(s.Dial(cfg))(t).Card(); string(card.Delegated) != "by hand" || !card.Began.IsZero() {
		t.Errorf("offline, the card is %+v", card)
	}
}

func TestTheLatestOfTwoCards(t *testing.T) {
	card := func(serial uint64, delegate byte, delegated uint64) wick.Card {
		return wick.Card{Serial: serial, Delegate: [32]byte{delegate}, DelegatedSerial: delegated}
	}
	for _, c := range [][3]wick.Card{
		{card(1, 1, 5), card(2, 1, 4), card(2, 1, 5)},
		{card(1, 1, 5), card(2, 2, 1), card(2, 2, 1)},
		{card(1, 1, 5), card(1, 1, 0), card(1, 1, 5)},
	} {
		for _, got := range []wick.Card{c[0].Latest(c[1]), c[1].Latest(c[0])} {
			if got.Serial != c[2].Serial || got.Delegate != c[2].Delegate || got.DelegatedSerial != c[2].DelegatedSerial {
				t.Errorf("of %v and %v it is %v", c[0], c[1], got)
			}
		}
	}
}
