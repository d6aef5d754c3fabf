package intake

import (
	"container/list"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"example.org/wick/api"
	"example.org/wick/internal/protocol/driver"
	"example.org/wick/internal/protocol/session"
	"example.org/wick/internal/service/pressure"
)

// A backlog is the sessions that may have a stream to accept, each at most once.
type backlog struct {
	wake chan struct{}

	mu       sync.Mutex
	sessions list.List // of *resident
}

func (b *backlog) push(r *resident) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if r.waiting == nil {
		r.waiting = b.sessions.PushBack(r)
	}
	signal(b.wake)
}

func (b *backlog) pop() *resident {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.sessions.Len() == 0 {
		return nil
	}
	r := b.sessions.Remove(b.sessions.Front()).(*resident)
	r.waiting = nil
	return r
}

// remove lets go of a session that has stopped, which would otherwise stay in memory until Accept is called.
func (b *backlog) remove(r *resident) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if r.waiting != nil {
		b.sessions.Remove(r.waiting)
		r.waiting = nil
	}
}

// Accept returns the next stream that a source has opened, as a [*wick.Stream]. It is always
// a new one, read from its first byte. A stream that had been read or written when its node stopped is reset, as
// a TCP connection would be, unless [Config.ResumeStreams] is set.
func (n *Node) Accept() (net.Conn, error) {
	if n.cfg.Handle != nil {
		return nil, errors.New("this node's streams go to Config.Handle: leave that unset to use Accept")
	}
	now, cancel := context.WithCancel(n.ctx)
	cancel() // so that AcceptStream looks, and does not wait
	for n.listening.Err() == nil {
		r := n.backlog.pop()
		if r == nil {
			select {
			case <-n.backlog.wake:
			case <-n.listening.Done():
			}
		} else if stream, err := (*api.Session)(r.driver).AcceptStream(now); err == nil {
			n.backlog.push(r) // it may have more, which wait their turn
			return stream, nil
		}
	}
	return nil, net.ErrClosed
}

// Close stops the node, and waits for that. Its sessions pass to the other nodes, or wait for it to return.
//
// Like any [net.Listener], it leaves alone the streams that it has accepted. If one is open, Close only
// ends Accept and returns, and the node stops once they are all closed. To stop it at once, end the
// context that [Listen] was given.
func (n *Node) Close() error {
	n.stopListening()
	var sessions []*driver.Session
	for i := range n.shards {
		if sh := n.shards[i].Load(); sh != nil && n.cfg.Handle == nil {
			for _, r := range sh.all() {
				sessions = append(sessions, r.driver)
			}
		}
	}
	go func() {
		for _, s := range sessions {
			s.AwaitServed(n.ctx)
		}
		n.stop(nil)
	}()
	if n.ctx.Err() == nil && slices.ContainsFunc(sessions, (*driver.Session).Serving) {
		return nil
	}
	return n.Wait()
}

func (c Config) orphans() driver.Orphans {
	switch {
	case c.ResumeStreams:
		return driver.OfferOrphans
	case c.Handle == nil:
		return driver.ResetOrphans
	}
	return driver.KeepOrphans
}

// offerStreams is the handler of a service that uses Accept.
func (r *resident) offerStreams(tx *driver.Tx) {
	n := r.shard.node
	if !n.cfg.ResumeStreams {
		if unread := tx.CutOrphans(); unread > 0 {
			n.log.Warn("a restart or a takeover cut streams that were half read; set ResumeStreams to go on with such", "session", r.id, "unread", unread)
		}
	}
	if tx.Unaccepted() != nil {
		tx.OnSaved(func() { n.backlog.push(r) })
	}
}

// asks is how often a silent source is asked to answer before it counts as away. Each fails about once in five.
const asks = 8

// watched reports whether Accept's caller may be holding something for the session's source, such as a connection.
func (r *resident) watched() bool {
	return r.standing == pressure.Guest && r.machine.Cause() == session.Running && len(r.machine.Streams.Streams()) > 0
}

// watchGuest does for Accept's caller what a handler would: it gives the session its standing, and finds out
// whether a watched source has gone, which its probes would take minutes to show. It returns when it wants
// another pass, or zero.
func (r *resident) watchGuest(now time.Time) time.Time {
	n := r.shard.node
	if n.cfg.Handle != nil || r.machine.Cause() != session.Running {
		return time.Time{}
	}
	r.standing = pressure.Guest
	patience := n.stretch(pressure.AwayAfter)
	switch silence := r.silence(now); {
	case silence < patience:
		return now.Add(patience - silence)
	case !r.machine.Streams.Used(): // the caller has never seen it, and so could not end it
		r.standing = pressure.Idle
		return time.Time{}
	case !r.watched() || silence >= 2*patience:
		return time.Time{}
	case now.Sub(r.askedAt) >= patience/asks:
		r.machine.Ask(now)
		r.askedAt = now
	}
	return r.askedAt.Add(patience / asks)
}

type serviceAddr struct{ api.Address }

func (serviceAddr) Network() string { return "wick" }

// Addr returns [Node.Address] as a [net.Addr].
func (n *Node) Addr() net.Addr { return serviceAddr{n.address} }
