package link

import (
	"crypto/tls"
	"errors"
	"slices"
	"sync"
	"time"
)

// A Kind says what a frame holds. Each protocol on a link defines its own.
type Kind byte

// headerSize is a frame's kind and its length in three bytes.
const headerSize = 4

// Limits bound the memory that one link can use.
type Limits struct {
	Frame   int // the longest frame accepted
	Backlog int // the bytes that may wait for a slow peer, beyond the kernel's own buffer
}

// defaultLimits fit a whole directory, the largest thing that is ever sent.
var defaultLimits = Limits{Frame: 1 << 22, Backlog: 1 << 22}

var (
	// ErrFull means that the peer is too far behind, and the frame was not sent.
	ErrFull = errors.New("link: the peer is not keeping up")
	// ErrOversized means that a frame was longer than the link allows.
	ErrOversized = errors.New("link: oversized frame")
)

// A Conn is one link. Any goroutine may send; one at a time may receive.
type Conn struct {
	socket socket
	tls    *tls.Conn
	peer   Key
	limits Limits

	header [headerSize]byte
	body   *[]byte // from buffers, so that an idle link holds none
	have   int     // the bytes of the current frame read so far, header included
	behind time.Time
}

var buffers = sync.Pool{New: func() any { return new([]byte) }}

func release(b *[]byte) {
	*b = (*b)[:0]
	buffers.Put(b)
}

// Peer returns the other end's identity, which is zero for a source.
func (c *Conn) Peer() Key { return c.peer }

// SetLimits must be called before the link is used, if at all.
func (c *Conn) SetLimits(l Limits) { c.limits = l }

// Send sends one frame made of parts, which it does not keep. It never blocks.
func (c *Conn) Send(kind Kind, parts ...[]byte) error {
	if err := c.Queue(kind, parts...); err != nil {
		return err
	}
	return c.Flush()
}

// Queue is Send, but leaves the frame for the next Flush, so that many frames
// cost one system call.
func (c *Conn) Queue(kind Kind, parts ...[]byte) error {
	if c.socket.backlog() >= c.limits.Backlog {
		// The kernel may have room for what has only been queued.
		if err := c.Flush(); err != nil {
			return err
		}
		if c.socket.backlog() >= c.limits.Backlog {
			return ErrFull
		}
	}
	b := buffers.Get().(*[]byte)
	defer release(b)
	*b = append(*b, byte(kind), 0, 0, 0)
	for _, p := range parts {
		*b = append(*b, p...)
	}
	frame, n := *b, len(*b)-headerSize
	if n >= 1<<24 {
		return ErrOversized
	}
	frame[1], frame[2], frame[3] = byte(n>>16), byte(n>>8), byte(n)
	_, err := c.tls.Write(frame)
	return err
}

// Flush starts sending what is queued. It never blocks.
func (c *Conn) Flush() error { return c.socket.flush() }

// Receive waits for the next frame. The body is valid until the next call.
// After a timeout it may be called again.
func (c *Conn) Receive() (Kind, []byte, error) {
	if c.have == 0 && c.body != nil {
		release(c.body)
		c.body = nil
	}
	for c.have < headerSize {
		n, err := c.tls.Read(c.header[c.have:])
		if c.have += n; n == 0 && err != nil {
			return 0, nil, err
		}
	}
	size := int(c.header[1])<<16 | int(c.header[2])<<8 | int(c.header[3])
	if size > c.limits.Frame {
		return 0, nil, ErrOversized
	}
	if c.body == nil {
		c.body = buffers.Get().(*[]byte)
		*c.body = slices.Grow(*c.body, size)[:size]
	}
	for c.have < headerSize+size {
		n, err := c.tls.Read((*c.body)[c.have-headerSize:])
		if c.have += n; n == 0 && err != nil {
			return 0, nil, err
		}
	}
	c.have = 0
	return Kind(c.header[0]), *c.body, nil
}

// Behind returns the time since which every Poll has left bytes unread on this
// link, or zero if the last one did not.
func (c *Conn) Behind() time.Time { return c.behind }

// SetReadDeadline makes Receive fail with os.ErrDeadlineExceeded after t.
func (c *Conn) SetReadDeadline(t time.Time) error { return c.socket.SetReadDeadline(t) }

// Close ends the link at once, and drops its backlog. Frames are self-delimiting
// and no protocol gives the end of a link a meaning, so no TLS alert is sent.
func (c *Conn) Close() error { return c.socket.Close() }

// A Receiver is told by a Poller what happens on one link: Opened, then any
// number of frames, then Closed.
type Receiver interface {
	Opened(*Conn)
	// Receive may not keep body. An error closes the link.
	Receive(kind Kind, body []byte) error
	Closed(why error)
}
