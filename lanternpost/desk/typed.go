package desk

// What an editor signs in with is the same from any keyboard, and however it is pasted.

import (
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"example.org/wick/lanternpost/search"
)

// plainPassphrase is what is hashed. It can never change, or stored hashes would stop matching.
func plainPassphrase(typed string) string { return strings.TrimSpace(norm.NFKC.String(typed)) }

// plainCode returns the digits of an authenticator's code, in ASCII.
func plainCode(typed string) string {
	return strings.Map(func(r rune) rune {
		if !unicode.IsDigit(r) {
			return -1
		}
		return search.PlainDigit(r)
	}, typed)
}
