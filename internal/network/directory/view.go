package directory

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"example.org/wick/internal/base/intern"
	"example.org/wick/internal/network/charter"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/pace"
	"example.org/wick/sphinx"
)

// UnknownLoss is the loss assumed until probes have measured it.
const UnknownLoss = 0.3

// A View is what a majority of the authorities says, in one epoch. It never
// changes, and neither may the slices that it returns.
type View struct {
	network  *Network
	epoch    Epoch
	survey   Survey
	entries  []Entry
	charters Charters
	id       Hash // of the above

	members    []*member // by ID
	identities map[link.Key]*member
	roster     []Node
	gateways   int // on the roster
	tiers      [GatewayTier + 1][]sphinx.Ref
	intakes    map[[32]byte][]sphinx.Ref
	cells      map[[32]byte][]Cell
	digest     uint32
	mostShared [2]int // how many of a path's relays may have one site, and one operator
}

type member struct {
	Entry
	public *sphinx.PublicKey // nil unless listed with a usable key

	// Of an intake node: see service.go.
	certificate *charter.Certificate
	refusal     error
}

var (
	views      intern.Table[View]
	publicKeys intern.Table[sphinx.PublicKey]

	nobody = &member{Entry: Entry{Status: Absent}}
)

// internView takes entries sorted by ID.
func internView(n *Network, epoch Epoch, survey Survey, entries []Entry, charters Charters) *View {
	network := n.id()
	all := binary.BigEndian.AppendUint64(network[:], uint64(epoch))
	all = slices.Grow(charters.Append(append(all, survey.Byte()), nil), len(entries)*usualEntrySize)
	for i := range entries {
		all = entries[i].Append(all, HasNode|HasAssessment|HasKey|HasReport)
	}
	id := sha256.Sum256(all)
	v, _ := views.Get(id, func() (*View, error) {
		v := &View{network: n, epoch: epoch, survey: survey, entries: entries, charters: charters, id: id}
		v.index()
		v.indexDomains()
		v.indexCells()
		return v, nil
	})
	return v
}

func (v *View) index() {
	v.identities = make(map[link.Key]*member)
	v.intakes = make(map[[32]byte][]sphinx.Ref)
	var relays []byte
	for _, e := range v.entries {
		m := &member{Entry: e}
		if e.Tier == IntakeTier {
			m.certificate, m.refusal = v.checkCertificate(e)
		}
		if e.Status.Listed() && m.refusal == nil {
			// A node with no usable key is left out of Nodes, and so gets no packets.
			m.public, _ = publicKeys.Get(e.Key, func() (*sphinx.PublicKey, error) { return sphinx.ParsePublicKey(e.Key[:]) })
		}
		for len(v.members) <= int(e.ID) {
			v.members = append(v.members, nobody)
		}
		v.members[e.ID] = m
		v.identities[e.Identity] = m
		v.roster = append(v.roster, e.Node)
		if e.Tier == GatewayTier {
			v.gateways++
		}
		if m.Status != Working || m.public == nil {
			continue
		}
		ref := sphinx.Ref{Node: e.ID, Key: KeyID(e.Generation, v.epoch)}
		if e.Tier == IntakeTier {
			v.intakes[e.Service] = append(v.intakes[e.Service], ref)
			continue
		}
		v.tiers[e.Tier] = append(v.tiers[e.Tier], ref)
		if e.Tier < Layers {
			relays = binary.BigEndian.AppendUint32(relays, uint32(e.ID)<<16|uint32(e.Generation))
		}
	}
	digest := sha256.Sum256(relays)
	v.digest = binary.BigEndian.Uint32(digest[:])
}

func (v *View) member(id sphinx.NodeID) *member {
	if int(id) >= len(v.members) {
		return nobody
	}
	return v.members[id]
}

// Nodes returns the working relays of a layer, or the working gateways, each
// with the key to use now, in the order of their IDs.
func (v *View) Nodes(tier int) []sphinx.Ref { return v.tiers[tier] }

// Intakes is Nodes for the intake nodes of one service, in all its cells.
func (v *View) Intakes(service [32]byte) []sphinx.Ref { return v.intakes[service] }

// Accepts reports whether ref's node is working, and its key is of the node's
// present generation and has not expired.
func (v *View) Accepts(ref sphinx.Ref) bool {
	m := v.member(ref.Node)
	sinceLast := (Epoch(ref.Key) - (v.epoch - 1)) & epochMask
	return m.Status == Working && m.refusal == nil && m.Generation == generationOf(ref.Key) && sinceLast <= 2
}

// Forwards reports whether the hop before is to pass on a packet for ref. Unlike
// Accepts it admits nodes on probation, and leaves expiry to the node itself, so
// that a relay needs no news while the authorities are down. It admits a gateway's
// earlier generations too, whose replies are delivered by their [sphinx.Stub].
func (v *View) Forwards(ref sphinx.Ref) bool {
	m := v.member(ref.Node)
	deliverable := m.Generation == generationOf(ref.Key) || m.Tier == GatewayTier
	return m.Status.Listed() && m.refusal == nil && deliverable
}

// Listed reports whether a node is working or on probation.
func (v *View) Listed(id sphinx.NodeID) bool { return v.member(id).Status.Listed() }

// Ref returns a listed node with the key to use now.
func (v *View) Ref(id sphinx.NodeID) (ref sphinx.Ref, ok bool) {
	m := v.member(id)
	return sphinx.Ref{Node: id, Key: KeyID(m.Generation, v.epoch)}, m.public != nil
}

// PublicKey returns the key for a Ref that this View gave out, or else nil.
func (v *View) PublicKey(ref sphinx.Ref) *sphinx.PublicKey {
	if now, _ := v.Ref(ref.Node); now != ref {
		return nil
	}
	return v.member(ref.Node).public
}

// Roster returns every node, working or not, in the order of their IDs.
func (v *View) Roster() []Node { return v.roster }

// Node finds a node of the roster, working or not.
func (v *View) Node(id sphinx.NodeID) (Node, bool) {
	m := v.member(id)
	return m.Node, m != nobody
}

// Lookup is Node by identity.
func (v *View) Lookup(identity link.Key) (Node, bool) {
	if m := v.identities[identity]; m != nil {
		return m.Node, true
	}
	return Node{}, false
}

// Has reports whether an identity is on the roster.
func (v *View) Has(identity link.Key) bool { return v.identities[identity] != nil }

// IsGateway reports whether it is there as a gateway.
func (v *View) IsGateway(identity link.Key) bool {
	node, known := v.Lookup(identity)
	return known && node.Tier == GatewayTier
}

// Entry returns the majority's assessment on a node.
func (v *View) Entry(id sphinx.NodeID) Entry { return v.member(id).Entry }

// Expiry returns the time at which blocks made from this View stop working: a
// key is chosen during its epoch, and accepted to the end of the next.
func (v *View) Expiry() time.Time { return v.network.Start(v.epoch + 2) }

// Began returns the start of the View's epoch. A majority of the authorities
// says that this time has passed, so whatever expired by then is dead.
func (v *View) Began() time.Time { return v.network.Start(v.epoch) }

// Loss returns the share of packets lost one way on a working path, as the
// authorities' probes measure it. It moves seldom, and in steps.
func (v *View) Loss() float64 { return float64(v.survey.Loss) / 100 }

// Outage reports that the authorities' probes all vanish, though the nodes are listed.
func (v *View) Outage() bool { return v.survey.Outage }

// Hold returns the mean hold at a relay.
func (v *View) Hold() time.Duration { return v.network.Hold }

// Rates returns the rates at which sources send.
func (v *View) Rates() pace.Rates { return v.network.Rates.OrDefault() }

// Digest sums up the working relays and their generations, and nothing else.
func (v *View) Digest() uint32 { return v.digest }
