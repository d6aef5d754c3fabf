// Package netio is where the programs open their TCP sockets, so that a test can give them another network.
//
// It promises that a program gets the system's own sockets, with nothing wrapped round them.
package netio

import (
	"context"
	"net"
	"time"
)

// A Network opens sockets.
type Network interface {
	DialContext(ctx context.Context, network, address string) (net.Conn, error)
	Listen(network, address string) (net.Listener, error)
}

// These are functions, and not one Network, so that a program which never listens links no code for it.
var (
	dial   = new(net.Dialer).DialContext
	listen = net.Listen
)

// Swap puts n in place of the system's network. Only a test calls it, before anything in its process opens a socket.
func Swap(n Network) {
	dial = n.DialContext
	listen = n.Listen
}

// Dial is [net.Dialer.DialContext].
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	return dial(ctx, network, address)
}

// DialWithin returns a Dial that gives up after limit.
func DialWithin(limit time.Duration) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		return Dial(ctx, network, address)
	}
}

// Listen is [net.Listen].
func Listen(network, address string) (net.Listener, error) { return listen(network, address) }
