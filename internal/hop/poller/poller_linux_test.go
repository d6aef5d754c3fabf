package poller

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.org/wick/internal/network/link"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testlink"
)

// The last relay of a layer gets the whole network's packets, on a link that may be new.
func TestANewLinkFromANodeHasAWideWindow(t *testing.T) {
	near, _ := testlink.Pair(t)
	p, _ := poll(t, near)
	fd := int(slices.Collect(maps.Keys(p.links))[0])
	if size, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF); err != nil || size < nodeWindow {
		t.Errorf("the buffer holds %d bytes (%v)", size, err)
	}
	if least, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT); err != nil || least != 1 {
		t.Errorf("a poll waits for %d bytes (%v)", least, err)
	}
}

// A recorder is a Receiver that keeps the kinds of its frames.
type recorder struct {
	kinds  []link.Kind
	closed error
}

func (r *recorder) Opened(*link.Conn) {}

func (r *recorder) Closed(why error) { r.closed = why }

func (r *recorder) Receive(kind link.Kind, _ []byte) error {
	r.kinds = append(r.kinds, kind)
	return nil
}

func poll(t *testing.T, c *link.Conn) (*Poller, *recorder) {
	p, err := New()
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(p.Close)
	r := new(recorder)
	if err := p.Add(c, r); err != nil {
		t.Fatal(err)
	}
	p.Poll()
	return p, r
}

func TestPeerThatStopsReading(t *testing.T) {
	for _, polled := range []bool{false, true} {
		near, far := testlink.Pair(t)
		near.SetLimits(link.Limits{Backlog: 1 << 16})
		ctx, cancel := context.WithCancel(t.Context())
		var wg sync.WaitGroup
		if polled {
			p, _ := poll(t, near)
			wg.Go(func() {
				for ctx.Err() == nil {
					p.Poll()
					time.Sleep(time.Millisecond)
				}
			})
		}
		body := make([]byte, 4000)
		sent := 0
		for ; ; sent++ {
			if err := near.Send(link.Kind(sent), body); errors.Is(err, link.ErrFull) {
				break
			} else if err != nil {
				t.Fatal(err)
			}
		}
		// What was accepted arrives whole and in order once the peer reads again.
		for i := range sent {
			if kind, got, err := far.Receive(); err != nil || kind != link.Kind(i) || len(got) != len(body) {
				t.Fatalf("polled %v: frame %d of %d came as kind %d, %v", polled, i, sent, kind, err)
			}
		}
		cancel()
		wg.Wait()
	}
}

func TestPoller(t *testing.T) {
	near, far := testlink.Pair(t)
	p, r := poll(t, far)
	const frames = 200 // several reads' worth, so records are split between polls
	for i := range frames {
		near.Queue(link.Kind(i), make([]byte, 4100))
	}
	near.Flush()
	for len(r.kinds) < frames && r.closed == nil {
		p.Poll()
	}
	for i, kind := range r.kinds {
		if kind != link.Kind(i) {
			t.Fatalf("frame %d came as %d", i, kind)
		}
	}
	if r.closed != nil {
		t.Fatal(r.closed)
	}
	far.Close()
	for r.closed == nil {
		p.Poll()
	}
	if _, _, err := near.Receive(); err == nil {
		t.Error("the peer did not see the link close")
	}
	if far.Send(0) == nil {
		t.Error("sent on a closed link")
	}
}

func TestAPolledLinkTricklesInSegmentsOfItsOwn(t *testing.T) {
	near, far := testlink.Pair(t)
	p, _ := poll(t, near)
	near.SetLimits(link.Limits{Backlog: 1 << 20, Trickle: true})
	segments := func(size int) uint32 {
		fd := int(slices.Collect(maps.Keys(p.links))[0])
		before := must.Get(unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO))(t)
		near.Send(1, make([]byte, size))
		if _, body, err := far.Receive(); len(body) != size {
			t.Fatalf("got %d bytes of %d, %v", len(body), size, err)
		}
		after := must.Get(unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO))(t)
		return after.Data_segs_out - before.Data_segs_out - (after.Total_retrans - before.Total_retrans)
	}
	news := segments(1500)
	for range 63 { // all but one of those that may go whole
		segments(4096)
	}
	first := segments(4096)
	second := segments(4096)
	if news != 1 || first != 1 || second < 4096/275 {
		t.Errorf("news took %d segments, and two packets %d and %d", news, first, second)
	}
}
