package wick_test

import (
	"context"
	"flag"
	"io"
	"net"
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

var dozeFor = flag.Duration("doze", 3*time.Minute, "how long the dozers of TestADozersLinksRest are idle")

// A meter counts what passes on some links, both ways.
type meter struct{ bytes, pings atomic.Int64 }

type meteredConn struct {
	net.Conn
	*meter
}

func (m *meter) dial(ctx context.Context, network, address string) (net.Conn, error) {
	c, err := netio.Dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return meteredConn{c, m}, nil
}

func (c meteredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.bytes.Add(int64(n))
	return n, err
}

func (c meteredConn) Write(p []byte) (int, error) {
	const lonePing = 26 // an empty frame in a TLS record
	if len(p) == lonePing {
		c.pings.Add(1)
	}
	c.bytes.Add(int64(len(p)))
	return c.Conn.Write(p)
}

func TestADozersLinksRest(t *testing.T) { virtual.Test(t, testADozersLinksRest) }

func testADozersLinksRest(t *testing.T) {
	const sessions = 8
	s := testservice.Start(t, testnet.Options{Hold: 450 * time.Millisecond, QuietSlot: 5 * time.Minute}, intake.Config{Handle: testservice.Echo})
	var links meter
	var last *wick.Session
	for i := range sessions {
		cfg := s.Source()
		cfg.Reader = i%2 == 0
		cfg.DialContext = links.dial
		last = must.Get(s.Dial(cfg))(t)
	}
	time.Sleep(150 * time.Second)
	links.bytes.Store(0)
	links.pings.Store(0)
	time.Sleep(*dozeFor)
	daily := links.bytes.Load() / sessions * int64(24*time.Hour / *dozeFor)
	t.Logf("one uses %.2f MB a day, less TCP's headers; all have sent %d lone pings", float64(daily)/1e6, links.pings.Load())
	// Awake, one would use 38 MB, and ping each link twice a minute. A few minutes show a dozer's rate only roughly.
	if daily > 15e6 || links.pings.Load() > 2*sessions {
		t.Error("they do not rest")
	}
	if status := last.Status(); status.State != wick.Open || status.Away || status.Stale || status.Gateways != 2 {
		t.Errorf("a dozer's status is %+v", status)
	}

	conn := must.Get(last.OpenStream(t.Context(), wick.Interactive))(t)
	conn.SetDeadline(time.Now().Add(20 * time.Second))
	must.Get(conn.Write([]byte("awake")))(t)
	must.Get(io.ReadFull(conn, make([]byte, 5)))(t)
}
