package attack

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"example.org/wick/sphinx"
)

// The simulated network is newsday's. Times on the virtual clock are in seconds.
const (
	layers       = 3
	gatewayTier  = layers
	gatewayCount = 12
	layerWidth   = 50
	meanHold     = 0.45
	hopLoss      = 0.1
	linkDelay    = 0.02 // and up to as much again

	// These two are as in package gateway.
	padInterval  = 0.25
	longestQueue = 8

	// pullLag is from a constant source's slot to the answer to its pull: a link, there and back.
	pullLag = 2 * 1.5 * linkDelay
)

var genesis = time.Unix(1_800_000_000, 0)

func duration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

// A view is a [supply.Network]. A node's ID is its tier, and then its place in the tier.
type view struct {
	nodes [layers + 1][]sphinx.Ref
	lost  sphinx.NodeID // a gateway that has left, or zero
}

func ref(tier, place int) sphinx.Ref { return sphinx.Ref{Node: sphinx.NodeID((tier+1)<<8 | place)} }

func place(r sphinx.Ref) int { return int(r.Node & 0xff) }

var wholeView = func() *view {
	v := new(view)
	for tier, size := range []int{layerWidth, layerWidth, layerWidth, gatewayCount} {
		for i := range size {
			v.nodes[tier] = append(v.nodes[tier], ref(tier, i))
		}
	}
	return v
}()

func (v view) without(gateway sphinx.Ref) *view {
	v.lost = gateway.Node
	v.nodes[gatewayTier] = slices.DeleteFunc(slices.Clone(v.nodes[gatewayTier]), func(r sphinx.Ref) bool { return r == gateway })
	return &v
}

func (v *view) Nodes(tier int) []sphinx.Ref            { return v.nodes[tier] }
func (v *view) Accepts(r sphinx.Ref) bool              { return r.Node != v.lost }
func (v *view) PublicKey(sphinx.Ref) *sphinx.PublicKey { return nil }
func (v *view) Began() time.Time                       { return genesis }
func (v *view) Expiry() time.Time                      { return genesis.Add(2 * time.Hour) }
func (v *view) Loss() float64                          { return 1 - math.Pow(1-hopLoss, layers+1) }
func (v *view) Hold() time.Duration                    { return duration(meanHold) }
func (v *view) Digest() uint32                         { return 1 }

// A mint is a [supply.Mint] with no cryptography: a block is its first hop, and a place in a list.
type mint struct {
	routes  []route
	bias    func(*sphinx.Path) // for controls
	onBlock func()
}

type route struct {
	path      sphinx.Path
	label     sphinx.Label
	spent     bool
	delivered bool
}

func (m *mint) NewBlocks(specs []sphinx.BlockSpec) ([]sphinx.Block, []sphinx.Stub, error) {
	blocks := make([]sphinx.Block, len(specs))
	for i, spec := range specs {
		if m.bias != nil {
			m.bias(&spec.Path)
		}
		m.routes = append(m.routes, route{path: spec.Path, label: spec.Label})
		m.name(&blocks[i], len(m.routes)-1)
		if m.onBlock != nil {
			m.onBlock()
		}
	}
	return blocks, nil, nil
}

// name makes b the block with that place in the list, which is also its number.
func (m *mint) name(b *sphinx.Block, n int) {
	binary.BigEndian.PutUint16(b[:], uint16(m.routes[n].path[0].Ref.Node))
	binary.BigEndian.PutUint32(b[4:], uint32(n))
}

func (m *mint) Open(_ *sphinx.Seed, payload []byte) ([]byte, error) { return payload, nil }

func (m *mint) route(b *sphinx.Block) *route { return &m.routes[binary.BigEndian.Uint32(b[4:])] }

// transitDensity is the density of the time from one end to the other: three holds and five links.
func transitDensity(t float64) float64 {
	const links = 5 * 1.5 * linkDelay
	x := max(t-links+linkDelay/2, 0) / meanHold
	return x * x * math.Exp(-x) / (2 * meanHold)
}

// longestTransit is passed by one packet in 5,000.
const longestTransit = 13 * meanHold
