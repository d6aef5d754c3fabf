// Package testnet runs a small mix network inside one process, for tests: real
// relays and gateways, on real loopback sockets, with short holds.
package testnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/wick/internal/client/port"
	"example.org/wick/internal/command/netplan"
	"example.org/wick/internal/hop/authority"
	"example.org/wick/internal/hop/gateway"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/hop/relay"
	"example.org/wick/internal/network/charter"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/netfile"
	"example.org/wick/internal/rigs/loopback"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/service/rootkey"
)

// patience is long, so that only a hang fails a test on a busy machine.
const patience = time.Minute

// Root certifies the intake nodes of a test that has no service of its own.
var Root = rootkey.New([32]byte{1})

// Options describe a network. The zero value is a usable one.
type Options struct {
	Relays      int           // in each layer; 2 if zero
	Gateways    int           // 2 if zero
	Hold        time.Duration // 5 ms if zero
	KeyLifetime time.Duration // an hour if zero
	QuietSlot   time.Duration // no session dozes if zero
	Loss        float64       // the share of packets that each relay and gateway drops

	// Sites, unless it is zero, is how many the nodes of each tier are dealt to.
	Sites int

	// Authorities is how many real ones to run. If it is zero, a stand-in that
	// sends no probes lists every node for as long as it is connected.
	Authorities int

	// Liars of those authorities, the last ones, are stand-ins that sign for each
	// listener what Lie makes of the truth. Lie may change both entries and keys.
	Liars int
	Lie   func(to link.Key, entries []directory.Entry, keys map[link.Key]*directory.Descriptor)
	// Show, if Lie is set too, gives one more charter to sign for a listener, or nil.
	Show func(to link.Key) *charter.Charter

	// Intakes nodes of Service are put on the roster, for the test to run: so many in each
	// of its Cells, or in one if that is zero. They are in the order of their cells.
	Intakes int
	Cells   int
	Service [32]byte // [Root]'s if zero

	// Web, if set, has the gateways speak WebSocket too, with its certificate if it has one.
	Web *node.Web

	// Hooks, if set, gives each relay's and gateway's hooks, whenever it starts.
	Hooks func(*Node) node.Hooks
	// AuthorityDial, if set, opens the real authorities' sockets.
	AuthorityDial link.DialFunc
}

// A Net is a network's files and nodes.
type Net struct {
	Network     *directory.Network
	NetworkFile string
	Tiers       [directory.IntakeTier + 1][]*Node
	Authorities []*Node
	First       *directory.View // as Start left it, with every relay and gateway

	options Options
	loss    atomic.Pointer[float64]
	behind  atomic.Int64 // see SetClocksBack
	plan    netplan.Plan
	dir     string
	host    string // a loopback address of the Net's own, so that its ports are always free
	made    int    // nodes
}

// A Node is one node of a Net.
type Node struct {
	directory.Node
	Config   node.Config
	Counters node.Counters

	identity *link.Identity
	run      func(context.Context) error // nil for an intake node
	stop     func() error
	view     atomic.Pointer[directory.View]
}

// Report returns what an intake node of [Root]'s service must say to be given packets.
func (nd *Node) Report() directory.Report {
	return directory.Report{Certificate: Root.Certify(nd.Identity, charter.Certificate{Until: charter.Never})}
}

// T is the part of testing.TB that a Net needs.
type T interface {
	must.T
	Error(...any)
	Cleanup(func())
	TempDir() string
}

// Start runs a network until the test ends, and returns once all its relays and
// gateways are in a source's view, and in one another's.
func Start(t T, options Options) *Net {
	t.Helper()
	n := StartWithoutGateways(t, options)
	n.StartGateways(t)
	return n
}

// StartWithoutGateways is the first half of Start. A gateway tells sources of the nodes that it finds
// at once, and of later ones only after most of a second. So a test saves that by starting it last.
func StartWithoutGateways(t T, options Options) *Net {
	t.Helper()
	n := must.Get(New(t.TempDir(), options))(t)
	t.Cleanup(func() {
		if err := n.Close(); err != nil {
			t.Error(err)
		}
	})
	for _, nd := range slices.Concat(n.Authorities, slices.Concat(n.Tiers[:directory.GatewayTier]...)) {
		nd.Start()
	}
	return n
}

// StartGateways is the second half of Start.
func (n *Net) StartGateways(t T) {
	t.Helper()
	for _, nd := range n.Tiers[directory.GatewayTier] {
		nd.Start()
	}
	for _, nd := range slices.Concat(n.Tiers[:directory.IntakeTier]...) {
		nd.Await(t, n.complete)
	}
	n.First = n.Await(t, n.complete)
}

// AwaitEveryGateway returns once a new source's first view is complete, whichever gateway gives it.
// Start waits for only one of them, and the others may be most of a second behind.
func (n *Net) AwaitEveryGateway(t T) {
	t.Helper()
	for _, gateway := range n.Network.Gateways {
		only := *n.Network
		only.Gateways = []directory.Peer{gateway}
		Eventually(t, "a gateway to give a complete view", func() bool {
			c := port.NewClient(port.ClientConfig{Network: &only})
			defer c.Close()
			return n.complete(await(t, c.View, func(*directory.View) bool { return true }))
		})
	}
}

func (n *Net) complete(v *directory.View) bool {
	for tier, nodes := range n.Tiers[:directory.IntakeTier] {
		if len(v.Nodes(tier)) != len(nodes) {
			return false
		}
	}
	return true
}

// New writes a network's files in dir, and starts nothing.
func New(dir string, o Options) (*Net, error) {
	n := &Net{NetworkFile: filepath.Join(dir, netplan.NetworkFile), options: o, dir: dir}
	n.SetLoss(o.Loss)
	n.plan.Network = directory.Network{Hold: cmp.Or(o.Hold, 5*time.Millisecond), KeyLifetime: cmp.Or(o.KeyLifetime, time.Hour), QuietSlot: o.QuietSlot}
	n.host = loopback.NewHost()

	relays := cmp.Or(o.Relays, 2)
	for tier, size := range []int{relays, relays, relays, cmp.Or(o.Gateways, 2), o.Intakes * max(o.Cells, 1)} {
		for range size {
			nd, err := n.newNode()
			if err != nil {
				return nil, err
			}
			n.enrol(nd, tier)
		}
	}
	for i := range max(o.Authorities, 1) {
		nd, err := n.newAuthority()
		if err != nil {
			return nil, err
		}
		if i >= o.Authorities-o.Liars {
			nd.run = func(ctx context.Context) error {
				return (&clerk{network: n.Network, roster: &n.plan.Roster, identity: nd.identity, lie: o.Lie, show: o.Show, behind: &n.behind}).run(ctx, nd.Address)
			}
		}
		n.Authorities = append(n.Authorities, nd)
		n.plan.AddAuthority(nd.Peer())
	}
	first := n.plan.Network
	n.Network = &first
	return n, n.plan.Write(dir)
}

// RosterFile returns the path of the authorities' roster.
func (n *Net) RosterFile() string { return filepath.Join(n.dir, netplan.RosterFile) }

// newNode gives a node an address and an identity.
func (n *Net) newNode() (*Node, error) {
	n.made++
	keyFile := filepath.Join(n.dir, fmt.Sprintf("%d.key", n.made))
	id, err := netplan.Identity(keyFile)
	if err != nil {
		return nil, err
	}
	nd := &Node{identity: id}
	nd.Address = fmt.Sprintf("%s:%d", n.host, 14000+n.made)
	nd.Identity = id.Key()
	nd.Config = node.Config{Identity: keyFile, Network: n.NetworkFile, Listen: nd.Address, Log: slog.LevelError}
	return nd, nil
}

func (n *Net) newAuthority() (*Node, error) {
	nd, err := n.newNode()
	if err != nil {
		return nil, err
	}
	nd.run = func(ctx context.Context) error {
		return authority.Run(ctx, node.AuthorityConfig{Config: nd.Config, Roster: n.RosterFile()}, node.Hooks{Dial: n.options.AuthorityDial})
	}
	return nd, nil
}

// Add puts one more node on the roster, as an operator does: it changes the file, and the authorities
// notice. It does not start the node. The Net must have real authorities, and no liars.
func (n *Net) Add(t T, tier int) *Node {
	t.Helper()
	nd := must.Get(n.newNode())(t)
	n.enrol(nd, tier)
	must.Succeed(t, n.plan.Write(n.dir))
	return nd
}

// AddCell is Add for the intake nodes of the next cell.
func (n *Net) AddCell(t T) (nodes []*Node) {
	t.Helper()
	for range n.options.Intakes {
		nodes = append(nodes, n.Add(t, directory.IntakeTier))
	}
	return nodes
}

// ReplaceAuthority stops an authority for good, has the others approve a successor in NetworkFile, and
// starts that. Network stays as it first was, like the file of a source that was away.
func (n *Net) ReplaceAuthority(t T, seat int) {
	t.Helper()
	must.Succeed(t, n.Authorities[seat].Stop())
	successor := must.Get(n.newAuthority())(t)
	before := n.plan.Network
	r := directory.Replacement{Number: len(before.Replacements) + 1, Retired: n.Authorities[seat].Identity, Successor: successor.Peer()}
	for _, a := range n.Authorities {
		r.Approvals = append(r.Approvals, netfile.Approve(&before, r, a.identity))
	}
	n.plan.Network = *must.Get(before.Updated([]directory.Replacement{r}))(t)
	must.Succeed(t, n.plan.Write(n.dir))
	n.Authorities[seat] = successor
	successor.Start()
}

// AwaitReplacements returns once a source with the first network file can learn of every replacement.
func (n *Net) AwaitReplacements(t T) {
	t.Helper()
	var heard atomic.Int64
	c := port.NewClient(port.ClientConfig{Network: n.Network, OnNetwork: func(latest *directory.Network) { heard.Store(int64(len(latest.Replacements))) }})
	defer c.Close()
	Eventually(t, "the replacement to reach a source", func() bool { return heard.Load() == int64(len(n.plan.Network.Replacements)) })
}

// enrol puts a node on the roster, and says how to run it.
func (n *Net) enrol(nd *Node, tier int) {
	nd.Tier = tier
	switch tier {
	case directory.IntakeTier:
		nd.Service = cmp.Or(n.options.Service, Root.Address())
		nd.Cell = uint8(len(n.Tiers[tier]) / n.options.Intakes)
	case directory.GatewayTier:
		nd.run = func(ctx context.Context) error { return gateway.Run(ctx, nd.Config, n.hooks(nd)) }
		n.offerWeb(nd)
	default:
		nd.run = func(ctx context.Context) error { return relay.Run(ctx, nd.Config, n.hooks(nd)) }
	}
	nd.Node = n.plan.AddNode(nd.Node)
	if n.options.Sites > 0 {
		n.plan.Place(nd.Node, directory.Domain{Site: fmt.Sprint("site-", len(n.Tiers[tier])%n.options.Sites)})
	}
	n.Tiers[tier] = append(n.Tiers[tier], nd)
}

// SetLoss changes Options.Loss while the network runs.
func (n *Net) SetLoss(share float64) { n.loss.Store(&share) }

// hooks adds the Net's own loss and counters to the test's hooks.
func (n *Net) hooks(nd *Node) node.Hooks {
	var theirs node.Hooks
	if n.options.Hooks != nil {
		theirs = n.options.Hooks(nd)
	}
	hooks := theirs
	hooks.Counters = &nd.Counters
	hooks.View = nd.view.Store
	hooks.In = func(next node.Sink) node.Sink {
		next = theirs.Inbound(next)
		return func(p *node.Packet) {
			if rand.Float64() >= *n.loss.Load() {
				next(p)
			}
		}
	}
	return hooks
}

// own returns the nodes that the Net itself runs.
func (n *Net) own() []*Node {
	return slices.Concat(n.Authorities, slices.Concat(n.Tiers[:directory.IntakeTier]...))
}

// Await returns the first view, as a source sees it, for which ok is true.
func (n *Net) Await(t T, ok func(*directory.View) bool) *directory.View {
	t.Helper()
	c := port.NewClient(port.ClientConfig{Network: n.Network})
	defer c.Close()
	return await(t, c.View, ok)
}

// Await is the same for a relay's or a gateway's own view, which a source's can be ahead of.
func (nd *Node) Await(t T, ok func(*directory.View) bool) *directory.View {
	t.Helper()
	return await(t, nd.view.Load, ok)
}

func await(t T, latest func() *directory.View, ok func(*directory.View) bool) (v *directory.View) {
	t.Helper()
	Eventually(t, "the view that the test waits for", func() bool {
		v = latest()
		return v != nil && ok(v)
	})
	return v
}

// Eventually waits until ok is true, and fails the test if it never is.
func Eventually(t T, what string, ok func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !ok(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for " + what)
		}
	}
}

// Drops says what each relay and gateway has dropped, for a test that has lost a packet.
func (n *Net) Drops() (text string) {
	for _, nd := range n.own() {
		for why := range nd.Counters.Dropped {
			if count := nd.Counters.Dropped[why].Load(); count > 0 {
				text += fmt.Sprintf(" %d (%v) at node %d,", count, node.Drop(why), nd.ID)
			}
		}
	}
	return text
}

// Close stops every node.
func (n *Net) Close() error {
	nodes := n.own()
	errs := make([]error, len(nodes))
	var wg sync.WaitGroup
	for i, nd := range nodes {
		wg.Go(func() { errs[i] = nd.Stop() })
	}
	wg.Wait()
	return errors.Join(errs...)
}

// Start starts a node that is not running. It is not for intake nodes.
func (nd *Node) Start() {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	nd.view.Store(nil)
	go func() { done <- nd.run(ctx) }()
	nd.stop = func() error { cancel(); return <-done }
}

// Stop ends the node, which loses all but its identity, as in a crash.
func (nd *Node) Stop() error {
	stop := nd.stop
	nd.stop = nil
	if stop == nil {
		return nil
	}
	return stop()
}
