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

// Current is the system's network. Only a test changes it, before anything in its process opens a socket.
var Current Network = new(system)

type system struct{ net.Dialer }

func (*system) Listen(network, address string) (net.Listener, error) {
	return net.Listen(network, address)
}

// Dial is [net.Dialer.DialContext].
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	return Current.DialContext(ctx, network, address)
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
func Listen(network, address string) (net.Listener, error) { return Current.Listen(network, address) }
