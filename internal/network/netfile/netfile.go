// Package netfile owns what only operators and nodes do with a network's files: the roster, and approving and
// saving replacements. A source has no roster, and changes no network file.
package netfile

import (
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"example.org/wick/internal/base/durable"
	"example.org/wick/internal/base/settings"
	"example.org/wick/internal/base/version"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/limits"
	"example.org/wick/internal/network/link"
	"example.org/wick/sphinx"
)

var rosterFormat = version.Format{Name: "roster", Newest: 2}

// Roles are the tiers' names in a roster file.
var Roles = []string{"relay:1", "relay:2", "relay:3", "gateway", "intake"}

// Role returns the name of a node's tier, as a roster file has it.
func Role(n directory.Node) string { return Roles[n.Tier] }

// A Roster is the authorities' file of the nodes that may join. Everyone else
// learns it from the View.
type Roster struct {
	Nodes []directory.Node
	// Domains has that of each node that has one. Only relays' and gateways' are published.
	Domains map[link.Key]directory.Domain
}

type rosterFile struct {
	Version int          `toml:"version,omitempty"` // left out while it is 1, so that rosters can be joined end to end
	Nodes   []rosterLine `toml:"node"`
}

type rosterLine struct {
	ID   sphinx.NodeID `toml:"id"`
	Role string        `toml:"role"`
	directory.Peer
	Service string `toml:"service,omitempty"`
	Cell    uint8  `toml:"cell,omitempty"`
	directory.Domain
}

// LoadRoster reads the roster file at path.
func LoadRoster(path string) (*Roster, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r, err := ParseRoster(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return r, nil
}

// ParseRoster parses the text of a roster file.
func ParseRoster(text []byte) (*Roster, error) {
	var file rosterFile
	if err := settings.DecodeVersioned(text, rosterFormat, &file); err != nil {
		return nil, err
	}
	if len(file.Nodes) == 0 || len(file.Nodes) > limits.Nodes {
		return nil, fmt.Errorf("list between 1 and %d [[node]] tables", limits.Nodes)
	}
	r := new(Roster)
	taken := make(map[sphinx.NodeID]bool)
	var peers []directory.Peer
	for _, line := range file.Nodes {
		node := directory.Node{ID: line.ID, Tier: slices.Index(Roles, line.Role), Address: line.Address, Identity: line.Identity, Cell: line.Cell}
		service, err := hex.DecodeString(line.Service)
		switch {
		case taken[node.ID]:
			return nil, fmt.Errorf("two nodes have the id %d; give each its own", node.ID)
		case node.Tier < 0:
			return nil, fmt.Errorf("node %d: set role to one of %s", node.ID, strings.Join(Roles, ", "))
		case node.Tier == directory.IntakeTier && (err != nil || len(service) != len(node.Service)):
			return nil, fmt.Errorf("node %d: set service to the service's public key, in hex", node.ID)
		case node.Tier != directory.IntakeTier && line.Service != "":
			return nil, fmt.Errorf("node %d: only an intake has a service; remove it", node.ID)
		case node.Tier != directory.IntakeTier && line.Cell != 0:
			return nil, fmt.Errorf("node %d: only an intake has a cell; remove it", node.ID)
		}
		if err := line.Domain.Check(); err != nil {
			return nil, fmt.Errorf("node %d: %w", node.ID, err)
		}
		r.Place(node.Identity, line.Domain)
		copy(node.Service[:], service)
		taken[node.ID] = true
		r.Nodes = append(r.Nodes, node)
		peers = append(peers, line.Peer)
	}
	return r, directory.CheckPeers(peers)
}

// Place gives a node its domain, unless that is empty.
func (r *Roster) Place(node link.Key, d directory.Domain) {
	if d == (directory.Domain{}) {
		return
	}
	if r.Domains == nil {
		r.Domains = make(map[link.Key]directory.Domain)
	}
	r.Domains[node] = d
}

// Marshal returns the text of r's file.
func (r *Roster) Marshal() ([]byte, error) {
	var file rosterFile
	if len(r.Domains) > 0 {
		file.Version = 2
	}
	for _, n := range r.Nodes {
		line := rosterLine{ID: n.ID, Role: Role(n), Peer: n.Peer(), Cell: n.Cell, Domain: r.Domains[n.Identity]}
		if n.Tier == directory.IntakeTier {
			line.Service = hex.EncodeToString(n.Service[:])
		}
		file.Nodes = append(file.Nodes, line)
	}
	return toml.Marshal(file)
}

// MarshalNetwork returns the text of n's file, in the oldest version that can say it all.
func MarshalNetwork(n *directory.Network) ([]byte, error) {
	file := directory.NetworkFile{Version: 1, Rates: n.Rates, Authorities: n.Authorities, Replacements: n.Replacements}
	file.Hold.Duration = n.Hold
	file.KeyLifetime.Duration = n.KeyLifetime
	file.QuietSlot.Duration = n.QuietSlot
	for _, gateway := range n.Gateways {
		file.Gateways = append(file.Gateways, directory.GatewayLine{Peer: gateway, Web: n.Web[gateway.Identity], Domain: n.Domains[gateway.Identity]})
	}
	if n.QuietSlot > 0 {
		file.Version = 3
	} else if len(n.Domains) > 0 {
		file.Version = 2
	}
	return toml.Marshal(file)
}

// Update adds to the network file at path any of n's replacements that it lacks.
func Update(path string, n *directory.Network) error {
	old, err := directory.LoadNetwork(path)
	if err != nil {
		return err
	}
	updated, err := old.Updated(n.Replacements)
	if err != nil || updated == old {
		return err
	}
	text, err := MarshalNetwork(updated)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, text, 0o644)
}

// Seat is [directory.Network.Authority] with an error that says what to do, to follow the network's name.
func Seat(n *directory.Network, identity link.Key) (int, error) {
	if seat := n.Authority(identity); seat >= 0 {
		return seat, nil
	}
	if n.HasRetired(identity) {
		return 0, errors.New("has replaced this authority; disable its service, and destroy every copy of its key")
	}
	return 0, fmt.Errorf("has no authority with the identity %v; add it there, or use `wick network replace` if the network is running", identity)
}

// Approve returns an authority's approval of r as n's next replacement.
// An authority must never approve two different replacements with one number.
func Approve(n *directory.Network, r directory.Replacement, authority *link.Identity) directory.Approval {
	return directory.Approval{By: authority.Key(), Signature: directory.Signature(authority.Sign(n.Proposal(r)))}
}

// Lacks returns the authorities that could yet approve r, and how many more of them must.
func Lacks(n *directory.Network, r directory.Replacement) (missing []directory.Peer, needed int) {
	valid := n.ValidApprovals(r)
	missing = slices.DeleteFunc(n.Approvers(r), func(p directory.Peer) bool {
		return slices.ContainsFunc(valid, func(a directory.Approval) bool { return a.By == p.Identity })
	})
	return missing, max(0, n.Majority()-len(valid))
}
