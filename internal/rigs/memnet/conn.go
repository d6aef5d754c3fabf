package memnet

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"
)

// window is about what the two buffers of a loopback connection hold.
const window = 8 << 20

// A pipe is one direction of a connection.
type pipe struct {
	mu      sync.Mutex
	changed sync.Cond
	writes  []write
	unread  int

	held                       bool         // see Hold
	bitsPerSecond              func() int64 // see Narrow
	busyUntil                  time.Time
	writerClosed, readerClosed bool
	reading, writing           deadline
}

// A write is what is left of one call's bytes.
type write struct {
	data    []byte
	arrives time.Time
}

type deadline struct {
	at    time.Time
	timer *time.Timer
}

func (d *deadline) passed() bool { return !d.at.IsZero() && !time.Now().Before(d.at) }

func newPipe() *pipe {
	p := new(pipe)
	p.changed.L = &p.mu
	return p
}

// change has those who wait look again after f.
func (p *pipe) change(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f()
	p.changed.Broadcast()
}

func (p *pipe) wake() { p.change(func() {}) }

func (p *pipe) setDeadline(d *deadline, at time.Time) {
	p.change(func() {
		d.at = at
		if d.timer != nil {
			d.timer.Stop()
		}
		if wait := time.Until(at); wait > 0 {
			d.timer = time.AfterFunc(wait, p.wake)
		}
	})
}

func (p *pipe) read(b []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for {
		switch {
		case p.readerClosed:
			return 0, net.ErrClosed
		case p.reading.passed():
			return 0, os.ErrDeadlineExceeded
		case p.held:
			p.changed.Wait()
		case len(p.writes) == 0 && p.writerClosed:
			return 0, io.EOF
		case len(p.writes) == 0:
			p.changed.Wait()
		case p.writes[0].arrives.After(time.Now()):
			// Not a sleep, which Close would not end: etcd closes a stream, and waits for its reader, with a mutex held.
			arrival := time.AfterFunc(time.Until(p.writes[0].arrives), p.wake)
			p.changed.Wait()
			arrival.Stop()
		default:
			return p.take(b), nil
		}
	}
}

// take fills b with what has arrived. It needs the lock.
func (p *pipe) take(b []byte) (n int) {
	now := time.Now()
	for n < len(b) && len(p.writes) > 0 && !p.writes[0].arrives.After(now) {
		first := &p.writes[0]
		taken := copy(b[n:], first.data)
		n += taken
		first.data = first.data[taken:]
		if len(first.data) == 0 {
			*first = write{}
			p.writes = p.writes[1:]
		}
	}
	p.unread -= n
	p.changed.Broadcast()
	return n
}

func (p *pipe) write(b []byte) (n int, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for {
		switch {
		case p.writerClosed:
			return n, net.ErrClosed
		case p.writing.passed():
			return n, os.ErrDeadlineExceeded
		case p.readerClosed && !p.held:
			return n, os.NewSyscallError("write", syscall.EPIPE)
		case n == len(b):
			return n, nil
		case p.unread >= window:
			p.changed.Wait()
		default:
			part := b[n:min(len(b), n+window-p.unread)]
			p.writes = append(p.writes, write{bytes.Clone(part), p.arrival(len(part))})
			p.unread += len(part)
			n += len(part)
			p.changed.Broadcast()
		}
	}
}

// arrival takes the pipe's time for so many bytes. It needs the lock.
func (p *pipe) arrival(size int) time.Time {
	if now := time.Now(); p.busyUntil.Before(now) {
		p.busyUntil = now
	}
	if p.bitsPerSecond != nil && p.bitsPerSecond() > 0 {
		p.busyUntil = p.busyUntil.Add(time.Duration(size) * 8 * time.Second / time.Duration(p.bitsPerSecond()))
	}
	return p.busyUntil.Add(latency)
}

type conn struct {
	in, out       *pipe
	local, remote net.Addr
}

func pair(from, to netip.AddrPort) (near, far *conn) {
	near = &conn{in: newPipe(), out: newPipe(), local: net.TCPAddrFromAddrPort(from), remote: net.TCPAddrFromAddrPort(to)}
	return near, OtherEnd(near).(*conn)
}

// OtherEnd returns the peer's end of a connection of this package's.
func OtherEnd(c net.Conn) net.Conn {
	near := c.(*conn)
	return &conn{in: near.out, out: near.in, local: near.remote, remote: near.local}
}

// Hold cuts a connection of this package's silently, or mends it. While it is held nothing arrives at either end, not even the news
// that the other has closed. Afterwards all of it does, as TCP would send it again.
func Hold(c net.Conn, held bool) {
	for _, p := range []*pipe{c.(*conn).in, c.(*conn).out} {
		p.change(func() { p.held = held })
	}
}

// Narrow gives a connection of this package's a speed each way, which is not limited while it is zero.
func Narrow(c net.Conn, bitsPerSecond func() int64) {
	for _, p := range []*pipe{c.(*conn).in, c.(*conn).out} {
		p.change(func() { p.bitsPerSecond = bitsPerSecond })
	}
}

// Pipe stands in for [os.Pipe].
func Pipe() (io.ReadCloser, io.WriteCloser) { return pair(netip.AddrPort{}, netip.AddrPort{}) }

func (c *conn) Read(b []byte) (int, error) {
	n, err := c.in.read(b)
	return n, c.failure("read", err)
}

func (c *conn) Write(b []byte) (int, error) {
	n, err := c.out.write(b)
	return n, c.failure("write", err)
}

// failure gives an error the form that package net would.
func (c *conn) failure(op string, err error) error {
	if err == nil || err == io.EOF {
		return err
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.local, Addr: c.remote, Err: err}
}

// CloseWrite is [net.TCPConn.CloseWrite].
func (c *conn) CloseWrite() error {
	c.out.change(func() { c.out.writerClosed = true })
	return nil
}

func (c *conn) Close() error {
	c.in.change(func() {
		c.in.readerClosed = true
		c.in.writes = nil
	})
	return c.CloseWrite()
}

func (c *conn) LocalAddr() net.Addr  { return c.local }
func (c *conn) RemoteAddr() net.Addr { return c.remote }

func (c *conn) SetDeadline(t time.Time) error {
	c.SetReadDeadline(t)
	return c.SetWriteDeadline(t)
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.in.setDeadline(&c.in.reading, t)
	return nil
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.out.setDeadline(&c.out.writing, t)
	return nil
}
