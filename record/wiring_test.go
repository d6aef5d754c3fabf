package main

import (
	"context"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"example.org/wick/internal/base/when"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/rigs/memnet"
)

// recorder is the machine of the recorder itself, and of the bucket.
var recorder = &node{name: "recorder"}

// everybody is one side of a cut that spares no machine, not even an editor's.
var everybody = []*node{{name: "everybody"}}

// A wiring is a network in memory that knows the machines at the ends of each connection, so that it can cut or kill one.
type wiring struct {
	memnet.Network
	home *node // of all the sources

	mu     sync.Mutex
	owners map[string]*node // by address
	cuts   []*cutting
	dead   map[*node]bool
	calls  []call
}

type cutting struct{ these, those []*node }

// A call is a connection, by the end that dialled.
type call struct {
	net.Conn
	from, to *node
}

func newWiring(home *node) *wiring {
	return &wiring{home: home, owners: map[string]*node{}, dead: map[*node]bool{}}
}

func (x *wiring) own(n *node, addresses ...string) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, address := range addresses {
		x.owners[address] = n
	}
}

func (x *wiring) owner(address string) *node {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.owners[address] == nil {
		return recorder
	}
	return x.owners[address]
}

// DialContext is for those who take no dialer. Of them, only sources dial a gateway.
func (x *wiring) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if x.owner(address).role == "gateway" {
		return x.dialer(x.home)(ctx, network, address)
	}
	return x.dialer(recorder)(ctx, network, address)
}

func (x *wiring) dialer(from *node) link.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		c := call{from: from, to: x.owner(address)}
		for ctx.Err() == nil && x.isCut(c) {
			when.Sleep(ctx, time.Second) // as TCP sends its first packet again
		}
		var err error
		c.Conn, err = x.Network.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		x.mu.Lock()
		defer x.mu.Unlock()
		if x.dead[c.from] || x.dead[c.to] {
			c.Close()
			return nil, &net.OpError{Op: "dial", Net: network, Err: os.NewSyscallError("connect", syscall.ECONNREFUSED)}
		}
		memnet.Hold(c.Conn, x.crossesCut(c))
		x.calls = append(x.calls, c)
		return c.Conn, nil
	}
}

func (x *wiring) isCut(c call) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.crossesCut(c)
}

// crossesCut needs the lock.
func (x *wiring) crossesCut(c call) bool {
	return slices.ContainsFunc(x.cuts, func(k *cutting) bool { return k.parts(c.from, c.to) || k.parts(c.to, c.from) })
}

func (k *cutting) parts(a, b *node) bool {
	return slices.Contains(k.these, a) && (slices.Equal(k.those, everybody) || slices.Contains(k.those, b)) && !slices.Contains(k.these, b)
}

func (x *wiring) cut(these, those []*node) (mend func()) {
	k := &cutting{these, those}
	x.recut(func() { x.cuts = append(x.cuts, k) })
	return func() {
		x.recut(func() { x.cuts = slices.DeleteFunc(x.cuts, func(other *cutting) bool { return other == k }) })
	}
}

func (x *wiring) recut(change func()) {
	x.mu.Lock()
	defer x.mu.Unlock()
	change()
	for _, c := range x.calls {
		memnet.Hold(c.Conn, x.crossesCut(c))
	}
}

// unplug closes a machine's sockets, as the kernel does a dead process's, and refuses new ones until plug is called.
func (x *wiring) unplug(n *node) (plug func()) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.dead[n] = true
	for _, c := range x.calls {
		if c.from == n {
			c.Close()
		}
		if c.to == n {
			memnet.OtherEnd(c.Conn).Close()
		}
	}
	return func() {
		x.mu.Lock()
		defer x.mu.Unlock()
		delete(x.dead, n)
	}
}

func impatient(dial link.DialFunc, limit time.Duration) link.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		return dial(ctx, network, address)
	}
}
