package poller

// A stranger who could see when in a tick its frames were written, or its link closed, could time the
// work that came before. A service would so find the gateway that is unwrapping its volley of replies.
// So all that is done at the start of the next tick, before any of that tick's work.

import (
	"sync"

	"golang.org/x/sys/unix"
)

// firstHeld is what a link may keep for the next tick without asking whether the kernel will have room: a reply and some news.
const firstHeld = 8 << 10

// heldBuffers are lent to links that have something held.
var heldBuffers = sync.Pool{New: func() any { return new([firstHeld]byte) }}

// StartTick writes what strangers have been sent since the last call, and closes their links that have ended.
// From the first call on nothing else does, and only the polling goroutine may use a stranger's link.
func (p *Poller) StartTick() {
	p.ticking = true
	for _, l := range p.due {
		for l.writeHeld() {
			l.conn.Resume() // which may bring more
		}
		l.due = false
		switch {
		case l.removed:
			unix.Close(int(l.fd))
		case l.hungUp:
			unix.Shutdown(int(l.fd), unix.SHUT_RDWR)
		}
	}
	clear(p.due)
	p.due = p.due[:0]
}

func (l *polled) waitsForTick() bool { return l.isStranger() && l.poller.ticking }

// awaitTick has the next StartTick see to l.
func (l *polled) awaitTick() {
	if !l.due {
		l.due = true
		l.poller.due = append(l.poller.due, l)
	}
}

// hold takes what there is room for of b.
func (l *polled) hold(b []byte, trickle bool) (n int) {
	if l.blocked {
		return 0
	}
	room := firstHeld
	if len(l.held) > 0 {
		room = l.kernelRoom() - len(l.held)
	}
	n = min(len(b), max(room, 0))
	if l.lent == nil {
		l.lent = heldBuffers.Get().(*[firstHeld]byte)
		l.held = l.lent[:0]
	}
	l.held = append(l.held, b[:n]...)
	l.trickles = l.trickles || trickle
	l.awaitTick()
	return n
}

// kernelRoom returns about how much a write would take now.
func (l *polled) kernelRoom() int {
	size, _ := unix.GetsockoptInt(int(l.fd), unix.SOL_SOCKET, unix.SO_SNDBUF)
	used, _ := unix.IoctlGetInt(int(l.fd), unix.SIOCOUTQ)
	return size - used
}

// writeHeld reports whether it wrote something, and left nothing.
func (l *polled) writeHeld() bool {
	if len(l.held) == 0 {
		return false
	}
	l.held = l.held[l.write(l.held, l.trickles):]
	if l.blocked {
		return false
	}
	heldBuffers.Put(l.lent)
	l.lent = nil
	l.held = nil
	l.trickles = false
	return true
}
