package intake_test

import (
	"context"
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

func openReaders(t *testing.T, s *testservice.Service, count int) (readers []*wick.Session) {
	t.Helper()
	for _, cfg := range sources(s, count) {
		cfg.Dir = ""
		cfg.Reader = true
		readers = append(readers, must.Get(s.Dial(cfg))(t))
	}
	for _, reader := range readers {
		testnet.Eventually(t, "a reader to be greeted", func() bool {
			status := reader.Status()
			return len(status.Streams) == 1 && status.Streams[0].Received > 0
		})
	}
	return readers
}

func TestReadersTakeNoSeatWriteNothingAndNeverReachTheHandler(t *testing.T) {
	virtual.Test(t, testReadersTakeNoSeatWriteNothingAndNeverReachTheHandler)
}

func testReadersTakeNoSeatWriteNothingAndNeverReachTheHandler(t *testing.T) {
	var handled sync.Map
	s := testservice.Start(t, testnet.Options{}, intake.Config{Admit: 1, WorkBits: 8, Handle: func(tx *wick.Tx) error {
		handled.Store(tx.Session().ID(), nil)
		return nil
	}})
	node := s.Nodes[0]
	revision, keys, err := node.LastWrite()
	must.Succeed(t, err)
	readers := openReaders(t, s, 10)
	laterRevision, laterKeys, err := node.LastWrite()
	if err != nil || laterRevision != revision || laterKeys != keys || node.Residents() > 0 || node.Demands() > 0 {
		t.Errorf("%d keys as of %d became %d as of %d, with %d residents and %d demands: %v", keys, revision, laterKeys, laterRevision, node.Residents(), node.Demands(), err)
	}

	must.Get(s.Dial(s.Source()))(t)
	readers = append(readers, openReaders(t, s, 10)...) // though the cell is full
	testnet.Eventually(t, "all to be counted", func() bool { return node.Readers() == len(readers) })
	for _, reader := range readers {
		if _, seen := handled.Load(reader.ID()); seen || reader.Err() != nil {
			t.Errorf("the handler has seen a reader: %v, %v", seen, reader.Err())
		}
	}
}

// The flood is more than the readers' goroutine can open, and more than their memory holds.
func TestAFloodOfReadersShutsNoSourceOutAndKeepsToItsMemory(t *testing.T) {
	t.Parallel()
	const memory = 1 << 20
	s := testservice.Start(t, testnet.Options{}, intake.Config{Handle: testservice.Echo, ReadersMiB: memory >> 20})
	node := s.Nodes[0]
	earlier := openReaders(t, s, 3)
	hellos := make([][]byte, 1000)
	for i := range hellos {
		hellos[i] = node.ReaderHello()
	}
	flooding, stop := context.WithCancel(t.Context())
	var flood sync.WaitGroup
	var most atomic.Int64
	flood.Go(func() {
		for flooding.Err() == nil {
			for _, hello := range hellos {
				node.Arrive(hello)
			}
			used, _, _ := node.ReadersUse()
			most.Store(max(most.Load(), used))
			time.Sleep(50 * time.Millisecond)
		}
	})
	defer flood.Wait()
	defer stop()
	testnet.Eventually(t, "the flood to meet both limits", func() bool {
		_, evicted, dropped := node.ReadersUse()
		return evicted > 0 && dropped > 0
	})

	for _, cfg := range sources(s, 5) {
		stream := must.Get(must.Get(s.Dial(cfg))(t).OpenStream(t.Context(), wick.Interactive))(t)
		stream.SetDeadline(time.Now().Add(testservice.Patience))
		must.Get(stream.Write([]byte("tip")))(t)
		must.Get(io.ReadFull(stream, make([]byte, 3)))(t)
	}
	if most.Load() > memory || node.Demands() > 0 || node.Refusals() > 0 {
		t.Errorf("readers took %d bytes; sources met %d demands and %d refusals", most.Load(), node.Demands(), node.Refusals())
	}
	stop()
	for _, reader := range append(earlier, openReaders(t, s, 3)...) {
		must.Succeed(t, reader.Err())
	}
}
