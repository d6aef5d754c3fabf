package sim

import (
	"slices"
	"time"

	"example.org/wick/sphinx"
)

// The tiers are three layers of relays, and then the gateways.
const (
	Tiers       = 4
	GatewayTier = 3
)

type node struct {
	generation uint8 // how often it has come back, each time with new keys
	down       bool
	unlisted   bool
	degraded   float64 // the share of packets that it drops, in place of Conditions.Loss; or 0
}

// Place returns a node's place in its tier. A node's ID is its tier and then its place, and a key's
// ID is its node's generation and then its epoch, a byte each.
func Place(ref sphinx.Ref) int { return int(ref.Node & 0xff) }

func generation(ref sphinx.Ref) uint8 { return uint8(ref.Key >> 8) }

func (w *World) node(ref sphinx.Ref) *node { return &w.nodes[ref.Node>>8][Place(ref)] }

// Width returns the number of nodes in a tier, up or down.
func (w *World) Width(tier int) int { return len(w.nodes[tier]) }

// A View is what the directory says at one time. It is a supply.Network.
type View struct {
	Service []sphinx.Ref // two nodes stand for all
	Era     uint32       // the service's

	nodes         [Tiers][]sphinx.Ref
	sites         int
	epoch         uint8
	began, expiry time.Time
	loss          float64
	outage        bool
	hold          time.Duration
	digest        uint32
}

func (v *View) Nodes(tier int) []sphinx.Ref            { return v.nodes[tier] }
func (v *View) PublicKey(sphinx.Ref) *sphinx.PublicKey { return nil }
func (v *View) Began() time.Time                       { return v.began }
func (v *View) Expiry() time.Time                      { return v.expiry }
func (v *View) Loss() float64                          { return v.loss }
func (v *View) Outage() bool                           { return v.outage }
func (v *View) Hold() time.Duration                    { return v.hold }
func (v *View) Digest() uint32                         { return v.digest }

// Spreads refuses a path with all its relays in one site.
func (v *View) Spreads(relays [3]sphinx.NodeID) bool {
	site := func(layer int) int { return Place(sphinx.Ref{Node: relays[layer]}) % v.sites }
	return v.sites == 0 || site(0) != site(1) || site(1) != site(2)
}

func (v *View) Accepts(ref sphinx.Ref) bool {
	if ref.Node>>8 == Tiers {
		return slices.Contains(v.Service, ref)
	}
	nodes := v.nodes[ref.Node>>8%Tiers] // a hostile block can name any node
	at, ok := slices.BinarySearchFunc(nodes, ref.Node, func(r sphinx.Ref, n sphinx.NodeID) int { return int(r.Node) - int(n) })
	return ok && generation(nodes[at]) == generation(ref) && !v.expired(ref)
}

// expired reports whether a key is from before the last epoch.
func (v *View) expired(ref sphinx.Ref) bool { return v.epoch-uint8(ref.Key) > 1 }

// survey returns a view of the nodes as they are listed now.
func (w *World) survey() *View {
	epoch := w.Now.Sub(Genesis) / w.KeyLifetime
	began := Genesis.Add(epoch * w.KeyLifetime)
	v := &View{
		epoch: uint8(epoch), began: began, expiry: began.Add(2 * w.KeyLifetime), loss: w.ListedLoss, outage: w.Outage, hold: w.Hold, sites: w.Sites,
	}
	if w.ServiceAway == 0 {
		v.Era = 1 + w.Restores
		v.Service = []sphinx.Ref{{Node: Tiers << 8, Key: sphinx.KeyID(w.ServiceRuns)}, {Node: Tiers<<8 | 1, Key: sphinx.KeyID(w.ServiceRuns + w.NodeRuns)}}
	}
	for tier, nodes := range w.nodes {
		for i, n := range nodes {
			if n.unlisted {
				continue
			}
			key := sphinx.KeyID(n.generation)<<8 | sphinx.KeyID(v.epoch)
			v.nodes[tier] = append(v.nodes[tier], sphinx.Ref{Node: sphinx.NodeID(tier<<8 | i), Key: key})
			if tier != GatewayTier {
				v.digest = v.digest*31 + uint32(tier<<16|i<<8|int(n.generation))
			}
		}
	}
	return v
}

// Publish has the directory catch up with the nodes, and tells both ends.
func (w *World) Publish() {
	if w.Now.Before(w.frozenUntil) {
		return
	}
	w.View = w.survey()
	if w.OnView != nil {
		w.OnView()
	}
	w.TellSource()
	w.intake.Flush()
}

// Freeze keeps the view as it is for a while, as when the authorities are down.
func (w *World) Freeze(outage time.Duration) {
	w.frozenUntil = w.Now.Add(outage)
	w.After(outage, w.Publish)
}

// RotateKeys has the nodes change their keys whenever a KeyLifetime has passed, from now on.
func (w *World) RotateKeys() {
	w.After(w.KeyLifetime, func() {
		w.Publish()
		w.RotateKeys()
	})
}

// Crash stops some nodes of a tier, which leave the view after noticed, and return after outage.
func (w *World) Crash(tier int, places []int, noticed, outage time.Duration) {
	var nodes []*node
	for _, place := range places {
		nodes = append(nodes, &w.nodes[tier][place])
	}
	w.crash(nodes, noticed, outage)
}

func (w *World) crash(nodes []*node, noticed, outage time.Duration) {
	nodes = slices.DeleteFunc(nodes, func(n *node) bool { return n.down })
	each := func(f func(*node)) {
		for _, n := range nodes {
			f(n)
		}
	}
	each(func(n *node) { n.down = true })
	w.After(noticed, func() {
		each(func(n *node) { n.unlisted = true })
		w.Publish()
	})
	w.After(max(outage, noticed+time.Second), func() {
		each(func(n *node) { *n = node{generation: n.generation + 1, degraded: n.degraded} })
		w.Publish()
	})
}

// CrashSite is Crash for all the relays and gateways of one site.
func (w *World) CrashSite(site int, noticed, outage time.Duration) {
	var all []*node
	for _, nodes := range w.nodes {
		for place := site; place < len(nodes); place += w.Sites {
			all = append(all, &nodes[place])
		}
	}
	w.crash(all, noticed, outage)
}

// Down reports whether a node has crashed, and is not back yet.
func (w *World) Down(ref sphinx.Ref) bool { return w.node(ref).down }
