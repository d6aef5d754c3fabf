// Package yesterday makes up the ended conversations of a day on a full line, for `wick-lab run --day`.
//
// Only the newsroom knows how its records are stored, and only the desk its sketches. So a test of each lays
// those down, and the lab runs the two tests with a [Job].
package yesterday

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"sync"
	"testing"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
)

const (
	// Variable has the Job, as JSON.
	Variable = "WICK_LAB_DAY"
	// Needle is a word that only the oldest conversation has.
	Needle = "reservoir"

	meanMessages = 41
	vocabulary   = 50_000
)

// A Job is one cell to load.
type Job struct {
	Conversations int
	Files         []string // the nodes' own
	DeskKey       [32]byte
	// The newsroom's test prints these, once it has loaded the spools.
	Era    uint64
	Bucket string // where it then serves the day's segments, until its input ends
}

// Given returns the lab's Job, or skips the test.
func Given(t *testing.T) (job Job) {
	if os.Getenv(Variable) == "" {
		t.Skip("`wick-lab run --day` runs this")
	}
	must.Succeed(t, json.Unmarshal([]byte(os.Getenv(Variable)), &job))
	return job
}

// A Conversation is one of the day's. The oldest is zero.
type Conversation int

// Key returns the key of its one segment.
func (c Conversation) Key() [32]byte { return sha256.Sum256(fmt.Append(nil, c)) }

// IDs returns its own ID, and that of its session. Those of sessions rise.
func (c Conversation) IDs() (own [16]byte, session wick.SessionID) {
	key := c.Key()
	ids := sha256.Sum256(key[:])
	session = wick.SessionID(ids[16:])
	binary.BigEndian.PutUint32(session[:], uint32(c))
	session[len(session)-1] = 0 // or a few would name another cell
	return [16]byte(ids[:16]), session
}

// Length returns how many messages it has.
func (c Conversation) Length() int {
	return 1 + int(rand.New(rand.NewPCG(uint64(c), 2)).ExpFloat64()*(meanMessages-0.5))
}

// Texts returns its messages. Their lengths are uneven, and their words recur by Zipf's law.
func (c Conversation) Texts() [][]byte {
	random := rand.New(rand.NewPCG(uint64(c), 1))
	texts := make([][]byte, c.Length())
	if c == 0 {
		texts[0] = []byte(Needle)
	}
	words := words()
	for i := range texts {
		for size := 135 * math.Exp(random.NormFloat64()); len(texts[i]) < int(size)+1; {
			rank := math.Exp(math.Log(vocabulary) * random.Float64())
			texts[i] = append(append(texts[i], ' '), words[int(rank)]...)
		}
	}
	return texts
}

var words = sync.OnceValue(func() (all []string) {
	for rank := range vocabulary + 1 {
		all = append(all, Word(rank))
	}
	return all
})

// Word spells a rank in syllables, so that the commonest words are the shortest.
func Word(rank int) string {
	var word []byte
	for ; rank > 0; rank /= 70 {
		word = append(word, "bcdfghklmnprtv"[rank%70/5], "aiouy"[rank%5])
	}
	return string(word)
}
