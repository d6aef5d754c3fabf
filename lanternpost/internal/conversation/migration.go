package conversation

// Package migrate files what earlier sessions had acknowledged, outside any step. It needs these.

import (
	"crypto/sha256"
	"encoding/hex"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost"
)

// Mask returns the Day and the Hour of the run at a position.
func (h *Head) Mask(position int, t time.Time) (days int, hour int64) { return h.mask(position, t) }

// NamingKey returns the key for a conversation that had none before level 5. Every copy of a spool that is converted
// gives it the same one, so that a backup finds the memos of later choices. It is no secret, and seals nothing.
func NamingKey(box wick.SessionID) Key {
	return sha256.Sum256(append([]byte("lanternpost 1 naming key "), box[:]...))
}

// RatchetsFrom returns the ratchet of a cell that had a salt before level 5. It stands before any decision was made.
func RatchetsFrom(salt []byte) Ratchets {
	first := Ratchet{PeriodOf(time.Date(2025, 1, 1, 0, 0, 0, 0, time.UTC)), sha256.Sum256(append([]byte("lanternpost 1 first ratchet "), salt...))}
	name := first.derive("name")
	return Ratchets{hex.EncodeToString(name[:16]): first}
}

// Salt returns one for pointers, which gives away neither the ratchet nor what that came from.
func (r Ratchet) Salt() []byte {
	salt := r.derive("salt")
	return salt[:]
}

// Judge returns the verdict on a document whose bytes have all been sealed.
func (d *Document) Judge() lanternpost.Verdict { return d.verdict() }
