package link

import (
	"context"
	"crypto/tls"
	"iter"
	"net"
	"sync/atomic"

	"example.org/wick/internal/base/sockets"
	"example.org/wick/internal/network/limits"
)

// An opening is a dialler's handshake, paused before its first write. It has made its key shares, which
// are a third of its work, and has shown them to nobody.
type opening struct {
	net.Conn // nil while it is paused
	link     *Conn
	peer     Key
	pause    func(error) bool
	resume   func() (error, bool)
	discard  func()
}

func (e Endpoint) newOpening() *opening {
	protocols := []string{protocol}
	if e.Gossip {
		protocols = []string{gossipProtocol}
	} else if e.Watermarks {
		protocols = append(protocols, watermarkProtocol)
	}
	o := new(opening)
	o.link = newConn(nil, o, limits.HandshakeBytes)
	o.resume, o.discard = iter.Pull(func(pause func(error) bool) {
		o.pause = pause
		pause(e.handshake(context.Background(), o.link, &o.link.socket, tls.Client, protocols, func(k Key) bool { return k == o.peer }))
	})
	o.resume()
	return o
}

func (o *opening) Write(p []byte) (int, error) {
	if o.Conn == nil {
		o.pause(nil)
	}
	if o.Conn == nil { // it has been discarded
		return 0, net.ErrClosed
	}
	return o.Conn.Write(p)
}

// finish does the rest of the handshake, over raw.
func (o *opening) finish(ctx context.Context, raw net.Conn, peer Key) (*Conn, error) {
	defer o.discard()
	sockets.Tune(raw)
	o.Conn = raw
	o.peer = peer
	stop := context.AfterFunc(ctx, func() { raw.Close() })
	err, paused := o.resume()
	inTime := stop()
	if !inTime {
		err = ctx.Err()
	} else if !paused { // it had failed before its first write
		err = net.ErrClosed
	}
	return o.link.open(raw, err)
}

// A Prepared lets a dial that finds nobody there begin the handshake of the next, which then ends sooner.
// That matters when all of a gateway's sources return at once. Each handshake is used once. The zero value is ready.
type Prepared struct{ next atomic.Pointer[opening] }

func (p *Prepared) fill(e Endpoint) {
	if p != nil && p.next.Load() == nil {
		p.replace(e.newOpening())
	}
}

func (p *Prepared) take(e Endpoint) (o *opening) {
	if p != nil {
		o = p.next.Swap(nil)
	}
	if o == nil {
		return e.newOpening()
	}
	return o
}

func (p *Prepared) replace(o *opening) {
	old := p.next.Swap(o)
	if old != nil {
		old.discard()
	}
}

// Discard frees what has been prepared. Call it after the last dial.
func (p *Prepared) Discard() { p.replace(nil) }
