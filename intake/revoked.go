package intake

import "example.org/wick/internal/service/keyfile"

// RevokedKeys returns what [DeriveKey] did before each revocation, the latest first. They are for reading what
// was written then, and a thief may have them.
func RevokedKeys(path, purpose string) ([][32]byte, error) {
	keys, err := keyfile.Load(path)
	if err != nil {
		return nil, err
	}
	return keys.Revoked("application " + purpose), nil
}

// Revoked reports that the network has told this node that its keys are revoked. Whatever [DeriveKey] gave it is then void.
func (n *Node) Revoked() bool {
	v := n.port.View()
	return v != nil && v.Charter(n.address).Revocations > n.keyring.certificate.Revocations
}
