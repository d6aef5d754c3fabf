package directory

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"example.org/wick/internal/network/limits"
	"example.org/wick/internal/network/link"
)

// A network has a fixed number of seats for authorities. A replacement gives one seat to another key
// or address, and is signed by those who sat before it. So whoever has any version of the network's
// file can check every later one. Each link that carries the directory begins with all the
// replacements there have been. docs/directory.md, "Replacing an authority", gives the reasons.

const (
	replacementLabel = "wick replacement 1\x00"
)

// errForked is an [ErrForged], since either way the network file and the network disagree.
var errForked = fmt.Errorf("%w: it has another history of replacements", ErrForged)

// A Replacement gives one authority's seat to a successor.
type Replacement struct {
	Number    int        `toml:"number"` // the first is 1
	Retired   link.Key   `toml:"retired"`
	Successor Peer       `toml:"successor"` // with the same identity, if the authority only moves
	Approvals []Approval `toml:"approval"`
}

// An Approval is one authority's signature of a Replacement.
type Approval struct {
	By        link.Key  `toml:"by"`
	Signature Signature `toml:"signature"`
}

// A Signature is by an identity key.
type Signature [ed25519.SignatureSize]byte

// MarshalText implements encoding.TextMarshaler.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Signature) UnmarshalText(text []byte) error {
	b, err := hex.DecodeString(string(text))
	if err != nil || len(b) != len(s) {
		return fmt.Errorf("a signature is %d hex digits; get a whole copy of this file", 2*len(s))
	}
	*s = Signature(b)
	return nil
}

// Same reports whether r and other make the same change, whoever has signed them.
func (r Replacement) Same(other Replacement) bool {
	return r.Number == other.Number && r.Retired == other.Retired && r.Successor == other.Successor
}

// HasRetired reports whether an identity has ever left its seat.
func (n *Network) HasRetired(identity link.Key) bool {
	return slices.ContainsFunc(n.Replacements, func(r Replacement) bool { return r.Retired == identity })
}

// Founding returns the network as it was before any replacement, but with today's addresses.
func (n *Network) Founding() *Network {
	if len(n.Replacements) == 0 {
		return n
	}
	first := *n
	first.Authorities = slices.Clone(n.Authorities)
	first.Replacements = nil
	for _, r := range slices.Backward(n.Replacements) {
		if seat := first.Authority(r.Successor.Identity); seat >= 0 {
			first.Authorities[seat].Identity = r.Retired
		}
	}
	return &first
}

// History is a hash of the network and of every replacement so far.
func (n *Network) History() Hash {
	sum := n.id()
	for _, r := range n.Replacements {
		sum = Chain(sum, sha256.Sum256(r.AppendChange(nil)))
	}
	return sum
}

// Proposal returns what an authority signs to approve r as n's next replacement.
func (n *Network) Proposal(r Replacement) []byte {
	history := n.History()
	return r.AppendChange(append([]byte(replacementLabel), history[:]...))
}

// Approvers returns the authorities whose approval of r counts. It takes as many as a majority of all the seats.
//
// The one that leaves has no say. More than half of all the seats must then have signed, and none of
// those signs twice, so the retired key can never find a majority for another replacement of that
// number. Only a network of one or two authorities has too few others, and needs the leaver's.
func (n *Network) Approvers(r Replacement) []Peer {
	approvers := slices.Clone(n.Authorities)
	if len(approvers) > n.Majority() {
		approvers = slices.DeleteFunc(approvers, func(p Peer) bool { return p.Identity == r.Retired })
	}
	return approvers
}

// CheckNext says what is wrong with r as n's next replacement, apart from its approvals.
func (n *Network) CheckNext(r Replacement) error {
	sitsOrSat := n.HasRetired(r.Successor.Identity) || n.Authority(r.Successor.Identity) >= 0
	switch {
	case r.Number != len(n.Replacements)+1:
		return fmt.Errorf("the next replacement is number %d, not %d; get the latest network file", len(n.Replacements)+1, r.Number)
	case r.Number > limits.Replacements:
		return fmt.Errorf("a network can have %d replacements; start a new one", limits.Replacements)
	case n.Authority(r.Retired) < 0:
		return fmt.Errorf("replacement %d retires %v, which is not an authority; get the latest network file", r.Number, r.Retired)
	case sitsOrSat && r.Successor.Identity != r.Retired:
		return fmt.Errorf("%s has the key of a present or a retired authority; make it a new one", r.Successor.Address)
	}
	return CheckPeers([]Peer{r.Successor})
}

// ValidApprovals returns those of r that count.
func (n *Network) ValidApprovals(r Replacement) (valid []Approval) {
	message := n.Proposal(r)
	for _, approver := range n.Approvers(r) {
		at := slices.IndexFunc(r.Approvals, func(a Approval) bool { return a.By == approver.Identity })
		if at >= 0 && approver.Identity.Verify(message, r.Approvals[at].Signature[:]) {
			valid = append(valid, r.Approvals[at])
		}
	}
	return valid
}

// replaced returns the network after r, which must be its next replacement, and approved.
func (n *Network) replaced(r Replacement) (*Network, error) {
	if err := n.CheckNext(r); err != nil {
		return nil, err
	}
	// Only the approvals that count are kept, so that nobody can pad a replacement on its way.
	r.Approvals = n.ValidApprovals(r)
	if len(r.Approvals) < n.Majority() {
		return nil, fmt.Errorf("replacement %d has %d of the %d approvals that it needs; use a network file that the authorities have signed", r.Number, len(r.Approvals), n.Majority())
	}

	next := *n
	next.Authorities = slices.Clone(n.Authorities)
	next.Authorities[n.Authority(r.Retired)] = r.Successor
	next.Replacements = append(slices.Clip(n.Replacements), r)
	return &next, nil
}

// Updated returns the network after those of replacements that it lacks, or n itself if it lacks
// none. It checks their approvals, and never undoes or changes a replacement that n has.
func (n *Network) Updated(replacements []Replacement) (*Network, error) {
	for _, r := range replacements {
		known := r.Number >= 1 && r.Number <= len(n.Replacements)
		if known && !r.Same(n.Replacements[r.Number-1]) {
			return nil, errForked
		}
		if known {
			continue
		}
		next, err := n.replaced(r)
		if err != nil {
			return nil, err
		}
		n = next
	}
	return n, nil
}

// checkReplacements reports whether a file's replacements lead to the authorities that it lists.
func (n *Network) checkReplacements() error {
	replayed, err := n.Founding().Updated(n.Replacements)
	if err != nil {
		return err
	}
	sameKey := func(a, b Peer) bool { return a.Identity == b.Identity }
	if len(replayed.Replacements) != len(n.Replacements) || !slices.EqualFunc(replayed.Authorities, n.Authorities, sameKey) {
		return errors.New("the [[replacement]] tables do not lead to the [[authority]] tables; get a copy that has not been edited")
	}
	return nil
}

// AppendChange appends all of r but its approvals, as it is signed and as it travels.
func (r Replacement) AppendChange(b []byte) []byte {
	b = append(b, byte(r.Number))
	b = append(b, r.Retired[:]...)
	b = append(b, r.Successor.Identity[:]...)
	b = append(b, byte(len(r.Successor.Address)))
	return append(b, r.Successor.Address...)
}
