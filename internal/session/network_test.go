package session

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"example.org/wick/internal/supply"
	"example.org/wick/sphinx"
)

// This file is the simulated network: nodes that come and go, a directory that lags behind them,
// and packets that take the paths and holds that the source really chose.

const (
	tiers       = 4 // three layers and the gateways
	gatewayTier = 3
)

// A view is a [supply.Network]. A key's ID is its node's generation, and then its epoch.
type view struct {
	nodes   [tiers][]sphinx.Ref
	service sphinx.Ref // stands for all its nodes
	era     uint32     // the service's
	epoch   int
	began   time.Time
	expiry  time.Time
	loss    float64
	hold    time.Duration
	digest  uint32
}

func (v *view) Nodes(tier int) []sphinx.Ref            { return v.nodes[tier] }
func (v *view) PublicKey(sphinx.Ref) *sphinx.PublicKey { return nil }
func (v *view) Began() time.Time                       { return v.began }
func (v *view) Expiry() time.Time                      { return v.expiry }
func (v *view) Loss() float64                          { return v.loss }
func (v *view) Hold() time.Duration                    { return v.hold }
func (v *view) Digest() uint32                         { return v.digest }

func (v *view) Accepts(ref sphinx.Ref) bool {
	if ref.Node == v.service.Node {
		return ref == v.service
	}
	nodes := v.nodes[ref.Node>>8%tiers] // a hostile block can name any node
	at, ok := slices.BinarySearchFunc(nodes, ref.Node, func(r sphinx.Ref, n sphinx.NodeID) int { return int(r.Node) - int(n) })
	return ok && nodes[at].Key>>8 == ref.Key>>8 && uint8(v.epoch)-uint8(ref.Key) <= 1
}

type node struct {
	generation uint8
	down       bool
	unlisted   bool
}

// mint makes blocks that are a first hop and a place in its list.
type mint struct{ specs []sphinx.BlockSpec }

func (m *mint) NewBlocks(specs []sphinx.BlockSpec) ([]sphinx.Block, []sphinx.Stub, error) {
	blocks := make([]sphinx.Block, len(specs))
	stubs := make([]sphinx.Stub, len(specs))
	for i, spec := range specs {
		binary.BigEndian.PutUint16(blocks[i][0:], uint16(spec.Path[0].Ref.Node))
		binary.BigEndian.PutUint16(blocks[i][2:], uint16(spec.Path[0].Ref.Key))
		binary.BigEndian.PutUint32(blocks[i][4:], uint32(len(m.specs)))
		m.specs = append(m.specs, spec)
		stubs[i] = sphinx.Stub(spec.Seed[:])
	}
	return blocks, stubs, nil
}

func (m *mint) Open(seed *sphinx.Seed, payload []byte) ([]byte, error) {
	if message, ok := bytes.CutPrefix(payload, seed[:]); ok {
		return message, nil
	}
	return nil, errors.New("wrong seed")
}

func (w *world) node(ref sphinx.Ref) *node { return &w.nodes[ref.Node>>8][ref.Node&0xff] }

// publish has the directory catch up with the nodes.
func (w *world) publish() {
	epoch := w.now.Sub(genesis) / w.keyLifetime
	v := &view{epoch: int(epoch), began: genesis.Add(epoch * w.keyLifetime), expiry: genesis.Add((epoch + 2) * w.keyLifetime), loss: w.listedLoss, hold: w.hold}
	v.era = 1 + w.restores
	v.service = sphinx.Ref{Node: tiers << 8, Key: sphinx.KeyID(w.serviceRuns)}
	for tier, nodes := range w.nodes {
		for i, n := range nodes {
			if n.unlisted {
				continue
			}
			v.nodes[tier] = append(v.nodes[tier], sphinx.Ref{Node: sphinx.NodeID(tier<<8 | i), Key: sphinx.KeyID(n.generation)<<8 | sphinx.KeyID(uint8(epoch))})
			if tier != gatewayTier {
				v.digest = v.digest*31 + uint32(tier<<16|i<<8|int(n.generation))
			}
		}
	}
	w.view = v
	w.tellSource()
	w.flushIntake()
}

// tellSource gives the source the view, and its mailboxes: it uses the first two gateways.
func (w *world) tellSource() {
	if w.source == nil {
		return
	}
	var mailboxes []supply.Mailbox
	for _, ref := range w.view.nodes[gatewayTier] {
		if ref.Node&0xff < 2 && !w.cutOff {
			mailboxes = append(mailboxes, supply.Mailbox{Gateway: ref})
		}
	}
	w.source.SetNetwork(w.now, w.view, mailboxes)
	w.source.SetService(w.now, []sphinx.Ref{w.view.service}, w.view.era)
	handshake, _ := handshakeAfter(w.revocations)
	w.source.SetServiceKey(w.now, w.revocations, handshake)
	if w.reconnecting && len(mailboxes) > 0 {
		w.reconnecting = false
		w.source.Reconnected(w.now)
	}
	w.handOverStubs(mailboxes)
	w.flushSource()
}

// A link to one of the source's gateways has the stubs that were sent on it.
type gatewayLink struct {
	to    sphinx.Ref
	stubs map[sphinx.Stub]bool // nil while it is down
}

// handOverStubs does the port's work for links that are new, or whose gateway has new keys.
func (w *world) handOverStubs(mailboxes []supply.Mailbox) {
	var links [2]gatewayLink
	for _, m := range mailboxes {
		l := &links[m.Gateway.Node&0xff]
		*l = w.links[m.Gateway.Node&0xff]
		if l.stubs != nil && w.view.Accepts(l.to) {
			continue
		}
		*l = gatewayLink{m.Gateway, map[sphinx.Stub]bool{}}
		for _, s := range w.source.Stubs(m.Gateway.Node) {
			l.stubs[s.Stub] = true
		}
	}
	w.links = links
}

// redeem delivers a reply whose gateway has lost its key, once its stub is there. It can wait so long.
func (w *world) redeem(spec sphinx.BlockSpec, patience time.Duration, deliver func()) {
	const poll = 250 * time.Millisecond
	stubs := w.links[spec.Path[gatewayTier].Ref.Node&0xff].stubs
	if stub := sphinx.Stub(spec.Seed[:]); stubs[stub] {
		delete(stubs, stub)
		deliver()
	} else if patience > 0 {
		w.after(poll, func() { w.redeem(spec, patience-poll, deliver) })
	}
}

// crash stops some nodes of a tier, which leave the view after noticed, and return after outage.
func (w *world) crash(tier int, which []int, noticed, outage time.Duration) {
	which = slices.DeleteFunc(slices.Clone(which), func(i int) bool { return w.nodes[tier][i].down })
	each := func(f func(*node)) {
		for _, i := range which {
			f(&w.nodes[tier][i])
		}
	}
	each(func(n *node) { n.down = true })
	w.after(noticed, func() {
		each(func(n *node) { n.unlisted = true })
		w.publish()
	})
	w.after(max(outage, noticed+time.Second), func() {
		each(func(n *node) { *n = node{generation: n.generation + 1} })
		w.publish()
	})
}

// carry takes a packet along a path, and calls arrive as often as it comes out at the end.
func (w *world) carry(path sphinx.Path, arrive func(duplicate bool)) {
	transit := w.queue
	for tier, hop := range path {
		n := w.node(hop.Ref)
		if n.down || tier != gatewayTier && n.generation != uint8(hop.Ref.Key>>8) || uint8(w.view.epoch)-uint8(hop.Ref.Key) > 1 || w.rand.Float64() < w.loss {
			return
		}
		transit += hop.Hold
	}
	transit += w.uniform(100*time.Millisecond, 200*time.Millisecond)
	if w.rand.Float64() < w.dawdle {
		transit += w.uniform(0, 50*time.Second) // a paused relay
	}
	w.landing = latest(w.landing, w.now.Add(transit))
	w.after(transit, func() { arrive(false) })
	if w.rand.Float64() < w.duplicate {
		w.after(transit+w.uniform(0, 20*time.Second), func() { arrive(true) })
	}
}

// forwardPath is what the source's port would draw.
func (w *world) forwardPath() (path sphinx.Path) {
	for tier := range gatewayTier {
		nodes := w.view.nodes[tier]
		path[tier] = sphinx.Hop{Ref: nodes[w.rand.IntN(len(nodes))], Hold: w.exponential(w.hold)}
	}
	path[gatewayTier].Ref = w.source.mailboxes[w.rand.IntN(len(w.source.mailboxes))].Gateway
	return path
}
