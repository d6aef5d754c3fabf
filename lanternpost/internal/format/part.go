package format

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"fmt"
)

const (
	// PartSize is how much of a document is encrypted, moved and held in memory
	// at once: what is left of a sealed part after its nonce and tag.
	PartSize = SealedPartSize - SealOverhead
	// SealOverhead is the nonce and the tag.
	SealOverhead = 12 + 16
	// SealedPartSize fits one record, and is a sixteenth of a bulk stream's
	// window, so that waiting for a whole part never stalls the stream.
	SealedPartSize = 256 << 10
)

// A DocumentKey encrypts one document at rest. Forgetting the key erases the
// document, wherever copies of its parts may linger.
type DocumentKey [32]byte

// MarshalText implements encoding.TextMarshaler, for the record that holds the key.
func (k DocumentKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *DocumentKey) UnmarshalText(text []byte) error { return Unhex(k[:], text) }

// NewDocumentKey draws a fresh key.
func NewDocumentKey() (k DocumentKey) {
	rand.Read(k[:])
	return k
}

// Seal encrypts the document's nth part.
func (k *DocumentKey) Seal(n int, part []byte) []byte {
	return k.aead().Seal(nil, nil, part, binary.BigEndian.AppendUint64(nil, uint64(n)))
}

// Open decrypts the document's nth part.
func (k *DocumentKey) Open(n int, sealed []byte) ([]byte, error) {
	part, err := k.aead().Open(nil, nil, sealed, binary.BigEndian.AppendUint64(nil, uint64(n)))
	if err != nil {
		return nil, fmt.Errorf("part %d of the document is damaged", n)
	}
	return part, nil
}

// Stream returns the AES-CTR key stream from an offset on, for a key that has no other use. It hides bytes, and a hash must guard them.
func (k *DocumentKey) Stream(offset int64) cipher.Stream {
	block, _ := aes.NewCipher(k[:]) // it has 32 bytes
	stream := cipher.NewCTR(block, binary.BigEndian.AppendUint64(make([]byte, 8), uint64(offset/aes.BlockSize)))
	skipped := make([]byte, offset%aes.BlockSize)
	stream.XORKeyStream(skipped, skipped)
	return stream
}

func (k *DocumentKey) aead() cipher.AEAD {
	// Neither can fail with a 32-byte key.
	block, _ := aes.NewCipher(k[:])
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}
