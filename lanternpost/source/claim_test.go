package source

import (
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/rigs/virtual"
)

func TestTwoCopiesNeverHoldOneClaim(t *testing.T) {
	virtual.Test(t, testTwoCopiesNeverHoldOneClaim)
}

func testTwoCopiesNeverHoldOneClaim(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "folder")
	var in, both, all atomic.Int32
	var wg sync.WaitGroup
	for range 2 {
		c := New(dir, nil)
		wg.Go(func() {
			for range 1000 {
				release, err := c.claim(t.Context(), true)
				if err != nil { // the other has kept it busy
					continue
				}
				all.Add(1)
				if in.Add(1) > 1 {
					both.Add(1)
				}
				time.Sleep(100 * time.Microsecond)
				in.Add(-1)
				release()
			}
		})
	}
	wg.Wait()
	if both.Load() > 0 {
		t.Errorf("%d of %d claims were shared", both.Load(), all.Load())
	}
}
