package lanternpost

import (
	"slices"
	"strings"
)

const (
	// revealingWords of a codename leave 39 bits, which are within a rich guesser's reach.
	revealingWords = 4
	// revealingSpan is how many letters those words may be spread over. Further apart, they could be chance.
	revealingSpan = 100
)

// RevealedBy reports whether a text gives the codename away. It does if it has most of the words close together,
// in any order or form. It also does if it has nothing but words of the codename, as each line of a pasted list has.
func (c Codename) RevealedBy(text string) bool {
	letters := strings.Join(plainWords(text), "")
	var words, removals []string
	for word := range strings.FieldsSeq(string(c)) {
		word = strings.ReplaceAll(word, "-", "")
		words = append(words, word)
		removals = append(removals, word, "")
	}
	if letters != "" && strings.NewReplacer(removals...).Replace(letters) == "" {
		return true
	}
	words = slices.DeleteFunc(words, func(word string) bool { return !strings.Contains(letters, word) })
	if len(words) < revealingWords {
		return false
	}
	lastSeen := map[string]int{}
	for at := range len(letters) {
		near := 0
		for _, word := range words {
			if strings.HasPrefix(letters[at:], word) {
				lastSeen[word] = at
			}
			if seen, found := lastSeen[word]; found && at-seen <= revealingSpan {
				near++
			}
		}
		if near >= revealingWords {
			return true
		}
	}
	return false
}
