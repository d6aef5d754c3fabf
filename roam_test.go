package wick_test

import (
	"context"
	"flag"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/base/netio"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

var (
	roams  = flag.Int("roams", 6, "how often TestAReplyComesSoonAfterTheNetworkHasChanged changes it")
	untold = flag.Bool("untold", false, "have that test leave the source to find out by itself")
)

// A roamer's connections go dead when it changes its address, and neither end is told.
type roamer struct{ address atomic.Int64 }

type roamingConn struct {
	net.Conn
	dead func() bool
}

func (r *roamer) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := netio.Dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	from := r.address.Load()
	return &roamingConn{conn, func() bool { return r.address.Load() != from }}, nil
}

func (c *roamingConn) Read(p []byte) (int, error) {
	for {
		n, err := c.Conn.Read(p)
		if !c.dead() || err != nil {
			return n, err
		}
	}
}

func (c *roamingConn) Write(p []byte) (int, error) {
	if c.dead() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c *roamingConn) Close() error {
	if c.dead() {
		return c.Conn.SetDeadline(time.Unix(1, 0))
	}
	return c.Conn.Close()
}

// Every other reply is written as the network changes, and the rest are lost on the dead connections first.
func TestAReplyComesSoonAfterTheNetworkHasChanged(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := testservice.Start(t, testnet.Options{Relays: 1, Hold: 450 * time.Millisecond}, intake.Config{})
		var phone roamer
		session := must.Get(s.Dial(wick.Config{Network: s.Network, DialContext: phone.dial}))(t)
		stream := must.Get(session.OpenStream(t.Context(), wick.Interactive))(t)
		served := must.Get(s.Nodes[0].Accept())(t)
		var waits [2][]time.Duration
		for i := range *roams {
			time.Sleep(30 * time.Second)
			phone.address.Add(1)
			must.Get(served.Write([]byte("!")))(t)
			time.Sleep(time.Duration(i%2) * 5 * time.Second)
			told := time.Now()
			if !*untold {
				session.NetworkChanged()
			}
			must.Get(io.ReadFull(stream, make([]byte, 1)))(t)
			waits[i%2] = append(waits[i%2], time.Since(told).Round(10*time.Millisecond))
		}
		for _, w := range waits {
			slices.Sort(w)
			t.Log(w)
			if median := w[len(w)/2]; median >= 4*time.Second {
				t.Errorf("replies took %v", w)
			}
		}
	})
}
