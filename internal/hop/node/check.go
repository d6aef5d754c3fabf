package node

import (
	"fmt"
	"net"
)

// CheckAddresses fails if the node could not listen where its file says.
func (c Config) CheckAddresses() error {
	addresses := []string{c.Listen}
	if c.Metrics != "" {
		addresses = append(addresses, loopbackByDefault(c.Metrics))
	}
	if c.Web != nil {
		addresses = append(addresses, c.Web.Listen)
	}
	return CheckAddresses(addresses...)
}

// CheckAddresses fails unless each is one of this machine's. It does not try the port, which a running node would have.
func CheckAddresses(addresses ...string) error {
	for _, address := range addresses {
		host, _, _ := net.SplitHostPort(address)
		ln, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
		if err != nil {
			return fmt.Errorf("this machine cannot listen on %s: give one of its own addresses, or 0.0.0.0 (%w)", address, err)
		}
		ln.Close()
	}
	return nil
}
