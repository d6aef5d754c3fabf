package lab

import (
	"context"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"
)

// healPoll is how often a cut-off socket looks to see whether it has been
// healed, closed or has passed its deadline.
const healPoll = 20 * time.Millisecond

// A partition cuts one node's sockets off the way a pulled cable does: nothing
// arrives, nothing leaves, and nobody is told, not even of a Close. What was
// under way carries on after the healing, as TCP's retransmissions would.
type partition struct{ cut atomic.Bool }

func (p *partition) dial(ctx context.Context, network, address string) (net.Conn, error) {
	for p.cut.Load() {
		if !sleep(ctx, healPoll) {
			return nil, ctx.Err()
		}
	}
	c, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &cutConn{Conn: c, partition: p}, nil
}

func (p *partition) listen(network, address string) (net.Listener, error) {
	l, err := net.Listen(network, address)
	if err != nil {
		return nil, err
	}
	return cutListener{l, p}, nil
}

type cutListener struct {
	net.Listener
	partition *partition
}

func (l cutListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &cutConn{Conn: c, partition: l.partition}, nil
}

type cutConn struct {
	net.Conn
	partition       *partition
	closed          atomic.Bool
	readBy, writeBy atomic.Pointer[time.Time]
	held            []byte // taken by a Read that was already waiting when the cut came
}

func (c *cutConn) Read(p []byte) (int, error) {
	for {
		if err := c.await(&c.readBy); err != nil {
			return 0, err
		}
		if len(c.held) > 0 {
			n := copy(p, c.held)
			c.held = c.held[n:]
			return n, nil
		}
		n, err := c.Conn.Read(p)
		if !c.partition.cut.Load() {
			return n, err
		}
		// An error needs no holding: the socket will give it again.
		c.held = append(c.held, p[:n]...)
	}
}

func (c *cutConn) Write(p []byte) (int, error) {
	if err := c.await(&c.writeBy); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

// await returns once the connection is whole, closed or past the deadline.
func (c *cutConn) await(deadline *atomic.Pointer[time.Time]) error {
	for !c.closed.Load() {
		if !c.partition.cut.Load() {
			return nil
		}
		if t := deadline.Load(); t != nil && !t.IsZero() && time.Now().After(*t) {
			return os.ErrDeadlineExceeded
		}
		time.Sleep(healPoll)
	}
	return net.ErrClosed
}

// SyscallConn lets a link write to the descriptor itself, but not while it is cut.
func (c *cutConn) SyscallConn() (syscall.RawConn, error) {
	if c.partition.cut.Load() {
		return nil, os.ErrDeadlineExceeded
	}
	return c.Conn.(syscall.Conn).SyscallConn()
}

func (c *cutConn) Close() error {
	c.closed.Store(true)
	if !c.partition.cut.Load() {
		return c.Conn.Close()
	}
	go func() {
		for c.partition.cut.Load() {
			time.Sleep(healPoll)
		}
		c.Conn.Close()
	}()
	return c.Conn.SetDeadline(time.Now()) // wakes a waiting Read or Write
}

func (c *cutConn) SetDeadline(t time.Time) error {
	c.readBy.Store(&t)
	c.writeBy.Store(&t)
	return c.Conn.SetDeadline(t)
}

func (c *cutConn) SetReadDeadline(t time.Time) error {
	c.readBy.Store(&t)
	return c.Conn.SetReadDeadline(t)
}

func (c *cutConn) SetWriteDeadline(t time.Time) error {
	c.writeBy.Store(&t)
	return c.Conn.SetWriteDeadline(t)
}
