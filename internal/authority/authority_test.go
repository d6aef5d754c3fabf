package authority_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/directory"
	"example.org/wick/internal/node"
	"example.org/wick/internal/testnet"
	"example.org/wick/sphinx"
)

func has(v *directory.View, n *testnet.Node) bool {
	return slices.ContainsFunc(v.Nodes(n.Tier), func(r sphinx.Ref) bool { return r.Node == n.ID })
}

// The simulations judge how fast assessments come. This shows that the real parts,
// on real sockets, reach the same ones.
func TestVerdictsOnRealLinks(t *testing.T) {
	t.Parallel()
	var silent atomic.Pointer[testnet.Node]
	net := testnet.Start(t, testnet.Options{Authorities: 3, Loss: 0.1, Hooks: func(n *testnet.Node) node.Hooks {
		return node.Hooks{In: func(next node.Sink) node.Sink {
			return func(p *node.Packet) {
				if silent.Load() != n {
					next(p)
				}
			}
		}}
	}})
	crashed := net.Tiers[0][0]
	dropper := net.Tiers[1][0]

	net.Authorities[0].Stop()
	crashed.Stop()
	silent.Store(dropper)
	net.Await(t, func(v *directory.View) bool { return !has(v, crashed) && !has(v, dropper) })

	net.Authorities[0].Start()
	crashed.Start()
	silent.Store(nil)
	last := net.Await(t, func(v *directory.View) bool { return has(v, crashed) && has(v, dropper) })
	for _, n := range slices.Concat(net.Tiers[:]...) {
		before := net.First.Entry(n.ID)
		after := last.Entry(n.ID)
		if renewed := before.Generation != after.Generation; renewed != (n == crashed || n == dropper) || (after.Strikes > 0) != (n == dropper) {
			t.Errorf("node %d went from %+v to %+v", n.ID, before, after)
		}
	}
}

func TestGatewaysTurnEpochsWithNoAuthority(t *testing.T) {
	t.Parallel()
	net := testnet.Start(t, testnet.Options{Authorities: 3, KeyLifetime: 4 * time.Second})
	for _, a := range net.Authorities {
		a.Stop()
	}
	stopped := time.Now()
	v := net.Await(t, func(v *directory.View) bool { return v.Expiry().After(stopped.Add(3 * net.Network.KeyLifetime)) })
	for _, n := range slices.Concat(net.Tiers[:]...) {
		if !has(v, n) {
			t.Errorf("node %d is gone", n.ID)
		}
	}
}
