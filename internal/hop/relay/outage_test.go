package relay_test

import (
	"slices"
	"testing"

	"example.org/wick/internal/hop/line"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
)

func TestRestartsWithNoAuthority(t *testing.T) {
	r := newRig(t, testnet.Options{Relays: 1, Authorities: 3})
	old := r.reply(r.path(r.net.First))
	r.passes(old)
	for _, a := range r.net.Authorities {
		a.Stop()
	}

	// The relay of the first layer learns the view from the gateway, and then the gateway from the relays.
	v := r.net.First
	for _, nd := range []*testnet.Node{r.relay, r.net.Tiers[directory.GatewayTier][0]} {
		was := v.Entry(nd.ID).Generation
		nd.Stop()
		nd.Start()
		renewed := func(v *directory.View) bool { return v.Entry(nd.ID).Generation != was }
		for _, other := range slices.Concat(r.net.Tiers[:directory.IntakeTier]...) {
			other.Await(t, renewed)
		}
		v = r.net.Await(t, renewed)
	}
	r.feed = r.dial(r.net.Tiers[directory.IntakeTier][0])
	r.line = must.Get(line.Dial(t.Context(), nil, r.net.Network.Gateways[0]))(t)
	r.passes(r.reply(r.path(v)))

	r.drops("a replay from before the restart", node.DropKey, func() { r.send(old) })
	old.to = r.path(v)[0].Ref
	r.drops("that replay under the new key's name", node.DropTampered, func() { r.send(old) })
}
