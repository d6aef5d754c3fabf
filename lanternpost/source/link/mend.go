package link

import (
	"strings"

	"example.org/wick"
)

// An address ends with a checksum of 24 bits, so a guess at what was meant can be tested.
// One slip has some 1,800 explanations, and a wrong one passes once in 16 million.

// parse reads what follows the prefix, exactly as it is.
func parse(text string) (wick.Address, bool) {
	a, err := wick.ParseAddress(prefix + text)
	return a, err == nil
}

// standIns says what each digit that no address has must have been read from.
var standIns = map[byte]string{'0': "o", '1': "li", '8': "b", '9': "gq"}

// maxReadings bounds the guesses at one address's stand-ins.
const maxReadings = 64

// readings returns what text could be once its stand-ins are replaced.
func readings(text string) []string {
	all := []string{""}
	for _, c := range []byte(text[:min(len(text), length+2)]) { // anything longer is past mending
		meant, standsIn := standIns[c]
		if !standsIn {
			meant = string(c)
		}
		var longer []string
		for _, start := range all {
			for _, m := range meant {
				longer = append(longer, start+string(m))
			}
		}
		all = longer[:min(len(longer), maxReadings)]
	}
	return all
}

// mistakenPart finds the part, counted from 0, in which one slip would explain text. The slip is
// not put right unasked, since the source cannot see in print that the result is what was meant.
func mistakenPart(text string) (part int, found bool) {
	for _, reading := range readings(text) {
		for i := range min(len(reading)+1, length) {
			for _, guess := range undoSlip(reading, i) {
				if _, right := parse(guess); right {
					return i / partSize, true
				}
			}
		}
	}
	return 0, false
}

// undoSlip returns what text may have been before one slip at position i.
func undoSlip(text string, i int) (guesses []string) {
	before := text[:i]
	rest := text[i:]
	switch len(text) {
	case length - 1: // a character was left out
		for c := range strings.SplitSeq(alphabet, "") {
			guesses = append(guesses, before+c+rest)
		}
	case length + 1: // one too many
		guesses = append(guesses, before+rest[1:])
	case length: // a wrong one, or two in each other's places
		for c := range strings.SplitSeq(alphabet, "") {
			guesses = append(guesses, before+c+rest[1:])
		}
		if len(rest) > 1 {
			guesses = append(guesses, before+rest[1:2]+rest[:1]+rest[2:])
		}
	}
	return guesses
}
