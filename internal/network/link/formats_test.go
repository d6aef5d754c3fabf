package link

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"

	"example.org/wick/internal/base/version"
	"example.org/wick/internal/network/limits"
	"example.org/wick/internal/rigs/golden"
	"example.org/wick/internal/rigs/must"
)

func TestGoldenFrames(t *testing.T) {
	if protocol != fmt.Sprint("wick/", Format.Newest) {
		t.Errorf("%s is not the newest version", protocol)
	}
	for _, sample := range golden.Samples(t, "frame", Format, func() []byte {
		near, far := pair(t)
		must.Succeed(t, near.Send(7, []byte("body")))
		frame := make([]byte, headerSize+len("body"))
		must.Get(io.ReadFull(far.tls, frame))(t)
		return frame
	}) {
		r := reader{limit: len(sample)}
		if kind, body, err := r.next(bytes.NewReader(sample)); kind != 7 || string(body) != "body" {
			t.Errorf("it is %d %q, %v", kind, body, err)
		}
	}
}

func TestOnlyTheNodeItselfCanSayThatItIsNewer(t *testing.T) {
	later := Endpoint{Identity: NewIdentity()}
	ln := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	var serving sync.WaitGroup
	defer serving.Wait()
	defer ln.Close()
	serving.Go(func() {
		for raw, err := ln.Accept(); err == nil; raw, err = ln.Accept() {
			c := newConn(raw, raw, limits.HandshakeBytes)
			later.handshake(t.Context(), c, &c.socket, tls.Server, []string{"wick/99"}, anyone)
			raw.Close()
		}
	})
	if _, err := (Endpoint{}).Dial(t.Context(), ln.Addr().String(), later.Identity.Key()); !errors.Is(err, version.ErrNewer) {
		t.Errorf("a node with no version in common: %v", err)
	}
	if _, err := (Endpoint{}).Dial(t.Context(), ln.Addr().String(), Key{1}); !errors.Is(err, ErrWrongPeer) {
		t.Errorf("a stranger in its place: %v", err)
	}
}
