// Package wicktest runs a whole Wick network inside one test: relays, gateways, an authority, and the
// nodes of one service. Packets are lost, and machines crash, when the test says so.
//
//	network := wicktest.Start(t, wicktest.Options{Loss: 0.1, Serve: serve})
//	session := network.Dial(network.Source())
//	network.Crash(network.Relays[0][1], network.Nodes[0])
//	network.Restart(network.Nodes[0])
//
// The code, the cryptography, the sockets and the disks are the real ones. Two things are not. Holds are
// short, so the network hides nothing. And the authority sends no probes: it lists a machine for as long
// as that is running, however many packets it loses.
//
// Each network takes an address of its own in 127.0.0.0/8, so tests may run in parallel. That needs
// Linux, where all of those addresses are loopback.
package wicktest

import (
	"slices"
	"sync"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
)

// Options describe a network and its service. The zero value is a usable one.
type Options struct {
	// Relays is how many there are in each of the three layers. Zero means two.
	Relays int
	// Gateways is how many there are. Zero means two.
	Gateways int
	// Nodes is how many the service has: one, three or five. Zero means one.
	Nodes int
	// Hold is the mean time for which a relay keeps a packet. Zero means 5 ms.
	Hold time.Duration
	// Loss is the share of packets that each relay and gateway drops, from 0 to 1.
	Loss float64

	// Service has the settings of every node, such as Handle. Its paths, addresses, Cell, Log and NoArchive are ignored.
	Service intake.Config
	// Serve, if set, is the service's program. It is called on a goroutine of its own whenever a node
	// has started. It must return once that node has stopped, which makes Accept fail.
	Serve func(*intake.Node)
}

// A Network is a running network. Its methods fail the test if they cannot do their job, so call them
// on the test's own goroutine.
type Network struct {
	// Address is the service's.
	Address wick.Address
	// Relays are by layer.
	Relays   [3][]*Machine
	Gateways []*Machine
	Nodes    []*Machine

	t       testing.TB
	service *testservice.Service
	serve   func(*intake.Node)
}

// A Machine is a relay, a gateway or one of the service's nodes, for [Network.Crash] and [Network.Restart].
type Machine struct {
	hop     *testnet.Node // nil for a node of the service
	index   int           // in Network.Nodes
	running bool
	serving sync.WaitGroup // its call of Options.Serve
}

// Start runs a network until the test ends. It returns once a source can reach the service.
func Start(t testing.TB, options Options) *Network {
	t.Helper()
	service := testservice.StartQuickly(t, testnet.Options{
		Relays: options.Relays, Gateways: options.Gateways, Intakes: options.Nodes, Hold: options.Hold, Loss: options.Loss,
	}, options.Service)

	n := &Network{Address: service.Address, t: t, service: service, serve: options.Serve}
	for layer := range n.Relays {
		n.Relays[layer] = machinesOf(service.Net.Tiers[layer])
	}
	n.Gateways = machinesOf(service.Net.Tiers[directory.GatewayTier])
	for i := range service.Nodes {
		n.Nodes = append(n.Nodes, &Machine{index: i, running: true})
		n.runProgram(i)
	}
	t.Cleanup(func() { n.Crash(n.Nodes...) }) // so that no Serve outlives the test
	return n
}

func machinesOf(hops []*testnet.Node) (machines []*Machine) {
	for _, hop := range hops {
		machines = append(machines, &Machine{hop: hop, running: true})
	}
	return machines
}

func (n *Network) runProgram(i int) {
	if n.serve != nil {
		node := n.Node(i)
		n.Nodes[i].serving.Go(func() { n.serve(node) })
	}
}

// Source returns the settings for a new source, with a folder and a key of its own.
func (n *Network) Source() wick.Config { return n.service.Source() }

// Dial opens a session with the service, which is closed when the test ends. To restart a source, close
// its session and dial again with the same settings. A test that expects a refusal calls [wick.Dial] itself.
func (n *Network) Dial(cfg wick.Config) *wick.Session {
	n.t.Helper()
	return must.Get(n.service.Dial(cfg))(n.t)
}

// Node returns what is running on Nodes[i], or nil if that has crashed.
func (n *Network) Node(i int) *intake.Node { return n.service.Nodes[i] }

// NodeConfig returns all the settings of Nodes[i]. A test can crash that node, and start it with
// the service's own code.
func (n *Network) NodeConfig(i int) intake.Config {
	cfg := n.service.Configs[i]
	cfg.Peers = slices.Clone(cfg.Peers)
	return cfg
}

// SetLoss changes [Options.Loss]. At 1 nothing gets through.
func (n *Network) SetLoss(share float64) { n.service.Net.SetLoss(share) }

// Crash stops those of the machines that are running. A relay or a gateway loses the packets that it
// holds, and its keys. A node keeps its disk, and saves nothing more to it. Their connections are
// closed, as when a process is killed.
func (n *Network) Crash(machines ...*Machine) {
	n.t.Helper()
	for _, m := range machines {
		m.running = false
		if m.hop != nil {
			must.Succeed(n.t, m.hop.Stop())
			continue
		}
		n.service.Stop(m.index)
		m.serving.Wait()
	}
}

// Restart starts those of the machines that have crashed. It waits for each node to rejoin the others,
// which takes a majority of them: so restart nodes that are down together in one call.
func (n *Network) Restart(machines ...*Machine) {
	n.t.Helper()
	var nodes []int
	for _, m := range machines {
		if m.running {
			continue
		}
		m.running = true
		if m.hop != nil {
			m.hop.Start()
		} else {
			nodes = append(nodes, m.index)
		}
	}
	n.service.StartNodes(nodes)
	for _, i := range nodes {
		n.runProgram(i)
	}
}
