package search

// What counts as the same word. Case and accents never count, nor does a plain plural, nor the keyboard that a letter or a
// digit came from. A compound, such as "e-mail" or "1 200", counts both as its parts and as one word. Nothing says
// what language a tip is in, so no rule here depends on that.

import (
	"cmp"
	"iter"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"example.org/wick/lanternpost/invisible"
)

const (
	// shortestRoot is in bytes. It keeps "see" whole. Only an s may go below it, as in "MPs".
	shortestRoot = 3
	// longestParts is the bytes that a Korean syllable comes apart into. The few characters that take more
	// stand for whole phrases, and would let a flood cost ten times its size.
	longestParts = 9
	// mostJoined is how many parts of a longer compound count as one word, as "obrien" does in "O'Brien-Smith". It too bounds what a flood costs.
	mostJoined = 4
	// A long number, such as a telephone's, is the same in whatever groups it is written, up to mostGroups of them.
	shortestNumber = 7
	longestNumber  = 19
	mostGroups     = 8
	// longVowel belongs to both kinds of kana, and so to no script.
	longVowel = 'ー'
)

// accents are the marks that people leave out when they type: those of Latin, Greek and Cyrillic, and
// the vowel signs of Hebrew and Arabic. In other scripts a mark is as much as a letter.
var accents = &unicode.RangeTable{R16: []unicode.Range16{
	{Lo: 0x0300, Hi: 0x036f, Stride: 1},
	{Lo: 0x0591, Hi: 0x05c7, Stride: 1},
	{Lo: 0x0640, Hi: 0x0640, Stride: 1}, // the stroke that only stretches an Arabic word
	{Lo: 0x064b, Hi: 0x065f, Stride: 1},
	{Lo: 0x0670, Hi: 0x0670, Stride: 1},
	{Lo: 0x093c, Hi: 0x093c, Stride: 1}, // Devanagari's dot for foreign sounds
	{Lo: 0x3099, Hi: 0x309a, Stride: 1}, // kana's voicing, which would else begin the next word
}}

const (
	// joint stands between the parts of a compound, in a text that is folded.
	joint = "-"
	// joints are what may be written there, besides hyphens: apostrophes, a full stop, and the spaces that have no width.
	joints = "'’‘`´ʼʻʹ׳״._·\u200b\u200c"
	// cents begins the word that follows an amount's decimal mark, so that it is no further group of a long number.
	cents = "."
	// groupers stand between a number's groups of digits.
	groupers = ",. \u00a0\u202f\u2009٬"
	// signs follow a word with no space, and come apart into letters or digits that are no part of it.
	signs = "™℠⁰¹²³⁴⁵⁶⁷⁸⁹"
)

// unspaced are the scripts that put no spaces between words.
var unspaced = []*unicode.RangeTable{
	unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Bopomofo, unicode.Yi, unicode.Thai, unicode.Lao, unicode.Khmer,
	unicode.Myanmar, unicode.Tai_Tham, unicode.Tai_Le, unicode.New_Tai_Lue, unicode.Javanese, unicode.Balinese,
}

// plainLetters replaces those that Unicode does not take apart into a letter and an accent, and those that the
// keyboards of Arabic, Persian and Urdu each have in a form of their own.
var plainLetters = map[rune]string{
	'æ': "ae", 'œ': "oe", 'ø': "o", 'ł': "l", 'đ': "d", 'ð': "d", 'ħ': "h", 'ı': "i",
	'ٱ': "ا", 'ک': "ك", 'ڪ': "ك", 'ى': "ي", 'ی': "ي", 'ے': "ي", 'ة': "ه", 'ۃ': "ه", 'ہ': "ه", 'ھ': "ه", 'ە': "ه",
}

// compounds yields the words of a text, in lower case and without accents, with a joint between the parts of each. In the
// scripts that put no spaces between words, each character is one.
func compounds(text string) iter.Seq[string] {
	var folded strings.Builder
	folded.Grow(len(text))
	table := commonCharacters()
	var number figure // the latest
	for at, r := range text {
		switch {
		case (r == '²' || r == '³') && endsInUnit(folded.String()):
			folded.WriteString(joint + strings.TrimSpace(table[r]))
		case endsInDigit(folded.String()) && strings.ContainsRune(groupers, r):
			if at >= number.end {
				number = figureAt(text, at)
			}
			folded.WriteString(number.foldGrouper(folded.String(), at, text[at+utf8.RuneLen(r):]))
		case int(r) < len(table):
			folded.WriteString(table[r])
		default:
			folded.WriteString(foldOne(r))
		}
	}
	return func(yield func(string) bool) {
		for field := range strings.FieldsSeq(folded.String()) {
			if compound := strings.Trim(field, joint); compound != "" && !yield(compound) {
				return
			}
		}
	}
}

func partsOf(compound string) []string {
	return strings.FieldsFunc(compound, func(r rune) bool { return r == rune(joint[0]) })
}

func joined(compound string) string { return strings.ReplaceAll(compound, joint, "") }

// Words yields the parts of a text's compounds.
func Words(text string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for compound := range compounds(text) {
			for _, part := range partsOf(compound) {
				if !yield(part) {
					return
				}
			}
		}
	}
}

// EachRoot calls fn with the root of all that a text can be found by. Words that find each other have one root, but so do some others.
func EachRoot(text string, fn func(string)) {
	eachWord(text, func(word string) { fn(root(word)) })
}

// eachWord calls fn with all that a text can be found by: its words, alone and joined to their neighbours in a compound,
// and its long numbers.
func eachWord(text string, fn func(string)) {
	var groups []string // the latest digits that stand side by side
	for compound := range compounds(text) {
		groups = eachNumber(groups, compound, fn)
		if strings.IndexByte(compound, joint[0]) < 0 {
			fn(withoutArticle(compound))
			continue
		}
		whole := joined(compound)
		fn(withoutArticle(whole))
		var starts [mostJoined]int // of the latest parts
		end := 0
		for i, part := range partsOf(compound) {
			starts[i%mostJoined] = end
			end += len(part)
			for _, start := range starts[:min(i+1, mostJoined)] {
				fn(withoutArticle(whole[start:end]))
			}
		}
	}
}

// eachNumber adds a compound to a run of groups of digits, and calls fn with the long numbers that end in it.
func eachNumber(groups []string, compound string, fn func(string)) []string {
	if !allDigits(compound) {
		return groups[:0]
	}
	for _, part := range partsOf(compound) {
		groups = append(slices.Delete(groups, 0, max(len(groups)+1-mostGroups, 0)), part)
		number := part
		for i := len(groups) - 2; i >= 0 && len(number) < longestNumber; i-- {
			number = groups[i] + number
			if isLongNumber(number) {
				fn(number)
			}
		}
	}
	return groups
}

func allDigits(compound string) bool { return strings.Trim(compound, "0123456789"+joint) == "" }

func isLongNumber(word string) bool {
	return shortestNumber <= len(word) && len(word) <= longestNumber && allDigits(word)
}

// leadingNumber counts the first compounds that are a long number's groups.
func leadingNumber(compounds []string) int {
	n := 0
	for n < len(compounds) && allDigits(compounds[n]) {
		n++
	}
	if !isLongNumber(joined(strings.Join(compounds[:n], ""))) {
		return 0
	}
	return n
}

func endsInDigit(folded string) bool {
	return folded != "" && '0' <= folded[len(folded)-1] && folded[len(folded)-1] <= '9'
}

// inFours returns the groups in which the number of an account or a card is printed, or nil for any other word.
func inFours(word string) (groups []string) {
	digits := 0
	for _, r := range word {
		if '0' <= r && r <= '9' {
			digits++
		} else if r < 'a' || r > 'z' {
			return nil
		}
	}
	for ; digits >= 8 && word != ""; word = word[min(4, len(word)):] {
		groups = append(groups, word[:min(4, len(word))])
	}
	return groups
}

// leadingFours counts the first compounds that are one number's groups. The first group of such a number ends in a digit.
func leadingFours(compounds []string) int {
	for n := len(compounds); n > 1 && endsInDigit(compounds[0]); n-- {
		number := strings.Join(compounds[:n], joint)
		if endsInDigit(number) && slices.Equal(partsOf(number), inFours(joined(number))) {
			return n
		}
	}
	return 0
}

// PlainDigit returns a digit of any script as one of ASCII. Unicode keeps each script's ten together, from zero.
func PlainDigit(digit rune) rune {
	zero := digit
	for unicode.IsDigit(zero - 1) {
		zero--
	}
	return '0' + (digit-zero)%10
}

// endsInUnit reports that text ends in just one or two letters. What is raised after those may be a power, as
// in km², which people type as km2, and so is joined to them. After a longer word it is a footnote.
func endsInUnit(text string) bool {
	for letters := range 3 {
		last, size := utf8.DecodeLastRuneInString(text)
		if !unicode.IsLetter(last) {
			return letters > 0
		}
		text = text[:len(text)-size]
	}
	return false
}

// commonCharacters has foldOne's answer for all but the rarest, so that no script is much dearer than another.
var commonCharacters = sync.OnceValue(func() *[1 << 16]string {
	var table [1 << 16]string
	for r := range table {
		table[r] = foldOne(rune(r))
	}
	return &table
})

// caseless has no state, so goroutines may share it.
var caseless = cases.Fold()

func foldOne(character rune) string {
	if strings.ContainsRune(joints, character) || unicode.Is(unicode.Hyphen, character) && character != '\u00ad' {
		return joint
	}
	parts := norm.NFKD.String(string(character))
	if len(parts) > longestParts {
		return " "
	}
	var folded string
	for _, r := range caseless.String(parts) {
		switch {
		case unicode.Is(accents, r) && !unicode.IsPunct(r), invisible.Is(r) && unicode.In(r, unicode.Cf, unicode.Mn, unicode.Lo):
		case unicode.IsDigit(r):
			folded += string(PlainDigit(r))
		case unicode.In(r, unspaced...), r == longVowel:
			folded += " " + string(r) + " "
		case unicode.IsLetter(r) || unicode.IsMark(r):
			folded += cmp.Or(plainLetters[r], string(r))
		default:
			folded += " "
		}
	}
	if strings.ContainsRune(signs, character) {
		return " " + folded + " "
	}
	return folded
}

// withoutArticle takes off a word the article of Arabic.
func withoutArticle(word string) string {
	for _, article := range []string{"ال", "وال"} {
		if rest, found := strings.CutPrefix(word, article); found && len(rest) > shortestRoot {
			return rest
		}
	}
	return word
}

// beforeEs has the letters after which English or Spanish makes a plural with es. So "notes" is no plural of "not".
const beforeEs = "bdhijlnorsuxyz"

// shortSpanish are the words of one vowel whose plural in Spanish ends as an English word with a silent e does. So "cares" is no plural of "car".
var shortSpanish = strings.Fields("bar can chal clan club col crin don dron fan fin flan flor gel gen gol lar lid mal mar mil pan par plan red rol ron sal ser sol son sur tal tren vid vil")

// takesEs reports whether a word could make its plural with es.
func takesEs(word string) bool {
	last := word[len(word)-1:]
	oneVowel := strings.IndexAny(word, "aeiouy") == strings.LastIndexAny(word, "aeiouy")
	if oneVowel && strings.Contains("bdlnr", last) {
		return slices.Contains(shortSpanish, word)
	}
	return strings.Contains(beforeEs, last)
}

// isPlural reports whether one word could be the plain plural of another, in English, Spanish or French.
func isPlural(plural, singular string) bool {
	if stem, found := strings.CutSuffix(plural, "ies"); found && len(singular) >= shortestRoot && singular == stem+"y" {
		return true
	}
	switch ending, found := strings.CutPrefix(plural, singular); {
	case found && ending == "s":
		return len(plural) >= shortestRoot && !strings.HasSuffix(singular, "s")
	case found && ending == "es":
		return len(singular) >= shortestRoot && takesEs(singular)
	}
	return false
}

// root is the same for a word and its plural.
func root(word string) string {
	for len(word) > shortestRoot && (word[len(word)-1] == 's' || word[len(word)-1] == 'e') {
		word = word[:len(word)-1]
	}
	if len(word) < shortestRoot {
		return word
	}
	if rest, found := strings.CutSuffix(word, "y"); found {
		return rest + "i" // as its plural has
	}
	return strings.TrimSuffix(word, "s")
}
