package memnet

import (
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"example.org/wick/internal/hop/poller"
	"example.org/wick/internal/network/link"
)

// A loop is a node's [poller.Loop] on this network. It serves every link whole at each Poll, so the real poller's
// shares of time, and its holding of what strangers are sent, can be tested only on real sockets.
type loop struct {
	ticker *time.Ticker
	links  []*polled

	mu     sync.Mutex
	news   []*polled // those that have been added, or have something to read
	closed bool
}

// A polled is a link in a loop's care.
type polled struct {
	conn     *link.Conn
	receiver poller.Receiver
	socket   net.Conn
	opened   bool
	removed  bool
	unread   []byte

	// These are under the loop's lock.
	arrived []byte
	ended   error
}

// NewLoop stands in for [poller.NewLoop].
func NewLoop(tick time.Duration) (poller.Loop, error) {
	return &loop{ticker: time.NewTicker(tick)}, nil
}

func (*loop) StartTick()        {}
func (*loop) Behind() time.Time { return time.Time{} }
func (p *loop) Wait()           { <-p.ticker.C }

func (p *loop) Add(c *link.Conn, r poller.Receiver) error {
	l := &polled{conn: c, receiver: r}
	l.socket = c.HandOver(l)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		l.socket.Close()
		return net.ErrClosed
	}
	l.socket.SetDeadline(time.Time{})
	p.news = append(p.news, l)
	go p.gather(l)
	return nil
}

// gather keeps what arrives on l for the next Poll.
func (p *loop) gather(l *polled) {
	buffer := make([]byte, 16<<10)
	for {
		n, err := l.socket.Read(buffer)
		p.mu.Lock()
		l.arrived = append(l.arrived, buffer[:n]...)
		l.ended = err
		p.news = append(p.news, l)
		p.mu.Unlock()
		if err != nil {
			return
		}
	}
}

func (p *loop) Poll() (more bool) {
	p.mu.Lock()
	news := p.news
	p.news = nil
	p.mu.Unlock()
	for _, l := range news {
		if !l.opened {
			l.opened = true
			p.links = append(p.links, l)
			l.receiver.Opened(l.conn)
		}
		if l.removed {
			continue
		}
		if err := p.deliver(l); err != nil {
			p.remove(l, err)
		}
	}
	return false
}

// deliver returns an error if the link has ended.
func (p *loop) deliver(l *polled) error {
	p.mu.Lock()
	l.unread = l.arrived
	l.arrived = nil
	ended := l.ended
	p.mu.Unlock()
	for {
		kind, body, err := l.conn.Receive()
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return ended
		}
		if err == nil {
			err = l.receiver.Receive(kind, body)
		}
		if err != nil {
			return err
		}
	}
}

func (p *loop) remove(l *polled, why error) {
	l.conn.Close()
	l.removed = true
	p.links = slices.DeleteFunc(p.links, func(other *polled) bool { return other == l })
	l.receiver.Closed(why)
}

func (p *loop) Close() {
	p.mu.Lock()
	p.closed = true
	p.mu.Unlock()
	p.Poll()
	for len(p.links) > 0 {
		p.remove(p.links[0], net.ErrClosed)
	}
	p.ticker.Stop()
}

// Read gives what had arrived when this Poll came to the link.
func (l *polled) Read(b []byte) (int, error) {
	if len(l.unread) == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	n := copy(b, l.unread)
	l.unread = l.unread[n:]
	return n, nil
}

// Offer leaves an error to gather, which meets it too.
func (l *polled) Offer(b []byte, _ bool) int {
	l.socket.Write(b)
	return len(b)
}

func (l *polled) Close() error { return l.socket.Close() }
