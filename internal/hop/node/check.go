package node

import (
	"fmt"
	"net"

	"example.org/wick/internal/base/netio"
)

// CheckAddresses fails if the node could not listen where its file says, and on its program's other addresses too.
// It does not try the ports, which a running node would have.
func (c Config) CheckAddresses(others ...string) error {
	addresses := append([]string{c.Listen}, others...)
	if c.Metrics != "" {
		addresses = append(addresses, loopbackByDefault(c.Metrics))
	}
	if c.Web != nil {
		addresses = append(addresses, c.Web.Listen)
	}
	ips := make([]net.IP, len(addresses))
	ports := make([]string, len(addresses))
	for i, address := range addresses {
		host, port, _ := net.SplitHostPort(address)
		ln, err := netio.Listen("tcp", net.JoinHostPort(host, "0"))
		if err != nil {
			return fmt.Errorf("this machine cannot listen on %s: give one of its own addresses, or 0.0.0.0 (%w)", address, err)
		}
		ln.Close()
		ips[i] = ln.Addr().(*net.TCPAddr).IP
		ports[i] = port
		for j, ip := range ips[:i] {
			overlap := ip.Equal(ips[i]) || ip.IsUnspecified() || ips[i].IsUnspecified()
			if overlap && ports[j] == port && port != "0" {
				return fmt.Errorf("it cannot listen on both %s and %s: give one of them another port", addresses[j], address)
			}
		}
	}
	return nil
}
