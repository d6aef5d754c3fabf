package intake

import (
	"context"
	"crypto/hpke"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/charter"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/protocol/session"
	"example.org/wick/internal/service/keyfile"
)

const (
	// RenewWithin of a certificate's end, a node asks for a new one.
	RenewWithin = 30 * 24 * time.Hour

	holdsRoot  = "this node holds the service's root key and certifies itself, so a theft of it could not be undone; `wick key certify` makes a file without the root"
	howToRenew = "where the root is, run `wick key certify`; then copy the file that it writes to each node, and restart them one at a time"
)

// A keyring is a node's keys, and its proof that it belongs to the service. It never changes.
type keyring struct {
	keys        *keyfile.Keys
	certificate *charter.Certificate
	signed      string                       // the certificate, as it is published
	handshakes  map[[32]byte]hpke.PrivateKey // by their public halves
}

func (c *keyring) load(identity link.Key) (err error) {
	c.signed, c.certificate, err = c.keys.Certificate(identity)
	if err != nil {
		return err
	}
	c.handshakes = make(map[[32]byte]hpke.PrivateKey)
	for _, key := range c.keys.Handshakes() {
		c.handshakes[[32]byte(key.PublicKey().Bytes())], err = hpke.NewDHKEMPrivateKey(key)
		if err != nil {
			return err
		}
	}
	return nil
}

// ownCells returns the service's cells, less the nodes that only the roster gives it. A stranger could
// otherwise add a cell that is always down. A node that holds the root has only the list of cells to go by.
func (c *keyring) ownCells(v *directory.View, listed charter.Cells) (cells []directory.Cell) {
	known := c.keys.Nodes()
	for _, cell := range v.Cells(c.keys.Charter.Address) {
		cell.Roster = slices.DeleteFunc(slices.Clone(cell.Roster), func(e directory.Entry) bool {
			if c.keys.HoldsRoot() {
				return listed.Lacks(cell.Number) && v.Certificate(e.ID) == nil
			}
			return v.Refusal(e.ID) != nil && !slices.Contains(known, e.Identity)
		})
		if len(cell.Roster) > 0 {
			cells = append(cells, cell)
		}
	}
	return cells
}

// openHello tries the key that the view has sources use, and then this node's own, which they use next.
func (n *Node) openHello(message []byte) (hello *session.Hello, err error) {
	for _, key := range n.handshakeKeys() {
		hello, err = session.ParseHello(key, message)
		if err == nil {
			break
		}
	}
	return hello, err
}

// handshakeKeys returns those to try, in order.
func (n *Node) handshakeKeys() (keys []hpke.PrivateKey) {
	c := &n.keyring
	inUse := n.port.View().Cell(n.address, uint8(n.cfg.Cell)).Handshake()
	if inUse != nil && *inUse != c.certificate.Handshake && c.handshakes[*inUse] != nil {
		keys = append(keys, c.handshakes[*inUse])
	}
	return append(keys, c.handshakes[c.certificate.Handshake])
}

// refusal says why sources send this node nothing, and what to do, or is empty. Like them it goes by the view.
func (n *Node) refusal() string {
	v := n.port.View()
	switch {
	case v == nil:
		return ""
	case v.Charter(n.address).Revocations > n.keyring.certificate.Revocations:
		return "its keys are revoked: give it the file that `wick key revoke` wrote, and restart it"
	case !n.keyring.certificate.Until.After(v.Began()):
		return "its certificate has run out, and sessions wait until it is renewed: " + howToRenew
	}
	if err := checkListed(n.neighbours.latestCharter(), n.cfg.Cell); err != nil {
		return err.Error()
	}
	return ""
}

// keyAdvice says what the operator should do about this node's keys, or is empty. It never waits.
func (n *Node) keyAdvice() string {
	if refusal := n.refusal(); refusal != "" {
		return refusal
	}
	until := n.keyring.certificate.Until
	if until.Sub(n.Now()) < RenewWithin {
		return fmt.Sprintf("its certificate runs out on %s: %s", until.UTC().Format(time.DateOnly), howToRenew)
	}
	return ""
}

// announceRevocation publishes any revocation while the node waits for its cluster, which after a theft can be long.
func (n *Node) announceRevocation() (stop func()) {
	ctx, cancel := context.WithCancel(n.ctx)
	var announcing sync.WaitGroup
	if n.keyring.certificate.Revocations > 0 {
		announcing.Go(func() { n.port.Announce(ctx) })
	}
	return func() {
		cancel()
		announcing.Wait()
	}
}

// CheckKey fails if a node could not start with the key file that it names, or would be sent nothing by
// this machine's clock. Otherwise it says how the node is certified.
func CheckKey(cfg Config) (string, error) {
	identity, err := node.LoadIdentity(cfg.Identity)
	if err != nil {
		return "", err
	}
	keys, err := keyfile.Load(cfg.Key)
	if err != nil {
		return "", err
	}
	_, certificate, err := keys.Certificate(identity.Key())
	if err == nil {
		err = checkListed(keys.Charter, cfg.Cell)
	}
	if err != nil {
		return "", fmt.Errorf("%s: %w", cfg.Key, err)
	}
	day := certificate.Until.UTC().Format(time.DateOnly)
	switch left := time.Until(certificate.Until); {
	case keys.HoldsRoot():
		return holdsRoot, nil
	case left < 0:
		return "", fmt.Errorf("%s: this node's certificate ran out on %s: %s", cfg.Key, day, howToRenew)
	case left < RenewWithin:
		return fmt.Sprintf("this node's certificate runs out on %s: %s", day, howToRenew), nil
	}
	return "this node is certified until " + day, nil
}
