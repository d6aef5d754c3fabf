// Package netplan is the one writer of a network's files: its nodes' identities, the public network
// file and the authorities' roster. `wick network`, the lab and the tests' networks all use it.
//
// It promises never to replace a key, and never to write a file that a node would refuse.
package netplan

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"example.org/wick/internal/base/durable"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/netfile"
)

// The names of the files that Write writes.
const (
	NetworkFile = "network.toml"
	RosterFile  = "roster.toml"
)

// A Plan is a network's two files, while they are being put together.
type Plan struct {
	Network directory.Network
	Roster  netfile.Roster
}

// Load reads what Write wrote in dir.
func Load(dir string) (*Plan, error) {
	network, err := directory.LoadNetwork(filepath.Join(dir, NetworkFile))
	if err != nil {
		return nil, err
	}
	roster, err := netfile.LoadRoster(filepath.Join(dir, RosterFile))
	if err != nil {
		return nil, err
	}
	return &Plan{*network, *roster}, nil
}

// Identity returns the identity that is kept at path, and makes one first if there is none.
func Identity(path string) (*link.Identity, error) {
	_, err := os.Stat(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return node.LoadIdentity(path)
	}
	id := link.NewIdentity()
	return id, node.SaveIdentity(path, id)
}

// AddAuthority gives peer the next seat.
func (p *Plan) AddAuthority(peer directory.Peer) {
	p.Network.Authorities = append(p.Network.Authorities, peer)
}

// AddNode puts n on the roster, and a gateway in the network file too.
// A node with no ID is given the one after the highest. AddNode returns it with its ID.
func (p *Plan) AddNode(n directory.Node) directory.Node {
	if n.ID == 0 {
		for _, other := range p.Roster.Nodes {
			n.ID = max(n.ID, other.ID)
		}
		n.ID++
	}
	p.Roster.Nodes = append(p.Roster.Nodes, n)
	if n.Tier == directory.GatewayTier {
		p.Network.Gateways = append(p.Network.Gateways, n.Peer())
	}
	return n
}

// Place gives a node that has been added its site and its operator.
func (p *Plan) Place(n directory.Node, d directory.Domain) {
	p.Roster.Place(n.Identity, d)
	if n.Tier != directory.GatewayTier || d == (directory.Domain{}) {
		return
	}
	if p.Network.Domains == nil {
		p.Network.Domains = make(map[link.Key]directory.Domain)
	}
	p.Network.Domains[n.Identity] = d
}

// OfferWeb gives a gateway's WebSocket address.
func (p *Plan) OfferWeb(gateway link.Key, address string) {
	if p.Network.Web == nil {
		p.Network.Web = make(map[link.Key]string)
	}
	p.Network.Web[gateway] = address
}

// Write writes both files in dir, unless a node would refuse either.
func (p *Plan) Write(dir string) error {
	network, err := netfile.MarshalNetwork(&p.Network)
	if err != nil {
		return err
	}
	if _, err := directory.ParseNetwork(network); err != nil {
		return fmt.Errorf("the nodes would refuse their network file: %w", err)
	}
	roster, err := p.Roster.Marshal()
	if err != nil {
		return err
	}
	if _, err := netfile.ParseRoster(roster); err != nil {
		return fmt.Errorf("the authorities would refuse their roster: %w", err)
	}
	if err := durable.WriteFile(filepath.Join(dir, RosterFile), roster, 0o644); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, NetworkFile), network, 0o644)
}
