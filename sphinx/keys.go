package sphinx

import (
	"crypto/rand"
	"fmt"
	"sync"

	"example.org/wick/internal/base/x25519"
)

// KeySize is the size of a public or a private mixing key.
const KeySize = 32

// A PublicKey is the public half of a mixing key, an X25519 key. It builds a
// table for itself on first use, so keep one for each key and share it: it is
// safe for concurrent use.
type PublicKey struct {
	base *x25519.Base
}

// ParsePublicKey refuses anything but a point on the curve, of large order. So
// no relay can publish a key that makes a sender fail.
func ParsePublicKey(b []byte) (*PublicKey, error) {
	if len(b) != KeySize {
		return nil, fmt.Errorf("sphinx: a public key has %d bytes, not %d", KeySize, len(b))
	}
	base, err := x25519.NewBase([KeySize]byte(b))
	if err != nil {
		return nil, fmt.Errorf("sphinx: unusable public key: %w", err)
	}
	return &PublicKey{base}, nil
}

// Bytes returns the key as ParsePublicKey takes it.
func (k *PublicKey) Bytes() [KeySize]byte { return k.base.Bytes() }

// A PrivateKey is the private half of a mixing key. It cannot be saved, because
// a key that outlived its replay tags would allow replays. It is safe for
// concurrent use.
type PrivateKey struct {
	public *PublicKey

	mu     sync.RWMutex
	scalar [KeySize]byte
	erased bool
}

// GenerateKey returns a fresh mixing key.
func GenerateKey() *PrivateKey {
	var scalar [KeySize]byte
	defer clear(scalar[:])
	rand.Read(scalar[:])
	return newPrivateKey(&scalar)
}

func newPrivateKey(scalar *[KeySize]byte) *PrivateKey {
	return &PrivateKey{public: &PublicKey{x25519.PublicBase(scalar)}, scalar: *scalar}
}

// Public returns the key's public half.
func (k *PrivateKey) Public() *PublicKey { return k.public }

// Erase overwrites the key. Unwrapping with it then fails with ErrErased.
func (k *PrivateKey) Erase() {
	k.mu.Lock()
	defer k.mu.Unlock()
	clear(k.scalar[:])
	k.erased = true
}

// copyTo reports whether the key is still there.
func (k *PrivateKey) copyTo(scalar *[KeySize]byte) bool {
	k.mu.RLock()
	defer k.mu.RUnlock()
	*scalar = k.scalar
	return !k.erased
}
