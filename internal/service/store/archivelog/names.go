package archivelog

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/hpke"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"filippo.io/edwards25519"
)

// Names sort by era, keys and beat, so one short listing shows a writer all that could overtake it. Each ends in a dot and
// its proof, so that a listing needs no gets. No name has a revision or a size, which would tell how busy the cell is.
const (
	eraLayout    = "%08x-%016x"
	claimLayout  = eraLayout + "-claim"
	placeLayout  = eraLayout + "-%04x-%012x"
	objectLayout = placeLayout + "-%016x-from-%x-at-%x-%x-part-%x-%t"

	nameTagSize = 16
)

var kem = hpke.DHKEM(ecdh.X25519())

// A Root is what a recovery needs of a [Secret], which may be on another machine.
type Root interface {
	// PartKey returns the key of the one part that has this name, and begins with enc.
	PartKey(o Object, enc []byte) ([]byte, error)
	// Sign returns [Secret.Claim].
	Sign(Era) (string, error)
}

// A Secret opens a cell's log and signs its claims. It is the service's root key, and stays off the servers.
//
// The log is encrypted to the X25519 form of that key, as age encrypts to an SSH key. So the service's address is all
// that a node needs, and there is no new key to hand out or to lose.
type Secret struct {
	opener hpke.PrivateKey
	signer ed25519.PrivateKey
	cell   uint8
}

// NewSecret takes the seed of the root key.
func NewSecret(seed [ed25519.SeedSize]byte, cell uint8) Secret {
	scalar := sha512.Sum512(seed[:])
	exchange, _ := ecdh.X25519().NewPrivateKey(scalar[:32]) // X25519 takes any scalar
	opener, _ := hpke.NewDHKEMPrivateKey(exchange)          // and HPKE knows that curve
	return Secret{opener, ed25519.NewKeyFromSeed(seed[:]), cell}
}

// Address returns the service's, which is the public half.
func (s Secret) Address() [32]byte { return [32]byte(s.signer[ed25519.SeedSize:]) }

// Claim returns the name of an era's claim, which is an empty object. The restored spool keeps it, to put it again.
func (s Secret) Claim(era Era) string {
	stem := fmt.Sprintf(claimLayout, era.Number, era.Draw)
	return stem + "." + hex.EncodeToString(ed25519.Sign(s.signer, claimed(s.cell, stem)))
}

// Sign implements [Root].
func (s Secret) Sign(era Era) (string, error) { return s.Claim(era), nil }

// claimed returns what a claim's signature covers. Its label sets it apart from all else that the root signs.
func claimed(cell uint8, stem string) []byte {
	return append(append([]byte("wick log claim\x00"), cell), stem...)
}

// Keys write and verify a cell's log, and cannot open it.
type Keys struct {
	recipient hpke.PublicKey
	address   [32]byte
	cell      uint8
	writers   [][32]byte
}

// NewKeys takes the service's address, and a key for this cell from each of the nodes' shared secrets, the revoked ones first.
func NewKeys(address [32]byte, cell uint8, writers ...[32]byte) (Keys, error) {
	if len(writers) == 0 {
		return Keys{}, errors.New("the log needs a key for its writers")
	}
	point, err := new(edwards25519.Point).SetBytes(address[:])
	if err != nil {
		return Keys{}, fmt.Errorf("the service's address is no key: %w", err)
	}
	recipient, err := kem.NewPublicKey(point.BytesMontgomery())
	return Keys{recipient, address, cell, writers}, err
}

// Revocations returns how many came before the present key.
func (k Keys) Revocations() uint64 { return uint64(len(k.writers) - 1) }

// Folder returns where in an archive the cell's log is.
func (k Keys) Folder() string { return fmt.Sprintf("log/%d/", k.cell) }

// mac takes a purpose or a name, which has no zero byte.
func mac(key [32]byte, context string, data ...byte) []byte {
	h := hmac.New(sha256.New, key[:])
	h.Write([]byte("wick log " + context + "\x00"))
	h.Write(data)
	return h.Sum(nil)
}

// Prefix sorts just before the name of any object with this era, keys and beat's number.
func (o Object) Prefix() string {
	return fmt.Sprintf(placeLayout, o.Era.Number, o.Era.Draw, o.Keys, o.Beat.Number)
}

func (o Object) stem() string {
	return fmt.Sprintf(objectLayout, o.Era.Number, o.Era.Draw, o.Keys, o.Beat.Number, o.Beat.Run, o.From, o.Time, o.Draw, o.Part, o.Last)
}

// Name returns the name of an object that came from a listing or a writer under these keys.
func (k Keys) Name(o Object) string {
	stem := o.stem()
	return stem + "." + hex.EncodeToString(mac(k.writers[o.Keys], stem)[:nameTagSize])
}

// Listing reads the names in a cell's folder of an archive. It passes over any that is not of the log's form.
func (k Keys) Listing(names []string) (l Listing) {
	for _, name := range names {
		stem, proof, _ := strings.Cut(name, ".")
		signature, err := hex.DecodeString(proof)
		if err != nil {
			continue
		}
		era, isClaim := parseClaim(stem)
		o, isObject := parseObject(stem)
		switch {
		case isClaim && ed25519.Verify(k.address[:], claimed(k.cell, stem), signature):
			l.Claims = append(l.Claims, era)
		case isObject && o.Keys < uint64(len(k.writers)) && hmac.Equal([]byte(k.Name(o)), []byte(name)):
			l.Objects = append(l.Objects, o)
		case isClaim || isObject:
			l.Forged = append(l.Forged, name)
		}
	}
	return l
}

func parseClaim(stem string) (era Era, ok bool) {
	_, err := fmt.Sscanf(stem, claimLayout, &era.Number, &era.Draw)
	return era, err == nil
}

func parseObject(stem string) (o Object, ok bool) {
	_, err := fmt.Sscanf(stem, objectLayout, &o.Era.Number, &o.Era.Draw, &o.Keys, &o.Beat.Number, &o.Beat.Run, &o.From, &o.Time, &o.Draw, &o.Part, &o.Last)
	return o, err == nil
}
