// Package keyring owns a node's private mixing keys. It promises that they exist only in memory, that each
// is erased by the end of the epoch after its own, and that one which has been erased never comes back.
package keyring

import (
	"math/rand/v2"
	"time"

	"example.org/wick/internal/network/directory"
	"example.org/wick/sphinx"
)

// A Key is one that its node is to accept packets for.
type Key struct {
	ID      sphinx.KeyID
	Private *sphinx.PrivateKey
}

// A Ring is one generation's keys: the last epoch's, this one's, and those of the day ahead.
type Ring struct {
	generation directory.Generation
	first      directory.Epoch
	keys       []*sphinx.PrivateKey
}

// New starts a generation, which has no keys until it is advanced.
func New(first directory.Epoch) *Ring {
	return &Ring{generation: directory.Generation(rand.N(directory.Generations)), first: first}
}

// Generation returns the ring's.
func (r *Ring) Generation() directory.Generation { return r.generation }

// First returns the earliest epoch whose key has not been erased.
func (r *Ring) First() directory.Epoch { return r.first }

// Advance brings the ring to an epoch, with keys for span more, and reports whether there are new ones to
// publish. It never goes back, so a clock that does cannot revive a key whose replay tags are gone.
func (r *Ring) Advance(e directory.Epoch, span int) (grown bool) {
	if expired := e - 1 - r.first; expired > 0 {
		r.erase(min(int(expired), len(r.keys)))
		r.first = e - 1
	}
	// One key more than an opinion covers, so that the next epoch's opinion is
	// whole even before the next descriptor arrives.
	missing := int(e-r.first) + span + 1 - len(r.keys)
	if missing <= 0 {
		return false
	}
	// The spare keys save publishing a day's list at every epoch.
	for range min(missing+span/8, directory.MaxKeys-len(r.keys)) {
		r.keys = append(r.keys, sphinx.GenerateKey())
	}
	return true
}

// Erase ends the generation.
func (r *Ring) Erase() { r.erase(len(r.keys)) }

func (r *Ring) erase(count int) {
	for _, key := range r.keys[:count] {
		key.Erase()
	}
	r.keys = r.keys[count:]
}

// Live returns the keys of the last epoch, this one, and the next, which a
// sender whose clock is ahead may already use.
func (r *Ring) Live(e directory.Epoch) (live []Key) {
	for i, key := range r.keys {
		if at := r.first + directory.Epoch(i); at <= max(e, r.first)+1 {
			live = append(live, Key{directory.KeyID(r.generation, at), key})
		}
	}
	return live
}

// Lacks reports whether key is given for an epoch for which the ring has another.
func (r *Ring) Lacks(e directory.Epoch, key directory.MixingKey) bool {
	at := int(e - r.first)
	return key != directory.MixingKey{} && at >= 0 && at < len(r.keys) && r.keys[at].Public().Bytes() != key
}

// Descriptor returns the public halves, unsigned.
func (r *Ring) Descriptor(now time.Time) *directory.Descriptor {
	d := &directory.Descriptor{Made: now, Generation: r.generation, First: r.first}
	for _, key := range r.keys {
		d.Keys = append(d.Keys, key.Public().Bytes())
	}
	return d
}
