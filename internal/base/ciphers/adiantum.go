package ciphers

// This is Crowley and Biggers, "Adiantum: length-preserving encryption for entry-level processors", with XChaCha12 and AES-256.

import (
	"crypto/aes"
	"encoding/binary"
	"math/bits"
	"slices"

	//lint:ignore SA1019 Adiantum needs the bare hash, which only this package exports.
	"golang.org/x/crypto/poly1305"
)

const (
	// NH takes chunks of up to chunkSize, in units, and makes a digest of each.
	chunkSize  = 1024
	unitSize   = 16
	digestSize = 32
	nhKeySize  = chunkSize + 3*unitSize
)

// subkeys are those of AES, of the tweak's Poly1305, of the message's, and of NH.
type subkeys [32 + 16 + 16 + nhKeySize]byte

// crypt hashes the bulk of data into its last block, draws the bulk's stream from that block in its
// encrypted form, and hashes the new bulk out again.
func crypt(key *[32]byte, data []byte, encrypt bool) {
	var keys subkeys
	xchacha12(key, &[24]byte{1}, keys[:])
	block, _ := aes.NewCipher(keys[:32]) // the size is right
	bulk := data[:len(data)-aes.BlockSize]
	last := data[len(bulk):]

	readNumber(last).plus(keys.hash(bulk)).write(last)
	if encrypt {
		block.Encrypt(last, last)
	}
	nonce := [24]byte{aes.BlockSize: 1}
	copy(nonce[:], last)
	xchacha12(key, &nonce, bulk)
	if !encrypt {
		block.Decrypt(last, last)
	}
	readNumber(last).minus(keys.hash(bulk)).write(last)
}

func (k *subkeys) hash(message []byte) number {
	var length [16]byte
	binary.LittleEndian.PutUint64(length[:], uint64(8*len(message)))

	digests := make([]byte, 0, 4*digestSize) // enough for a packet
	for chunk := range slices.Chunk(message, chunkSize) {
		if len(chunk)%unitSize != 0 {
			var padded [chunkSize]byte
			copy(padded[:], chunk)
			chunk = padded[:(len(chunk)/unitSize+1)*unitSize]
		}
		var digest [digestSize]byte
		nh(&digest, (*[nhKeySize]byte)(k[64:]), chunk)
		digests = append(digests, digest[:]...)
	}
	return polynomial(k[32:48], length[:]).plus(polynomial(k[48:64], digests))
}

// polynomial is Poly1305 with nothing added at the end.
func polynomial(point, message []byte) number {
	var key [32]byte
	var sum [poly1305.TagSize]byte
	copy(key[:], point)
	poly1305.Sum(&sum, message, &key)
	return readNumber(sum[:])
}

// A number is taken modulo 2^128.
type number struct{ low, high uint64 }

func readNumber(b []byte) number {
	return number{binary.LittleEndian.Uint64(b), binary.LittleEndian.Uint64(b[8:])}
}

func (n number) write(b []byte) {
	binary.LittleEndian.PutUint64(b, n.low)
	binary.LittleEndian.PutUint64(b[8:], n.high)
}

func (n number) plus(m number) number {
	low, carry := bits.Add64(n.low, m.low, 0)
	return number{low, n.high + m.high + carry}
}

func (n number) minus(m number) number {
	low, borrow := bits.Sub64(n.low, m.low, 0)
	return number{low, n.high - m.high - borrow}
}
