package wick_test

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

func TestPlacesAreGivenInTheOrderOfAsking(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const allowed = 40
		ctx := testservice.Context(t)
		s := testservice.Start(t, testnet.Options{}, intake.Config{Streams: allowed})
		session := must.Get(s.Dial(wick.Config{Network: s.Network}))(t)
		ids := make([]wick.StreamID, 2*allowed)
		var asking sync.WaitGroup
		for i := range ids {
			asking.Go(func() {
				if stream, err := session.OpenPort(ctx, wick.Bulk, uint16(i/10)); err == nil {
					ids[i] = stream.ID()
					stream.CloseWrite()
				}
			})
			time.Sleep(100 * time.Millisecond)
		}
		if open := len(session.Status().Streams); open != allowed {
			t.Errorf("%d streams are open", open)
		}
		ports := map[wick.StreamID]uint16{}
		for range ids {
			served := must.Get(s.Nodes[0].Accept())(t).(*wick.Stream)
			ports[served.ID()] = served.Port()
			served.Close()
		}
		asking.Wait()
		for i, id := range ids {
			if i > 0 && id <= ids[i-1] || ports[id] != uint16(i/10) {
				t.Fatalf("the streams are %v, with the ports %v", ids, ports)
			}
		}
	})
}

func TestSessionsWithOneGatewayDirShowTheirAddressToTheSameGateways(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := testservice.Start(t, testnet.Options{Gateways: 6}, intake.Config{})
		var dialled sync.Map
		cfg := wick.Config{Network: s.Network, GatewayDir: t.TempDir()}
		cfg.DialContext = func(_ context.Context, _, address string) (net.Conn, error) {
			dialled.Store(address, true)
			return nil, net.ErrClosed
		}
		for service := range byte(10) {
			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
			wick.Dial(ctx, wick.Address{service}, cfg)
			cancel()
		}
		seen := 0
		for range dialled.Range {
			seen++
		}
		if seen != 3 {
			t.Errorf("%d gateways were dialled", seen)
		}
	})
}

func TestStreamsThatTakeTurnsAmongPortsOpenInAFewRoundTrips(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const streams = 210
		const ports = 7
		ctx := testservice.Context(t)
		s := testservice.Start(t, testnet.Options{}, intake.Config{Streams: 256})
		session := must.Get(s.Dial(wick.Config{Network: s.Network}))(t)
		var asked sync.Map
		var asking sync.WaitGroup
		for i := range streams {
			asking.Go(func() {
				port := uint16(1 + i%ports)
				if stream, err := session.OpenPort(ctx, wick.Bulk, port); err == nil {
					asked.Store(stream.ID(), port)
					stream.CloseWrite()
				}
			})
			time.Sleep(time.Microsecond)
		}
		asking.Wait()
		changes := 0
		var last uint16
		for range streams {
			served := must.Get(s.Nodes[0].Accept())(t).(*wick.Stream)
			if port, _ := asked.Load(served.ID()); port != served.Port() {
				t.Fatalf("stream %v has port %d, want %v", served.ID(), served.Port(), port)
			}
			if served.Port() != last {
				changes++
			}
			last = served.Port()
		}
		if changes > 3*ports { // four cost a round trip
			t.Errorf("the port changed %d times", changes)
		}
	})
}
