package poller

import (
	"net"
	"testing"
	"time"

	"example.org/wick/internal/network/link"
	"example.org/wick/internal/rigs/testlink"
)

// A slowReceiver spends a whole turn on each frame, and notes whose it was.
type slowReceiver struct {
	name   string
	served *[]string
}

func (slowReceiver) Opened(*link.Conn) {}
func (slowReceiver) Closed(error)      {}

func (r slowReceiver) Receive(link.Kind, []byte) error {
	*r.served = append(*r.served, r.name)
	time.Sleep(originTurn)
	return nil
}

func TestNodesComeFirstAndAddressesTakeTurns(t *testing.T) {
	p, err := New()
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	address, key, conns := testlink.Serve(t, testlink.Listen(t))
	var served []string
	var links []*link.Conn
	connect := func(name, from string, id *link.Identity) {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}
		c, err := link.Endpoint{Identity: id, Dialer: dialer.DialContext}.Dial(t.Context(), address, key)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { c.Close() })
		p.Add(<-conns, slowReceiver{name, &served})
		links = append(links, c)
	}
	for range 100 {
		connect("greedy", "127.0.0.2", nil)
	}
	connect("modest", "127.0.0.3", nil)
	connect("node", "127.0.0.2", link.NewIdentity())
	p.Poll()
	for _, c := range links {
		c.Send(0)
	}
	time.Sleep(100 * time.Millisecond) // for a busy kernel to deliver them all
	if !p.Poll() {
		t.Error("strangers had as long as they liked")
	}
	for len(served) < len(links) {
		p.Poll()
	}
	if served[0] != "node" || served[1] != "modest" && served[2] != "modest" {
		t.Errorf("they were served in the order %v", served)
	}
}

func TestAStrangersLastBytesAndItsEndAreBothRead(t *testing.T) {
	near, far := testlink.Pair(t)
	p, r := poll(t, far)
	near.Send(7)
	near.Close()
	for deadline := time.Now().Add(time.Minute); r.closed == nil && time.Now().Before(deadline); {
		p.Poll()
	}
	if len(r.kinds) != 1 || r.closed == nil {
		t.Errorf("got the frames %v, and the end: %v", r.kinds, r.closed)
	}
}
