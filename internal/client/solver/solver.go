// Package solver searches for proofs of work. It promises that however many searches a process has, they
// leave one of its threads to the rest, and that a short search does not wait for long ones to end.
package solver

import (
	"math/rand/v2"
	"runtime"

	"example.org/wick/internal/client/browser"
)

// noncesAtATime is some 20 ms of work in a browser.
const noncesAtATime = 1 << 14

// turns has a token for each search that is running. The others wait in order.
var turns = make(chan struct{}, max(runtime.GOMAXPROCS(0)-1, 1))

// Find tries nonces until one solves, or none is wanted any more. It starts at a random one,
// so that a search that is begun again repeats nothing.
func Find(solves func(nonce uint64) bool, wanted func() bool) (nonce uint64, found bool) {
	for first := rand.Uint64(); !found && wanted(); first += noncesAtATime {
		nonce, found = takeTurn(solves, first)
	}
	return nonce, found
}

func takeTurn(solves func(uint64) bool, first uint64) (nonce uint64, found bool) {
	turns <- struct{}{}
	defer func() { <-turns }()
	runtime.Gosched() // or the searches would hand one thread from each to the next
	browser.Yield()
	for i := range uint64(noncesAtATime) {
		if solves(first + i) {
			return first + i, true
		}
	}
	return 0, false
}
