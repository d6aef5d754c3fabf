package attack

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/wick"
	"example.org/wick/internal/hop/agent"
	"example.org/wick/internal/hop/limits"
	"example.org/wick/internal/hop/mix"
	"example.org/wick/internal/hop/node"
	"example.org/wick/internal/hop/station"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/internal/network/update"
	"example.org/wick/internal/protocol/session"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/service/keyfile"
	"example.org/wick/sphinx"
)

// In these attacks the service has some gateways publish another view than the rest, and sees which
// sessions go by it. Every node works meanwhile. The aim is to name both of a source's gateways.

const (
	spiedGateways = 12
	noGateway     = -1
	everyGateway  = -2
)

var namingAttacks = []Attack{
	namingAttack("early", "the service gossips the next epoch's opinions to one gateway at a time", markEarly),
	namingAttack("parked", "the service pushes its own replies out of a gateway's queue with an absent source's", countParked),
	namingAttack("flicker", "the service changes its era for so short a time that only some gateways publish it", flicker),
	namingAttack("timing", "the service fires volleys, and times each gateway's work", timeGateways),
	namingAttack("casting-vote", "the service and one authority list an intake node at one gateway at a time", castVote),
	namingAttack("list-flicker", "the service replaces a key list so soon that only some gateways publish it", flickerLists),
	namingAttack("list-vote", "the service and one authority show each gateway a key list of its own", castVoteOnLists),
}

func namingAttack(name, title string, play func(testnet.T) []Finding) Attack {
	return Attack{name, title, spyStage, func(_ context.Context, s Setting) (findings []Finding, err error) {
		err = s.stage(func(t testnet.T) { findings = play(t) })
		return findings, err
	}}
}

// meetCrowd opens so many sessions. A quarter have constant pacing, which is no help against these attacks.
func (s *spy) meetCrowd(count int) []*quarry {
	return s.meet(slices.Concat(s.sources(count-count/4, wick.Stepped), s.sources(count/4, wick.Constant)))
}

// named scores the guesses, of two gateways at most for each source.
func named(what string, all []*quarry, guess func(*quarry) []int) Finding {
	right := 0
	for _, q := range all {
		guessed := guess(q)
		for _, g := range guessed[:min(len(guessed), 2)] {
			right += count(slices.Contains(q.gateways, g))
		}
	}
	return Finding{What: what, Unit: "share", Chance: 2.0 / spiedGateways, Success: float64(right) / float64(2*len(all))}
}

// marks are the rounds in which each session showed the mark. A round is named by the gateway that was given it.
type marks struct {
	sync.Mutex
	round int
	seen  map[session.ID][]int
}

func (m *marks) note(id session.ID) {
	m.Lock()
	defer m.Unlock()
	if !slices.Contains(m.seen[id], m.round) {
		m.seen[id] = append(m.seen[id], m.round)
	}
}

// play has one round for each gateway, after one for none, in which nobody may show the mark.
func (m *marks) play(t testnet.T, all []*quarry, round func(gateway int)) Finding {
	for g := noGateway; g < spiedGateways; g++ {
		m.Lock()
		if g == 0 && len(m.seen) > 0 {
			t.Error("a session showed the mark when no gateway had it")
		}
		m.round = g
		m.Unlock()
		round(g)
	}
	m.Lock()
	defer m.Unlock()
	return named("gateways named", all, func(q *quarry) []int { return m.seen[q.keys.id] })
}

// markEarly uses what every intake node is sent: the opinions, and the day's descriptors. Sources that
// go by the next epoch's keys name a later expiry in their supplies.
func markEarly(t testnet.T) []Finding {
	lifetime := time.Hour // sources take the next epoch only in the second half of one, so stretch the hour to suit
	for past := 0.0; past < 0.5 || past > 0.85; past = float64(time.Now().UnixNano()%int64(lifetime)) / float64(lifetime) {
		lifetime += time.Second
	}
	s := newSpy(t, testnet.Options{Relays: 3, Gateways: spiedGateways, KeyLifetime: lifetime})
	all := s.meetCrowd(24)
	s.hoard(all)
	network := s.service.Net.Network
	var books [3]atomic.Pointer[agent.Book]
	var authorities [3]atomic.Pointer[link.Conn]
	for i := range books {
		go agent.Subscription{
			Network: func() *directory.Network { return network }, Authority: i, Endpoint: link.Endpoint{Identity: s.identity},
			Log: slog.New(slog.DiscardHandler), Clock: agent.NewClock(network), Opened: authorities[i].Store, Heard: books[i].Store,
		}.Run(s.ctx)
		testnet.Eventually(t, "an opinion", func() bool { return books[i].Load() != nil })
	}
	early := func() (update []byte) {
		for i := range books {
			update = append(update, nextEpoch(network, books[i].Load())...)
		}
		return update
	}
	usual := s.view().Expiry()
	m := marks{round: noGateway, seen: map[session.ID][]int{}}
	s.listen(func(q *quarry, h *heard) {
		if len(h.supply.Blocks) > 0 && h.supply.Expiry.After(usual) {
			m.note(q.keys.id)
		}
	})
	found := m.play(t, all, func(g int) {
		if g != noGateway {
			c := s.dial(link.Endpoint{Identity: s.identity, Gossip: true}, s.gateways[g])
			for range 18 {
				c.Send(agent.KindUpdate, early())
				time.Sleep(500 * time.Millisecond)
			}
			c.Close()
		}
		for i := range authorities { // a new report brings new opinions, which take the mark off
			authorities[i].Load().Send(agent.KindHeartbeat, directory.Report{Era: uint32(g + 2)}.Append(nil))
		}
		time.Sleep(8 * time.Second)
	})

	// The control hands the same opinions to a source, as a gateway that believed them would.
	source := directory.NewFollower(network)
	must.Get(source.Hear(time.Now(), link.Key{1}, must.Get(update.NewReader(network).Read(early()))(t)))(t)
	return []Finding{found.within(0, "a gateway between the service and the source", float64(count(source.View().Expiry().After(usual))))}
}

// nextEpoch returns an opinion with the next epoch's keys, by the formats of docs/directory.md.
func nextEpoch(n *directory.Network, b *agent.Book) []byte {
	const epochAt = 10
	const laterAt = 20
	opinion := update.Encode(b.Bulletin(), directory.Bulletin{})
	epoch := directory.Epoch(binary.BigEndian.Uint64(opinion[epochAt:]))
	key := func(d *directory.Descriptor, e directory.Epoch) []byte {
		if int(e-d.First) >= len(d.Keys) {
			return make([]byte, 32)
		}
		return d.Keys[e-d.First][:]
	}
	listed := slices.SortedFunc(maps.Values(b.Descriptors), func(x, y *directory.Descriptor) int {
		return bytes.Index(opinion, key(x, epoch)) - bytes.Index(opinion, key(y, epoch))
	})
	hashKeys := func(e directory.Epoch) []byte {
		h := sha256.New()
		for _, d := range listed {
			h.Write(key(d, e))
		}
		return h.Sum(nil)
	}
	var later [32]byte
	day := directory.Epoch((24*time.Hour+n.KeyLifetime-1)/n.KeyLifetime + 1)
	for e := epoch + day - 1; e > epoch+1; e-- {
		later = sha256.Sum256(append(hashKeys(e), later[:]...))
	}
	head := binary.BigEndian.AppendUint64(slices.Clone(opinion[:epochAt]), uint64(epoch+1))
	turned := slices.Concat(head, []byte{0, 1}, hashKeys(epoch), later[:], opinion[laterAt+len(later):])
	for _, d := range listed {
		turned = bytes.Replace(turned, key(d, epoch), key(d, epoch+1), 1)
	}
	return turned
}

// standIn runs a bare hop in the place of an intake node. It answers nothing, and tells heard of each message.
func (s *spy) standIn(nd *testnet.Node, hooks node.Hooks, era func() uint32, heard func(session.ID)) {
	certificate, _, err := must.Get(keyfile.Load(s.service.Configs[0].Key))(s.t).Certificate(nd.Identity)
	must.Succeed(s.t, err)
	mixer := must.Get(station.New(must.Get(node.Open(nd.Config, hooks))(s.t), station.Role{
		Name: "intake", Tiers: []int{directory.IntakeTier},
		Agent: agent.Config{Report: func() directory.Report { return directory.Report{Certificate: certificate, Era: era()} }},
		Role: mix.Role{MaxTick: 20 * time.Millisecond, Unwrapped: func(_ *node.Packet, r *sphinx.Result) {
			if id, _, _, err := session.Route(r.Payload); err == nil {
				heard(id)
			}
		}},
	}))(s.t)
	go mixer.Run(s.ctx)
}

// castVote keeps one of the service's nodes away from one honest authority, so that the liar has the
// casting vote on it. That node notes whose packets reach it.
func castVote(t testnet.T) []Finding {
	var lie atomic.Pointer[func(link.Key, []directory.Entry)]
	options := testnet.Options{Relays: 3, Gateways: spiedGateways, Intakes: 3, Liars: 1}
	options.Lie = func(to link.Key, entries []directory.Entry, _ map[link.Key]*directory.Descriptor) {
		if l := lie.Load(); l != nil {
			(*l)(to, entries)
		}
	}
	s := newSpy(t, options)
	all := s.meetCrowd(24)
	marker := s.service.Net.Tiers[directory.IntakeTier][2]
	listAt := func(target int) {
		tell := func(to link.Key, entries []directory.Entry) {
			g := slices.IndexFunc(s.gateways, func(n *testnet.Node) bool { return n.Identity == to })
			authority := s.service.Net.Network.Authority(to) >= 0 // which would pass it on
			if target != everyGateway && (authority || g >= 0 && g != target) {
				entries[slices.IndexFunc(entries, func(e directory.Entry) bool { return e.ID == marker.ID })].Status = directory.Absent
			}
		}
		lie.Store(&tell)
	}
	listAt(noGateway)
	s.service.Stop(2)
	time.Sleep(10 * time.Second)

	shun := func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == s.service.Net.Authorities[0].Address {
			return nil, errors.New("shunned")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	m := marks{round: noGateway, seen: map[session.ID][]int{}}
	s.standIn(marker, node.Hooks{Dial: shun}, func() uint32 { return 0 }, m.note)
	for _, q := range all {
		chat := must.Get(q.session.OpenStream(s.ctx, wick.Interactive))(t)
		s.every(3*time.Second, func(int) { chat.Write([]byte("a line of chat")) })
	}
	found := m.play(t, all, func(g int) {
		listAt(g)
		time.Sleep(10 * time.Second)
		listAt(noGateway)
		time.Sleep(9 * time.Second)
	})

	// The control lists it for all, which shows that the node would have noticed.
	listAt(everyGateway)
	m.Lock()
	clear(m.seen)
	m.Unlock()
	time.Sleep(15 * time.Second)
	m.Lock()
	defer m.Unlock()
	return []Finding{found.within(0, "a choice of gateway", float64(len(m.seen))/float64(len(all)))}
}

// A flash is one round of flicker: which gateways published the other era, and how many messages each session then sent.
type flash struct {
	published [spiedGateways]bool
	messages  map[session.ID]int
}

// refill is the fewest messages that count as one.
const refill = 4

func (f flash) publishers() (gateways int) {
	for _, published := range f.published {
		gateways += count(published)
	}
	return gateways
}

// watchGateways has the service be a source at each gateway, and tells of every view that it is given there.
func (s *spy) watchGateways(seen func(g int, v *directory.View)) {
	for g, gateway := range s.gateways {
		c, _ := s.greet(g, nil)
		follower := directory.NewFollower(s.service.Net.Network)
		updates := update.NewReader(s.service.Net.Network)
		go func() {
			for _, body, err := c.Receive(); err == nil; _, body, err = c.Receive() {
				told, _ := updates.Read(body)
				follower.Hear(time.Now(), gateway.Identity, told)
				seen(g, follower.View())
			}
		}()
	}
}

// flicker reports another era for about as long as a gateway waits before an edition. Gateways are at
// different distances from the authorities, so only some publish it, and their sources send a refill.
func flicker(t testnet.T) []Finding {
	const rounds = 25
	const watch = 39 * time.Second // a refill comes within 30
	s := newSpy(t, testnet.Options{Relays: 3, Gateways: spiedGateways, Hooks: farFromAuthorities})
	all := s.meetCrowd(48)
	time.Sleep(25 * time.Second) // for the stocks to fill

	var mu sync.Mutex
	now := flash{messages: map[session.ID]int{}}
	var beats, lasts atomic.Int64 // 2 beats ask for a flicker at the next heartbeat, of so many milliseconds
	lasts.Store(720)
	era := func() uint32 {
		switch beats.Add(-1) {
		case 1:
			return 2
		case 0:
			time.Sleep(time.Duration(lasts.Load())*time.Millisecond - limits.HeartbeatEvery)
		}
		return 1
	}
	s.service.Stop(0)
	s.standIn(s.service.Net.Tiers[directory.IntakeTier][0], node.Hooks{}, era, func(id session.ID) {
		mu.Lock()
		defer mu.Unlock()
		now.messages[id]++
	})
	s.watchGateways(func(g int, v *directory.View) {
		mu.Lock()
		defer mu.Unlock()
		now.published[g] = now.published[g] || v.Cell(s.service.Address, 0).Era == 2
	})
	var flashes []flash
	for range 1 + rounds {
		time.Sleep(watch)
		mu.Lock()
		flashes = append(flashes, now)
		now = flash{messages: map[session.ID]int{}}
		mu.Unlock()
		publishers := flashes[len(flashes)-1].publishers()
		lasts.Add(int64(2 * (4 - publishers))) // it learns most when about four publish
		beats.Store(2)
	}
	return scoreFlashes(all, flashes[1:]) // the change of node was itself a new era
}

func scoreFlashes(all []*quarry, flashes []flash) []Finding {
	// The control takes each session's gateways from the next one's messages.
	other := func(q *quarry) []int { return bestFit(flashes, all[(slices.Index(all, q)+1)%len(all)].keys.id) }
	return []Finding{
		named("gateways named", all, func(q *quarry) []int { return bestFit(flashes, q.keys.id) }),
		named("the same, from another session's refills", all, other),
	}
}

// bestFit returns the pair of gateways whose editions best explain when a session sent a refill.
func bestFit(flashes []flash, id session.ID) (best []int) {
	fewest := len(flashes) + 1
	for b := range spiedGateways {
		for a := range b {
			misfits := 0
			for _, f := range flashes {
				misfits += count(f.messages[id] >= refill != (f.published[a] || f.published[b]))
			}
			if misfits < fewest {
				fewest = misfits
				best = []int{a, b}
			}
		}
	}
	return best
}

// farFromAuthorities puts each gateway at a fixed 5 to 80 ms from each authority.
func farFromAuthorities(nd *testnet.Node) node.Hooks {
	if nd.Tier != directory.GatewayTier {
		return node.Hooks{}
	}
	network, _ := directory.LoadNetwork(nd.Config.Network)
	taps := map[string]*tap{}
	for _, a := range network.Authorities {
		taps[a.Address] = &tap{delay: time.Duration(5+mixnet.Rand.IntN(76)) * time.Millisecond}
	}
	return node.Hooks{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		if taps[address] == nil {
			return new(net.Dialer).DialContext(ctx, network, address)
		}
		return taps[address].dial(ctx, network, address)
	}}
}
