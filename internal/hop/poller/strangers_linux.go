package poller

import (
	"net"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

// This file is how a Poller serves strangers: the links whose peers have no identity.
//
// Nodes are served first, and strangers then get a short spell. While that is enough for them all,
// nobody is limited. When it is not, origins take turns of equal length, and so do the links of one
// origin. What a greedy origin sends beyond its share waits in the kernel, and TCP slows it down.

const (
	// strangersSpell is the longest that strangers keep the nodes waiting, but for one last read.
	strangersSpell = 2 * time.Millisecond
	// originTurn is time for some ten honest links, or for one read that is as dear as can be.
	originTurn = 200 * time.Microsecond
	// strangerRead is the most taken from one stranger's link at a time.
	strangerRead = 32 << 10
	// maxNewsRounds bounds the time spent on asking which links have something to read.
	maxNewsRounds = 32

	// A stranger's link is reported once for each arrival, and it is for its queue to remember that.
	strangerEvents = unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET
)

// strangers are the links of a Poller that have something to read or write, by origin.
type strangers struct {
	epoll  int
	links  int // in all, waiting or not
	queues map[netip.Prefix]*originQueue
	turns  []*originQueue // every queue, the next to be served first
}

type originQueue struct {
	origin netip.Prefix
	links  []*polled
}

// enqueue has l wait for its turn, unless it already does.
func (s *strangers) enqueue(l *polled) {
	if l.queued {
		return
	}
	l.queued = true
	q := s.queues[l.origin]
	if q == nil {
		q = &originQueue{origin: l.origin}
		s.queues[l.origin] = q
		s.turns = append(s.turns, q)
	}
	q.links = append(q.links, l)
}

// pollStrangers serves strangers for a spell, and reports whether any is left waiting.
func (p *Poller) pollStrangers() (more bool) {
	s := &p.strangers
	if s.links > 0 {
		p.noteStrangers()
	}
	end := time.Now().Add(strangersSpell)
	for len(s.turns) > 0 && time.Now().Before(end) {
		q := takeFirst(&s.turns)
		for began := time.Now(); len(q.links) > 0 && time.Since(began) < originTurn; {
			p.visit(takeFirst(&q.links))
		}
		if len(q.links) > 0 {
			s.turns = append(s.turns, q)
		} else {
			delete(s.queues, q.origin)
		}
	}
	return len(s.turns) > 0
}

// noteStrangers queues the links to which something has happened.
func (p *Poller) noteStrangers() {
	for range maxNewsRounds {
		events := p.wait(p.strangers.epoll)
		for _, event := range events {
			l := p.links[event.Fd]
			switch {
			case l == nil: // a forked child still shares a descriptor that we closed
			case event.Events&(unix.EPOLLHUP|unix.EPOLLERR) != 0:
				p.remove(l, net.ErrClosed) // at once, or a flood could use up descriptors while they wait
			default:
				l.ending = l.ending || event.Events&unix.EPOLLRDHUP != 0
				p.strangers.enqueue(l)
			}
		}
		if len(events) < maxEvents {
			return
		}
	}
}

// visit serves one link once.
func (p *Poller) visit(l *polled) {
	l.queued = false
	if l.removed {
		return
	}
	l.conn.Resume()
	if len(l.held) > 0 {
		l.awaitTick() // the kernel may have room again
	}
	data := p.read(l, strangerRead)
	if l.removed {
		return
	}
	p.deliver(l, data)
	// The kernel will not say again that bytes are left, or that the end lies behind them.
	if len(data) == strangerRead || l.ending && len(data) > 0 {
		p.strangers.enqueue(l)
	}
}

func takeFirst[T any](list *[]*T) *T {
	first := (*list)[0]
	(*list)[0] = nil
	*list = (*list)[1:]
	return first
}
