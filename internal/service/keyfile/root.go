package keyfile

// This file is what only the holder of the root can do.

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"example.org/wick/internal/network/charter"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/service/rootkey"
)

// A Root is the keys of the root's file, which alone can sign.
type Root struct{ Keys }

// New draws a new service's root, which lists cell 0.
func New() *Root {
	k := &Root{Keys{root: new(secret)}}
	rand.Read(k.root[:])
	k.Charter = k.signer().Sign(charter.Charter{Cells: charter.Cells{0: charter.Serving}})
	k.deriveAll()
	return k
}

// LoadRoot reads the root's file.
func LoadRoot(path string) (*Root, error) {
	k, err := Load(path)
	if err != nil {
		return nil, err
	}
	if !k.HoldsRoot() {
		return nil, fmt.Errorf("%s is the nodes' file, which can sign nothing: give the root's file, which `wick keygen --service` wrote", path)
	}
	return &Root{*k}, nil
}

func (k *Keys) signer() rootkey.Key { return rootkey.New(k.seed()) }

func (k *Keys) seed() [32]byte { return k.root.derive("root") }

// Seed returns the root key's, which also opens the cells' logs.
func (k *Root) Seed() [32]byte { return k.seed() }

// deriveAll works out the nodes' secrets from the root's.
func (k *Keys) deriveAll() {
	revocations := k.Charter.Revocations
	k.shared = nil
	for count := range revocations + 1 {
		k.shared = append(k.shared, k.root.derive(fmt.Sprint("shared ", count)))
	}
	k.handshakes = nil
	for issue := k.issue - min(k.issue, keptHandshakes-1); issue <= k.issue; issue++ {
		// The count of revocations is in it, so that no key from before one is among those kept.
		k.handshakes = append(k.handshakes, k.root.derive(fmt.Sprint("handshake ", revocations, " ", issue)))
	}
}

func (k *Keys) certify(identity link.Key, until time.Time) string {
	c := charter.Certificate{Revocations: k.Charter.Revocations, Issue: k.issue, Until: until, Handshake: k.handshakePublic()}
	return k.signer().Certify(identity, c)
}

// Certify signs new certificates, with a new handshake key, for these nodes and no others.
func (k *Root) Certify(nodes []link.Key, until time.Time) {
	k.issue++
	k.deriveAll()
	k.nodes = nil
	for _, identity := range nodes {
		k.nodes = append(k.nodes, certified{identity, binary(k.certify(identity, until))})
	}
}

// Revoke voids every certificate so far, and changes every secret that the nodes have. Certify must follow.
func (k *Root) Revoke() error {
	if k.Charter.Revocations == charter.MaxRevocations {
		return fmt.Errorf("a root can revoke only %d times: start a new service", charter.MaxRevocations)
	}
	next := *k.Charter
	next.Revocations++
	k.Charter = k.signer().Sign(next)
	k.deriveAll()
	return nil
}

// nextSerial is the time, so that two copies of the root agree which charter is the later.
func (k *Root) nextSerial(now time.Time) uint64 {
	return max(k.Charter.Serial+1, uint64(max(now.Unix(), 0)))
}

// SignCard replaces the card.
func (k *Root) SignCard(card []byte, now time.Time) error {
	return k.SignCardAndDelegate(card, k.Charter.Delegate, now)
}

// SignCardAndDelegate replaces both.
func (k *Root) SignCardAndDelegate(card []byte, delegate [32]byte, now time.Time) error {
	if len(card) > charter.MaxCard {
		return fmt.Errorf("the card has %d bytes, and may have %d: shorten it", len(card), charter.MaxCard)
	}
	next := *k.Charter
	next.Serial = k.nextSerial(now)
	next.Card = card
	next.Delegate = delegate
	next.CardSerial = next.Serial
	k.Charter = k.signer().Sign(next)
	return nil
}

// SignCells adds what a list says to the charter's. If that is nothing new, the charter stays as it is.
func (k *Root) SignCells(list charter.Cells, now time.Time) {
	next := *k.Charter
	next.Cells = next.Cells.Merge(list)
	if next.Cells != k.Charter.Cells {
		next.Serial = k.nextSerial(now)
		k.Charter = k.signer().Sign(next)
	}
}

// CatchUp takes from another file of the same service whatever the root has signed since this one
// was copied. From a stale copy, a revocation would arrive at the very secrets that were stolen.
func (k *Root) CatchUp(other *Keys) error {
	if other.Charter.Address != k.Charter.Address {
		return errors.New("it holds another service's keys: name another file")
	}
	// Each copy counts its own issues, so a list from before a revocation may have the higher.
	later := cmp.Or(cmp.Compare(other.Charter.Revocations, k.Charter.Revocations), cmp.Compare(other.issue, k.issue)) > 0
	if later && !other.listIsSigned() {
		return errors.New("its list of nodes is not one that the root signed, so someone has edited it: use the file of another node, or the latest copy of the root's")
	}
	k.Charter = k.signer().Sign(merge(k.Charter, other.Charter))
	if later {
		k.issue = other.issue
		k.nodes = other.nodes
	}
	k.deriveAll()
	return nil
}

// Adopt takes the card and the cells that another copy of the root has since signed. A charter with more
// revocations outranks all others, so a revocation would otherwise bring back the earlier ones.
func (k *Root) Adopt(signed string) error {
	published, err := charter.Parse(signed)
	if err != nil {
		return err
	}
	if published.Address != k.Charter.Address || published.Revocations > k.Charter.Revocations {
		return errors.New("the published charter is another service's, or follows a revocation that these files lack: use the latest copies")
	}
	k.Charter = k.signer().Sign(merge(k.Charter, published))
	return nil
}

// merge returns all that two copies of the root have signed. One may have revoked, and the other signed a card or listed a cell.
func merge(a, b *charter.Charter) charter.Charter {
	merged := *a
	if b.CardSerial > a.CardSerial {
		merged = *b
	}
	merged.Revocations = max(a.Revocations, b.Revocations)
	merged.Cells = a.Cells.Merge(b.Cells)
	for _, c := range []*charter.Charter{a, b} {
		serial := c.Serial
		if c.CardSerial != merged.CardSerial || c.Cells != merged.Cells {
			serial++ // it may have been published, and must give way
		}
		merged.Serial = max(merged.Serial, serial)
	}
	return merged
}

// listIsSigned reports whether the root vouches for the file's issue and for each of its nodes. The
// file may have come from a server, and the root is about to certify whoever it lists.
func (k *Keys) listIsSigned() bool {
	for _, n := range k.nodes {
		c, err := charter.ParseCertificate(k.Charter.Address, n.Identity, string(n.Certificate))
		if err != nil || c.Issue != k.issue || c.Revocations != k.Charter.Revocations {
			return false
		}
	}
	return len(k.nodes) > 0
}

// ForNodes returns the keys without the root.
func (k *Keys) ForNodes() *Keys {
	without := *k
	without.root = nil
	return &without
}
