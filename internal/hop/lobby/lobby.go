// Package lobby owns who gets in at a node: its listeners, the handshakes under way, and the places for links.
//
// It promises that no address is limited while there is enough to go round, and that the greediest gives
// way when there is not. It is shown the addresses of sources, and forgets each with its link.
package lobby

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	hoplimits "example.org/wick/internal/hop/limits"
	"example.org/wick/internal/network/limits"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/web"
)

const (
	// acceptPause keeps a listener that is out of file descriptors from spinning.
	acceptPause = 50 * time.Millisecond
)

// Origin returns what strangers are told apart by: an IPv4 address, or the /56 that a household
// or a rented machine often has to itself.
func Origin(from net.Addr) netip.Prefix {
	tcp, _ := from.(*net.TCPAddr)
	ip := tcp.AddrPort().Addr().Unmap()
	origin, _ := ip.Prefix(min(ip.BitLen(), 56))
	return origin
}

// Serve accepts links until ctx ends, and then closes the listeners and waits for the calls of handle.
// Each link is given to handle on a goroutine of its own, and is then handle's to close. The listeners,
// which may include a [web.Listener], have one lobby, so an address gains no greater share by using several.
func Serve(ctx context.Context, e link.Endpoint, admit func(link.Key) bool, handle func(*link.Conn), listeners ...net.Listener) {
	l := newLobby()
	var wg sync.WaitGroup
	for _, ln := range listeners {
		// A second Close would not wait for the first, and the address could still be in use on return.
		closeListener := sync.OnceFunc(func() { ln.Close() })
		defer closeListener()
		defer context.AfterFunc(ctx, closeListener)()
		greet := e.Accept
		if outer, wrapped := ln.(*web.Listener); wrapped {
			greet = func(ctx context.Context, raw, via net.Conn, admit func(link.Key) bool) (*link.Conn, error) {
				return e.AcceptInside(ctx, raw, via, outer.Unwrap, admit)
			}
		}
		wg.Go(func() {
			for raw := accept(ln); raw != nil; raw = accept(ln) {
				v := l.enter(ctx, Origin(raw.RemoteAddr()))
				wg.Go(func() {
					c, err := greet(v.ctx, raw, visitingConn{raw, v}, admit)
					v.leave()
					if err == nil {
						handle(c)
					}
				})
			}
		})
	}
	wg.Wait()
}

// accept returns the next socket, or nil once ln is closed.
func accept(ln net.Listener) net.Conn {
	for {
		raw, err := ln.Accept()
		if err == nil || errors.Is(err, net.ErrClosed) {
			return raw
		}
		time.Sleep(acceptPause)
	}
}

// A lobby holds a node's handshakes, and shares its room and its processors among origins.
//
// Many honest sources may stand behind one proxy, so nothing is limited while there is enough. When
// the lobby is full, the origin with the most handshakes loses its oldest. When the processors are
// busy, origins take turns, and so the node's other work waits for one handshake and not for all.
type lobby struct {
	mu       sync.Mutex
	visitors []*visitor // oldest first, counting from its first turn for one that has begun
	parties  map[netip.Prefix]*party
	idle     int    // processors that no handshake has
	turns    uint64 // given so far
}

// A party is the visitors from one origin.
type party struct {
	origin   netip.Prefix
	size     int
	lastTurn uint64
}

// A visitor is one handshake. It has a processor from when it has read something
// until it next reads or writes, and so never while it waits for its peer.
type visitor struct {
	lobby  *lobby
	ctx    context.Context
	cancel context.CancelFunc
	turn   chan struct{} // tells a visitor that is waiting that it has a processor

	// The lobby's lock covers these.
	party *party // nil once it has left
	begun bool   // it has had a turn
	state visitorState
}

// A visitorState says whether a visitor has a processor. It goes round: resting, waiting
// (unless a processor is idle), working, and resting again.
type visitorState uint8

const (
	visitorResting visitorState = iota // it waits for its peer
	visitorWaiting                     // it has read something, and waits for a processor
	visitorWorking                     // it has one
)

func newLobby() *lobby {
	return &lobby{parties: make(map[netip.Prefix]*party), idle: runtime.GOMAXPROCS(0)}
}

// enter makes room for a new handshake, which is to end when the visitor's context does.
func (l *lobby) enter(ctx context.Context, origin netip.Prefix) *visitor {
	v := &visitor{lobby: l, turn: make(chan struct{}, 1)}
	v.ctx, v.cancel = context.WithTimeout(ctx, limits.Handshake)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.parties[origin] == nil {
		l.parties[origin] = &party{origin: origin, lastTurn: l.turns}
	}
	v.party = l.parties[origin]
	v.party.size++
	l.visitors = append(l.visitors, v)
	if len(l.visitors) > hoplimits.Handshakes {
		// Of several that are equal, MaxFunc returns the first.
		l.remove(slices.MaxFunc(l.visitors, func(a, b *visitor) int { return a.party.size - b.party.size }))
	}
	return v
}

func (l *lobby) remove(v *visitor) {
	v.cancel()
	if v.party == nil {
		return
	}
	v.party.size--
	if v.party.size == 0 {
		delete(l.parties, v.party.origin)
	}
	v.party = nil
	i := slices.Index(l.visitors, v)
	l.visitors = slices.Delete(l.visitors, i, i+1)
}

// next returns the visitor to be given a processor, or nil. It is of the party that has waited longest.
// Handshakes that are begun come first: when thousands return to a gateway at once, they would
// otherwise be put out with their dearest step done, and have to try again.
func (l *lobby) next() *visitor {
	var next *visitor
	for _, v := range l.visitors {
		if v.state == visitorWaiting && (next == nil || v.precedes(next)) {
			next = v
		}
	}
	return next
}

func (v *visitor) precedes(other *visitor) bool {
	if v.party.lastTurn != other.party.lastTurn {
		return v.party.lastTurn < other.party.lastTurn
	}
	return v.begun && !other.begun
}

// employ gives v a processor. The first time, that also makes it the last to be put out.
func (l *lobby) employ(v *visitor) {
	v.state = visitorWorking
	if v.begun || v.party == nil {
		return
	}
	v.begun = true
	i := slices.Index(l.visitors, v)
	l.visitors = append(slices.Delete(l.visitors, i, i+1), v)
}

// work waits for a processor.
func (v *visitor) work() error {
	l := v.lobby
	l.mu.Lock()
	if l.idle > 0 {
		l.idle--
		l.employ(v)
		l.mu.Unlock()
		// The handshakes that were woken along with this one must find the processor taken. Otherwise
		// they would run in the scheduler's order, all of them before the node's own work.
		runtime.Gosched()
		return nil
	}
	v.state = visitorWaiting
	l.mu.Unlock()
	select {
	case <-v.turn:
		return nil
	case <-v.ctx.Done():
		return v.ctx.Err()
	}
}

// rest passes on the visitor's processor, if it has one.
func (v *visitor) rest() {
	l := v.lobby
	l.mu.Lock()
	defer l.mu.Unlock()
	hadProcessor := v.state == visitorWorking
	v.state = visitorResting
	if !hadProcessor {
		return
	}
	next := l.next()
	if next == nil {
		l.idle++
		return
	}
	l.turns++
	next.party.lastTurn = l.turns
	l.employ(next)
	select {
	case next.turn <- struct{}{}:
	default: // it gave up its last wait, and is about to leave
	}
}

// leave ends the visit.
func (v *visitor) leave() {
	v.rest()
	v.lobby.mu.Lock()
	defer v.lobby.mu.Unlock()
	v.lobby.remove(v)
}

// A visitingConn does a visitor's reading and writing.
type visitingConn struct {
	net.Conn
	visitor *visitor
}

func (c visitingConn) Read(p []byte) (int, error) {
	c.visitor.rest()
	n, err := c.Conn.Read(p)
	if err != nil {
		return n, err
	}
	return n, c.visitor.work()
}

func (c visitingConn) Write(p []byte) (int, error) {
	c.visitor.rest()
	return c.Conn.Write(p)
}
