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
	var removals []string
	for _, word := range c.bareWords() {
		removals = append(removals, word, "")
	}
	return letters != "" && strings.NewReplacer(removals...).Replace(letters) == "" || c.RevealedWithin(text)
}

func (c Codename) bareWords() []string { return strings.Fields(strings.ReplaceAll(string(c), "-", "")) }

// RevealedWithin is RevealedBy for a part of a longer text, which gives the codename away only by most of its words.
func (c Codename) RevealedWithin(passage string) bool {
	letters := strings.Join(plainWords(passage), "")
	words := slices.DeleteFunc(c.bareWords(), func(word string) bool { return !strings.Contains(letters, word) })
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
