package replica

// Each wait for a majority costs the cell six of raft's messages, which were over half of all. So on a node that has many readers,
// those that wait once for a whole request do so together, on the beat. See journal/cheap-backlog.md.

import (
	"context"
	"sync"
	"time"

	"example.org/wick/internal/base/when"
)

// A node has many readers in the second after one with so many. A quiet node's own chores make half as many.
const manyReaders = 24

// A readBeat gathers the callers of AsOfBeat.
type readBeat struct {
	mu          sync.Mutex
	since       time.Time
	count, last int          // readers since then, and in the second before
	next        *sharedIndex // nil until a reader waits
}

// A sharedIndex is one try at raft's read index, which begins after all who share it have come.
type sharedIndex struct {
	done chan struct{}
	err  error
}

// join counts a reader, and returns the try that it is to share, or nil. If it is the first, it must start that.
func (b *readBeat) join(now time.Time) (shared *sharedIndex, first bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if elapsed := now.Sub(b.since); elapsed >= time.Second {
		b.last = int(time.Duration(b.count) * time.Second / elapsed)
		b.count = 0
		b.since = now
	}
	b.count++
	if b.last < manyReaders {
		return nil, false
	}
	first = b.next == nil
	if first {
		b.next = &sharedIndex{done: make(chan struct{})}
	}
	return b.next, first
}

// close has later readers wait for another try.
func (b *readBeat) close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.next = nil
}

// AsOfBeat is AsOfNow, but may first wait for a beat.
func (s *Replica) AsOfBeat(ctx context.Context) (context.Context, error) {
	if err := s.awaitSettled(ctx); err != nil {
		return nil, err
	}
	shared, first := s.readers.join(time.Now())
	if first {
		go s.tryIndex(shared)
	}
	if shared == nil {
		return s.AsOfNow(ctx)
	}
	select {
	case <-shared.done:
	case <-ctx.Done():
		return nil, noMajority(ctx)
	}
	if shared.err != nil {
		return s.AsOfNow(ctx)
	}
	return context.WithValue(ctx, caughtUp{}, s), nil
}

func (s *Replica) tryIndex(shared *sharedIndex) {
	defer close(shared.done)
	time.Sleep(time.Until(when.OnBeat(time.Now(), groupEvery)))
	s.readers.close()
	_, shared.err = s.Try(s.ctx, 0, s.etcd.LinearizableReadNotify)
}
