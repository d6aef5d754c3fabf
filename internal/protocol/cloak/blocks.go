package cloak

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"example.org/wick/internal/network/mixnet"
	"example.org/wick/internal/protocol/supply"
	"example.org/wick/sphinx"
)

const (
	// runLength is how many blocks in a row share no relay, in a layer that is wide enough.
	runLength = 12
	// recentBlocks is how many of the newest blocks may have been taken from a probe with no snapshot to say so.
	recentBlocks = 64
)

// ErrNoCredential means that a reply's block was opened before, or is not this source's.
var ErrNoCredential = errors.New("no credential for this reply")

// A Mint does the public-key work of making blocks and opening replies. Simulations skip it.
type Mint interface {
	NewBlocks([]sphinx.BlockSpec) ([]sphinx.Block, []sphinx.Stub, error)
	Open(seed *sphinx.Seed, payload []byte) ([]byte, error)
}

type realMint struct{}

func (realMint) NewBlocks(specs []sphinx.BlockSpec) ([]sphinx.Block, []sphinx.Stub, error) {
	return sphinx.NewBlocksWithStubs(specs)
}

func (realMint) Open(seed *sphinx.Seed, payload []byte) ([]byte, error) {
	return sphinx.Open(seed, payload)
}

// A Mailbox is where a source collects replies.
type Mailbox struct {
	Gateway sphinx.Ref
	Mailbox sphinx.Mailbox
}

// A route is what the source remembers of a block that the intake may hold.
type route struct {
	number  supply.Number
	relays  [supply.Layers]sphinx.Ref
	gateway sphinx.Ref
	stub    sphinx.Stub // zero once its reply has come
	dead    bool
	fate    fate
}

// routeSize is the memory that a route takes.
const routeSize = 28

// A fate is what the source knows of whether the intake has a block.
type fate uint8

const (
	unconfirmed fate = iota
	offered          // in a probe, which the intake has most likely ignored
	confirmed        // by the newest snapshot
)

// Blocks makes a source's reply blocks, and is a [supply.Blocks]. Of what its exported methods return, only
// Stranded depends on the source's gateways, and only Dead and Count on a block's path.
type Blocks struct {
	mint        Mint
	rand        *rand.Rand
	trace       Trace
	credentials credentials
	budgets     [len(budgets)]budget
	agreed      int // blocks for downloads, which have yet to be made

	net       supply.Network
	mailboxes []Mailbox        // that blocks are made for
	snapshot  *supply.Snapshot // the newest; nil before the first
	routes    []route          // by number
}

// follow takes the view and the mailboxes, and marks the blocks whose relays have left.
func (b *Blocks) follow(net supply.Network, mailboxes []Mailbox) {
	b.mailboxes = mailboxes
	b.net = net
	for i := range b.routes {
		r := &b.routes[i]
		r.dead = r.dead || !net.Accepts(r.relays[0]) || !net.Accepts(r.relays[1]) || !net.Accepts(r.relays[2])
	}
}

// Next returns the number of the next block to be made.
func (b *Blocks) Next() supply.Number { return b.credentials.next }

// Make returns count blocks, or nil if the budget, the memory or the network does not allow so many.
// The first blanks of them are only counted: they have paths and stubs, but no bytes, and must not be sent.
func (b *Blocks) Make(now time.Time, count, blanks int, probe bool) []sphinx.Block {
	if !supply.Passable(b.net) || len(b.mailboxes) == 0 || count > b.Allowance(now) {
		return nil
	}
	// Draw each block's path. Its keys and label come from its number, so they need not be stored.
	b.roomForRoutes(count)
	specs := make([]sphinx.BlockSpec, count)
	for i := range specs {
		n := b.Next() + supply.Number(i)
		to := b.mailboxFor(n)
		specs[i] = sphinx.BlockSpec{Path: b.path(n, to.Gateway), Seed: b.credentials.seed(n), To: to.Mailbox, Label: b.credentials.label(n)}
	}
	b.charge(count)
	b.credentials.issue(count, b.net.Expiry())
	blocks, stubs, err := b.mint.NewBlocks(specs[blanks:])
	if err != nil {
		return nil
	}
	for i := range specs {
		r := &b.routes[len(b.routes)-count+i]
		if i < blanks {
			r.stub = sphinx.Stub(specs[i].Seed[:])
		} else {
			r.stub = stubs[i-blanks]
		}
		if probe {
			r.fate = offered
		}
		if b.trace != nil {
			b.trace.Issued(r.number, &specs[i], b.net.Expiry())
		}
	}
	return slices.Insert(blocks, 0, make([]sphinx.Block, blanks)...)
}

// mailboxFor sends each pair of blocks to both gateways, so that a reply's copies do not die with
// one. The order within a pair is secret, or the intake could measure each gateway by itself.
func (b *Blocks) mailboxFor(n supply.Number) Mailbox {
	secret := b.credentials.secretAt(n)
	order := derive(&secret, 'g', n/2)
	return b.mailboxes[(int(n%2)+int(order[0]))%len(b.mailboxes)]
}

// path draws block n's path. Holds are independent of everything.
func (b *Blocks) path(n supply.Number, gateway sphinx.Ref) (path sphinx.Path) {
	r := route{number: n, gateway: gateway}
	var holds [supply.Layers]time.Duration
	for draws := range mixnet.MaxDraws {
		// What the last few blocks have left may all be in one site.
		r.relays, holds = b.drawRelays(n, draws < mixnet.MaxDraws/4)
		if b.net.Spreads([supply.Layers]sphinx.NodeID{r.relays[0].Node, r.relays[1].Node, r.relays[2].Node}) {
			break
		}
	}
	for layer, ref := range r.relays {
		path[layer] = sphinx.Hop{Ref: ref, Key: b.net.PublicKey(ref), Hold: holds[layer]}
	}
	path[supply.Layers] = sphinx.Hop{Ref: gateway, Key: b.net.PublicKey(gateway)}
	b.routes = append(b.routes, r)
	return path
}

// drawRelays draws each uniformly in its layer, with its hold. If fresh, it avoids those of the last few
// blocks, so that the copies of a reply do not die together.
func (b *Blocks) drawRelays(n supply.Number, fresh bool) (relays [supply.Layers]sphinx.Ref, holds [supply.Layers]time.Duration) {
	for layer := range supply.Layers {
		nodes := b.net.Nodes(layer)
		// Avoid at most half of a layer, so that the drawing below soon ends.
		avoided := min(len(nodes)/2, runLength-1)
		if !fresh || len(nodes) == 2 && n%2 == 0 { // or the first block would fix the paths of all the others
			avoided = 0
		}
		recent := b.routes[max(0, len(b.routes)-avoided):]
		ref := nodes[b.rand.IntN(len(nodes))]
		for slices.ContainsFunc(recent, func(r route) bool { return r.relays[layer].Node == ref.Node }) {
			ref = nodes[b.rand.IntN(len(nodes))]
		}
		relays[layer] = ref
		holds[layer] = min(time.Duration(b.rand.ExpFloat64()*float64(b.net.Hold())), sphinx.MaxHold)
	}
	return relays, holds
}

// roomForRoutes makes room for count more, by forgetting the oldest that the intake is not known to
// hold. Their credentials stay: a forgotten block only stops counting, and cannot be revoked.
func (b *Blocks) roomForRoutes(count int) {
	excess := len(b.routes) + count - supply.MaxRoutes
	b.routes = slices.DeleteFunc(b.routes, func(r route) bool {
		if excess <= 0 || r.fate == confirmed {
			return false
		}
		excess--
		return true
	})
	b.routes = slices.Delete(b.routes, 0, max(excess, 0)) // the intake claims more than it can have

	if size := len(b.routes) + count; size > cap(b.routes) { // append would overshoot supply.MaxRoutes
		grown := max(3*size/2, 96)
		b.routes = append(make([]route, 0, min(grown, supply.MaxRoutes)), b.routes...)
	}
}

// open returns the message in a reply, and ends its block's credential.
func (b *Blocks) open(label sphinx.Label, payload []byte) (supply.Number, []byte, error) {
	n, live := b.credentials.lookup(label)
	if !live {
		return 0, nil, ErrNoCredential
	}
	// A reply that has arrived, even damaged, must not be let through a second time.
	if at, found := b.find(n); found {
		b.routes[at].stub = sphinx.Stub{}
	}
	seed := b.credentials.seed(n)
	message, err := b.mint.Open(&seed, payload)
	if err == nil { // or a gateway could use up the block with a forgery
		b.credentials.kill(n)
	}
	return n, message, err
}

func (b *Blocks) find(n supply.Number) (at int, found bool) {
	return slices.BinarySearchFunc(b.routes, n, func(r route, n supply.Number) int { return cmp.Compare(r.number, n) })
}

// Observe takes the newest snapshot, and forgets the paths of blocks that are spent or discarded. Their
// credentials stay, since a reply may still be on its way.
func (b *Blocks) Observe(snapshot *supply.Snapshot) {
	b.snapshot = snapshot
	var gone []supply.Number
	for i := range b.routes {
		switch r := &b.routes[i]; {
		case snapshot.Held.Has(r.number):
			r.fate = confirmed
		case snapshot.Gone(r.number):
			gone = append(gone, r.number)
		case r.fate == confirmed: // a backup has forgotten it
			r.fate = offered
		}
	}
	b.routes = slices.DeleteFunc(b.routes, func(r route) bool { return snapshot.Gone(r.number) })
	if b.trace != nil && gone != nil {
		b.trace.Gone(gone)
	}
}

// Count returns how many blocks, numbered from first up to next, have all their relays in the view and are not
// known to be gone, and how many of those the intake holds.
func (b *Blocks) Count(first, next supply.Number) (working, held int) {
	for at, _ := b.find(first); at < len(b.routes) && b.routes[at].number < next; at++ {
		if r := &b.routes[at]; !r.dead {
			working++
			if r.fate == confirmed {
				held++
			}
		}
	}
	return working, held
}

// Dead returns the blocks that pass through a relay that has left the view. A gateway that has left kills none:
// to name its blocks would tell the intake whose gateway it was.
func (b *Blocks) Dead() (set supply.Set) {
	for _, r := range b.routes {
		if r.dead {
			set.Add(r.number, r.number+1)
		}
	}
	return set
}

// Stranded reports that some pair of blocks from first on ends only at gateways that the source no longer uses. It made them
// while it had only one, or has replaced both since. Renewing for that shows the intake which gateways were
// its own. But so would keeping quiet, since every reply on those blocks would go unanswered.
func (b *Blocks) Stranded(first supply.Number) bool {
	lost := func(r route) bool {
		collected := slices.ContainsFunc(b.mailboxes, func(m Mailbox) bool { return m.Gateway.Node == r.gateway.Node })
		return !r.dead && r.number >= first && !collected
	}
	for i := 1; i < len(b.routes); i++ {
		if pair := b.routes[i-1:]; pair[0].number/2 == pair[1].number/2 && lost(pair[0]) && lost(pair[1]) {
			return true
		}
	}
	return false
}

// Stubs returns those of the blocks that the intake may still spend and that end at an earlier
// generation of a gateway. A link takes only so many, so the likeliest come first: those that are confirmed,
// and then the newest.
func (c *Cloak) Stubs(gateway sphinx.NodeID) []mixnet.Stub {
	b := c.Blocks
	var sure, unsure []mixnet.Stub
	for _, r := range slices.Backward(b.routes) {
		orphaned := r.gateway.Node == gateway && !b.net.Accepts(r.gateway)
		if !orphaned || r.dead || r.stub == (sphinx.Stub{}) {
			continue
		}
		stub := mixnet.Stub{Stub: r.stub, Label: b.credentials.label(r.number)}
		if r.fate == confirmed {
			sure = append(sure, stub)
		} else if r.fate == unconfirmed || r.number+recentBlocks >= b.credentials.next {
			unsure = append(unsure, stub)
		}
	}
	return append(sure, unsure...)
}
