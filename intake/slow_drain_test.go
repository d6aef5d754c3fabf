//go:build slowbugs

package intake_test

import (
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

func TestASpoolFullOfUploadsDrainsWhileTheyAreAnswered(t *testing.T) {
	virtual.Test(t, testASpoolFullOfUploadsDrainsWhileTheyAreAnswered)
}

func testASpoolFullOfUploadsDrainsWhileTheyAreAnswered(t *testing.T) {
	const uploads = 4
	const size = 3 << 20
	s := testservice.Start(t, testnet.Options{}, intake.Config{SpoolMiB: 4})
	node := s.Nodes[0]
	sessions := dialAll(t, s, sources(s, uploads)...)
	var back atomic.Int64
	var readers sync.WaitGroup
	var streams []*wick.Stream
	for _, session := range sessions {
		own := must.Get(session.OpenStream(testservice.Context(t), wick.Bulk))(t)
		streams = append(streams, own)
		go own.Write(make([]byte, size))
		readers.Go(func() {
			n, _ := io.CopyN(io.Discard, own, size)
			back.Add(n)
		})
	}
	testnet.Eventually(t, "the spool to fill", node.Full)
	for _, own := range streams {
		served := must.Get(node.Accept())(t)
		go io.Copy(served, served)
		must.Succeed(t, own.SetReadDeadline(time.Now().Add(testservice.Patience)))
	}
	readers.Wait()
	for _, session := range sessions {
		must.Succeed(t, session.Err())
	}
	if back.Load() != uploads*size {
		t.Errorf("the spool has not drained: %d bytes of %d have come back", back.Load(), uploads*size)
	}
}
