package api

import (
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// An Address names a service. It is the public half of the service's root key, so whoever has the right address
// cannot be led to an impostor.
type Address [32]byte

const (
	addressPrefix = "wick1"
	// checkSize catches all but one typing mistake in 16 million, and fills the last base32 group.
	checkSize = 3
)

// laterAddress matches an address whose digit, its version, is above addressPrefix's.
var laterAddress = regexp.MustCompile(`^wick[2-9][a-z2-7]{56}`)

var addressEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// ParseAddress reads an address as [Address.String] writes it. It ignores case and surrounding space.
func ParseAddress(s string) (Address, error) {
	var a Address
	text, ok := strings.CutPrefix(strings.ToLower(strings.TrimSpace(s)), addressPrefix)
	if !ok && laterAddress.MatchString(text) {
		return a, fmt.Errorf("the address: %w", ErrNewer)
	}
	if !ok {
		return a, errors.New("an address starts with " + addressPrefix + ": copy it again from where the service publishes it")
	}
	raw, err := addressEncoding.DecodeString(text)
	if err != nil || len(raw) != len(a)+checkSize || addressEncoding.EncodeToString(raw) != text {
		return a, errors.New("the address is cut short or has stray characters: copy all of it again")
	}
	copy(a[:], raw)
	if a.String() != addressPrefix+text {
		return Address{}, errors.New("the address has a typing mistake in it: copy it again")
	}
	return a, nil
}

func (a Address) check() []byte {
	sum := sha256.Sum256(append([]byte(addressPrefix), a[:]...))
	return sum[:checkSize]
}

// String returns "wick1" and 56 lower-case letters and digits.
func (a Address) String() string {
	return addressPrefix + addressEncoding.EncodeToString(append(a[:], a.check()...))
}

// MarshalText implements [encoding.TextMarshaler].
func (a Address) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (a *Address) UnmarshalText(text []byte) (err error) {
	*a, err = ParseAddress(string(text))
	return err
}
