package port

import (
	"context"
	"fmt"
	"net"
	"time"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/web"
)

// proxyPatience is Tor's own limit on a request. Tor gives a stalled circuit ten seconds before it tries another,
// so a source that hung up after dialPatience would never see the second try.
const proxyPatience = 2 * time.Minute

// attachByProxy is attach for a source with a proxy, whose time does not count against the gateway's.
func (c *Client) attachByProxy(ctx context.Context, gateway directory.Peer, dial link.DialFunc) *attachment {
	address := gateway.Address
	if c.cfg.Web {
		u, err := web.ParseAddress(c.cfg.Network.Web[gateway.Identity])
		if err != nil {
			return c.attach(ctx, gateway, dial) // which says so, and dials nothing
		}
		address = web.HostPort(u)
	}
	asking, cancel := context.WithTimeout(ctx, proxyPatience)
	defer cancel()
	slow := time.AfterFunc(dialPatience, func() { c.noteTrouble(gateway, fmt.Errorf("%w yet", link.ErrProxyNoPassage)) })
	socket, err := dial(asking, "tcp", address)
	slow.Stop()
	if err != nil {
		c.noteTrouble(gateway, err)
		return nil
	}
	line := c.attach(ctx, gateway, func(context.Context, string, string) (net.Conn, error) { return socket, nil })
	if line == nil {
		socket.Close()
	}
	return line
}

func (c *Client) noteTrouble(gateway directory.Peer, err error) {
	c.mu.Lock()
	c.trouble = fmt.Errorf("gateway %s: %w", gateway.Address, err)
	c.mu.Unlock()
	if c.cfg.OnTrouble != nil {
		c.cfg.OnTrouble()
	}
}
