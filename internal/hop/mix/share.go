package mix

import (
	"runtime"
	"sync"

	"example.org/wick/sphinx"
)

// leastShare packets fill the vector lanes twice, and are far more work than waking a thread.
const leastShare = 2 * lanes

// unwrapOnAllThreads is [sphinx.UnwrapAll], shared among as many threads as there is work for. Only
// the cryptography is shared. Replay tags, holds and links stay with the mixer's goroutine.
func unwrapOnAllThreads(jobs []sphinx.Job, leaving []sphinx.Leaving) {
	shares := (len(jobs) + len(leaving)) / leastShare
	if shares > 1 {
		shares = min(shares, runtime.GOMAXPROCS(0))
	}
	if shares <= 1 {
		sphinx.UnwrapAll(jobs, leaving)
		return
	}
	var others sync.WaitGroup
	for i := 1; i < shares; i++ {
		others.Go(func() { sphinx.UnwrapAll(share(jobs, i, shares), share(leaving, i, shares)) })
	}
	sphinx.UnwrapAll(share(jobs, 0, shares), share(leaving, 0, shares))
	others.Wait()
}

// share returns the i'th of n nearly equal parts of all.
func share[T any](all []T, i, n int) []T {
	return all[i*len(all)/n : (i+1)*len(all)/n]
}
