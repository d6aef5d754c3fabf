package intake

import (
	"crypto/hpke"
	"fmt"
	"slices"
	"time"

	"example.org/wick"
	"example.org/wick/internal/charter"
	"example.org/wick/internal/directory"
	"example.org/wick/internal/keyfile"
	"example.org/wick/internal/session"
)

const (
	// RenewWithin of a certificate's end, a node asks for a new one.
	RenewWithin = 30 * 24 * time.Hour
	// remindEvery is how often the log says so.
	remindEvery = 24 * time.Hour

	howToRenew = "where the root is, run `wick key certify`; then copy the file that it writes to each node, and restart them one at a time"
)

// credentials are a node's keys, and its proof that it belongs to the service. They never change.
type credentials struct {
	keys        *keyfile.Keys
	identity    Identity
	certificate *charter.Certificate
	signed      string                       // the certificate, as it is published
	handshakes  map[[32]byte]hpke.PrivateKey // by their public halves
}

func (c *credentials) load(identity Identity) (err error) {
	c.identity = identity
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
// otherwise add a cell that is always down. A node that holds the root has no list to go by.
func (c *credentials) ownCells(v *directory.View) (cells []directory.Cell) {
	all := v.Cells(c.keys.Charter.Address)
	if c.keys.HoldsRoot() {
		return all
	}
	known := c.keys.Nodes()
	for _, cell := range all {
		cell.Roster = slices.DeleteFunc(slices.Clone(cell.Roster), func(e directory.Entry) bool {
			return v.Refusal(e.ID) != nil && !slices.Contains(known, e.Identity)
		})
		if len(cell.Roster) > 0 {
			cells = append(cells, cell)
		}
	}
	return cells
}

// openHello tries the key that the view has sources use, and then this node's own, which they use next.
func (n *Node) openHello(message []byte) (*session.Hello, error) {
	c := &n.credentials
	inUse := n.port.View().Cell(n.address, uint8(n.cfg.Cell)).Handshake()
	if inUse != nil && *inUse != c.certificate.Handshake && c.handshakes[*inUse] != nil {
		hello, err := session.ParseHello(c.handshakes[*inUse], message)
		if err == nil {
			return hello, nil
		}
	}
	return session.ParseHello(c.handshakes[c.certificate.Handshake], message)
}

// Card returns the card that sources see, or the one in this node's file if that is later.
func (n *Node) Card() wick.Card {
	latest := n.credentials.keys.Charter
	if published := n.port.View().Charter(n.address); charter.Compare(published, latest) > 0 {
		latest = published
	}
	return wick.Card{Serial: latest.Serial, Text: slices.Clone(latest.Card)}
}

// refusal says why sources send this node nothing, and what to do, or is empty. Like them it goes by the view.
func (n *Node) refusal() string {
	v := n.port.View()
	switch {
	case v == nil:
		return ""
	case v.Charter(n.address).Revocations > n.credentials.certificate.Revocations:
		return "its keys are revoked: give it the file that `wick key revoke` wrote, and restart it"
	case !n.credentials.certificate.Until.After(v.Began()):
		return "its certificate has run out, and sessions wait until it is renewed: " + howToRenew
	}
	return ""
}

// KeyAdvice says what the operator should do about this node's keys, or is empty. It never waits.
func (n *Node) KeyAdvice() string {
	if refusal := n.refusal(); refusal != "" {
		return refusal
	}
	until := n.credentials.certificate.Until
	if until.Sub(n.Now()) < RenewWithin {
		return fmt.Sprintf("its certificate runs out on %s: %s", until.UTC().Format(time.DateOnly), howToRenew)
	}
	return ""
}

// watchCertificate logs the advice when it changes, and then daily, until the node stops.
func (n *Node) watchCertificate() {
	if n.credentials.keys.HoldsRoot() {
		n.log.Info("this node holds the service's root key and certifies itself, so a theft of it could not be undone; `wick key certify` makes a file without the root")
	}
	var said string
	var saidAt time.Time
	for {
		advice := n.KeyAdvice()
		if advice != "" && (advice != said || time.Since(saidAt) > remindEvery) {
			n.log.Warn("this node needs new keys", "why", advice)
			said = advice
			saidAt = time.Now()
		}
		select {
		case <-time.After(surveyEvery):
		case <-n.ctx.Done():
			return
		}
	}
}
