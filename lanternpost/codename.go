package lanternpost

import (
	"cmp"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"unicode"

	"github.com/sethvargo/go-diceware/diceware"
	"golang.org/x/crypto/argon2"
	"golang.org/x/text/unicode/norm"

	"example.org/wick"
	wasmargon2 "example.org/wick/lanternpost/internal/argon2"
	"example.org/wick/lanternpost/internal/format"
)

// CodenameWords is the length of a codename. Seven words of the EFF's list of
// 7,776 hold 90.4 bits.
const CodenameWords = 7

// Argon2id's costs are RFC 9106's second recommendation with four times the
// memory, which an old laptop still has. Changing one orphans every codename.
const (
	stretchPasses = 3
	stretchKiB    = 256 << 10
	stretchLanes  = 4
)

// A Codename is all that a source needs to remember: lower-case words, with
// one space between them.
type Codename string

// NewCodename draws a fresh codename.
func NewCodename() Codename {
	// The only error is crypto/rand's, which does not return one.
	return Codename(strings.Join(diceware.MustGenerate(CodenameWords), " "))
}

// ParseCodename reads a codename as a person types or pastes it: only its letters count, in any case
// or form. Its errors point at the word that is wrong, and never repeat one.
func ParseCodename(typed string) (Codename, error) {
	var words []string
	for _, w := range plainWords(typed) {
		// Four words of the list have a hyphen of their own. Their first halves are not in it.
		if last := len(words) - 1; last >= 0 && wordList()[words[last]+"-"+w] {
			words[last] += "-" + w
		} else {
			words = append(words, w)
		}
	}
	if len(words) != CodenameWords {
		return "", &CodenameError{Words: len(words)}
	}
	for i, w := range words {
		words[i] = cmp.Or(hyphened[w], w)
		if !wordList()[words[i]] {
			return "", &CodenameError{Words: len(words), Misspelt: i + 1}
		}
	}
	return Codename(strings.Join(words, " ")), nil
}

var hyphened = map[string]string{"dropdown": "drop-down", "felttip": "felt-tip", "tshirt": "t-shirt"}

// Spellings returns c, and then any other codename with the same letters. The list of words has both "yo-yo" and "yoyo".
func (c Codename) Spellings() []Codename {
	twins := map[string]string{"yo-yo": "yoyo", "yoyo": "yo-yo"}
	all := []Codename{c}
	for i, word := range strings.Fields(string(c)) {
		if twins[word] == "" {
			continue
		}
		for _, spelling := range all {
			words := strings.Fields(string(spelling))
			words[i] = twins[word]
			all = append(all, Codename(strings.Join(words, " ")))
		}
	}
	return all
}

// plainWords returns the runs of letters in a text, in lower case. Accents and characters of no width are left out.
func plainWords(text string) []string {
	text = strings.Map(func(r rune) rune {
		if unicode.In(r, unicode.Mn, unicode.Cf) {
			return -1
		}
		return unicode.ToLower(r)
	}, norm.NFKD.String(text))
	return strings.FieldsFunc(text, func(r rune) bool { return !unicode.IsLetter(r) })
}

// A CodenameError says what is wrong with a codename as it was typed.
type CodenameError struct {
	Words    int // how many were typed
	Misspelt int // the first that no codename has, counted from 1; or 0 if it is their number that is wrong
}

func (e *CodenameError) Error() string {
	if e.Misspelt > 0 {
		return fmt.Sprintf("word %d is not one that codenames use: check its spelling", e.Misspelt)
	}
	return fmt.Sprintf("a codename has %d words, and this has %d: type them all, with spaces between", CodenameWords, e.Words)
}

var wordList = sync.OnceValue(func() map[string]bool {
	list := diceware.WordListEffLarge()
	words := make(map[string]bool)
	for roll := 11111; roll <= 66666; roll++ {
		if w := list.WordAt(roll); w != "" {
			words[w] = true
		}
	}
	return words
})

// A Secret is a stretched codename. It opens the source's folder, and proves
// to the newsroom whose conversation a new session takes up.
type Secret [32]byte

// Secret stretches the codename, which takes about a second and 256 MiB. The
// newsroom's address is the salt, so that two newsrooms cannot tell that they
// were given the same codename, nor one pose as the source to the other.
func (c Codename) Secret(address string) Secret {
	salt := []byte("lanternpost codename 1 " + address)
	stretch := argon2.IDKey
	if runtime.GOOS == "js" {
		stretch = wasmargon2.IDKey
	}
	return Secret(stretch([]byte(c), salt, stretchPasses, stretchKiB, stretchLanes, uint32(len(Secret{}))))
}

// ID returns the lookup key, by which the newsroom finds the secret's conversation. Editors know that by [Conversation.ID].
func (s Secret) ID() ID { return s.proof(0).ID() }

// proof returns what the source shows after so many revocations.
func (s Secret) proof(revocations int) format.Proof {
	last := format.Proof(s.derive("proof"))
	return last.Earlier(wick.MaxRevocations - revocations)
}

func (s Secret) folderKey() [32]byte { return s.derive("folder") }

func (s Secret) derive(purpose string) [32]byte {
	key, _ := hkdf.Expand(sha256.New, s[:], "lanternpost 1 "+purpose, 32) // fails only on a length over 8 KB
	return [32]byte(key)
}
