package sealing

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/hpke"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"example.org/wick/lanternpost/internal/format"
)

const labelPrefix = "lanternpost seal 1 "

var (
	order = binary.BigEndian

	kem  = hpke.DHKEM(ecdh.X25519())
	kdf  = hpke.HKDFSHA256()
	aead = hpke.ChaCha20Poly1305()
)

var (
	// ErrBadKey means that nothing can be sealed to a public key. No seed gives such a key.
	ErrBadKey = errors.New("that is not a key to which anything can be sealed: have it made again")
	// ErrBadWrap means that a wrap is damaged, is for someone else, or holds another key's seed.
	ErrBadWrap = errors.New("this copy of the team's key does not open: ask a colleague to supply it again")
)

// labelled joins some parts behind a label that keeps each use of a hash or a key apart from all others.
func labelled(label string, parts ...[]byte) []byte {
	return slices.Concat(append([][]byte{[]byte(labelPrefix + label + "\x00")}, parts...)...)
}

func hash(label string, parts ...[]byte) []byte {
	sum := sha256.Sum256(labelled(label, parts...))
	return sum[:]
}

// NewSeed draws a seed.
func NewSeed() (s Seed) {
	rand.Read(s[:])
	return s
}

func (s Seed) derive(purpose string) []byte {
	key, _ := hkdf.Expand(sha256.New, s[:], labelPrefix+purpose, 32) // fails only on a length over 8 KB
	return key
}

// Keys are the secret keys of a source, an editor, a team or the safe. They are safe for concurrent use.
type Keys struct {
	seed     Seed
	sign     ed25519.PrivateKey
	open     hpke.PrivateKey
	identity Identity
	id       KeyID
}

// Keys derives the seed's keys, which takes about 0.1 ms.
func (s Seed) Keys() *Keys {
	k := &Keys{seed: s, sign: ed25519.NewKeyFromSeed(s.derive("sign"))}
	k.open, _ = kem.DeriveKeyPair(s.derive("open")) // any 32 bytes give an X25519 key
	k.identity = Identity(slices.Concat(k.sign.Public().(ed25519.PublicKey), k.open.PublicKey().Bytes()))
	k.id = k.identity.Key().ID()
	return k
}

// Identity returns the public halves.
func (k *Keys) Identity() Identity { return k.identity }

// EntryID returns the ID of an editor's entry. A retry has the same, and a desk cannot test a guess at the text by it.
func (k *Keys) EntryID(conversation [16]byte, kind Kind, id string, text []byte) EntryID {
	mac := hmac.New(sha256.New, k.seed.derive("id"))
	mac.Write(order.AppendUint32(append(conversation[:], byte(kind)), uint32(len(id))))
	mac.Write([]byte(id))
	mac.Write(text)
	return format.HashedID(mac.Sum(nil))
}

// Key returns the half to which entries are sealed.
func (i Identity) Key() PublicKey { return PublicKey(i[ed25519.PublicKeySize:]) }

// Fingerprint returns a hash of both halves.
func (i Identity) Fingerprint() Fingerprint { return Fingerprint(hash("identity", i[:])) }

// Check gives [ErrBadKey] unless entries can be sealed to the identity.
func (i Identity) Check() error {
	_, err := newSender(i.Key(), nil)
	return err
}

// ID returns the key's ID.
func (k PublicKey) ID() KeyID { return KeyID(hash("key", k[:])) }

// NameOf returns the name of a signer's entry.
func NameOf(signer Fingerprint, kind Kind, id EntryID) Name {
	return Name(hash("name", signer[:], order.AppendUint64([]byte{byte(kind)}, uint64(id))))
}

// EnrolmentCode returns what an editor's own screen shows, and a colleague types before trusting that identity.
func EnrolmentCode(address [32]byte, editor Identity, account string) [16]byte {
	return [16]byte(hash("enrol", address[:], editor[:], []byte(account)))
}

// WrapTeam encrypts a team's seed to one of its members, or to the recovery key.
func WrapTeam(address [32]byte, team Seed, to Identity) ([]byte, error) {
	public := team.Keys().Identity().Key()
	wrap, err := hpke.Seal(to.Key().hpke(), kdf, aead, labelled("team", address[:], public[:]), team[:])
	if err != nil {
		return nil, ErrBadKey
	}
	return wrap, nil
}

// UnwrapTeam returns the seed of a team's key. A wrap is not signed, so that key must come from the list or the personnel.
func (k *Keys) UnwrapTeam(address [32]byte, public PublicKey, wrap []byte) (Seed, error) {
	seed, err := hpke.Open(k.open, kdf, aead, labelled("team", address[:], public[:]), wrap)
	if err != nil || len(seed) != len(Seed{}) || Seed(seed).Keys().Identity().Key() != public {
		return Seed{}, ErrBadWrap
	}
	return Seed(seed), nil
}

func (k PublicKey) hpke() hpke.PublicKey {
	public, _ := kem.NewPublicKey(k[:]) // any 32 bytes will do; a key of low order fails when it is used
	return public
}
