// Package invisible finds the characters of a text that a reader cannot see, or cannot tell from a space.
// Whoever hands out a text can use them to mark each copy, and so learn who passed it on.
//
// It has one rule: such a character is a mark unless it stands alone where the writing around it needs one,
// as a half-space does in Persian, or a joiner in an emoji. A mark that imitates such a use is not found.
package invisible

import (
	"iter"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	noBreakSpace       = '\u00a0'
	zeroWidthSpace     = '\u200b'
	nonJoiner          = '\u200c'
	joiner             = '\u200d'
	narrowNoBreakSpace = '\u202f'
	blankBraille       = '\u2800'
	ideographicSpace   = '\u3000'
	keycap             = '\u20e3'
	asText             = '\ufe0e'
	asEmoji            = '\ufe0f'
	byteOrderMark      = '\ufeff'

	directionMarks = "\u200e\u200f\u061c"
)

// flags are the only emoji that are spelt with invisible tags: those of England, Scotland and Wales.
var flags = []string{
	"\U0001f3f4\U000e0067\U000e0062\U000e0065\U000e006e\U000e0067\U000e007f",
	"\U0001f3f4\U000e0067\U000e0062\U000e0073\U000e0063\U000e0074\U000e007f",
	"\U0001f3f4\U000e0067\U000e0062\U000e0077\U000e006c\U000e0073\U000e007f",
}

// Scripts, by what they need.
var (
	rightToLeft = []*unicode.RangeTable{unicode.Arabic, unicode.Hebrew, unicode.Syriac, unicode.Thaana, unicode.Nko, unicode.Adlam}
	joining     = []*unicode.RangeTable{unicode.Arabic, unicode.Syriac, unicode.Nko, unicode.Adlam, unicode.Mongolian,
		unicode.Devanagari, unicode.Bengali, unicode.Gurmukhi, unicode.Gujarati, unicode.Oriya, unicode.Tamil,
		unicode.Telugu, unicode.Kannada, unicode.Malayalam, unicode.Sinhala, unicode.Myanmar, unicode.Khmer}
	unspaced    = []*unicode.RangeTable{unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar, unicode.Tibetan}
	ideographic = []*unicode.RangeTable{unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Hangul}
)

// Marks yields each mark in text, with the offset of its first byte.
func Marks(text string) iter.Seq2[int, rune] {
	return func(yield func(int, rune) bool) {
		var written *scripts // looked for only once there is a need
		for at := 0; at < len(text); {
			r, size := utf8.DecodeRuneInString(text[at:])
			if r == '\U0001f3f4' {
				size = max(size, flagAt(text[at:]))
			}
			if Is(r) {
				if written == nil {
					written = scriptsOf(text)
				}
				if !written.need(r, text[:at], text[at+size:]) && !yield(at, r) {
					return
				}
			}
			at += size
		}
	}
}

// Count returns the number of marks in text.
func Count(text string) (n int) {
	for range Marks(text) {
		n++
	}
	return n
}

// Remove returns text without its marks. A mark that took room becomes an ordinary space or line break.
func Remove(text string) string {
	var clean strings.Builder
	copied := 0
	for at, r := range Marks(text) {
		clean.WriteString(text[copied:at])
		copied = at + utf8.RuneLen(r)
		switch {
		case unicode.Is(unicode.Zs, r), r == blankBraille:
			clean.WriteByte(' ')
		case unicode.IsSpace(r):
			clean.WriteByte('\n')
		}
	}
	return clean.String() + text[copied:]
}

// Is reports whether r cannot be seen, or looks like a space and is not. Whether it is a mark depends on where it stands.
func Is(r rune) bool {
	switch {
	case ' ' <= r && r <= '~', '\t' <= r && r <= '\r':
		return false
	case r == blankBraille:
		return true
	}
	return unicode.In(r, unicode.Cc, unicode.Cf, unicode.Z, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point) &&
		!unicode.Is(unicode.Prepended_Concatenation_Mark, r) // Arabic's signs for numbers, which are drawn
}

// flagAt returns the length of the flag that text begins with, or zero.
func flagAt(text string) int {
	for _, flag := range flags {
		if strings.HasPrefix(text, flag) {
			return len(flag)
		}
	}
	return 0
}

// scripts says what a whole text is written in.
type scripts struct{ rightToLeft, ideographic bool }

func scriptsOf(text string) *scripts {
	has := func(tables []*unicode.RangeTable) bool {
		return strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf && unicode.IsLetter(r) && unicode.In(r, tables...) })
	}
	return &scripts{has(rightToLeft), has(ideographic)}
}

// need reports whether r is of use between two parts of a text.
func (s *scripts) need(r rune, before, after string) bool {
	previous, _ := utf8.DecodeLastRuneInString(before)
	next, _ := utf8.DecodeRuneInString(after)
	switch {
	case r == byteOrderMark:
		return before == ""
	case r == ideographicSpace:
		return s.ideographic
	case r == joiner && isEmoji(next):
		previous, _ = utf8.DecodeLastRuneInString(strings.TrimSuffix(before, string(asEmoji)))
		return isEmoji(previous)
	case Is(previous):
		return false
	case r == asText || r == asEmoji:
		return isEmoji(previous) || next == keycap
	case unicode.Is(unicode.Variation_Selector, r):
		return unicode.In(previous, unicode.Han, unicode.Mongolian, unicode.Myanmar)
	case Is(next):
		return false
	case r == joiner || r == nonJoiner:
		letter, _ := utf8.DecodeLastRuneInString(strings.TrimRightFunc(before, isShared))
		return unicode.In(letter, joining...)
	case r == zeroWidthSpace:
		return unicode.In(previous, unspaced...) && unicode.In(next, unspaced...)
	case strings.ContainsRune(directionMarks, r):
		return s.rightToLeft
	case r == noBreakSpace || r == narrowNoBreakSpace: // as in French, and in numbers
		return previous == '«' || unicode.IsDigit(previous) || strings.ContainsRune("»:;!?", next)
	}
	return false
}

// isShared reports whether r belongs to the letter before it, and to no script of its own: a vowel sign, or Arabic's stretching stroke.
func isShared(r rune) bool { return unicode.Is(unicode.Inherited, r) && !Is(r) || r == '\u0640' }

// isEmoji takes in every symbol, and the blocks in which new emoji are put, so that it outlasts Go's tables.
func isEmoji(r rune) bool {
	switch {
	case r < utf8.RuneSelf, r == utf8.RuneError, r == blankBraille:
		return false
	case 0x1f000 <= r && r <= 0x1faff:
		return true
	}
	return unicode.IsSymbol(r) || strings.ContainsRune("‼⁉ℹ〰〽", r)
}
