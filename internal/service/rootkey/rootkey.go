// Package rootkey signs what package charter checks.
package rootkey

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"

	"example.org/wick/internal/base/wire"
	"example.org/wick/internal/network/charter"
)

// A Key is a service's root.
type Key struct{ private ed25519.PrivateKey }

// New returns the Key that a secret seed stands for.
func New(seed [ed25519.SeedSize]byte) Key { return Key{ed25519.NewKeyFromSeed(seed[:])} }

// Address returns the public half.
func (r Key) Address() [32]byte { return [32]byte(r.private[ed25519.SeedSize:]) }

// sign returns body and then the signature, which also covers a context that the reader knows.
func (r Key) sign(context, body []byte) string {
	signature := ed25519.Sign(r.private, slices.Concat(context, body))
	return string(body) + string(signature)
}

// Charter signs a Charter that has no list of cells.
func (r Key) Charter(revocations uint32, serial uint64, card []byte) *charter.Charter {
	return r.Sign(charter.Charter{Revocations: revocations, Serial: serial, Card: card, CardSerial: serial})
}

// Sign returns c with this key's address and signature.
func (r Key) Sign(c charter.Charter) *charter.Charter { return c.SignedBy(r.private) }

// Certify signs c for the node with that identity.
func (r Key) Certify(identity [32]byte, c charter.Certificate) string {
	body := wire.AppendUints(charter.CertificateFormat.Append(nil), uint64(c.Revocations), uint64(c.Issue))
	body = binary.AppendUvarint(body, uint64(c.Until.Unix()))
	return r.sign(charter.CertificateContext(identity), append(body, c.Handshake[:]...))
}
