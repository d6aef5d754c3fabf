// Package link writes and reads the one link that leads a source to a newsroom:
//
//	https://tips.example.net/#wick1-abcd-efgh-…
//
// The part before the # is where the network's operators host the page. The part after it is
// the newsroom's address, in 14 parts of four characters; a browser sends that to no server.
//
// It promises that reading a link yields an address and nothing else: the host is not looked
// up, fetched or even returned, so a link cannot choose the network that the program uses.
package link

import (
	"errors"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"example.org/wick"
	"example.org/wick/lanternpost/words"
)

const (
	prefix   = "wick1"
	length   = 56 // characters after the prefix
	partSize = 4
	alphabet = "abcdefghijklmnopqrstuvwxyz234567"
)

// Parts returns an address as it is printed: "wick1", and then its 14 parts.
func Parts(a wick.Address) []string {
	parts := []string{prefix}
	for part := range slices.Chunk([]byte(strings.TrimPrefix(a.String(), prefix)), partSize) {
		parts = append(parts, string(part))
	}
	return parts
}

// Make returns the link to a newsroom through the page that is hosted at page.
func Make(page string, a wick.Address) (string, error) {
	u, err := url.Parse(page)
	if err != nil || u.Host == "" || u.User != nil || strings.ContainsAny(page, "?#") {
		return "", errPage
	}
	// A page that came in the clear could have been changed on its way.
	onThisComputer := u.Hostname() == "localhost" || u.Hostname() == "127.0.0.1"
	if u.Scheme != "https" && (u.Scheme != "http" || !onThisComputer) {
		return "", errPage
	}
	if u.Path == "" {
		u.Path = "/"
	}
	return u.String() + "#" + strings.Join(Parts(a), "-"), nil
}

// errPage is for a newsroom's administrator.
var errPage = errors.New("the page's address must start with https:// and hold no ? or #: take it from the network's operators") // not translated

// Read finds the address in a link, or in an address alone, as a person may have retyped it.
// Case, spaces, punctuation and digits that stand for letters do not matter. Its errors are
// [words.Phrase]s, which say where to look.
func Read(typed string) (wick.Address, error) {
	text := simplify(typed)
	start := prefixPattern.FindString(text)
	if start == "" {
		return wick.Address{}, words.New("This has no address in it. Copy the whole link, with the part that starts with wick1.")
	}
	text = text[len(start):]
	for _, reading := range readings(text) {
		if a, right := parse(reading); right {
			return a, nil
		}
	}
	if part, found := mistakenPart(text); found {
		return wick.Address{}, words.New("The address has a typing mistake. Check part {n} after wick1, where you have “{typed}”.",
			part+1, text[min(part*partSize, len(text)):min((part+1)*partSize, len(text))])
	}
	if len(text) != length {
		return wick.Address{}, words.New("After wick1, an address has 56 letters and digits, and this has {n}. Copy all of it again.", len(text))
	}
	return wick.Address{}, words.New("The address has more than one typing mistake. Check each of its parts.")
}

// query matches what sites and mail programs add to the end of a link, such as ?utm_source=x.
var query = regexp.MustCompile(`(?s)[?&][\w.;-]+=.*`)

var prefixPattern = regexp.MustCompile(`^(w|vv)[il1]ck[il1]`)

// ligatures are what copying from a PDF can give.
var ligatures = strings.NewReplacer("ﬀ", "ff", "ﬁ", "fi", "ﬂ", "fl", "ﬃ", "ffi", "ﬄ", "ffl")

// simplify keeps the letters and digits of what follows the host, in lower-case ASCII.
func simplify(typed string) string {
	if unescaped, err := url.PathUnescape(typed); err == nil { // a browser turns a space into %20
		typed = unescaped
	}
	typed = typed[strings.LastIndex(typed, "#")+1:]
	typed = strings.TrimRight(strings.TrimSpace(query.ReplaceAllString(typed, "")), "/")
	typed = typed[strings.LastIndex(typed, "/")+1:]
	return strings.Map(func(r rune) rune {
		switch {
		case r == '|':
			return '1'
		case '٠' <= r && r <= '٩': // an Arabic keyboard's digits
			return '0' + r - '٠'
		case !unicode.IsLetter(r) && !unicode.IsDigit(r):
			return -1
		case r > unicode.MaxASCII:
			return '?' // it is wrong, but holds a character's place
		}
		return r
	}, strings.ToLower(ligatures.Replace(typed)))
}
