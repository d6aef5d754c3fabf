package memnet

import (
	"context"
	"net"
	"sync/atomic"

	"example.org/wick/internal/base/netio"
)

// A Link is one node's way to the others, in virtual time. Each of its connections has the whole speed.
type Link struct {
	BitsPerSecond atomic.Int64 // zero for no limit
	Received      atomic.Int64 // bytes
}

// Links are a cell's, by address.
type Links map[string]*Link

// NewLinks returns links with no limit.
func NewLinks(addresses []string) Links {
	links := Links{}
	for _, address := range addresses {
		links[address] = new(Link)
	}
	return links
}

// Dialer is for a node's Config.
func (l Links) Dialer(from string) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, to string) (net.Conn, error) {
		conn, err := netio.Dial(ctx, network, to)
		if err != nil {
			return nil, err
		}
		Narrow(conn, func() int64 { return narrower(l[from].BitsPerSecond.Load(), l[to].BitsPerSecond.Load()) })
		return linkedConn{conn, l[from], l[to]}, nil
	}
}

func narrower(a, b int64) int64 {
	if a == 0 || b == 0 {
		return a + b
	}
	return min(a, b)
}

type linkedConn struct {
	net.Conn
	ours, theirs *Link
}

func (c linkedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.ours.Received.Add(int64(n))
	return n, err
}

func (c linkedConn) Write(b []byte) (int, error) {
	c.theirs.Received.Add(int64(len(b)))
	return c.Conn.Write(b)
}
