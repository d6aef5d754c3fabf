package poller

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"example.org/wick/internal/base/sockets"
	"example.org/wick/internal/hop/lobby"
	"example.org/wick/internal/network/link"
)

const (
	// readSize is the most taken from one node's link in one Poll, so that a flood on
	// one link delays no other.
	readSize = 128 << 10

	// After a read of busyRead, TCP's window may have been holding more back.
	busyRead = 32 << 10

	// nodeWindow is what another node can send between two polls. A new link's own window holds
	// twenty packets, and the kernel may take seconds to widen one that is read so seldom.
	nodeWindow = 1 << 20

	// trickleRate, in bytes a second, takes a reply 15 ms to a source that has had a long run of them.
	trickleRate = 250_000

	// maxEvents is the most nodes served in one Poll. The kernel rotates the rest.
	maxEvents = 256
)

// A Poller reads many links on one goroutine, when that goroutine asks.
//
// Waking a process costs more than unwrapping a packet. So a Poller takes its
// sockets out of the Go runtime's sight: arriving bytes wake nobody, and wait
// in the kernel for the next Poll. Its system calls never block.
type Poller struct {
	epoll     int // of the links to nodes
	strangers strangers
	polls     uint64
	links     map[int32]*polled
	events    [maxEvents]unix.EpollEvent
	buffer    [readSize]byte
	behind    time.Time // of the link that is being read
	ticking   bool      // see StartTick
	due       []*polled // for the next one

	mu     sync.Mutex
	added  []*polled
	closed bool
}

// A polled is a link in a Poller's care.
type polled struct {
	poller   *Poller
	conn     *link.Conn
	receiver Receiver
	fd       int32
	epoll    int
	events   uint32 // that are always watched for
	removed  bool
	lastRead uint64 // the poll in which it last had bytes
	behind   time.Time
	unread   []byte
	blocked  bool // the kernel took less than was offered; guarded by the link's lock

	// These are for a stranger's link.
	origin netip.Prefix
	queued bool // it is waiting for its turn
	ending bool // the peer has hung up

	// These are for one that waits for the next tick.
	due      bool
	held     []byte
	lent     *[firstHeld]byte // in which that began
	trickles bool
	hungUp   bool // on this side
}

// New returns a Poller with no links.
func New() (*Poller, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("epoll: %w", err)
	}
	p := &Poller{epoll: epoll, links: make(map[int32]*polled)}
	p.strangers.queues = make(map[netip.Prefix]*originQueue)
	p.strangers.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		unix.Close(epoll)
		return nil, fmt.Errorf("epoll: %w", err)
	}
	return p, nil
}

// Add hands c, on which nothing has been sent, over to the Poller, which closes
// it on failure. Add may be called from any goroutine; r is called from Poll.
func (p *Poller) Add(c *link.Conn, r Receiver) error {
	l := &polled{poller: p, conn: c, receiver: r, fd: -1, epoll: p.epoll, events: unix.EPOLLIN, origin: lobby.Origin(c.RemoteAddr())}
	socket := c.HandOver(l)
	fd := -1
	err := errors.New("poller: the socket has no descriptor")
	sockets.Control(socket, func(old int) { fd, err = unix.FcntlInt(uintptr(old), unix.F_DUPFD_CLOEXEC, 0) })
	socket.Close()
	if err != nil {
		return err
	}
	if l.isStranger() {
		l.epoll = p.strangers.epoll
		l.events = strangerEvents
	} else {
		widen(fd)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		unix.Close(fd)
		return net.ErrClosed
	}
	l.fd = int32(fd)
	p.added = append(p.added, l)
	return nil
}

// widen gives a link a window of nodeWindow at once. SO_RCVBUF would be capped far lower, and would
// stop the kernel from widening it further. Asking to wait for that much, for an instant, does neither.
func widen(fd int) {
	unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, nodeWindow)
	unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
}

// Poll hands the frames that have arrived to their links' Receivers, and sends
// what slow peers now have room for. It never blocks, and reports whether it
// is worth calling again at once.
func (p *Poller) Poll() (more bool) {
	p.adopt()
	moreNodes := p.pollNodes()
	moreStrangers := p.pollStrangers()
	return moreNodes || moreStrangers
}

// Behind, called from a Receiver, returns the time since which every Poll has left bytes unread on
// its link to a node, or zero if this one does not.
func (p *Poller) Behind() time.Time { return p.behind }

func (p *Poller) pollNodes() (more bool) {
	p.polls++
	events := p.wait(p.epoll)
	for _, event := range events {
		l := p.links[event.Fd]
		if l == nil {
			continue // a forked child still shares a descriptor that we closed
		}
		if event.Events&unix.EPOLLOUT != 0 {
			l.conn.Flush()
		}
		if event.Events == unix.EPOLLOUT {
			continue
		}
		data := p.read(l, readSize)
		if len(data) == 0 {
			continue
		}
		if len(data) < readSize {
			l.behind = time.Time{}
		} else if l.behind.IsZero() || l.lastRead != p.polls-1 {
			l.behind = time.Now()
		}
		l.lastRead = p.polls
		p.deliver(l, data)
		more = more || len(data) >= busyRead
	}
	return more || len(events) == maxEvents
}

// wait returns the events that are ready now. They are valid until the next call.
func (p *Poller) wait(epoll int) []unix.EpollEvent {
	n, _ := sockets.Raw(unix.SYS_EPOLL_PWAIT, epoll, p.events[:])
	return p.events[:n]
}

// read returns up to limit bytes, which are valid until the next call. It removes a link that has ended.
func (p *Poller) read(l *polled, limit int) []byte {
	n, err := sockets.Receive(int(l.fd), p.buffer[:limit])
	if err != nil && err != os.ErrDeadlineExceeded {
		p.remove(l, err)
	}
	return p.buffer[:n]
}

func (p *Poller) adopt() {
	p.mu.Lock()
	added := p.added
	p.added = nil
	p.mu.Unlock()
	for _, l := range added {
		p.links[l.fd] = l
		if l.isStranger() {
			p.strangers.links++
		}
		err := l.watch(unix.EPOLL_CTL_ADD, l.events)
		l.receiver.Opened(l.conn)
		if err != nil {
			p.remove(l, err)
			continue
		}
		p.deliver(l, nil) // TLS may have read past the handshake
	}
}

func (p *Poller) deliver(l *polled, data []byte) {
	l.unread = data
	p.behind = l.behind
	for {
		kind, body, err := l.conn.Receive()
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
		if err == nil {
			err = l.receiver.Receive(kind, body)
		}
		if err != nil {
			p.remove(l, err)
			return
		}
	}
}

func (p *Poller) remove(l *polled, why error) {
	l.conn.Close()
	l.watch(unix.EPOLL_CTL_DEL, 0)
	if l.waitsForTick() {
		l.awaitTick()
	} else {
		unix.Close(int(l.fd))
	}
	delete(p.links, l.fd)
	l.removed = true
	if l.isStranger() {
		p.strangers.links--
	}
	l.receiver.Closed(why)
}

// Close closes every link. It must not be called during a Poll.
func (p *Poller) Close() {
	p.mu.Lock()
	p.closed = true
	p.mu.Unlock()
	p.adopt()
	for _, l := range p.links {
		p.remove(l, net.ErrClosed)
	}
	p.StartTick()
	unix.Close(p.epoll)
	unix.Close(p.strangers.epoll)
}

func (l *polled) isStranger() bool { return l.conn.Peer() == link.Key{} }

func (l *polled) watch(op int, events uint32) error {
	return unix.EpollCtl(l.epoll, op, int(l.fd), &unix.EpollEvent{Events: events, Fd: l.fd})
}

// Read gives what the last system call brought.
func (l *polled) Read(p []byte) (int, error) {
	if len(l.unread) == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	n := copy(p, l.unread)
	l.unread = l.unread[n:]
	return n, nil
}

// Offer runs under the link's lock.
func (l *polled) Offer(b []byte, trickle bool) (n int) {
	if l.waitsForTick() {
		return l.hold(b, trickle)
	}
	return l.write(b, trickle)
}

// write returns how much the kernel took. An error needs no handling here, because the next Poll reads it too.
func (l *polled) write(b []byte, trickle bool) (n int) {
	if trickle {
		n = l.trickle(b)
	} else {
		n, _ = sockets.Raw(unix.SYS_SENDTO, int(l.fd), b)
	}
	wasBlocked := l.blocked
	l.blocked = n < len(b)
	if l.blocked && !wasBlocked {
		l.watch(unix.EPOLL_CTL_MOD, l.events|unix.EPOLLOUT)
	} else if wasBlocked && !l.blocked {
		l.watch(unix.EPOLL_CTL_MOD, l.events)
	}
	return n
}

// trickle leaves the gaps between pieces to the kernel, since polls are too far apart. The link stays paced.
func (l *polled) trickle(b []byte) (written int) {
	unix.SetsockoptInt(int(l.fd), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, trickleRate)
	for piece := range link.Pieces(b) {
		n, _ := unix.SendmsgN(int(l.fd), piece, nil, nil, unix.MSG_EOR) // or TCP would join them again
		written += n
		if n < len(piece) {
			break
		}
	}
	return written
}

// Close makes the next Poll remove the link. Only Poll closes a descriptor, so
// that its number is never reused under it.
func (l *polled) Close() error {
	if l.waitsForTick() {
		l.hungUp = true
		l.awaitTick()
		return nil
	}
	return unix.Shutdown(int(l.fd), unix.SHUT_RDWR)
}
