package replica

// A start that has not seen every disk cannot know the latest term. So it draws a *block* of terms at random, above all that it
// has seen. A term is a count of such starts, the draw, and a count of elections.

import "math/rand/v2"

const (
	startBits    = 20
	drawBits     = 16
	electionBits = 16
	// maxTerm tells a term from an ID, which is drawn from all 64 bits.
	maxTerm = 1 << (startBits + drawBits + electionBits + 1)
)

// drawBlock returns the first term of a block that is later than a term's.
func drawBlock(term uint64) uint64 {
	starts := term>>(drawBits+electionBits) + 1
	return (starts<<drawBits | rand.Uint64N(1<<drawBits)) << electionBits
}

// ordinalOf returns a smaller number for a term, which keeps the order of those that a cell has led.
func ordinalOf(term uint64) uint64 {
	const aBlock = 1 << 20 // the first block's terms may be from before there were blocks
	if starts := term >> (drawBits + electionBits); starts > 0 {
		return starts*aBlock + term%(1<<electionBits)
	}
	return term
}
