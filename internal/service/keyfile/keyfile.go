// Package keyfile owns a service's secrets, and the two kinds of file that hold them.
//
// The root's file has the root secret, from which all others are derived. It belongs in a safe. The
// nodes' file has only what is derived, so nothing in it leads to the root or to a later secret:
//
//	root secret ─┬─▶ the root key, which is the address                    never changes
//	             ├─▶ a shared secret ─▶ the spool's key, the cluster's      changes at each revocation
//	             │                      identity, the application's keys
//	             └─▶ a handshake key                                        changes at each certifying
//
// A node can run on either file. With the root's it certifies itself.
package keyfile

import (
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"example.org/wick/internal/network/charter"
	"example.org/wick/internal/network/link"
)

// keptHandshakes is how many issues a node may be behind the others while the new file goes round.
// Each of up to 256 cells takes one of its own at each renewal, and two when it is added.
const keptHandshakes = 1024

// A secret is written in hex.
type secret [32]byte

func (s secret) derive(purpose string) secret {
	mac := hmac.New(sha256.New, s[:])
	mac.Write([]byte("wick service " + purpose))
	return secret(mac.Sum(nil))
}

// Keys is what either kind of file holds.
type Keys struct {
	// Charter has the address, the count of revocations, the card and the list of cells.
	Charter *charter.Charter

	root       *secret // nil in the nodes' file
	issue      uint32  // of the certificates
	nodes      []certified
	shared     []secret // one for each count of revocations, the present one last
	handshakes []secret // of the latest issues, the present one last
}

// certified is a node, and the certificate that the root last signed for it.
type certified struct {
	Identity    link.Key `toml:"identity"`
	Certificate binary   `toml:"certificate"`
}

// HoldsRoot reports whether this is the root's file.
func (k *Keys) HoldsRoot() bool { return k.root != nil }

// Nodes returns the identities that the root last certified.
func (k *Keys) Nodes() (identities []link.Key) {
	for _, n := range k.nodes {
		identities = append(identities, n.Identity)
	}
	return identities
}

// Certificate returns a node's certificate, both as it is published and as it reads.
func (k *Keys) Certificate(identity link.Key) (signed string, c *charter.Certificate, err error) {
	at := slices.Index(k.Nodes(), identity)
	switch {
	case k.HoldsRoot():
		signed = k.certify(identity, charter.Never)
	case at >= 0:
		signed = string(k.nodes[at].Certificate)
	default:
		return "", nil, fmt.Errorf("it has no certificate for this node: where the root is, run `wick key certify ROOT FILE --add %v`, and copy FILE here", identity)
	}
	c, err = charter.ParseCertificate(k.Charter.Address, identity, signed)
	if err == nil && (c.Revocations != k.Charter.Revocations || c.Handshake != k.handshakePublic()) {
		err = errors.New("it does not match the keys beside it")
	}
	if err != nil {
		return "", nil, fmt.Errorf("this node's certificate cannot be used: %w: copy the file again", err)
	}
	return signed, c, nil
}

// Handshakes returns the keys that open hellos, the present one first.
func (k *Keys) Handshakes() (keys []*ecdh.PrivateKey) {
	for _, seed := range slices.Backward(k.handshakes) {
		keys = append(keys, seed.handshake())
	}
	return keys
}

func (s secret) handshake() *ecdh.PrivateKey {
	key, _ := ecdh.X25519().NewPrivateKey(s[:]) // fails only on a seed of the wrong size
	return key
}

func (k *Keys) handshakePublic() [32]byte {
	return [32]byte(k.handshakes[len(k.handshakes)-1].handshake().PublicKey().Bytes())
}

// Derive returns the key for one purpose. It is the same on every node, and changes at each revocation.
func (k *Keys) Derive(purpose string) [32]byte { return k.shared[len(k.shared)-1].derive(purpose) }

// Revoked returns what Derive did before each revocation, the latest first. Those keys are for
// reading what was written then.
func (k *Keys) Revoked(purpose string) (keys [][32]byte) {
	for _, s := range slices.Backward(k.shared[:len(k.shared)-1]) {
		keys = append(keys, s.derive(purpose))
	}
	return keys
}

// StorePurpose is what the key of a cell's store is derived for. It is different for each cell. So a node
// cannot speak to another cell's as a peer, start on its disk or restore its backup, whatever its file says.
func StorePurpose(cell uint8) string { return fmt.Sprint("store of cell ", cell) }
