package poller

import (
	"errors"
	"net"
	"os"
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

// Or it could time the work that came before, and so find where a volley of replies is landing.
func TestAStrangerHearsNothingWithinATick(t *testing.T) {
	near, far := testlink.Pair(t)
	p, r := poll(t, far)
	p.StartTick()
	expectNothing := func() {
		t.Helper()
		p.Poll()
		near.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
		if kind, _, err := near.Receive(); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("before the next tick it got a frame of kind %d, %v", kind, err)
		}
		near.SetReadDeadline(time.Now().Add(time.Minute))
	}
	far.Send(7)
	expectNothing()
	p.StartTick()
	if kind, _, err := near.Receive(); kind != 7 {
		t.Fatalf("got a frame of kind %d, %v", kind, err)
	}

	far.SetLimits(link.Limits{Frame: 1})
	near.Send(0, []byte("too long"))
	for r.closed == nil {
		p.Poll()
	}
	expectNothing()
	p.StartTick()
	if _, _, err := near.Receive(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("after the next tick the link is still open: %v", err)
	}
}

func TestTicksCarryAllToAStrangerThatHadStoppedReading(t *testing.T) {
	near, far := testlink.Pair(t)
	far.SetLimits(link.Limits{Backlog: 1 << 18})
	p, _ := poll(t, far)
	sent := 0
	p.StartTick()
	for far.Send(link.Kind(sent), make([]byte, 100_000)) == nil {
		sent++
		p.StartTick()
	}
	done := make(chan bool, 1)
	go func() {
		defer close(done)
		near.SetReadDeadline(time.Now().Add(time.Minute))
		for i := range sent {
			if kind, _, err := near.Receive(); err != nil || kind != link.Kind(i) {
				t.Errorf("frame %d of %d came as kind %d, %v", i, sent, kind, err)
				return
			}
		}
	}()
	for {
		select {
		case <-done:
			return
		case <-time.After(time.Millisecond):
			p.Poll()
			p.StartTick()
		}
	}
}
