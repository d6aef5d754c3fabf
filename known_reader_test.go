package wick_test

import (
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
)

func TestAReaderKeepsARecordOrRefusesIt(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "1249", "the update succeeded, but the record is") {
		return
	}
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	cfg := s.Source()
	cfg.Reader = true
	reader := must.Get(s.Dial(cfg))(t)
	testnet.Eventually(t, "the reader to open", func() bool { return reader.Status().State == wick.Open })
	refusal := reader.Update(ctx, func(tx *wick.Tx) error {
		tx.Put("note", []byte("kept"))
		return nil
	})
	var note string
	must.Succeed(t, reader.Update(ctx, func(tx *wick.Tx) error {
		note = string(tx.Get("note"))
		return nil
	}))
	if refusal == nil && note != "kept" {
		t.Errorf("the update succeeded, but the record is %q", note)
	}
}
