package replica

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
)

// A jam makes writes to one node's connections wait until those are closed, as they do once the kernel's buffer is full.
type jam struct {
	on      atomic.Bool
	ends    sync.Map // that node's, by address
	waiting atomic.Int32
}

func (j *jam) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := netio.Dial(ctx, network, address)
	if err == nil {
		j.ends.Store(conn.LocalAddr().String()+conn.RemoteAddr().String(), nil)
	}
	return conn, err
}

func (j *jam) listen(network, address string) (net.Listener, error) {
	l, err := netio.Listen(network, address)
	return jammedListener{l, j}, err
}

type jammedListener struct {
	net.Listener
	jam *jam
}

func (l jammedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	open, shut := context.WithCancel(context.Background())
	return &jammedConn{conn, l.jam, open, shut}, err
}

type jammedConn struct {
	net.Conn
	jam  *jam
	open context.Context
	shut context.CancelFunc
}

func (c *jammedConn) Write(b []byte) (int, error) {
	_, jammed := c.jam.ends.Load(c.RemoteAddr().String() + c.LocalAddr().String())
	if jammed && c.jam.on.Load() {
		c.jam.waiting.Add(1)
		<-c.open.Done()
	}
	return c.Conn.Write(b)
}

func (c *jammedConn) Close() error {
	c.shut()
	return c.Conn.Close()
}

func TestAStreamToASilentNodeHoldsUpNeitherItsRemovalNorAStop(t *testing.T) {
	virtual.Test(t, testAStreamToASilentNodeHoldsUpNeitherItsRemovalNorAStop)
}

func testAStreamToASilentNodeHoldsUpNeitherItsRemovalNorAStop(t *testing.T) {
	for _, removing := range []bool{true, false} {
		var j jam
		configs := create(t, 3)
		configs[0].Listen = j.listen
		configs[1].Listen = j.listen
		configs[2].Dial = j.dial
		nodes := start(t, configs...)
		j.on.Store(true)
		const streams = 2 * 3 // from each of the others: two of etcd's, and the signs of life
		eventually(t, "its streams to jam", func() bool { return j.waiting.Load() >= streams })
		nodes[2].halt()
		if removing {
			must.Succeed(t, adminOf(t, configs[0]).Remove(patient(t), configs[2].Address))
		}
		must.Succeed(t, nodes[1].save(t, Change{Key: "after"}))
		nodes[0].halt()
	}
}
