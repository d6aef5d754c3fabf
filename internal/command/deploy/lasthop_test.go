package deploy_test

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"example.org/wick/intake"
	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/command/deploy"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

func TestStatusFailsWhileTheLastHopIsCut(t *testing.T) {
	virtual.Test(t, testStatusFailsWhileTheLastHopIsCut)
}

func testStatusFailsWhileTheLastHopIsCut(t *testing.T) {
	var closed atomic.Value
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		if closed.Load() == address {
			return nil, errors.New("a firewall is in the way")
		}
		return netio.Dial(ctx, network, address)
	}
	s := testservice.New(t, testnet.Options{Authorities: 3, Hooks: func(*testnet.Node) node.Hooks { return node.Hooks{Dial: dial} }}, intake.Config{})
	desk := s.Net.Tiers[directory.IntakeTier][0]
	closed.Store(desk.Address)
	s.Start()
	testnet.Eventually(t, "the desk to notice", func() bool { return strings.Contains(strings.Join(s.Nodes[0].Troubles(), ""), "last layer") })
	testnet.Eventually(t, "the status to fail, and say why", func() bool {
		var out strings.Builder
		err := deploy.Status(t.Context(), s.Net.NetworkFile, 0, &out)
		return err != nil && strings.Contains(out.String(), "last layer cannot reach it")
	})
	closed.Store("")
	testnet.Eventually(t, "the status to succeed", func() bool { return deploy.Status(t.Context(), s.Net.NetworkFile, 0, io.Discard) == nil })
}

func TestStatusFailsWhileADeskCannotReachTheFirstLayer(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := testservice.New(t, testnet.Options{}, intake.Config{})
		var open atomic.Bool
		s.Configs[0].DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			if !open.Load() && slices.ContainsFunc(s.Net.Tiers[0], func(relay *testnet.Node) bool { return relay.Address == address }) {
				return nil, errors.New("a firewall is in the way")
			}
			return netio.Dial(ctx, network, address)
		}
		s.Start()
		testnet.Eventually(t, "the status to fail, and say why", func() bool {
			var out strings.Builder
			err := deploy.Status(t.Context(), s.Net.NetworkFile, 0, &out)
			return err != nil && strings.Contains(out.String(), "cannot reach the first")
		})
		open.Store(true)
		testnet.Eventually(t, "the status to succeed", func() bool { return deploy.Status(t.Context(), s.Net.NetworkFile, 0, io.Discard) == nil })
	})
}
