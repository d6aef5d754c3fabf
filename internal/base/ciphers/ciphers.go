// Package ciphers has the two ciphers of Sphinx, ChaCha20 and Adiantum, for keys that are used once.
//
// The libraries are made for keys that last. Adiantum's allocates 1.9 KB for each, and ChaCha20's has no assembly
// for amd64. So with AVX2 this package does the work itself, and otherwise, or with the purego tag, they do.
// It promises the libraries' bytes, and that no branch or address depends on a secret.
package ciphers

import (
	"golang.org/x/crypto/chacha20"
	"lukechampine.com/adiantum"
)

// MaxExpanded is the most that Expand makes of one key.
const MaxExpanded = runSize

// Expand fills each of outs, which must be zero, in turn from key's ChaCha20 stream with a nonce of zero.
func Expand(key *[32]byte, outs ...[]byte) {
	if !vectors {
		var nonce [chacha20.NonceSize]byte
		c, _ := chacha20.NewUnauthenticatedCipher(key[:], nonce[:]) // the sizes are right
		for _, out := range outs {
			c.XORKeyStream(out, out)
		}
		return
	}
	var stream [MaxExpanded]byte
	s := newState(key)
	xorRuns(&s, stream[:], 20)
	rest := stream[:]
	for _, out := range outs {
		rest = rest[copy(out, rest[:len(out)]):]
	}
}

// Encrypt encrypts data, of at least 16 bytes, in place with Adiantum and no tweak.
func Encrypt(key *[32]byte, data []byte) {
	if vectors {
		crypt(key, data, true)
	} else {
		adiantum.New(new(*key)[:]).Encrypt(data, nil) // a copy, or every caller's key would be on the heap
	}
}

// Decrypt is the inverse of Encrypt.
func Decrypt(key *[32]byte, data []byte) {
	if vectors {
		crypt(key, data, false)
	} else {
		adiantum.New(new(*key)[:]).Decrypt(data, nil)
	}
}
