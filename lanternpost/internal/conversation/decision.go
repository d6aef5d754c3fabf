package conversation

// A source's choice is about its codename, which may have had another conversation before. That one is deleted, but
// a backup may have it. So the choice is also recorded under the lookup key, as a Decision.
//
// Whoever seizes a server and knows a void codename must not find that it was ever used. So a decision is sealed
// under a ratchet: a key that is hashed forward as time passes. A spool soon loses the key to a decision, and every
// earlier backup can work it out.

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"example.org/wick/lanternpost/internal/format"
)

const (
	// RatchetsKey is the shared entry that has a cell's [Ratchets].
	RatchetsKey = "conversation-ratchets"
	// DecisionsName is the name in the archive whose parts are sealed decisions.
	DecisionsName = "decisions" + MemoSuffix
	// RepeatSuffix, after a memo's name, names the chore that records its decision again once every cell's ratchet is known.
	RepeatSuffix = "-again"

	ratchetPeriod = 10 * time.Minute
	// A sealed decision's number is its period, and then so many random bits.
	randomBits = 40
)

// PeriodOf returns the period that a time is in.
func PeriodOf(t time.Time) int { return int(t.Unix() / int64(ratchetPeriod/time.Second)) }

// NewRatchets draws one ratchet.
func NewRatchets(period int) Ratchets {
	return Ratchets{rand.Text(): {period, format.NewDocumentKey()}}
}

// At returns the ratchets at a period. One that is past that stays where it is.
func (rs Ratchets) At(period int) Ratchets {
	later := Ratchets{}
	for name, r := range rs {
		for ; r.Period < period; r.Period++ {
			r.Key = r.derive("next")
		}
		later[name] = r
	}
	return later
}

func (r Ratchet) derive(purpose string) format.DocumentKey {
	return sha256.Sum256(slices.Concat([]byte("lanternpost 1 ratchet "+purpose), r.Key[:]))
}

// A sealing is a decision under one ratchet.
type sealing struct {
	Period int
	Sealed []byte
}

// Seal returns a decision's part for the archive, which any one of the ratchets opens.
func (rs Ratchets) Seal(d Decision, now time.Time) (number int, part []byte) {
	latest := PeriodOf(now)
	sealings := map[string]sealing{}
	for name, r := range rs.At(latest) {
		key := r.derive("seal")
		sealings[name] = sealing{r.Period, key.Seal(0, marshal(d))}
		latest = max(latest, r.Period)
	}
	var random [8]byte
	rand.Read(random[:])
	return latest<<randomBits | int(binary.BigEndian.Uint64(random[:])>>(64-randomBits)), marshal(sealings)
}

// MayOpen reports that a part with some number is not too old for every ratchet.
func (rs Ratchets) MayOpen(number int) bool {
	for _, r := range rs {
		if r.Period <= number>>randomBits {
			return true
		}
	}
	return false
}

// Miss reports that a part is damaged, or is sealed for all of so many cells and yet under none of the ratchets.
// One that is sealed for fewer is followed by another.
func (rs Ratchets) Miss(part []byte, cells int) bool {
	var sealings map[string]sealing
	json.Unmarshal(part, &sealings) // what is damaged has none
	for name := range sealings {
		if _, known := rs[name]; known {
			return false
		}
	}
	return len(sealings) == 0 || len(sealings) >= cells
}

// Open returns the decision in a part, unless that is damaged or too old.
func (rs Ratchets) Open(number int, part []byte) (d Decision, ok bool) {
	var sealings map[string]sealing
	json.Unmarshal(part, &sealings) // what is damaged has none
	for name, s := range sealings {
		r, known := rs[name]
		if !known || s.Period > number>>randomBits { // which bounds the hashing
			continue
		}
		key := Ratchets{name: r}.At(s.Period)[name].derive("seal")
		plain, err := key.Open(0, s.Sealed)
		if err == nil && json.Unmarshal(plain, &d) == nil {
			return d, true
		}
	}
	return Decision{}, false
}

// OpenAll is Open for many parts, by number. It hashes through the years once, and not for each.
func (rs Ratchets) OpenAll(parts map[int][]byte) (decisions []Decision) {
	near := rs
	for _, number := range slices.Sorted(maps.Keys(parts)) {
		d, ok := near.Open(number, parts[number])
		if !ok { // its number may be ahead of a sealing, by another cell's clock
			d, ok = rs.Open(number, parts[number])
		}
		if ok {
			decisions = append(decisions, d)
			near = near.At(number >> randomBits)
		}
	}
	return decisions
}

// Binds reports that a decision is still to be made for a conversation. One that began later is its source's
// fresh start.
func (d Decision) Binds(h *Head) bool {
	return h.Leads(d.Lookup) && !h.Opened.After(d.Time) && !h.HasChosen(d.Option)
}

// Chore returns the [ChoreMemo] that also records the decision.
func (d Decision) Chore() Chore { return ChoreMemo + Chore(marshal(d)) }

// Memo reports whether a chore is a [ChoreMemo], and returns its decision if it has one.
func (c Chore) Memo() (d *Decision, is bool) {
	rest, is := bytes.CutPrefix([]byte(c), []byte(ChoreMemo))
	if is && json.Unmarshal(rest, &d) != nil {
		return nil, true
	}
	return d, is
}
