package lab

import (
	"context"
	"net"
	"slices"
	"time"

	"example.org/wick/internal/lab/scenario"
	"example.org/wick/internal/network/link"
)

const (
	// flightChunk is the most that one read takes.
	flightChunk = 64 << 10
	// inFlight is how many reads may be on their way in one direction, as TCP's window would bound them.
	inFlight = 256
	// lastWords is how long what was written before a Close may take to leave.
	lastWords = 10 * time.Second
)

// dialAcrossSites puts the scenario's distances between an intake node and those of other sites. The
// one that dials delays both directions, so a listener needs nothing.
func (p *process) dialAcrossSites(next link.DialFunc) link.DialFunc {
	network := &p.scenario.Network
	if network.SiteRoundTrips == nil {
		return next
	}
	if next == nil {
		next = new(net.Dialer).DialContext
	}
	owners := p.layout.owners()
	return func(ctx context.Context, kind, address string) (net.Conn, error) {
		var trip time.Duration
		if other := owners[address]; scenario.RoleOf(other) == scenario.Intake {
			trip = network.RoundTripBetween(network.SiteOf(p.Name), network.SiteOf(other))
		}
		if trip == 0 {
			return next(ctx, kind, address)
		}
		if !sleep(ctx, trip) { // TCP's own handshake
			return nil, ctx.Err()
		}
		c, err := next(ctx, kind, address)
		if err != nil {
			return nil, err
		}
		return distant(c, trip/2), nil
	}
}

// A distantConn is the near end of a pipe whose far end is joined to a socket, by a delay each way.
// It hides the socket's descriptor, by which the delay could be passed.
type distantConn struct {
	net.Conn
	socket net.Conn
}

func distant(socket net.Conn, oneWay time.Duration) net.Conn {
	near, far := net.Pipe()
	go carry(socket, far, oneWay)
	go carry(far, socket, oneWay)
	return &distantConn{near, socket}
}

func (c *distantConn) LocalAddr() net.Addr  { return c.socket.LocalAddr() }
func (c *distantConn) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }

func (c *distantConn) Close() error {
	c.socket.SetWriteDeadline(time.Now().Add(lastWords)) // it fails only if the socket is closed already
	return c.Conn.Close()
}

// carry writes what it reads, so much later, and then closes to.
func carry(to, from net.Conn, delay time.Duration) {
	type flight struct {
		bytes []byte
		due   time.Time
	}
	flights := make(chan flight, inFlight)
	go func() {
		defer close(flights)
		buffer := make([]byte, flightChunk)
		for {
			n, err := from.Read(buffer)
			flights <- flight{slices.Clone(buffer[:n]), time.Now().Add(delay)}
			if err != nil {
				return
			}
		}
	}()
	defer to.Close()
	for f := range flights {
		time.Sleep(time.Until(f.due))
		if len(f.bytes) == 0 {
			continue
		}
		// After a failure it goes on reading, until the other direction has closed from.
		if _, err := to.Write(f.bytes); err != nil {
			to.Close()
		}
	}
}
