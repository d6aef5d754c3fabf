package replica

import (
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
)

func TestManyReadersWaitTogetherAndSeeAllThatWasSavedBeforeThem(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		nodes := start(t, create(t, 3)...)
		ctx := patient(t)
		var saved atomic.Int64
		var mu sync.Mutex
		instants := map[time.Time]bool{}
		var wg sync.WaitGroup
		for i := range 600 {
			time.Sleep(5 * time.Millisecond)
			if i%7 == 0 {
				must.Succeed(t, nodes[i%3].save(t, Change{Key: "count", Value: fmt.Append(nil, i)}))
				saved.Store(int64(i))
			}
			wg.Go(func() {
				before := saved.Load()
				asOf, err := nodes[1].AsOfBeat(ctx)
				if err != nil {
					t.Error(err)
					return
				}
				e, _ := nodes[1].Get(asOf, "count")
				if read, _ := strconv.ParseInt(string(e.Value), 10, 64); read < before {
					t.Errorf("read %d after %d was saved", read, before)
				}
				mu.Lock()
				defer mu.Unlock()
				if i >= 300 {
					instants[time.Now()] = true
				}
			})
		}
		wg.Wait()
		if len(instants) > 60 {
			t.Errorf("300 readers were answered at %d instants", len(instants))
		}
	})
}

func TestNoReaderSharesATryThatHasBegun(t *testing.T) {
	now := time.Now()
	b := readBeat{since: now, last: manyReaders}
	early, _ := b.join(now)
	b.close()
	if late, first := b.join(now); late == early || !first {
		t.Error("a reader could miss what was saved before it came")
	}
	if shared, _ := b.join(now.Add(time.Second)); shared != nil {
		t.Error("a quiet node's reader waits for the beat")
	}
}
