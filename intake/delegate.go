package intake

// The root stays in its safe. So it may name a delegate: a key that signs a second card, which changes with no restart.

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"time"

	"example.org/wick/api"
	"example.org/wick/internal/network/charter"
	"example.org/wick/internal/network/directory"
)

// ErrNotDelegated refuses what the service's present delegate has not signed.
var ErrNotDelegated = errors.New("it is not signed by the key that the service's root has named as its delegate")

// SignCardAndDelegate is [SignCard], and also names the Ed25519 key that signs [api.Card.Delegated]. Zero names none.
func SignCardAndDelegate(rootFile string, text []byte, delegate [ed25519.PublicKeySize]byte, nodesFile ...string) error {
	keys, err := loadCertifiedRoot(rootFile, nodesFile...)
	if err != nil {
		return err
	}
	if err := keys.SignCardAndDelegate(text, delegate, time.Now()); err != nil {
		return err
	}
	return saveBoth(keys, rootFile, nodesFile...)
}

// Card returns the card that sources see, or the one in this node's file if that is later.
// What the delegate has signed is as sources last saw it.
func (n *Node) Card() api.Card {
	nb := &n.neighbours
	nb.listing.Lock()
	defer nb.listing.Unlock()
	card := api.Card{Serial: nb.charter.CardSerial, Text: slices.Clone(nb.charter.Card), Delegate: nb.charter.Delegate}
	if nb.charter.Delegates(nb.delegated) {
		card.Delegated = slices.Clone(nb.delegated.Card)
		card.DelegatedSerial = nb.delegated.Serial
	}
	if nb.view != nil && nb.view.Charters()[n.address] != nil {
		card.Began = nb.view.Began()
	}
	return card
}

// ReadDelegated checks what [wick.SignDelegated] gave, and returns what it says.
func (n *Node) ReadDelegated(signed []byte) (serial uint64, text []byte, err error) {
	c, err := n.parseDelegated(signed)
	if err != nil {
		return 0, nil, err
	}
	return c.Serial, slices.Clone(c.Card), nil
}

// PublishDelegated has this node offer the authorities what [wick.SignDelegated] gave, until they publish that or a later one.
// It never waits. The node forgets it when it stops, so save it first.
func (n *Node) PublishDelegated(signed []byte) error {
	c, err := n.parseDelegated(signed)
	if err != nil {
		return err
	}
	nb := &n.neighbours
	nb.listing.Lock()
	defer nb.listing.Unlock()
	nb.offered = nb.charter.LatestDelegated(nb.offered, c)
	return nil
}

func (n *Node) parseDelegated(signed []byte) (*charter.Charter, error) {
	c, err := directory.ParseCharter(signed)
	if err != nil || !n.neighbours.latestCharter().Delegates(c) {
		return nil, ErrNotDelegated
	}
	return c, nil
}

// toOffer returns the delegate's charter that the authorities are to have, or nil.
func (nb *neighbours) toOffer() *charter.Charter {
	nb.listing.Lock()
	defer nb.listing.Unlock()
	return nb.charter.LatestDelegated(nb.offered, nb.delegated)
}
