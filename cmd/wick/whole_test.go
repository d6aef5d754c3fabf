package main

import (
	"context"
	"net"
	"testing"

	"example.org/wick/intake"
	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/store/storetest"
)

// Every node answers the operator, but a restart of the third could stop the cell.
func TestNoRestartIsAllowedWhileOneNodeCannotCallAnother(t *testing.T) {
	virtual.Test(t, testNoRestartIsAllowedWhileOneNodeCannotCallAnother)
}

func testNoRestartIsAllowedWhileOneNodeCannotCallAnother(t *testing.T) {
	s := testservice.New(t, testnet.Options{Intakes: 3}, intake.Config{})
	var link storetest.Cutter
	s.Configs[0].DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == s.Configs[1].Cluster {
			return link.Dial(ctx, network, address)
		}
		return netio.Dial(ctx, network, address)
	}
	s.Start()
	file := fileOf(t, s.Configs[2])
	statusSays(t, file, true)

	link.Cut.Store(true)
	statusSays(t, file, false, "calls do not pass both ways between it and "+s.Configs[1].Cluster)
	wantError(t, (&clusterWhole{file}).Run(t.Context()), "not every node is serving")

	link.Cut.Store(false)
	statusSays(t, file, true)
	testnet.Eventually(t, "a restart to be allowed", func() bool { return (&clusterWhole{file}).Run(t.Context()) == nil })
}
