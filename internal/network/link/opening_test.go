package link

import (
	"context"
	"errors"
	"net"
	"testing"
)

// prepare returns a source's Endpoint, one of whose dials has failed.
func prepare(t *testing.T) Endpoint {
	refused := errors.New("refused")
	e := Endpoint{Prepared: new(Prepared), Dialer: func(context.Context, string, string) (net.Conn, error) { return nil, refused }}
	t.Cleanup(e.Prepared.Discard)
	if _, err := e.Dial(t.Context(), "", Key{}); err != refused || e.Prepared.next.Load() == nil {
		t.Fatalf("a dial that failed with %v prepared nothing", err)
	}
	return Endpoint{Prepared: e.Prepared}
}

// Two links with one key share would be known for one source's.
func TestAPreparedHandshakeServesOneLink(t *testing.T) {
	address, key, conns := serve(t, anyone)
	e := prepare(t)
	prepared := e.Prepared.next.Load().link
	for _, want := range []bool{true, false} {
		near, err := e.Dial(t.Context(), address, key)
		if err != nil || (near == prepared) != want {
			t.Fatalf("used what was prepared: %v, with the error %v", near == prepared, err)
		}
		far := <-conns
		near.Send(1, []byte("hello"))
		if _, body, err := far.Receive(); string(body) != "hello" {
			t.Errorf("received %q, %v", body, err)
		}
		near.Close()
		far.Close()
	}
}

func TestAPreparedHandshakeIsPinnedAndIsSpentByAFailure(t *testing.T) {
	address, _, _ := serve(t, anyone)
	e := prepare(t)
	if _, err := e.Dial(t.Context(), address, NewIdentity().Key()); !errors.Is(err, ErrWrongPeer) {
		t.Errorf("dialling another node than the one asked for gave %v", err)
	}
	if e.Prepared.next.Load() != nil {
		t.Error("key shares that have been shown are kept")
	}
}

func TestAHandshakeEndsWithItsContext(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		far.Read(make([]byte, 1))
		cancel()
	}()
	e := prepare(t)
	e.Dialer = func(context.Context, string, string) (net.Conn, error) { return near, nil }
	if _, err := e.Dial(ctx, "", Key{1}); !errors.Is(err, context.Canceled) {
		t.Errorf("it ended with %v", err)
	}
}
