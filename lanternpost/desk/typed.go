package desk

// What an editor signs in with is the same from any keyboard, and however it is pasted.

import (
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"example.org/wick/lanternpost/search"
)

// plainPassphrase is what is hashed. It can never change, or stored hashes would stop matching.
func plainPassphrase(typed string) string { return strings.TrimSpace(norm.NFKC.String(typed)) }

// earlierForms returns what else a stored hash may be of, since earlier releases hashed a passphrase as it was typed:
// as it is typed now, or on a keyboard whose accents are characters of their own.
func earlierForms(typed string) []string {
	forms := slices.Compact([]string{typed, norm.NFD.String(typed)})
	return slices.DeleteFunc(forms, func(form string) bool { return form == plainPassphrase(typed) })
}

// plainCode returns the digits of an authenticator's code, in ASCII.
func plainCode(typed string) string {
	return strings.Map(func(r rune) rune {
		if !unicode.IsDigit(r) {
			return -1
		}
		return search.PlainDigit(r)
	}, typed)
}
