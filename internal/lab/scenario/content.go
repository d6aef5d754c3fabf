package scenario

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"strings"
)

// Content returns m's bytes: fresh for each message, and the same each time, so that a restarted
// source can go on with a document. A document is pseudo-random, and a message is prose.
func (s *Scenario) Content(m *Message) io.Reader {
	random := s.generator(fmt.Sprint("content ", m.Session, m.From, m.Stream(), m.Seq()))
	if m.Offers != nil {
		return strings.NewReader(m.Offers.Stream())
	}
	if m.Upload {
		return io.LimitReader(random, int64(m.Bytes))
	}
	return bytes.NewReader(prose(rand.New(random), m.Bytes))
}

const (
	vocabulary       = 50_000
	wordsPerSentence = 15
	consonants       = "tnshrdlcmwfgpb"
	vowels           = "eaoiu"
)

var endings = []string{"", "", "", "s", "ed", "ing", "ly", "tion"}

// prose returns text that costs the desk what English does: words of five or six letters on average,
// which recur by Zipf's law, and have endings.
func prose(random *rand.Rand, size int) []byte {
	text := fmt.Appendf(nil, "%08x ", random.Uint32()) // so that even short messages differ
	for len(text) < size {
		rank := int(math.Pow(vocabulary, random.Float64()))
		text = appendWord(text, rank)
		if random.IntN(wordsPerSentence) == 0 {
			text = append(text, '.')
		}
		text = append(text, ' ')
	}
	return append(text[:size-1], '.')
}

// appendWord spells a rank in syllables, so that the commonest words are the shortest.
func appendWord(text []byte, rank int) []byte {
	const syllables = len(consonants) * len(vowels)
	for rest := rank; rest > 0; rest /= syllables {
		syllable := rest % syllables
		text = append(text, consonants[syllable/len(vowels)], vowels[syllable%len(vowels)])
	}
	return append(text, endings[rank%len(endings)]...)
}
