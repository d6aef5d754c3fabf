package peer

import (
	"context"
	"net"
	"slices"

	"example.org/wick/internal/base/netio"
)

// ListenAddress returns where a node listens, given the address at which its peers reach it. That is
// every interface, unless the address is one of the machine's own. To a machine, its name may stand
// for its loopback, as on Debian, and its public address is often one that its provider translates.
func ListenAddress(address string) string {
	host, port, err := net.SplitHostPort(address)
	if err != nil || host == "localhost" || isLocal(net.ParseIP(host)) {
		return address
	}
	return ":" + port
}

func isLocal(ip net.IP) bool {
	own, _ := net.InterfaceAddrs()
	return ip.IsLoopback() || slices.ContainsFunc(own, func(a net.Addr) bool {
		network, ok := a.(*net.IPNet)
		return ok && network.IP.Equal(ip)
	})
}

// DialFrom returns the way to connect from the machine of the node at own, which may be unable to reach
// itself by that address. An operator may also use the node's file on another machine, where nothing listens.
func DialFrom(own string) Dial {
	local := ListenAddress(own) // to dial no host is to dial this machine
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == own && local != own {
			conn, err := netio.Dial(ctx, network, local)
			if err == nil {
				return conn, nil
			}
		}
		return netio.Dial(ctx, network, address)
	}
}
