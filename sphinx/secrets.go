package sphinx

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"

	"golang.org/x/crypto/chacha20"
	"lukechampine.com/adiantum"
	"lukechampine.com/adiantum/hbsh"
)

// Every use of the hash has its own name, all of one length.
const (
	nameHop   = "wick/1/hop  "
	nameSeed  = "wick/1/seed "
	nameLayer = "wick/1/layer"
)

func hash(name string, parts ...[]byte) [32]byte {
	b := append(make([]byte, 0, 128), name...)
	for _, p := range parts {
		b = append(b, p...)
	}
	return sha256.Sum256(b)
}

// expand fills each of outs, which must be zero, in turn from key's stream.
func expand(key [32]byte, outs ...[]byte) {
	var nonce [chacha20.NonceSize]byte
	c, _ := chacha20.NewUnauthenticatedCipher(key[:], nonce[:]) // the sizes are right
	for _, out := range outs {
		c.XORKeyStream(out, out)
	}
}

// hopSecrets is what a sender and one hop both derive from their exchange.
type hopSecrets struct {
	macKey [32]byte
	blind  [32]byte
	tag    Tag
	stream [routeSize + relayFieldSize]byte
}

// derive hashes the point as it was written. Other encodings, and other
// points, give the same shared secret; this way they fail the MAC.
func (s *hopSecrets) derive(point, shared *[pointSize]byte) {
	*s = hopSecrets{}
	expand(hash(nameHop, point[:], shared[:]), s.macKey[:], s.blind[:], s.tag[:], s.stream[:])
}

var (
	innerPad = bytes.Repeat([]byte{0x36}, sha256.BlockSize)
	outerPad = bytes.Repeat([]byte{0x5c}, sha256.BlockSize)
)

// mac is HMAC-SHA256, spelled out because crypto/hmac allocates six times for
// each new key, which was an eighth of a block's cost.
func (s *hopSecrets) mac(route []byte) [macSize]byte {
	padded := func(pad, message []byte) [sha256.Size]byte {
		var b [sha256.BlockSize + routeSize]byte
		copy(b[:], s.macKey[:])
		subtle.XORBytes(b[:], b[:], pad)
		return sha256.Sum256(append(b[:sha256.BlockSize], message...))
	}
	inner := padded(innerPad, route)
	outer := padded(outerPad, inner[:])
	return [macSize]byte(outer[:])
}

// A layerKey is the key of one layer of a payload's encryption.
type layerKey [layerKeySize]byte

func (k *layerKey) cipher() *hbsh.HBSH {
	key := hash(nameLayer, k[:])
	return adiantum.New(key[:])
}

// encrypt works in place.
func (k *layerKey) encrypt(payload []byte) {
	k.cipher().Encrypt(payload, nil)
	tidyRegisters()
}

// decrypt works in place.
func (k *layerKey) decrypt(payload []byte) {
	k.cipher().Decrypt(payload, nil)
	tidyRegisters()
}

// seedSecrets is what a sender derives from a seed.
type seedSecrets struct {
	layers    [relays]layerKey
	inner     layerKey // the message's own layer
	ephemeral [32]byte
	padding   [lastFieldSize]byte
}

func (seed *Seed) secrets() (s seedSecrets) {
	expand(hash(nameSeed, seed[:]),
		s.layers[0][:], s.layers[1][:], s.layers[2][:], s.inner[:], s.ephemeral[:], s.padding[:])
	return s
}

// addLayers is the inverse of what the three relays do to a payload.
func (s *seedSecrets) addLayers(payload []byte) {
	for i := relays - 1; i >= 0; i-- {
		s.layers[i].encrypt(payload)
	}
}

// seal encrypts message into payload, which must be zero.
func (k *layerKey) seal(payload, message []byte) {
	copy(payload[checkSize:], message)
	k.encrypt(payload)
}

// open decrypts payload in place and returns the message in it.
func (k *layerKey) open(payload []byte) ([]byte, error) {
	k.decrypt(payload)
	var check [checkSize]byte
	if !hmac.Equal(payload[:checkSize], check[:]) {
		return nil, ErrPayload
	}
	return payload[checkSize:], nil
}
