package store

import (
	"context"
	"net"
	"testing"

	"example.org/wick/internal/service/store/storetest"
)

func TestCallsAndPacketsGoRoundABrokenLink(t *testing.T) {
	t.Parallel()
	configs := create(t, 3)
	var link storetest.Cutter
	configs[0].Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == configs[1].Address {
			return link.Dial(ctx, network, address)
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	nodes := start(t, configs...)
	nodes[1].anyShard(t)
	link.Cut.Store(true)

	countAll(t, &ledger{t: t}, nodes[0])
	eventually(t, "a packet to come", func() bool {
		nodes[0].Send(nodes[1].anyShard(t).Index, []byte("packet"))
		return nodes[1].packets.Load() > 0
	})
}
