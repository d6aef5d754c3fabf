package attack

import (
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"example.org/wick/internal/base/wire"
	"example.org/wick/internal/protocol/session"
	"example.org/wick/internal/protocol/supply"
)

// This file is a hostile service's own reading and writing of a session's packets, by
// docs/sessions.md. It holds the keys by right: it is one end.

const (
	protocol     = 4 // the version, which a forward packet's seal covers
	kindForward  = 2
	kindReply    = 4
	envelopeSize = 1 + 2 + len(session.ID{})
	secretsEntry = "k"
	keySize      = chacha20poly1305.KeySize
)

var errFormat = errors.New("the session's format has changed: bring service.go and transcript.go in package attack up to date")

type sessionKeys struct {
	id      session.ID
	forward []cipher.AEAD // all that it has had or offered, the newest last
	reply   cipher.AEAD
}

// use takes a pair of keys from the start of a text.
func (k *sessionKeys) use(pair []byte) {
	k.expect(pair)
	k.reply, _ = chacha20poly1305.NewX(pair[keySize : 2*keySize]) // the size is right
}

// expect takes a pair of keys that the source may come to use.
func (k *sessionKeys) expect(pair []byte) {
	forward, _ := chacha20poly1305.NewX(pair[:keySize]) // the size is right
	k.forward = append(k.forward, forward)
}

// learn takes the keys from what the intake saves. A session changes them every hour.
func (k *sessionKeys) learn(id session.ID, changes []session.Change) {
	for _, c := range changes {
		if c.Key != secretsEntry || len(c.Value) < 4*keySize {
			continue
		}
		k.id = id
		k.use(c.Value)
		r := wire.NewReader(c.Value[4*keySize:]) // after the bond, and the key that checks knocks
		r.Uint()                                 // the revocations
		r.Uint()                                 // the last offer that was answered
		var hasNext, hasPrevious bool
		r.Flags(&hasNext, &hasPrevious)
		if hasNext {
			k.expect(r.Bytes(2 * keySize))
		}
	}
}

// heard is a forward packet, as the service reads it.
type heard struct {
	plain  []byte
	ask    bool
	number uint64
	supply supply.Supply
}

// A sighting is all that a packet tells the service, but for its blocks and its streams' bytes.
type sighting struct {
	at                float64
	number            int
	first, blocks     int // of its supply
	ask, probe, knock bool
	dead              bool // it revokes blocks
}

func (h *heard) sighting(at float64) sighting {
	s := &h.supply
	return sighting{at, int(h.number), int(s.First), len(s.Blocks), h.ask, s.Kind == supply.Probe, false, len(s.Dead) > 0}
}

func (k *sessionKeys) read(message []byte) (*heard, error) {
	const nonceEnd = envelopeSize + chacha20poly1305.NonceSizeX
	if len(message) < nonceEnd {
		return nil, errFormat
	}
	var plain []byte
	err := errFormat
	for _, key := range slices.Backward(k.forward) {
		plain, err = key.Open(nil, message[envelopeSize:nonceEnd], message[nonceEnd:], []byte{kindForward, protocol})
		if err == nil {
			break
		}
	}
	h := &heard{plain: plain}
	r := wire.NewReader(plain)
	var supplied, other, paced bool
	r.Flags(&h.ask, &supplied, &other, &other, &other, &paced)
	_ = r.Uint()
	h.number = r.Uint()
	if paced {
		_ = r.Uint()
	}
	if supplied {
		h.supply.Parse(r)
	}
	if err != nil || r.Err() != nil {
		return nil, errFormat
	}
	return h, nil
}

// forge returns a reply that asks for an answer. The source believes its snapshot if its number is
// the greatest yet.
func (k *sessionKeys) forge(number uint64, snapshot *supply.Snapshot, frames ...byte) []byte {
	plain := wire.AppendUints(wire.AppendFlags(nil, true, false), uint64(session.Running), number, 0, 0, 0)
	plain = append(snapshot.Append(plain), frames...)
	var nonce [chacha20poly1305.NonceSizeX]byte
	rand.Read(nonce[:])
	message := binary.BigEndian.AppendUint16([]byte{kindReply}, uint16(len(nonce)+len(plain)+chacha20poly1305.Overhead))
	return k.reply.Seal(append(append(message, k.id[:]...), nonce[:]...), nonce[:], plain, []byte{kindReply})
}

// span returns the set of the block numbers from one to before another.
func span(from, to supply.Number) supply.Set {
	var snapshot supply.Snapshot
	if from < to {
		snapshot.Parse(wire.NewReader(wire.AppendUints(nil, 0, 0, 1, uint64(from), uint64(to-from), 0)))
	}
	return snapshot.Held
}
