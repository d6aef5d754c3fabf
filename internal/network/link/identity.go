package link

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"fmt"
)

// A Key is a node's public identity: an Ed25519 key, written in hex.
type Key [ed25519.PublicKeySize]byte

func (k Key) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) error {
	b, err := hex.DecodeString(string(text))
	if err != nil || len(b) != len(k) {
		return fmt.Errorf("an identity is %d hex digits, as `wick-node keygen` prints it", 2*len(k))
	}
	*k = Key(b)
	return nil
}

// An Identity is a node's long-term signing key.
type Identity struct {
	private ed25519.PrivateKey
	cert    tls.Certificate
}

// NewIdentity draws a fresh identity.
func NewIdentity() *Identity {
	var seed [ed25519.SeedSize]byte
	rand.Read(seed[:])
	return IdentityFromSeed(seed)
}

// IdentityFromSeed returns the identity whose Seed is seed.
func IdentityFromSeed(seed [ed25519.SeedSize]byte) *Identity {
	private := ed25519.NewKeyFromSeed(seed[:])
	// TLS wants a certificate, but peers look only at the key inside it.
	blank := &x509.Certificate{}
	der, err := x509.CreateCertificate(rand.Reader, blank, blank, private.Public(), private)
	if err != nil {
		panic("link: cannot self-sign a blank certificate: " + err.Error()) // no input can cause this
	}
	return &Identity{private, tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private}}
}

// Key returns the public half.
func (id *Identity) Key() Key { return Key(id.private[ed25519.SeedSize:]) }

// Seed returns the secret from which the identity is derived.
func (id *Identity) Seed() [ed25519.SeedSize]byte { return [ed25519.SeedSize]byte(id.private.Seed()) }

// Sign signs message. TLS signs with the same key, so a message must begin
// with a label of its own, and not with the 64 spaces that TLS uses.
func (id *Identity) Sign(message []byte) []byte { return ed25519.Sign(id.private, message) }

// Verify reports whether signature is k's signature of message.
func (k Key) Verify(message, signature []byte) bool { return ed25519.Verify(k[:], message, signature) }
