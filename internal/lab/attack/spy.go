package attack

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/client/folder"
	"example.org/wick/internal/command/netplan"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/network/directory"
	netlimits "example.org/wick/internal/network/limits"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/protocol/session"
	"example.org/wick/internal/protocol/supply"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/sphinx"
)

const spyStage = "real nodes and sources in one process, with newsday's holds and loss"

// A spy is a hostile service among real authorities, relays, gateways and sources. It has only what
// a service has: its sessions' keys, and the identities of its intake nodes.
type spy struct {
	t        testnet.T
	ctx      context.Context // ends with the stage
	service  *testservice.Service
	gateways []*testnet.Node
	identity *link.Identity // of a second intake node, which the spy plays itself
	relays   map[sphinx.NodeID]*link.Conn
	over     atomic.Bool // it has taken over, and the real intake's replies are dropped
	honest   atomic.Bool // it has stopped lying

	mu      sync.Mutex
	known   map[session.ID]*quarry
	onHeard func(*quarry, *heard)
}

// A quarry is one session, as the spy knows it.
type quarry struct {
	keys   sessionKeys
	blocks []sphinx.Block
	had    map[supply.Number]bool // the supplies, by their first number: a download's come several times
	next   supply.Number
	lies   uint64

	// These are only for playing the source, and for scoring.
	session  *wick.Session
	gateways []int // the places of its two
}

// newSpy starts a network with newsday's holds and loss, and a service on it.
func newSpy(t testnet.T, options testnet.Options) *spy {
	ctx, end := context.WithCancel(context.Background())
	s := &spy{t: t, ctx: ctx, known: map[session.ID]*quarry{}, relays: map[sphinx.NodeID]*link.Conn{}}
	options.Authorities = 3
	options.Hold = 450 * time.Millisecond
	options.Loss = 0.1
	s.service = testservice.New(t, options, intake.Config{Handle: makeRoom, Answer: sendDocument})
	t.Cleanup(end)
	s.service.Hooks = node.Hooks{Read: s.read, Out: func(next node.Sink) node.Sink {
		return func(p *node.Packet) {
			if !s.over.Load() {
				next(p)
			}
		}
	}}
	s.service.Start()
	s.gateways = s.service.Net.Tiers[directory.GatewayTier]
	return s
}

// makeRoom reads only as much as keeps a long upload from filling its window.
func makeRoom(tx *wick.Tx) error {
	const kept = 5 << 20
	for _, st := range tx.Status().Streams {
		if held := st.Received - st.Released; held > kept {
			return tx.Release(st.ID, int(held))
		}
	}
	return nil
}

// sendDocument uses a bulk stream, since the lies that follow are on an interactive one.
func sendDocument(tx *wick.Tx, _ []byte) ([]byte, error) {
	id, err := tx.Open(wick.Bulk)
	if err == nil {
		_, err = tx.Write(id, make([]byte, 60<<10))
	}
	return nil, err
}

// read keeps the blocks in each message.
func (s *spy) read(message []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	id, hello, sealed, err := session.Route(message[:sphinx.PayloadSize])
	q := s.known[id]
	if err != nil || hello || q == nil {
		return
	}
	h, err := q.keys.read(sealed)
	if err != nil {
		return
	}
	if len(h.supply.Blocks) > 0 && !q.had[h.supply.First] {
		q.had[h.supply.First] = true
		q.blocks = append(q.blocks, h.supply.Blocks...)
		q.next = max(q.next, h.supply.First+supply.Number(len(h.supply.Blocks)))
	}
	if s.onHeard != nil {
		s.onHeard(q, h)
	}
}

// listen has each message from now on shown to f, under the spy's lock.
func (s *spy) listen(f func(*quarry, *heard)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.onHeard = f
}

// sources returns the settings of so many new sources.
func (s *spy) sources(count int, pacing wick.Pacing) []wick.Config {
	configs := make([]wick.Config, count)
	for i := range configs {
		configs[i] = s.service.Source()
		configs[i].Pacing = pacing
	}
	return configs
}

// meet opens a real session for each config.
func (s *spy) meet(configs []wick.Config) (all []*quarry) {
	sessions := dialAll(s.t, s.service, configs)
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, cfg := range configs {
		saved := must.Get(folder.Read(cfg.Dir, cfg.Key))(s.t)
		q := &quarry{keys: must.Get(savedKeys(saved))(s.t), had: map[supply.Number]bool{}, lies: 1 << 44, session: sessions[i]}
		var sample []directory.Peer
		must.Succeed(s.t, json.Unmarshal(saved["gateways"], &sample))
		for _, p := range sample[:2] {
			q.gateways = append(q.gateways, slices.IndexFunc(s.gateways, func(n *testnet.Node) bool { return n.Identity == p.Identity }))
		}
		s.known[q.keys.id] = q
		all = append(all, q)
	}
	return all
}

// takeOver has the spy answer in place of the real intake, from a second node on the roster.
func (s *spy) takeOver(all []*quarry) {
	second := s.service.Net.Add(s.t, directory.IntakeTier)
	s.identity = must.Get(netplan.Identity(second.Config.Identity))(s.t)
	for _, relay := range s.service.Net.Tiers[0] {
		relay.Await(s.t, func(v *directory.View) bool { return slices.Contains(v.Roster(), second.Node) })
		s.relays[relay.ID] = s.dial(link.Endpoint{Identity: s.identity}, relay)
	}
	for _, q := range all { // one ordinary answer each, so that supplies come
		must.Get(s.service.Nodes[0].Call(s.ctx, wick.SessionID(q.keys.id), nil))(s.t)
	}
	testnet.Eventually(s.t, "blocks", func() bool {
		return !slices.ContainsFunc(all, func(q *quarry) bool { return s.hoarded(q) < 24 })
	})
	s.over.Store(true)
}

// dial opens a link that lasts as long as the stage, and can take a whole hoard at once.
func (s *spy) dial(as link.Endpoint, to *testnet.Node) *link.Conn {
	c := must.Get(as.Dial(s.ctx, to.Address, to.Identity))(s.t)
	c.SetLimits(link.Limits{Frame: netlimits.Update, Backlog: 1 << 27})
	s.t.Cleanup(func() { c.Close() })
	return c
}

// hoard takes over, and from then on lies to each source every second. Its user sees nothing of that.
func (s *spy) hoard(all []*quarry) {
	s.takeOver(all)
	s.every(time.Second, func(int) {
		for _, q := range all {
			if !s.honest.Load() {
				s.lie(q)
			}
		}
	})
}

// every calls do at intervals until the stage ends.
func (s *spy) every(gap time.Duration, do func(n int)) {
	go func() {
		ticker := time.NewTicker(gap)
		defer ticker.Stop()
		for n := 0; s.ctx.Err() == nil; n++ {
			do(n)
			<-ticker.C
		}
	}()
}

// atRandom is every, with gaps that only average gap.
func (s *spy) atRandom(gap time.Duration, do func(n int)) {
	go func() {
		next := time.Now()
		for n := 0; s.ctx.Err() == nil; n++ {
			do(n)
			next = next.Add(rand.N(2 * gap))
			time.Sleep(time.Until(next))
		}
	}()
}

// lie tells a source, on its two newest blocks, that the stock is empty and the conversation lively.
func (s *spy) lie(q *quarry) {
	s.mu.Lock()
	defer s.mu.Unlock()
	q.lies++
	snapshot := supply.Snapshot{Capacity: limits.MaxCapacity, Spent: uint32(q.lies) * limits.MaxCapacity, Closed: span(0, q.next)}
	message := q.keys.forge(q.lies, &snapshot, chatter(uint64(uint32(q.lies)))...)
	kept := max(len(q.blocks)-2, 0)
	s.fire(q.blocks[kept:], message)
	q.blocks = q.blocks[:kept]
}

// hoarded returns how many of a source's blocks it holds.
func (s *spy) hoarded(q *quarry) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(q.blocks)
}

// volley fires up to n of the oldest blocks at once, with nothing in them, and returns how many.
func (s *spy) volley(q *quarry, n int) int {
	const forLies = 20
	s.mu.Lock()
	blocks := slices.Clone(q.blocks[:min(n, max(len(q.blocks)-forLies, 0))])
	q.blocks = q.blocks[len(blocks):]
	s.mu.Unlock()
	s.fire(blocks, nil)
	return len(blocks)
}

func (s *spy) fire(blocks []sphinx.Block, message []byte) {
	for _, b := range blocks {
		c := s.relays[b.FirstHop().Node]
		p, _ := b.Reply(message) // it fits
		mixnet.QueuePacket(c, b.FirstHop(), p)
		c.Flush()
	}
}

func (s *spy) view() *directory.View {
	return s.service.Net.Await(s.t, func(*directory.View) bool { return true })
}
