// Package line is one bare link to a gateway, with a mailbox there, for an authority's probes.
package line

import (
	"context"
	"crypto/rand"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/sphinx"
)

// A Line is a link to one gateway, with a mailbox there.
type Line struct {
	conn    *link.Conn
	mailbox sphinx.Mailbox
}

// Dial opens a Line with a fresh mailbox, as a source would.
func Dial(ctx context.Context, dial link.DialFunc, gateway directory.Peer) (*Line, error) {
	return DialAs(ctx, link.Endpoint{Dialer: dial}, gateway)
}

// DialAs is Dial from an endpoint that may have an identity, as an authority's has.
func DialAs(ctx context.Context, from link.Endpoint, gateway directory.Peer) (*Line, error) {
	var hello mixnet.Hello
	rand.Read(hello.Secret[:])
	conn, err := hello.Open(ctx, from, gateway)
	if err != nil {
		return nil, err
	}
	return &Line{conn, hello.Mailbox()}, nil
}

// Mailbox returns the name under which replies reach this Line.
func (l *Line) Mailbox() sphinx.Mailbox { return l.mailbox }

// Send gives the gateway a packet for a relay of the first layer. It never blocks.
func (l *Line) Send(to sphinx.Ref, p *sphinx.Packet) error {
	if err := mixnet.QueuePacket(l.conn, to, p); err != nil {
		return err
	}
	return l.conn.Flush()
}

// Receive waits for the next reply. The payload is valid until the next call.
func (l *Line) Receive() (sphinx.Label, []byte, error) {
	for {
		kind, body, err := l.conn.Receive()
		if err != nil {
			return sphinx.Label{}, nil, err
		}
		if kind == mixnet.FrameReply {
			return mixnet.ParseReply(body)
		}
	}
}

// Close ends the Line, and any Receive.
func (l *Line) Close() error { return l.conn.Close() }
