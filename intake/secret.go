package intake

import (
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"example.org/wick"
)

// A secret is what a service's key file holds. Its keys are derived from it, one for each purpose.
type secret [32]byte

// NewKey writes a new service's secret to path, and returns the address that goes with it.
func NewKey(path string) (wick.Address, error) {
	var s secret
	rand.Read(s[:])
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return wick.Address{}, fmt.Errorf("%s already exists; move it away first if you mean to start a new service", path)
	}
	if err != nil {
		return wick.Address{}, err
	}
	_, err = fmt.Fprintf(f, "%s%x\n", secretPrefix, s[:])
	return s.address(), errors.Join(err, f.Sync(), f.Close())
}

// KeyAddress returns the address that goes with the secret at path.
func KeyAddress(path string) (wick.Address, error) {
	s, err := loadSecret(path)
	if err != nil {
		return wick.Address{}, err
	}
	return s.address(), nil
}

// secretPrefix keeps a node's identity from being taken for a service's secret.
const secretPrefix = "wick-service-secret-"

func loadSecret(path string) (secret, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return secret{}, fmt.Errorf("no service key at %s; copy it from another node, or for a new service run `wick keygen --service %[1]s`", path)
	}
	if err != nil {
		return secret{}, err
	}
	digits, ok := strings.CutPrefix(strings.TrimSpace(string(text)), secretPrefix)
	raw, err := hex.DecodeString(digits)
	if !ok || err != nil || len(raw) != len(secret{}) {
		return secret{}, fmt.Errorf("%s is not a key that `wick keygen --service` wrote", path)
	}
	return secret(raw), nil
}

func (s secret) derive(purpose string) [32]byte {
	mac := hmac.New(sha256.New, s[:])
	mac.Write([]byte("wick service " + purpose))
	return [32]byte(mac.Sum(nil))
}

// storeKey is different for each cell. So a node cannot speak to another cell's as a peer, start on its
// disk or restore its backup, whatever its file says.
func (s secret) storeKey(cell wick.Cell) [32]byte {
	if cell == 0 {
		return s.derive("store")
	}
	return s.derive(fmt.Sprint("store of cell ", cell))
}

func (s secret) private() *ecdh.PrivateKey {
	seed := s.derive("handshake")
	key, _ := ecdh.X25519().NewPrivateKey(seed[:]) // fails only on a seed of the wrong size
	return key
}

func (s secret) address() wick.Address { return wick.Address(s.private().PublicKey().Bytes()) }
