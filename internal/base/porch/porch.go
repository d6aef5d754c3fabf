// Package porch bounds what an HTTP server keeps for those who have yet to show who they are. To refuse
// newcomers when it is full would keep everybody out. So the address that holds the most loses its oldest connection.
package porch

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"sync"
)

// Addresses that hold no more than modest count alike. Or a crowd that held one connection each would have
// every newcomer hung up on, as soon as it made its request. Among them, one that has been let in before makes way last.
const modest = 16

// Guard keeps a server's connections that have not been let in, and the requests on them, to a number
// between them. It takes the server's ConnContext and ConnState.
func Guard(server *http.Server, most int) {
	p := &porch{most: most, callers: map[net.Conn]*caller{}, loads: map[string]int{}, familiar: map[string]bool{}}
	server.Handler = p.before(server.Handler)
	server.ConnContext = p.enter
	server.ConnState = p.noteState
}

// Origin returns what a host counts as: itself, or for IPv6 its /48.
func Origin(host string) string {
	address, err := netip.ParseAddr(host)
	if err != nil || address.Unmap().Is4() {
		return host
	}
	return netip.PrefixFrom(address.WithZone(""), 48).Masked().String()
}

type porch struct {
	most int

	mu       sync.Mutex
	callers  map[net.Conn]*caller
	loads    map[string]int  // by origin
	familiar map[string]bool // the origins that have been let in, and no more of them than most
	load     int
	arrivals uint64
}

// A caller is a connection. Its load is one for itself and one for each request, while it is on the porch.
type caller struct {
	porch   *porch
	conn    net.Conn
	origin  string
	arrival uint64
	load    int
	cancel  context.CancelFunc // ends its requests
}

type callerKey struct{}

// enter runs in the server's loop of accepting. So a busy process begins one handshake in each round
// of its other work, and none for a caller who has given up meanwhile.
func (p *porch) enter(ctx context.Context, conn net.Conn) context.Context {
	runtime.Gosched()
	host, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
	c := &caller{porch: p, conn: conn, origin: Origin(host)}
	ctx, c.cancel = context.WithCancel(ctx)
	p.mu.Lock()
	p.arrivals++
	c.arrival = p.arrivals
	p.callers[conn] = c
	p.mu.Unlock()
	c.add(1)
	if secure, ok := conn.(*tls.Conn); ok && hasHungUp(secure.NetConn()) {
		c.hangUp()
	}
	return context.WithValue(ctx, callerKey{}, c)
}

func (p *porch) noteState(conn net.Conn, state http.ConnState) {
	if state == http.StateClosed || state == http.StateHijacked {
		p.leave(conn)
	}
}

// before counts the requests that a handler is serving.
func (p *porch) before(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := r.Context().Value(callerKey{}).(*caller)
		c.add(1)
		defer c.add(-1)
		handler.ServeHTTP(w, r)
	})
}

// LetIn takes a request's connection off the porch.
func LetIn(r *http.Request) {
	if c, ok := r.Context().Value(callerKey{}).(*caller); ok {
		c.porch.leave(c.conn)
		c.porch.remember(c.origin)
	}
}

func (p *porch) remember(origin string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.familiar) == p.most && !p.familiar[origin] {
		clear(p.familiar)
	}
	p.familiar[origin] = true
}

// HangUp closes a request's connection at once.
func HangUp(r *http.Request) {
	if c, ok := r.Context().Value(callerKey{}).(*caller); ok {
		c.hangUp()
	}
}

func (p *porch) leave(conn net.Conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if c := p.callers[conn]; c != nil {
		p.remove(c)
	}
}

func (p *porch) remove(c *caller) {
	p.count(c, -c.load)
	delete(p.callers, c.conn)
}

func (p *porch) count(c *caller, load int) {
	c.load += load
	p.load += load
	p.loads[c.origin] += load
	if p.loads[c.origin] == 0 {
		delete(p.loads, c.origin)
	}
}

// add changes a caller's load, if it is on the porch, and makes room.
func (c *caller) add(load int) {
	p := c.porch
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.callers[c.conn] == nil {
		return
	}
	p.count(c, load)
	if p.load > p.most {
		loser := p.first()
		p.remove(loser)
		loser.cancel()
		loser.hangUp()
	}
}

// first returns the caller that is to make way.
func (p *porch) first() (first *caller) {
	most := 0
	for _, c := range p.callers {
		load := max(p.loads[c.origin], modest)
		if load == modest && p.familiar[c.origin] {
			load--
		}
		if load > most || load == most && c.arrival < first.arrival {
			first = c
			most = load
		}
	}
	return first
}

// hangUp says no goodbye in TLS, which could wait for a stranger who does not read.
func (c *caller) hangUp() {
	if secure, ok := c.conn.(interface{ NetConn() net.Conn }); ok {
		secure.NetConn().Close()
	} else {
		c.conn.Close()
	}
}
