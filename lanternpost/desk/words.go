package desk

// What counts as the same word. Case and accents never count. Nor do endings: two words match if they
// share a stem. Nothing says what language a tip is in, so a word gets the stem of every language that
// is written in its script.

import (
	"iter"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/blevesearch/snowballstem"
	"github.com/blevesearch/snowballstem/arabic"
	"github.com/blevesearch/snowballstem/english"
	"github.com/blevesearch/snowballstem/french"
	"github.com/blevesearch/snowballstem/russian"
	"github.com/blevesearch/snowballstem/spanish"
	"golang.org/x/text/unicode/norm"
)

// Words outside these lengths, in bytes, have no endings to speak of.
const (
	shortestStemmed = 4
	longestStemmed  = 40
)

type stemmer func(*snowballstem.Env) bool

var scripts = []struct {
	letters  *unicode.RangeTable
	stemmers []stemmer
}{
	{unicode.Latin, []stemmer{english.Stem, spanish.Stem, french.Stem}},
	{unicode.Arabic, []stemmer{arabic.Stem, stemWithoutArticle}},
	{unicode.Cyrillic, []stemmer{russian.Stem}},
}

// accents are the marks that people leave out when they type: those of Latin, Greek and Cyrillic, and
// the vowel signs of Hebrew and Arabic. In other scripts a mark is as much as a letter.
var accents = &unicode.RangeTable{R16: []unicode.Range16{
	{Lo: 0x0300, Hi: 0x036f, Stride: 1},
	{Lo: 0x0591, Hi: 0x05c7, Stride: 1},
	{Lo: 0x0640, Hi: 0x0640, Stride: 1}, // the stroke that only stretches an Arabic word
	{Lo: 0x064b, Hi: 0x065f, Stride: 1},
	{Lo: 0x0670, Hi: 0x0670, Stride: 1},
}}

// plainLetters replaces those that Unicode does not take apart into a letter and an accent.
var plainLetters = strings.NewReplacer("ß", "ss", "æ", "ae", "œ", "oe", "ø", "o", "ł", "l", "đ", "d", "ı", "i", "ς", "σ", "ى", "ي", "ٱ", "ا")

// words yields the runs of letters and digits in text, in lower case. In the
// scripts that put no spaces between words, each character is one.
func words(text string) iter.Seq[string] {
	return func(yield func(string) bool) {
		text := strings.ToLower(text) + " "
		start := 0
		for i, r := range text {
			alone := r > unicode.MaxLatin1 && unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai)
			if !alone && (unicode.IsLetter(r) || unicode.IsDigit(r) || unicode.IsMark(r)) {
				continue
			}
			if start < i && !yield(text[start:i]) {
				return
			}
			if alone && !yield(string(r)) {
				return
			}
			start = i + utf8.RuneLen(r) // ToLower has replaced what was invalid
		}
	}
}

// fold takes the accents off a word.
func fold(word string) string {
	if !strings.ContainsFunc(word, func(r rune) bool { return r > unicode.MaxASCII }) {
		return word
	}
	return plainLetters.Replace(strings.Map(func(r rune) rune {
		if unicode.Is(accents, r) {
			return -1
		}
		return r
	}, norm.NFKD.String(word)))
}

// stems returns a word's stems, without accents. There is at least one.
func stems(word string) []string {
	folded := fold(word)
	stemmers := stemmersOf(folded)
	if len(stemmers) == 0 {
		return []string{folded}
	}
	// Stemmers know some endings only by their accents, and others may have typed the word without.
	spellings := slices.Compact([]string{folded, norm.NFC.String(word)})
	var found []string
	for _, spelling := range spellings {
		for _, stem := range stemmers {
			env := snowballstem.NewEnv(spelling)
			stem(env)
			found = append(found, fold(env.Current()))
		}
	}
	slices.Sort(found)
	return slices.Compact(found)
}

func stemmersOf(word string) []stemmer {
	if len(word) < shortestStemmed || len(word) > longestStemmed || strings.ContainsFunc(word, unicode.IsDigit) {
		return nil
	}
	first, _ := utf8.DecodeRuneInString(word)
	for _, script := range scripts {
		if unicode.Is(script.letters, first) {
			return script.stemmers
		}
	}
	return nil
}

// stemWithoutArticle mends a gap in the Arabic stemmer, which leaves "and the" on a word.
func stemWithoutArticle(env *snowballstem.Env) bool {
	for _, article := range []string{"وال", "فال", "ولل", "وبال"} {
		if rest, found := strings.CutPrefix(env.Current(), article); found && len(rest) > shortestStemmed {
			env.SetCurrent(rest)
			break
		}
	}
	return arabic.Stem(env)
}
