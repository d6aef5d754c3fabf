package wick_test

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

// dialledBy returns the gateways that a session dials until it is open on two.
func dialledBy(t *testing.T, s *testservice.Service, cfg wick.Config) []string {
	t.Helper()
	var mu sync.Mutex
	var dialled []string
	cfg.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		mu.Lock()
		dialled = append(dialled, address)
		mu.Unlock()
		return netio.Dial(ctx, network, address)
	}
	session := must.Get(s.Dial(cfg))(t)
	defer session.Close()
	testnet.Eventually(t, "two gateways", func() bool {
		status := session.Status()
		return status.State == wick.Open && status.Gateways == 2 && status.Stock > 0
	})
	must.Succeed(t, session.Update(t.Context(), func(*wick.Tx) error { return nil }))
	mu.Lock()
	defer mu.Unlock()
	return slices.Sorted(slices.Values(dialled))
}

func TestASourceKeepsToTheGatewaysOfTheReaderThatItWas(t *testing.T) {
	virtual.Test(t, testASourceKeepsToTheGatewaysOfTheReaderThatItWas)
}

func testASourceKeepsToTheGatewaysOfTheReaderThatItWas(t *testing.T) {
	s := testservice.Start(t, testnet.Options{Gateways: 8}, intake.Config{Handle: testservice.Echo})
	reader := s.Source()
	reader.Reader = true
	own := dialledBy(t, s, reader)

	reader.Links = new(wick.Links)
	if again := dialledBy(t, s, reader); !slices.Equal(again, own) {
		t.Errorf("the reader had %v, and then %v", own, again)
	}
	source := s.Source()
	source.Links = reader.Links
	if more := dialledBy(t, s, source); len(more) > 0 {
		t.Errorf("the source dialled %v", more)
	}
	source.Links.Close()
	source.Links = nil
	if later := dialledBy(t, s, source); !slices.Equal(later, own) {
		t.Errorf("the reader had %v, and the source resumed on %v", own, later)
	}

	source.Reader = true
	if _, err := s.Dial(source); err == nil || !strings.Contains(err.Error(), "a folder of its own") {
		t.Errorf("a reader in a source's folder: %v", err)
	}
	if _, err := s.Dial(wick.Config{Network: s.Network, Reader: true}); err == nil || !strings.Contains(err.Error(), "gateways") {
		t.Errorf("a reader with no key: %v", err)
	}
}

func TestAReaderKeepsARecordOrRefusesIt(t *testing.T) {
	virtual.Test(t, testAReaderKeepsARecordOrRefusesIt)
}

func testAReaderKeepsARecordOrRefusesIt(t *testing.T) {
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
