// Package memnet is a TCP network in one process's memory, for tests in virtual time.
//
// It promises what the loopback does: bytes arrive in order after a short delay, a writer waits for a reader that
// is far behind, and a port with no listener refuses. Every wait is one that testing/synctest can see.
package memnet

import (
	"context"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"

	"example.org/wick/internal/base/when"
)

const (
	// latency makes the clock move between a cause and its effect, and in a loop that tries again at once.
	latency = 50 * time.Microsecond

	// backlog is how many connections may wait to be accepted.
	backlog = 4096

	firstFreePort = 32768
)

var localhost = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// A Network has every address. It is ready for use when zero.
type Network struct {
	mu        sync.Mutex
	listeners map[netip.AddrPort]*listener
	given     int // ports
}

// resolve knows no name but this machine's.
func resolve(address string) (netip.AddrPort, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return netip.AddrPort{}, err
	}
	switch host {
	case "":
		host = netip.IPv4Unspecified().String()
	case "localhost":
		host = localhost.String()
	}
	if _, err := netip.ParseAddr(host); err != nil {
		return netip.AddrPort{}, &net.DNSError{Err: "no such host", Name: host, IsNotFound: true}
	}
	return netip.ParseAddrPort(net.JoinHostPort(host, port))
}

// freePort needs the lock.
func (n *Network) freePort(host netip.Addr) netip.AddrPort {
	for {
		n.given++
		address := netip.AddrPortFrom(host, uint16(firstFreePort+n.given%firstFreePort))
		if n.listenerAt(address) == nil {
			return address
		}
	}
}

// listenerAt needs the lock.
func (n *Network) listenerAt(address netip.AddrPort) *listener {
	if l := n.listeners[address]; l != nil {
		return l
	}
	return n.listeners[netip.AddrPortFrom(netip.IPv4Unspecified(), address.Port())]
}

// Listen is [net.Listen].
func (n *Network) Listen(network, address string) (net.Listener, error) {
	at, err := resolve(address)
	if err != nil {
		return nil, &net.OpError{Op: "listen", Net: network, Err: err}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if at.Port() == 0 {
		at = n.freePort(at.Addr())
	}
	if n.listenerAt(at) != nil {
		return nil, &net.OpError{Op: "listen", Net: network, Addr: net.TCPAddrFromAddrPort(at), Err: os.NewSyscallError("bind", syscall.EADDRINUSE)}
	}
	if n.listeners == nil {
		n.listeners = make(map[netip.AddrPort]*listener)
	}
	l := &listener{network: n, at: at, waiting: make(chan *conn, backlog), closed: make(chan struct{})}
	n.listeners[at] = l
	return l, nil
}

// DialContext is [net.Dialer.DialContext].
func (n *Network) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	to, err := resolve(address)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	if to.Addr().IsUnspecified() {
		to = netip.AddrPortFrom(localhost, to.Port())
	}
	when.Sleep(ctx, 2*latency)
	c, err := n.connect(ctx, to)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Addr: net.TCPAddrFromAddrPort(to), Err: err}
	}
	return c, nil
}

func (n *Network) connect(ctx context.Context, to netip.AddrPort) (*conn, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.listenerAt(to)
	if l == nil || len(l.waiting) == backlog {
		return nil, os.NewSyscallError("connect", syscall.ECONNREFUSED)
	}
	near, far := pair(n.freePort(localhost), to)
	l.waiting <- far
	return near, nil
}

type listener struct {
	network *Network
	at      netip.AddrPort
	waiting chan *conn
	closed  chan struct{}
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.at) }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.waiting:
		return c, nil
	case <-l.closed:
		return nil, &net.OpError{Op: "accept", Net: "tcp", Addr: l.Addr(), Err: net.ErrClosed}
	}
}

func (l *listener) Close() error {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	if l.network.listeners[l.at] != l {
		return net.ErrClosed
	}
	delete(l.network.listeners, l.at)
	close(l.closed)
	for {
		select {
		case c := <-l.waiting:
			c.Close()
		default:
			return nil
		}
	}
}
