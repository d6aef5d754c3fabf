package peer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
)

var errGone = &Error{NoSession, "gone"}

// serving returns where a mux answers, and a client that it lets in.
func serving(t testing.TB, mux *Mux) (_ *Client, address string) {
	client := must.Get(NewClient(make([]byte, 32), new(net.Dialer).DialContext))(t)
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	server := NewServer(mux, slog.New(slog.DiscardHandler))
	go server.Serve(client.Secure(l))
	t.Cleanup(func() { server.Close() })
	t.Cleanup(client.Close)
	return client, l.Addr().String()
}

// ways returns the ways to a mux: from its own node, and from another.
func ways(t testing.TB, mux *Mux) map[string]Send {
	client, address := serving(t, mux)
	return map[string]Send{"here": mux.Send, "shared": client.Shared(address), "apart": client.Apart(address), "pipelined": client.Pipelined(address)}
}

func TestErrorsKeepTheirNumbersAndTexts(t *testing.T) {
	const fail Method[Code, None] = "fail/1"
	mux := new(Mux)
	fail.Serve(mux, func(_ context.Context, code Code) (None, error) {
		return None{}, fmt.Errorf("looking: %w", &Error{code, "gone"})
	})
	for name, send := range ways(t, mux) {
		_, err := fail.Ask(t.Context(), send, NoSession)
		if !errors.Is(err, errGone) || errors.Is(err, ErrNotReady) || err.Error() != "looking: gone" || !Settled(err) {
			t.Errorf("%s: %v", name, err)
		}
		if _, err := fail.Ask(t.Context(), send, NotOwner); Settled(err) {
			t.Errorf("%s: another node would not be asked after %v", name, err)
		}
		const ofALaterRelease = 99
		if _, err := fail.Ask(t.Context(), send, ofALaterRelease); err == nil || !Settled(err) {
			t.Errorf("%s: an unknown number gave %v", name, err)
		}
	}
}

func TestALaterMethodIsLeftToAnotherNode(t *testing.T) {
	mux := new(Mux)
	Method[[]byte, []byte]("echo/1").Serve(mux, func(_ context.Context, b []byte) ([]byte, error) { return b, nil })
	for name, send := range ways(t, mux) {
		if answer, err := Method[[]byte, []byte]("echo/1").Ask(t.Context(), send, []byte{0, 255}); string(answer) != "\x00\xff" {
			t.Errorf("%s: %q, %v", name, answer, err)
		}
		if _, err := Method[[]byte, []byte]("echo/2").Ask(t.Context(), send, nil); Settled(err) || !strings.Contains(err.Error(), "upgrade") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestARequestForOneNodeIsLeftWithNoOther(t *testing.T) {
	const order Method[None, None] = "order/1"
	client := must.Get(NewClient(make([]byte, 32), new(net.Dialer).DialContext))(t)
	t.Cleanup(client.Close)
	var addresses []string
	var given atomic.Int32
	for _, health := range []error{ErrNotReady, nil} {
		mux := new(Mux)
		Ping.Serve(mux, func(context.Context, None) (None, error) { return None{}, health })
		order.Serve(mux, func(ctx context.Context, _ None) (None, error) {
			given.Add(1)
			if health != nil {
				<-ctx.Done()
			}
			return None{}, nil
		})
		l := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
		server := NewServer(mux, slog.New(slog.DiscardHandler))
		go server.Serve(client.Secure(l))
		t.Cleanup(func() { server.Close() })
		addresses = append(addresses, l.Addr().String())
	}
	must.Get(order.Ask(t.Context(), NewRemote(client).One(addresses), None{}))(t)
	if given.Load() != 1 {
		t.Errorf("%d nodes were given the order", given.Load())
	}
}

// On a slow link pings wait behind a long answer, and the gate's refusal of a second copy arrives before its end.
func TestALongAnswerIsNotDroppedForEverForARefusal(t *testing.T) {
	const fetch Method[None, None] = "fetch/1"
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	var gate Gate
	var served atomic.Int32
	refused := make(chan struct{})
	mux := new(Mux)
	Ping.Serve(mux, func(context.Context, None) (None, error) { return None{}, ErrNotReady })
	fetch.Serve(mux, func(ctx context.Context, _ None) (None, error) {
		if err := gate.Check(ctx); err != nil {
			select {
			case refused <- struct{}{}:
			default:
			}
			return None{}, err
		}
		gate.Leave(ctx)
		if served.Add(1) == 10 {
			giveUp()
		}
		select {
		case <-refused:
		case <-time.After(StallTimeout): // the refusal came first
		}
		time.Sleep(time.Second) // the rest of the answer
		return None{}, nil
	})
	client := must.Get(NewClient(make([]byte, 32), new(net.Dialer).DialContext))(t)
	t.Cleanup(client.Close)
	var addresses []string
	for range 2 {
		l := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
		server := NewServer(mux, slog.New(slog.DiscardHandler))
		go server.Serve(client.Secure(l))
		t.Cleanup(func() { server.Close() })
		addresses = append(addresses, l.Addr().String())
	}
	send := new(Stamps).InOrder("gate", NewRemote(client).Any(addresses))
	if _, err := fetch.Ask(ctx, send, None{}); err != nil {
		t.Errorf("it was served %d times, and gave: %v", served.Load(), err)
	}
}

// A slowLink brings 2 Mbit/s.
type slowLink struct {
	net.Conn
	brought *atomic.Int64
}

func (l slowLink) Read(p []byte) (int, error) {
	n, err := l.Conn.Read(p[:min(len(p), 16<<10)])
	time.Sleep(time.Duration(n) * 4 * time.Microsecond)
	l.brought.Add(int64(n))
	return n, err
}

// overSlowLinks returns the way to a cell of two nodes.
func overSlowLinks(t *testing.T, mux *Mux, brought *atomic.Int64) Send {
	client := must.Get(NewClient(make([]byte, 32), func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return slowLink{conn, brought}, err
	}))(t)
	t.Cleanup(client.Close)
	var addresses []string
	for range 2 {
		l := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
		server := NewServer(mux, slog.New(slog.DiscardHandler))
		go server.Serve(client.Secure(l))
		t.Cleanup(func() { server.Close() })
		addresses = append(addresses, l.Addr().String())
	}
	return NewRemote(client).Any(addresses)
}

// Each answer that is dropped has used up time, so a call can fail whose answer would have arrived.
func TestALongAnswerIsNotDroppedForARefusal(t *testing.T) {
	t.Parallel()
	const fetch Method[None, []byte] = "fetch/1"
	const size = 2_000_000
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	var gate Gate
	var served, refused, brought atomic.Int64
	await := func(ctx context.Context, n *atomic.Int64, least int64) {
		for n.Load() < least && ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
	}
	var step sync.Mutex
	serve := func(ctx context.Context) error {
		step.Lock()
		defer step.Unlock()
		if err := gate.Check(ctx); err != nil {
			return err
		}
		gate.Leave(ctx)
		if served.Add(1) == 2 {
			giveUp()
		}
		return nil
	}
	mux := new(Mux)
	Ping.Serve(mux, func(context.Context, None) (None, error) { return None{}, ErrNotReady })
	fetch.Serve(mux, func(ctx context.Context, _ None) ([]byte, error) {
		err := serve(ctx)
		if err == nil {
			await(ctx, &refused, 1)
			return make([]byte, size), nil
		}
		if served.Load() > 0 { // a second copy, whose refusal comes early in the answer
			refused.Add(1)
			await(ctx, &brought, size/10)
		}
		return nil, err
	})
	answer, err := fetch.Ask(ctx, new(Stamps).InOrder("gate", overSlowLinks(t, mux, &brought)), None{})
	if len(answer) != size || served.Load() > 1 {
		t.Errorf("it was served %d times, and gave %d bytes and %v", served.Load(), len(answer), err)
	}
}

// Pings wait behind the answer, and a second would share the link with it.
func TestAnAnswerThatIsArrivingIsNotAskedForElsewhere(t *testing.T) {
	t.Parallel()
	const fetch Method[None, []byte] = "fetch/1"
	for range 10 { // a starved machine can be as silent as a dead node
		var served, brought atomic.Int64
		mux := new(Mux)
		Ping.Serve(mux, func(context.Context, None) (None, error) { return None{}, nil })
		fetch.Serve(mux, func(context.Context, None) ([]byte, error) {
			served.Add(1)
			return make([]byte, 500_000), nil
		})
		_, err := fetch.Ask(t.Context(), overSlowLinks(t, mux, &brought), None{})
		if err == nil && served.Load() == 1 {
			return
		}
	}
	t.Error("it was fetched twice, each time")
}

// The caller logs it, and an operator would otherwise replace the sound disk.
func TestAnotherNodesDamageIsNotCalledThisNodes(t *testing.T) {
	const read Method[None, None] = "read/1"
	mux := new(Mux)
	read.Serve(mux, func(context.Context, None) (None, error) { return None{}, errors.New("this node's copy is damaged") })
	for name, send := range ways(t, mux) {
		_, err := read.Ask(t.Context(), send, None{})
		here := name == "here"
		if strings.Contains(err.Error(), "this node") != here || strings.Contains(err.Error(), "127.0.0.1:") == here {
			t.Errorf("%s: %v", name, err)
		}
	}
}
