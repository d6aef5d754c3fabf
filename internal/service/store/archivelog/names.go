package archivelog

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/hpke"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Names sort by era, keys and beat, so one short listing shows a writer all that could overtake it. Each ends in a dot and
// its proof, so that a listing needs no gets. No name has a revision or a size, which would tell how busy the cell is.
const (
	eraLayout    = "%08x-%016x"
	claimLayout  = eraLayout + "-claim"
	placeLayout  = eraLayout + "-%04x-%012x"
	objectLayout = placeLayout + "-%016x-from-%x-at-%x-%x-part-%x-%t"

	nameTagSize = 16
	// PublicSize is that of an X25519 key and an Ed25519 key.
	PublicSize = 32 + ed25519.PublicKeySize
)

var kem = hpke.DHKEM(ecdh.X25519())

// A Secret opens a cell's log and signs its claims. It stays off the servers.
type Secret struct {
	opener hpke.PrivateKey
	signer ed25519.PrivateKey
}

// NewSecret takes a seed that is derived from the root, for one cell.
func NewSecret(seed [32]byte) Secret {
	opener, _ := kem.DeriveKeyPair(mac(seed, "opener")) // X25519 takes any seed
	return Secret{opener, ed25519.NewKeyFromSeed(mac(seed, "signer"))}
}

// Public returns what the servers are given.
func (s Secret) Public() [PublicSize]byte {
	return [PublicSize]byte(slices.Concat(s.opener.PublicKey().Bytes(), s.signer.Public().(ed25519.PublicKey)))
}

// Claim returns the name of an era's claim, which is an empty object. The restored spool keeps it, to put it again.
func (s Secret) Claim(era Era) string {
	stem := fmt.Sprintf(claimLayout, era.Number, era.Draw)
	return stem + "." + hex.EncodeToString(ed25519.Sign(s.signer, []byte(stem)))
}

// Keys write and verify a cell's log, and cannot open it.
type Keys struct {
	recipient hpke.PublicKey
	claimant  ed25519.PublicKey
	writers   [][32]byte
}

// NewKeys takes [Secret.Public], and a key for this cell from each of the nodes' shared secrets, the revoked ones first.
func NewKeys(public [PublicSize]byte, writers ...[32]byte) (Keys, error) {
	if len(writers) == 0 {
		return Keys{}, errors.New("the log needs a key for its writers")
	}
	recipient, err := kem.NewPublicKey(public[:32])
	return Keys{recipient, public[32:], writers}, err
}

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
		case isClaim && ed25519.Verify(k.claimant, []byte(stem), signature):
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
