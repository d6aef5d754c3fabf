package wick_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/testnet"
	"example.org/wick/internal/testservice"
)

func must[T any](v T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		check(t, err)
		return v
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantErr(t *testing.T, what string, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testservice.Patience)
	t.Cleanup(cancel)
	return ctx
}

func random(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}

func echo(ln net.Listener) {
	for {
		conn, err := ln.Accept()
		if err != nil {
			return
		}
		go func() {
			io.Copy(conn, conn)
			conn.Close()
		}()
	}
}

func TestEchoThroughLoss(t *testing.T) {
	t.Parallel()
	ctx := patient(t)
	s := testservice.Start(t, testnet.Options{Loss: 0.1}, intake.Config{})
	go echo(s.Nodes[0])
	session := must(s.Dial(s.Source()))(t)
	t.Log("open")

	for _, class := range []wick.Class{wick.Interactive, wick.Bulk} {
		stream, want := must(session.OpenStream(ctx, class))(t), random(20_000)
		must(stream.Write(want))(t)
		check(t, stream.CloseWrite())
		check(t, stream.WaitSaved(ctx))
		if got := must(io.ReadAll(stream))(t); !bytes.Equal(got, want) {
			t.Fatalf("got %d other bytes back", len(got))
		}
	}
	check(t, session.End(ctx))
	wantErr(t, "after End", session.Err(), wick.ErrEnded)
	_, err := session.OpenStream(ctx, wick.Interactive)
	wantErr(t, "opening after End", err, wick.ErrEnded)
}
