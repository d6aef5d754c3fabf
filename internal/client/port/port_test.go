package port_test

import (
	"bytes"
	"crypto/rand"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick/internal/client/port"
	"example.org/wick/internal/hop/agent"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/internal/service/intakeport"
	"example.org/wick/sphinx"
)

var service = testnet.Root.Address()

// echo runs an intake node that takes a message for a block and what to send on it.
func echo(t *testing.T, nd *testnet.Node) {
	n, err := node.Open(nd.Config, node.Hooks{Counters: &nd.Counters})
	if err != nil {
		t.Fatal(err)
	}
	var server *intakeport.Server
	server, err = intakeport.NewServer(n, agent.Config{Report: nd.Report, Charter: testnet.Root.Charter(0, 0, nil)}, func(message []byte) {
		server.Reply((*sphinx.Block)(message), message[sphinx.BlockSize:])
	})
	if err != nil {
		t.Fatal(err)
	}
	var wg sync.WaitGroup
	t.Cleanup(wg.Wait)
	wg.Go(func() {
		if err := server.Run(t.Context()); err != nil {
			t.Error(err)
		}
	})
}

// A source asks for echoes, and counts those that open.
type source struct {
	*port.Client
	seeds    sync.Map // by label
	echoes   atomic.Int64
	gateways atomic.Pointer[[]directory.Peer]
}

const greeting = "is anybody there"

func newSource(t *testing.T, cfg port.ClientConfig) *source {
	s := new(source)
	cfg.Service = service
	cfg.OnGateways = func(choice []directory.Peer, _ map[link.Key]port.Absence) { s.gateways.Store(&choice) }
	cfg.OnReply = func(label sphinx.Label, payload []byte) {
		seed, ok := s.seeds.LoadAndDelete(label)
		if !ok {
			t.Error("a reply came twice, or on no block of ours")
			return
		}
		if message, err := sphinx.Open(seed.(*sphinx.Seed), payload); err != nil || !bytes.HasPrefix(message, []byte(greeting)) {
			t.Errorf("a reply did not open: %v", err)
		}
		s.echoes.Add(1)
	}
	s.Client = port.NewClient(cfg)
	t.Cleanup(s.Close)
	testnet.Eventually(t, "two mailboxes", func() bool { return len(s.Mailboxes()) == 2 })
	return s
}

// converse asks until an echo comes that was asked for since the call.
func (s *source) converse(t *testing.T, ask func(*sphinx.Block) error) {
	t.Helper()
	var asked []sphinx.Label
	testnet.Eventually(t, "an echo", func() bool {
		time.Sleep(20 * time.Millisecond)
		if boxes := s.Mailboxes(); len(boxes) > 0 {
			box := boxes[mixnet.Rand.IntN(len(boxes))]
			var seed sphinx.Seed
			var label sphinx.Label
			rand.Read(seed[:])
			rand.Read(label[:])
			if path, err := mixnet.DrawPath(s.View(), 0, box.Gateway); err == nil {
				block, _ := sphinx.NewBlock(path, &seed, box.Name, label)
				s.seeds.Store(label, &seed)
				asked = append(asked, label)
				ask(&block)
			}
		}
		return slices.ContainsFunc(asked, func(label sphinx.Label) bool {
			_, waiting := s.seeds.Load(label)
			return !waiting
		})
	})
}

func (s *source) send(block *sphinx.Block) error { return s.Send(append(block[:], greeting...)) }

func (s *source) ping(block *sphinx.Block) error { return s.Ping(block, []byte(greeting)) }

func TestThereAndBack(t *testing.T) {
	virtual.Test(t, testThereAndBack)
}

func testThereAndBack(t *testing.T) {
	net := testnet.Start(t, testnet.Options{Intakes: 1, Service: service, Loss: 0.1, Authorities: 3})
	echo(t, net.Tiers[directory.IntakeTier][0])
	for _, padded := range []bool{false, true} {
		s := newSource(t, port.ClientConfig{Network: net.Network, Padded: padded})
		s.converse(t, s.send)
		s.converse(t, s.ping)
		if err := s.SendCover(); err != nil {
			t.Error(err)
		}
		if boxes := s.Mailboxes(); boxes[0].Name == boxes[1].Name {
			t.Error("two gateways see one mailbox")
		}
	}
}

func TestPaddedClientKeepsTimeByItself(t *testing.T) {
	virtual.Test(t, testPaddedClientKeepsTimeByItself)
}

func testPaddedClientKeepsTimeByItself(t *testing.T) {
	net := testnet.Start(t, testnet.Options{Intakes: 1, Service: service})
	echo(t, net.Tiers[directory.IntakeTier][0])
	s := newSource(t, port.ClientConfig{Network: net.Network, Padded: true})
	received := &net.Tiers[directory.IntakeTier][0].Counters.Received
	testnet.Eventually(t, "cover that nobody asked for", func() bool { return received.Load() >= 4 })
	testnet.Eventually(t, "a refusal to hurry", func() bool { return s.Send(nil) == port.ErrTooFast })
}

func TestPaddedClientKeepsTimeWhileItsServiceIsAway(t *testing.T) {
	virtual.Test(t, testPaddedClientKeepsTimeWhileItsServiceIsAway)
}

func testPaddedClientKeepsTimeWhileItsServiceIsAway(t *testing.T) {
	var sent [2]atomic.Int64 // by sources, to each gateway
	net := testnet.Start(t, testnet.Options{Relays: 1, Hooks: func(nd *testnet.Node) node.Hooks {
		return node.Hooks{In: func(next node.Sink) node.Sink {
			return func(p *node.Packet) {
				if p.To.Node != nd.ID {
					sent[nd.ID%2].Add(1)
				}
				next(p)
			}
		}}
	}})
	newSource(t, port.ClientConfig{Network: net.Network, Padded: true})
	testnet.Eventually(t, "cover on both links", func() bool { return sent[0].Load() >= 2 && sent[1].Load() >= 2 })
}

func TestWholeLayerComesBack(t *testing.T) {
	virtual.Test(t, testWholeLayerComesBack)
}

func testWholeLayerComesBack(t *testing.T) {
	net := testnet.Start(t, testnet.Options{})
	s := newSource(t, port.ClientConfig{Network: net.Network})
	for _, relay := range net.Tiers[1] {
		relay.Stop()
	}
	testnet.Eventually(t, "an empty layer", func() bool { return s.ping(new(sphinx.Block)) == mixnet.ErrNoPath })
	net.Tiers[1][0].Start()
	s.converse(t, s.ping)
}

func TestSourceKeepsItsGateways(t *testing.T) {
	virtual.Test(t, testSourceKeepsItsGateways)
}

func testSourceKeepsItsGateways(t *testing.T) {
	net := testnet.Start(t, testnet.Options{Gateways: 4, Relays: 1})
	gateways := net.Tiers[directory.GatewayTier]
	saved := []directory.Peer{gateways[1].Peer(), gateways[3].Peer(), gateways[0].Peer()}
	s := newSource(t, port.ClientConfig{Network: net.Network, Gateways: saved})
	before := s.Mailboxes()

	gateways[1].Stop()
	testnet.Eventually(t, "one mailbox", func() bool { return len(s.Mailboxes()) == 1 })
	s.converse(t, s.ping)
	gateways[1].Start()
	testnet.Eventually(t, "two mailboxes", func() bool { return len(s.Mailboxes()) == 2 })
	if after := s.Mailboxes(); after[0].Name != before[0].Name || after[1] != before[1] || s.gateways.Load() != nil {
		t.Errorf("a short outage changed the mailboxes from %v to %v", before, after)
	}

	gateways[1].Stop()
	gateways[3].Stop()
	testnet.Eventually(t, "the standby", func() bool {
		boxes := s.Mailboxes()
		return len(boxes) == 1 && boxes[0].Gateway.Node == gateways[0].ID
	})
	s.converse(t, s.ping)
}
