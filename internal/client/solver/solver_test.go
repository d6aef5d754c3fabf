package solver

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

func TestEndlessSearchesLeaveAThreadAndLetAShortOneEnd(t *testing.T) {
	var running atomic.Int32
	var crowded, over atomic.Bool
	var begun, searches sync.WaitGroup
	allowed := int32(max(runtime.GOMAXPROCS(0)-1, 1))
	for range 3 * runtime.GOMAXPROCS(0) {
		begun.Add(1)
		begin := sync.OnceFunc(begun.Done)
		never := func(nonce uint64) bool {
			if nonce%noncesAtATime == 0 {
				begin()
				if running.Add(1) > allowed {
					crowded.Store(true)
				}
				runtime.Gosched()
				running.Add(-1)
			}
			return false
		}
		searches.Go(func() {
			if _, found := Find(never, func() bool { return !over.Load() }); found {
				t.Error("a search with no answer found one")
			}
		})
	}
	begun.Wait()
	const rarity = 3 * noncesAtATime
	nonce, found := Find(func(n uint64) bool { return n%rarity == 7 }, func() bool { return true })
	over.Store(true)
	searches.Wait()
	if !found || nonce%rarity != 7 || crowded.Load() {
		t.Errorf("found %d (%v); more than %d ran at once: %v", nonce, found, allowed, crowded.Load())
	}
}
