package intake_test

import (
	"context"
	"net"
	"testing"

	"example.org/wick/intake"
	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

func TestANodeRestartsWithNoAuthorityAndDialsNoGateway(t *testing.T) {
	virtual.Test(t, testANodeRestartsWithNoAuthorityAndDialsNoGateway)
}

func testANodeRestartsWithNoAuthorityAndDialsNoGateway(t *testing.T) {
	s := testservice.New(t, testnet.Options{}, intake.Config{})
	s.Configs[0].DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		for _, gateway := range s.Net.Tiers[directory.GatewayTier] {
			if address == gateway.Address {
				t.Error("the node dialled a gateway")
			}
		}
		return netio.Dial(ctx, network, address)
	}
	s.Start()
	must.Succeed(t, s.Net.Authorities[0].Stop())
	s.Stop(0)
	s.Start()
	must.Get(s.Dial(s.Source()))(t)
}
