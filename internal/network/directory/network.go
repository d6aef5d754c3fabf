// Package directory owns what everyone knows about the network: which nodes
// there are, which of them work, and their mixing keys.
//
//	node ──Descriptor──▶ authorities ──Opinion──▶ Agent, in every node
//	                                                │ Edition, at a gateway
//	                                                ▼
//	                                   Follower, in a source ──▶ View
//
// It promises that a View holds only what a majority of the authorities has
// signed, or in their absence a node and most gateways (notice.go); that it never
// goes back in time; and that private mixing keys exist only in an Agent's
// memory, until the end of the epoch after their own.
// docs/directory.md gives the formats and the reasons.
package directory

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"example.org/wick/internal/base/durable"
	"example.org/wick/internal/base/settings"
	"example.org/wick/internal/base/version"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/pace"
	"example.org/wick/sphinx"
)

const (
	// maxAuthorities keeps an update, which has an opinion from each, small.
	maxAuthorities = 7
	// maxNodes bounds the roster, and so what a lying authority can make others store.
	maxNodes = 1000
	// maxAddress is what one length byte can say.
	maxAddress = 255

	defaultKeyLifetime = time.Hour
)

// A Network is the public network file: all that a node or a source must be
// told, and the root of its trust. Everyone must have the same Hold,
// KeyLifetime, Rates and first authorities, since signatures cover them. It never changes:
// a [Replacement] makes a new one.
type Network struct {
	Hold        time.Duration // the mean hold at each relay
	KeyLifetime time.Duration // the length of an epoch
	Authorities []Peer
	Gateways    []Peer     // among which a new source chooses; spares come from the View
	Rates       pace.Rates // at which sources send; nil for the default
	// Web has the WebSocket address of each of Gateways that has one.
	Web map[link.Key]string

	Replacements []Replacement // that have led to these Authorities, oldest first
}

// A Peer is what it takes to open a link.
type Peer struct {
	Address  string   `toml:"address"`
	Identity link.Key `toml:"identity"`
}

var (
	networkFormat = version.Format{Name: "network file", Newest: 1}
	rosterFormat  = version.Format{Name: "roster", Newest: 1}
)

type networkFile struct {
	Version     int           `toml:"version"`
	Hold        duration      `toml:"hold"`
	KeyLifetime duration      `toml:"key_lifetime"`
	Rates       []float64     `toml:"rates,omitempty"`
	Authorities []Peer        `toml:"authority"`
	Gateways    []gatewayLine `toml:"gateway"`

	Replacements []Replacement `toml:"replacement,omitempty"`
}

type gatewayLine struct {
	Peer
	Web string `toml:"web,omitempty"`
}

// LoadNetwork reads the network file at path.
func LoadNetwork(path string) (*Network, error) { return load(path, ParseNetwork) }

// ParseNetwork parses the text of a network file.
func ParseNetwork(text []byte) (*Network, error) {
	file := networkFile{KeyLifetime: duration{defaultKeyLifetime}}
	if err := settings.DecodeVersioned(text, networkFormat, &file); err != nil {
		return nil, err
	}
	n := &Network{Hold: file.Hold.Duration, KeyLifetime: file.KeyLifetime.Duration, Authorities: file.Authorities, Rates: file.Rates, Replacements: file.Replacements}
	n.readGateways(file.Gateways)
	if err := n.Check(); err != nil {
		return nil, err
	}
	return n, nil
}

// Check returns an error if n is not a network that a file could describe.
func (n *Network) Check() error {
	for _, address := range n.Web {
		if _, err := link.ParseWebAddress(address); err != nil {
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
	case n.KeyLifetime < time.Second || n.KeyLifetime > keysAhead:
		return fmt.Errorf("set key_lifetime to between 1s and %v, or leave it out", keysAhead)
	case len(n.Authorities) == 0 || len(n.Authorities) > maxAuthorities:
		return fmt.Errorf("list between 1 and %d [[authority]] tables; three is usual", maxAuthorities)
	case len(n.Gateways) == 0:
		return errors.New("list at least one [[gateway]] for sources to start from")
	}
	if err := checkPeers(slices.Concat(n.Authorities, n.Gateways)); err != nil {
		return err
	}
	return n.checkReplacements()
}

func (n *Network) readGateways(lines []gatewayLine) {
	n.Web = make(map[link.Key]string)
	for _, line := range lines {
		n.Gateways = append(n.Gateways, line.Peer)
		if line.Web != "" {
			n.Web[line.Identity] = line.Web
		}
	}
}

func (n *Network) gatewayLines() (lines []gatewayLine) {
	for _, gateway := range n.Gateways {
		lines = append(lines, gatewayLine{gateway, n.Web[gateway.Identity]})
	}
	return lines
}

// Marshal returns the text of n's file.
func (n *Network) Marshal() ([]byte, error) {
	return toml.Marshal(networkFile{networkFormat.Newest, duration{n.Hold}, duration{n.KeyLifetime}, n.Rates, n.Authorities, n.gatewayLines(), n.Replacements})
}

// UpdateNetworkFile adds to the file at path any of n's replacements that it lacks.
func UpdateNetworkFile(path string, n *Network) error {
	old, err := LoadNetwork(path)
	if err != nil {
		return err
	}
	updated, err := old.Updated(n.Replacements)
	if err != nil || updated == old {
		return err
	}
	text, err := updated.Marshal()
	if err != nil {
		return err
	}
	return durable.WriteFile(path, text, 0o644)
}

// Authority returns the place of an identity among the authorities, or -1.
func (n *Network) Authority(identity link.Key) int {
	return slices.IndexFunc(n.Authorities, func(p Peer) bool { return p.Identity == identity })
}

func (n *Network) majority() int { return len(n.Authorities)/2 + 1 }

type hash = [sha256.Size]byte

// SameAs reports whether n and other are one network, perhaps before and after some replacements.
func (n *Network) SameAs(other *Network) bool { return n.id() == other.id() }

// id keeps a signature made for one network from being used in another. No replacement changes it.
func (n *Network) id() hash {
	b := make([]byte, 0, 17+8*pace.MaxLevels+maxAuthorities*len(link.Key{}))
	b = binary.BigEndian.AppendUint64(b, uint64(n.Hold))
	b = binary.BigEndian.AppendUint64(b, uint64(n.KeyLifetime))
	rates := n.Rates.OrDefault()
	b = append(b, byte(len(rates)))
	for _, rate := range rates {
		b = binary.BigEndian.AppendUint64(b, math.Float64bits(rate))
	}
	for _, a := range n.founding().Authorities {
		b = append(b, a.Identity[:]...)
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

// A Roster is the authorities' file of the nodes that may join. Everyone else
// learns it from the View.
type Roster struct {
	Nodes []Node
}

// roles are the tiers' names in a roster file.
var roles = []string{"relay:1", "relay:2", "relay:3", "gateway", "intake"}

// Role returns the name of the node's tier, as a roster file has it.
func (n Node) Role() string { return roles[n.Tier] }

type rosterFile struct {
	Version int          `toml:"version,omitempty"` // left out while it is 1, so that rosters can be joined end to end
	Nodes   []rosterLine `toml:"node"`
}

type rosterLine struct {
	ID   sphinx.NodeID `toml:"id"`
	Role string        `toml:"role"`
	Peer
	Service string `toml:"service,omitempty"`
	Cell    uint8  `toml:"cell,omitempty"`
}

// LoadRoster reads the roster file at path.
func LoadRoster(path string) (*Roster, error) { return load(path, ParseRoster) }

// ParseRoster parses the text of a roster file.
func ParseRoster(text []byte) (*Roster, error) {
	var file rosterFile
	if err := settings.DecodeVersioned(text, rosterFormat, &file); err != nil {
		return nil, err
	}
	if len(file.Nodes) == 0 || len(file.Nodes) > maxNodes {
		return nil, fmt.Errorf("list between 1 and %d [[node]] tables", maxNodes)
	}
	r := new(Roster)
	taken := make(map[sphinx.NodeID]bool)
	var peers []Peer
	for _, line := range file.Nodes {
		node := Node{ID: line.ID, Tier: slices.Index(roles, line.Role), Address: line.Address, Identity: line.Identity, Cell: line.Cell}
		service, err := hex.DecodeString(line.Service)
		switch {
		case taken[node.ID]:
			return nil, fmt.Errorf("two nodes have the id %d; give each its own", node.ID)
		case node.Tier < 0:
			return nil, fmt.Errorf("node %d: set role to one of %s", node.ID, strings.Join(roles, ", "))
		case node.Tier == IntakeTier && (err != nil || len(service) != len(node.Service)):
			return nil, fmt.Errorf("node %d: set service to the service's public key, in hex", node.ID)
		case node.Tier != IntakeTier && line.Service != "":
			return nil, fmt.Errorf("node %d: only an intake has a service; remove it", node.ID)
		case node.Tier != IntakeTier && line.Cell != 0:
			return nil, fmt.Errorf("node %d: only an intake has a cell; remove it", node.ID)
		}
		copy(node.Service[:], service)
		taken[node.ID] = true
		r.Nodes = append(r.Nodes, node)
		peers = append(peers, line.Peer)
	}
	return r, checkPeers(peers)
}

// Marshal returns the text of r's file.
func (r *Roster) Marshal() ([]byte, error) {
	var file rosterFile
	for _, n := range r.Nodes {
		line := rosterLine{ID: n.ID, Role: n.Role(), Peer: n.Peer(), Cell: n.Cell}
		if n.Tier == IntakeTier {
			line.Service = hex.EncodeToString(n.Service[:])
		}
		file.Nodes = append(file.Nodes, line)
	}
	return toml.Marshal(file)
}

func checkPeers(peers []Peer) error {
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

type duration struct{ time.Duration }

func (d duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

func (d *duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = time.ParseDuration(string(text))
	return err
}

func load[T any](path string, parse func([]byte) (*T, error)) (*T, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	v, err := parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return v, nil
}
