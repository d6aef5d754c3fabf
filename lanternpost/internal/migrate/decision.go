package migrate

// At levels 5 and 6 a source's choice also left a decision in the archive, for any earlier conversation of its codename.
// It was sealed under each cell's ratchet: a key that is hashed forward as time passes, so that only earlier backups open it.
// A backup from before level 5 has no ratchet, but its cell's followed from the salt.

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"example.org/wick/internal/command/rewrite"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/archive"
	"example.org/wick/lanternpost/internal/conversation"
	"example.org/wick/lanternpost/internal/format"
)

const (
	ratchetsKey   = "conversation-ratchets"
	decisionsName = "decisions" + archive.MemoSuffix

	ratchetPeriod = 10 * time.Minute
	// A sealed decision's number is its period, and then so many random bits.
	randomBits = 40
)

// A decision is a choice that holds for every conversation that a codename had begun by some time.
type decision struct {
	Lookup lanternpost.ID
	Option format.Option
	Time   time.Time
}

// A ratchet has the key of one period, from which every later period's follows.
type ratchet struct {
	Period int
	Key    format.DocumentKey
}

// A sealing is a decision under one ratchet.
type sealing struct {
	Period int
	Sealed []byte
}

func (r ratchet) derive(purpose string) format.DocumentKey {
	return sha256.Sum256(slices.Concat([]byte("lanternpost 1 ratchet "+purpose), r.Key[:]))
}

// at leaves a ratchet that is past a period where it is.
func (r ratchet) at(period int) ratchet {
	for ; r.Period < period; r.Period++ {
		r.Key = r.derive("next")
	}
	return r
}

// writeRatchet gives a cell from before level 5 the one that it would have had.
func writeRatchet(w *rewrite.Rewrite) error {
	salt := w.Entry(conversation.SaltKey)
	if salt == nil { // as at level 1
		return nil
	}
	start := time.Date(2025, 1, 1, 0, 0, 0, 0, time.UTC).Unix() / int64(ratchetPeriod/time.Second)
	first := ratchet{int(start), sha256.Sum256(append([]byte("lanternpost 1 first ratchet "), salt...))}
	name := first.derive("name")
	putJSON(w, ratchetsKey, map[string]ratchet{hex.EncodeToString(name[:16]): first})
	return nil
}

// readDecisions returns those that the cell's ratchets open, by lookup key, and whether it could account for all.
func (m *Memos) readDecisions(ctx context.Context, w *rewrite.Rewrite) (found map[lanternpost.ID][]decision, whole bool, err error) {
	first := entryOf[map[string]ratchet](w, ratchetsKey)
	near := maps.Clone(first) // so as to hash through the years once, and not for each
	parts, err := m.parts(ctx, decisionsName)
	found = map[lanternpost.ID][]decision{}
	whole = true
	for _, number := range slices.Sorted(maps.Keys(parts)) {
		period := number >> randomBits
		if !slices.ContainsFunc(slices.Collect(maps.Values(first)), func(r ratchet) bool { return r.Period <= period }) {
			continue // it is older than the backup
		}
		var sealings map[string]sealing
		json.Unmarshal(parts[number], &sealings) // what is damaged has none
		ours := false
		for name, s := range sealings {
			r, known := near[name]
			ours = ours || known
			if !known || s.Period > period { // which bounds the hashing
				continue
			}
			if r.Period > s.Period { // another cell's clock was ahead
				r = first[name]
			}
			near[name] = r.at(s.Period)
			key := near[name].derive("seal")
			var d decision
			if plain, err := key.Open(0, s.Sealed); err == nil && json.Unmarshal(plain, &d) == nil {
				found[d.Lookup] = append(found[d.Lookup], d)
			}
		}
		// One that is sealed for only some cells was followed by another.
		whole = whole && (ours || len(sealings) > 0 && len(sealings) < m.Cells)
	}
	return found, whole, err
}
