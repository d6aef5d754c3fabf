package wick_test

import (
	"errors"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

func TestAReplacingSessionKeepsTheRecordsAndOpensInItsShard(t *testing.T) {
	virtual.Test(t, testAReplacingSessionKeepsTheRecordsAndOpensInItsShard)
}

func testAReplacingSessionKeepsTheRecordsAndOpensInItsShard(t *testing.T) {
	s := testservice.Start(t, testnet.Options{Cells: 2}, intake.Config{Handle: testservice.Echo})
	ctx := testservice.Context(t)
	put := func(s *wick.Session, key string) {
		must.Succeed(t, s.Update(ctx, func(tx *wick.Tx) error {
			tx.Put(key, []byte("kept"))
			return nil
		}))
	}
	cfg := s.Source()
	first := must.Get(s.Dial(cfg))(t)
	put(first, "before")
	first.Close()

	s.Stop(0)
	s.Stop(1)
	cfg.Replace = true
	cfg.Cell = new(1 - first.ID().Cell())
	cfg.Shard = new(first.ID().Shard())
	second := must.Get(s.Dial(cfg))(t) // with nobody to answer
	put(second, "during")
	s.Start()
	testnet.Eventually(t, "the new session to open", func() bool { return second.Status().State == wick.Open })
	if id := second.ID(); id.Cell() != *cfg.Cell || id.Shard() != *cfg.Shard {
		t.Errorf("%v replaces %v", id, first.ID())
	}
	if records := must.Get(wick.ReadRecords(cfg.Dir, cfg.Key))(t); len(records) != 2 {
		t.Errorf("the folder has %q", records)
	}

	must.Succeed(t, wick.WriteRecords(cfg.Dir, cfg.Key, map[string][]byte{"during": []byte("changed")}))
	if records := must.Get(wick.ReadRecords(cfg.Dir, cfg.Key))(t); len(records) != 1 || string(records["during"]) != "changed" {
		t.Errorf("after they are written anew, the folder has %q", records)
	}
	cfg.Shard = new(wick.Shard(wick.Shards))
	if _, err := s.Dial(cfg); err == nil || errors.Is(err, ctx.Err()) {
		t.Errorf("a shard that no ID names gave %v", err)
	}
}

func TestAReplacingSessionTakesNoBytesUntilItIsOpen(t *testing.T) {
	virtual.Test(t, testAReplacingSessionTakesNoBytesUntilItIsOpen)
}

func testAReplacingSessionTakesNoBytesUntilItIsOpen(t *testing.T) {
	s := testservice.Start(t, testnet.Options{}, intake.Config{Handle: testservice.Echo})
	ctx := testservice.Context(t)
	cfg := s.Source()
	must.Get(s.Dial(cfg))(t).Close()
	s.Stop(0)
	cfg.Replace = true
	second := must.Get(s.Dial(cfg))(t)
	err := second.Update(ctx, func(tx *wick.Tx) error {
		_, err := tx.Open(wick.Interactive)
		return err
	})
	wantErr(t, "a stream before the welcome", err, wick.ErrNoRoom)
	opened := make(chan error)
	go func() {
		_, err := second.OpenStream(ctx, wick.Interactive)
		opened <- err
	}()
	s.Start()
	must.Succeed(t, <-opened)
	second.Close()
	must.Succeed(t, must.Get(s.Dial(cfg))(t).End(ctx))
}
