package attack

// A sealed entry shows which key list its source had, and the service chooses when each list is published. These are
// flicker and casting-vote with a list as the mark. The service is told of every list that a source has, even if that sends nothing.

import (
	"crypto/ed25519"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.org/wick"
	"example.org/wick/internal/command/netplan"
	"example.org/wick/internal/hop/agent"
	"example.org/wick/internal/network/charter"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/protocol/session"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/service/keyfile"
)

// nameDelegate has the root name one, and returns its key, and a way to give every authority a list.
func (s *spy) nameDelegate(all []*quarry) (delegate ed25519.PrivateKey, publish func(serial uint64)) {
	public, delegate, _ := ed25519.GenerateKey(nil)
	root := must.Get(keyfile.LoadRoot(s.service.Configs[0].Key))(s.t)
	must.Succeed(s.t, root.SignCardAndDelegate(nil, [32]byte(public), time.Now()))
	second := s.service.Net.Add(s.t, directory.IntakeTier)
	s.identity = must.Get(netplan.Identity(second.Config.Identity))(s.t)
	s.gateways[0].Await(s.t, func(v *directory.View) bool { return slices.Contains(v.Roster(), second.Node) })
	network := s.service.Net.Network
	var authorities [3]atomic.Pointer[link.Conn]
	for i := range authorities {
		go agent.Subscription{
			Network: func() *directory.Network { return network }, Authority: i, Endpoint: link.Endpoint{Identity: s.identity},
			Log: slog.New(slog.DiscardHandler), Clock: agent.NewClock(network), Opened: authorities[i].Store, Heard: func(*agent.Book) {},
		}.Run(s.ctx)
		testnet.Eventually(s.t, "a link to an authority", func() bool { return authorities[i].Load() != nil })
	}
	send := func(kind link.Kind, body []byte) {
		for i := range authorities {
			authorities[i].Load().Send(kind, body)
		}
	}
	s.every(5*time.Second, func(int) { send(agent.KindHeartbeat, nil) })
	send(agent.KindCharter, []byte(root.Charter.Signed))
	for _, q := range all {
		testnet.Eventually(s.t, "the delegate", func() bool { return q.session.Card().Delegate == [32]byte(public) })
	}
	return delegate, func(serial uint64) { send(agent.KindCharter, wick.SignDelegated(delegate, serial, nil)) }
}

// watchLists keeps telling which list each source has.
func (s *spy) watchLists(all []*quarry, has func(id session.ID, serial uint64)) {
	s.every(20*time.Millisecond, func(int) {
		for _, q := range all {
			has(q.keys.id, q.session.Card().DelegatedSerial)
		}
	})
}

// flickerLists follows each list that has an odd serial with the next so soon that only some gateways may publish it.
func flickerLists(t testnet.T) []Finding {
	const rounds = 25
	const pause = 21 * time.Second // authorities publish two changes in that time
	s := newSpy(t, testnet.Options{Relays: 3, Gateways: spiedGateways, Hooks: farFromAuthorities})
	all := s.meetCrowd(48)
	_, publish := s.nameDelegate(all)

	var mu sync.Mutex
	now := flash{messages: map[session.ID]int{}}
	s.watchLists(all, func(id session.ID, serial uint64) {
		mu.Lock()
		defer mu.Unlock()
		now.messages[id] += int(serial%2) * refill
	})
	s.watchGateways(func(g int, v *directory.View) {
		mu.Lock()
		defer mu.Unlock()
		now.published[g] = now.published[g] || v.Charter(v.Charter(s.service.Address).Delegate).Serial%2 == 1
	})
	var flashes []flash
	lasts := 720 * time.Millisecond
	for round := range uint64(rounds) {
		publish(2*round + 1)
		time.Sleep(lasts)
		publish(2*round + 2)
		time.Sleep(pause)
		mu.Lock()
		flashes = append(flashes, now)
		lasts += time.Duration(2*(4-now.publishers())) * time.Millisecond
		now = flash{messages: map[session.ID]int{}}
		mu.Unlock()
	}
	shown := 0
	for _, f := range flashes {
		shown += count(f.publishers() > 0)
	}
	return append(scoreFlashes(all, flashes), Finding{What: "brief lists that any gateway published", Unit: "share", Success: float64(shown) / rounds})
}

// castVoteOnLists has the liar show each gateway a list of its own, which no other authority has.
func castVoteOnLists(t testnet.T) []Finding {
	var shown sync.Map // of charters, by listener
	options := testnet.Options{Relays: 3, Gateways: spiedGateways, Liars: 1}
	options.Lie = func(link.Key, []directory.Entry, map[link.Key]*directory.Descriptor) {}
	options.Show = func(to link.Key) *charter.Charter {
		c, _ := shown.Load(to)
		list, _ := c.(*charter.Charter)
		return list
	}
	s := newSpy(t, options)
	all := s.meetCrowd(24)
	delegate, publish := s.nameDelegate(all)
	publish(1)
	m := marks{round: noGateway, seen: map[session.ID][]int{}}
	s.watchLists(all, func(id session.ID, serial uint64) {
		if serial > 1 {
			m.note(id)
		}
	})
	found := m.play(t, all, func(g int) {
		if g != noGateway { // every other one claims a revocation, for which one authority's word would do
			shown.Store(s.gateways[g].Identity, charter.Charter{Serial: uint64(2 + g), Revocations: uint32(g % 2)}.SignedBy(delegate))
		}
		time.Sleep(5 * time.Second)
	})

	// The control gives one to all the authorities, which shows that the service would have noticed.
	publish(100)
	time.Sleep(10 * time.Second)
	m.Lock()
	defer m.Unlock()
	return []Finding{found.within(0, "a choice of gateway", float64(len(m.seen))/float64(len(all)))}
}
