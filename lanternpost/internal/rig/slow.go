package rig

import (
	"slices"
	"strings"
	"testing"

	"example.org/wick"
	"example.org/wick/internal/client/proxy/proxytest"
)

// SlowWay returns a slow proxy, and the network as it is reached through that. Its gateways have
// names, since a source does not time the way to the loopback.
func (r *Rig) SlowWay(t testing.TB) (*proxytest.Proxy, *wick.Network) {
	proxy := proxytest.Start(t)
	proxy.Slow.Store(true)
	network := *r.Network
	network.Gateways = slices.Clone(network.Gateways)
	for i, gateway := range network.Gateways {
		network.Gateways[i].Address = strings.Replace(gateway.Address, ":", proxytest.Suffix+":", 1)
	}
	return proxy, &network
}
