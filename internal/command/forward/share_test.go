package forward

import (
	"io"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	protocol "example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

func TestUploadsThatAreNotReadShareOneWindow(t *testing.T) {
	t.Parallel()
	const uploads = 24
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	session := must.Get(s.Dial(wick.Config{Network: s.Network}))(t)
	var streams []*wick.Stream
	for range uploads {
		stream := must.Get(session.OpenStream(t.Context(), wick.Bulk))(t)
		must.Get(stream.Write(make([]byte, 2*protocol.BulkWindow/uploads)))(t)
		streams = append(streams, stream)
	}
	written := make(chan error)
	for _, stream := range streams {
		go func() {
			_, err := streamSide{stream}.Write(make([]byte, protocol.BulkWindow/uploads))
			written <- err
		}()
	}

	late := streamSide{must.Get(session.OpenStream(t.Context(), wick.Bulk))(t)}
	must.Get(io.WriteString(late, "a request is not held up"))(t)
	select {
	case err := <-written:
		t.Fatalf("an upload that had twice its share took more, and gave %v", err)
	case <-time.After(rarestLook):
	}

	streams[0].Reset()
	if err := <-written; err == nil {
		t.Error("a write to a stream that was reset succeeded")
	}
	for _, stream := range streams[2:] {
		stream.Reset()
	}
	failed := 0
	for range streams[1:] {
		if <-written != nil {
			failed++
		}
	}
	if failed == uploads-1 {
		t.Error("the upload that was left did not go on")
	}
}

func TestEvenASmallWriteWaitsWhileNothingLeaves(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := testservice.Start(t, testnet.Options{}, intake.Config{})
		session := must.Get(s.Dial(wick.Config{Network: s.Network}))(t)
		s.Stop(0)
		var side streamSide
		for range 24 {
			side = streamSide{must.Get(session.OpenStream(t.Context(), wick.Bulk))(t)}
			must.Get(side.Stream.Write(make([]byte, protocol.BulkWindow/12)))(t)
		}
		written := make(chan error)
		go func() {
			_, err := io.WriteString(side, "more")
			written <- err
		}()
		select {
		case err := <-written:
			t.Fatalf("an upload that was over its share took more, and gave %v", err)
		case <-time.After(4 * rarestLook):
		}
		side.Reset()
		if <-written == nil {
			t.Error("a write to a stream that was reset succeeded")
		}
	})
}

func TestAnUploadThatIsOverItsShareDoesNotStandStill(t *testing.T) {
	t.Parallel()
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	session := must.Get(s.Dial(wick.Config{Network: s.Network}))(t)
	go func() {
		for conn, err := s.Nodes[0].Accept(); err == nil; conn, err = s.Nodes[0].Accept() {
			go io.Copy(io.Discard, conn)
		}
	}()
	var side streamSide
	for _, size := range []int{2 << 20, 2 << 20, 2 << 20, protocol.BulkWindow - 1<<20} {
		side = streamSide{must.Get(session.OpenStream(t.Context(), wick.Bulk))(t)}
		must.Get(side.Stream.Write(make([]byte, size)))(t)
	}
	must.Get(side.Write(make([]byte, 1000)))(t)
	if held, over := side.overShare(); !over {
		t.Errorf("it took nothing until it was down to %d bytes", held)
	}
}
