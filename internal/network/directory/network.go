// Package directory owns what everyone believes about the network: which nodes there are, which of
// them work, and their mixing keys. It only checks and counts. Others make, fetch and decode.
//
//	Claim ───────Verify────────▶ Opinion ─┐
//	Descriptor ──VerifyNotice──▶ Notice ──┼─▶ Follower ─▶ View
//	Replacement ─Updated───────▶ Network ─┘
//
// It promises that a View holds only what a majority of the authorities has signed, or in their absence
// a node and most gateways, and that it never goes back in time. docs/directory.md gives the reasons.
package directory

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"example.org/wick/internal/base/settings"
	"example.org/wick/internal/base/version"
	"example.org/wick/internal/network/limits"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/pace"
	"example.org/wick/internal/network/web"
	"example.org/wick/sphinx"
)

const (
	// maxAddress is what one length byte can say.
	maxAddress = 255

	defaultKeyLifetime = time.Hour
)

// A Network is the public network file: all that a node or a source must be
// told, and the root of its trust. Everyone must have the same Hold,
// KeyLifetime, Rates, QuietSlot and first authorities, since signatures cover them. It never changes:
// a [Replacement] makes a new one.
type Network struct {
	Hold        time.Duration // the mean hold at each relay
	KeyLifetime time.Duration // the length of an epoch
	Authorities []Peer
	Gateways    []Peer        // among which a new source chooses; spares come from the View
	Rates       pace.Rates    // at which sources send; nil for the default
	QuietSlot   time.Duration // the mean time between a dozing session's packets; zero if none dozes
	// Web has the WebSocket address of each of Gateways that has one.
	Web map[link.Key]string
	// Domains has that of each of Gateways that has one.
	Domains map[link.Key]Domain

	Replacements []Replacement // that have led to these Authorities, oldest first
}

// A Peer is what it takes to open a link.
type Peer struct {
	Address  string   `toml:"address"`
	Identity link.Key `toml:"identity"`
}

var networkFormat = version.Format{Name: "network file", Newest: 3}

// A NetworkFile is a Network as it is written, which package netfile does.
type NetworkFile struct {
	Version     int               `toml:"version"`
	Hold        settings.Duration `toml:"hold"`
	KeyLifetime settings.Duration `toml:"key_lifetime"`
	Rates       []float64         `toml:"rates,omitempty"`
	QuietSlot   settings.Duration `toml:"quiet_slot,omitempty"`
	Authorities []Peer            `toml:"authority"`
	Gateways    []GatewayLine     `toml:"gateway"`

	Replacements []Replacement `toml:"replacement,omitempty"`
}

// A GatewayLine is one of its gateways.
type GatewayLine struct {
	Peer
	Web string `toml:"web,omitempty"`
	Domain
}

// LoadNetwork reads the network file at path.
func LoadNetwork(path string) (*Network, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	n, err := ParseNetwork(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return n, nil
}

// ParseNetwork parses the text of a network file.
func ParseNetwork(text []byte) (*Network, error) {
	file := NetworkFile{KeyLifetime: settings.Duration{Duration: defaultKeyLifetime}}
	if err := settings.DecodeVersioned(text, networkFormat, &file); err != nil {
		return nil, err
	}
	n := &Network{Hold: file.Hold.Duration, KeyLifetime: file.KeyLifetime.Duration, Authorities: file.Authorities, Rates: file.Rates, Replacements: file.Replacements}
	n.QuietSlot = file.QuietSlot.Duration
	n.Web = make(map[link.Key]string)
	n.Domains = make(map[link.Key]Domain)
	for _, line := range file.Gateways {
		n.Gateways = append(n.Gateways, line.Peer)
		if line.Web != "" {
			n.Web[line.Identity] = line.Web
		}
		if line.Domain != (Domain{}) {
			n.Domains[line.Identity] = line.Domain
		}
	}
	if err := n.Check(); err != nil {
		return nil, err
	}
	return n, nil
}

// Check returns an error if n is not a network that a file could describe.
func (n *Network) Check() error {
	for _, address := range n.Web {
		if _, err := web.ParseAddress(address); err != nil {
			return err
		}
	}
	for _, domain := range n.Domains {
		if err := domain.Check(); err != nil {
			return err
		}
	}
	err := n.Rates.OrDefault().Check()
	if err != nil {
		return fmt.Errorf("rates: %w", err)
	}
	switch {
	case n.Hold <= 0 || n.Hold > sphinx.MaxHold:
		return fmt.Errorf("set hold to the mean hold at a relay, such as \"450ms\", above zero and at most %v", sphinx.MaxHold)
	case n.KeyLifetime < time.Second || n.KeyLifetime > limits.KeysAhead:
		return fmt.Errorf("set key_lifetime to between 1s and %v, or leave it out", limits.KeysAhead)
	case n.QuietSlot != 0 && (n.QuietSlot <= pace.MinQuietSlot || n.QuietSlot > pace.MaxQuietSlot):
		return fmt.Errorf("set quiet_slot to above %v and at most %v, or leave it out", pace.MinQuietSlot, pace.MaxQuietSlot)
	case len(n.Authorities) == 0 || len(n.Authorities) > limits.Authorities:
		return fmt.Errorf("list between 1 and %d [[authority]] tables; three is usual", limits.Authorities)
	case len(n.Gateways) == 0:
		return errors.New("list at least one [[gateway]] for sources to start from")
	}
	if err := CheckPeers(slices.Concat(n.Authorities, n.Gateways)); err != nil {
		return err
	}
	return n.checkReplacements()
}

// Authority returns the place of an identity among the authorities, or -1.
func (n *Network) Authority(identity link.Key) int {
	return slices.IndexFunc(n.Authorities, func(p Peer) bool { return p.Identity == identity })
}

// Majority returns how many authorities are most of them.
func (n *Network) Majority() int { return len(n.Authorities)/2 + 1 }

// A Hash is SHA-256.
type Hash = [sha256.Size]byte

// SameAs reports whether n and other are one network, perhaps before and after some replacements.
func (n *Network) SameAs(other *Network) bool { return n.id() == other.id() }

// id keeps a signature made for one network from being used in another. No replacement changes it.
func (n *Network) id() Hash {
	b := make([]byte, 0, 17+8*pace.MaxLevels+limits.Authorities*len(link.Key{}))
	b = binary.BigEndian.AppendUint64(b, uint64(n.Hold))
	b = binary.BigEndian.AppendUint64(b, uint64(n.KeyLifetime))
	rates := n.Rates.OrDefault()
	b = append(b, byte(len(rates)))
	for _, rate := range rates {
		b = binary.BigEndian.AppendUint64(b, math.Float64bits(rate))
	}
	for _, a := range n.Founding().Authorities {
		b = append(b, a.Identity[:]...)
	}
	if n.QuietSlot > 0 {
		b = binary.BigEndian.AppendUint64(b, uint64(n.QuietSlot))
	}
	return sha256.Sum256(b)
}

// A node's tier is its place on a path. Tiers 0, 1 and 2 are the relay layers.
const (
	Layers      = 3
	GatewayTier = 3
	IntakeTier  = 4
)

// A Node is one line of the roster.
type Node struct {
	ID       sphinx.NodeID
	Tier     int
	Address  string
	Identity link.Key
	Service  [32]byte // of an intake node: its service's public key
	Cell     uint8    // of an intake node: which of its service's clusters it is in
}

// Peer returns what it takes to dial the node.
func (n Node) Peer() Peer { return Peer{n.Address, n.Identity} }

// CheckPeers returns an error unless each peer has an address, and an identity of its own.
func CheckPeers(peers []Peer) error {
	taken := make(map[link.Key]bool)
	for _, p := range peers {
		if !settings.IsAddress(p.Address) || len(p.Address) > maxAddress {
			return fmt.Errorf("%q is not an address; write a host and a port, such as \"192.0.2.1:4700\"", p.Address)
		}
		if p.Identity == (link.Key{}) || taken[p.Identity] {
			return fmt.Errorf("%s needs an identity of its own; `wick-node keygen` prints one", p.Address)
		}
		taken[p.Identity] = true
	}
	return nil
}
