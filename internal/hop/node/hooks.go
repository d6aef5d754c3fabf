package node

import (
	"context"
	"net"
	"time"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/sphinx"
)

// A Packet is a Sphinx packet on its way through one node.
type Packet struct {
	// To names the key that Data is addressed to: this node's on the way in, the
	// next hop's on the way out.
	To sphinx.Ref

	// Final marks a packet whose last layer is off, so that To means nothing and
	// Data begins with its payload. At a gateway it is a reply for Mailbox.
	Final   bool
	Mailbox sphinx.Mailbox
	Label   sphinx.Label
	// Stub, unless it is zero, stands for those two in a reply whose key the gateway has lost.
	Stub sphinx.Stub

	Arrived time.Time // the hold counts from here, and nothing is passed on before it
	Due     time.Time // on the way out: when the packet leaves

	// Blinding is the last of a relay's work on Data, done as the packet leaves.
	Blinding sphinx.Blinding

	Data sphinx.Packet
}

// A Sink takes a packet. It may change nothing in it, and copies what it keeps.
type Sink func(*Packet)

// A ListenFunc opens a listening socket, like net.Listen.
type ListenFunc func(network, address string) (net.Listener, error)

// Hooks are where the lab gets between a node and the world. They are all nil
// in production.
type Hooks struct {
	// Dial and Listen open every socket of the node but the one for metrics.
	// Links that carry packets take over the socket's descriptor, so a wrapped
	// socket must implement syscall.Conn, and does not see their bytes.
	Dial   link.DialFunc
	Listen ListenFunc

	// In wraps the way of packets from the links, before they are unwrapped. Out
	// wraps their way to the links, before they are held. A wrapper may change a
	// packet and call next any number of times, but only until it returns. Both
	// run on the node's one goroutine for packets.
	In, Out func(next Sink) Sink

	// Read is shown each message that an intake node unwraps, and may not keep it.
	Read func(message []byte)

	// View is shown each view as the node begins to route by it.
	View func(*directory.View)

	// Counters receives the node's counts, in place of a set of its own.
	Counters *Counters
}

type hooksKey struct{}

// WithHooks returns a context that gives hooks to an intake node which is started with it. They
// travel so because its Config is public, and they are not.
func WithHooks(ctx context.Context, hooks Hooks) context.Context {
	return context.WithValue(ctx, hooksKey{}, hooks)
}

// HooksOf returns what WithHooks put in ctx, or none.
func HooksOf(ctx context.Context) Hooks {
	hooks, _ := ctx.Value(hooksKey{}).(Hooks)
	return hooks
}

// Inbound returns next behind the In hook.
func (h Hooks) Inbound(next Sink) Sink {
	if h.In == nil {
		return next
	}
	return h.In(next)
}

// Outbound returns next behind the Out hook.
func (h Hooks) Outbound(next Sink) Sink {
	if h.Out == nil {
		return next
	}
	return h.Out(next)
}
