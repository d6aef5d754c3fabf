package agent

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/wick/internal/hop/keyring"
	hoplimits "example.org/wick/internal/hop/limits"
	"example.org/wick/internal/network/charter"
	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/network/limits"
	"example.org/wick/internal/network/link"
	"example.org/wick/internal/network/update"
	"example.org/wick/internal/service/rootkey"
	"example.org/wick/sphinx"
)

// A bench is three authorities that say what a test tells them to, the nodes'
// keepers, and a clock.
type bench struct {
	t           testing.TB
	now         time.Time
	network     *directory.Network
	authorities []*link.Identity
	nodes       []*benchNode
	gateway     *benchNode
	survey      directory.Survey
}

type benchNode struct {
	directory.Entry
	*keeper
	descriptor *directory.Descriptor
	keys       []keyring.Key
	editions   int
	handBack   [limits.Authorities]directory.Opinions
	next       time.Time
}

var benchRoot = rootkey.New([32]byte{1})

func newBench(t testing.TB, relays int, lifetime time.Duration) *bench {
	b := &bench{
		t: t, now: time.Date(2027, 1, 1, 0, 0, 10, 0, time.UTC),
		network: &directory.Network{Hold: 450 * time.Millisecond, KeyLifetime: lifetime, Gateways: make([]directory.Peer, 2)},
	}
	for i := range 3 {
		id := link.IdentityFromSeed([32]byte{0xff, byte(i)})
		b.authorities = append(b.authorities, id)
		b.network.Authorities = append(b.network.Authorities, directory.Peer{Identity: id.Key()})
	}
	for tier, count := range []int{relays, relays, relays, 1 + relays/5, 1} {
		for range count {
			id := link.IdentityFromSeed([32]byte{byte(len(b.nodes))})
			n := &benchNode{keeper: newKeeper(b.network, id)}
			n.Node = directory.Node{ID: sphinx.NodeID(len(b.nodes)), Tier: tier, Address: "192.0.2.1:4700", Identity: id.Key()}
			n.Status = directory.Working
			n.press.started = true // these authorities pass nothing on
			if tier == directory.IntakeTier {
				n.Service = benchRoot.Address()
				n.Report.Certificate = benchRoot.Certify(n.Identity, charter.Certificate{Until: charter.Never})
			}
			n.turn(b.now)
			b.nodes = append(b.nodes, n)
			if tier == directory.GatewayTier {
				b.gateway = n
			}
		}
	}
	b.say(0, 1, 2)
	return b
}

func (n *benchNode) turn(now time.Time) {
	t := n.advance(now)
	if t.keys != nil {
		n.keys = t.keys
	}
	if t.descriptor != nil {
		n.descriptor = t.descriptor
		n.Generation = t.descriptor.Generation
	}
	if t.edition != nil {
		n.editions++
	}
	n.handBack = t.handBack
	n.next = t.next
}

// book is what an authority would sign now.
func (b *bench) book(authority int) *Book {
	b.now = b.now.Add(time.Millisecond)
	var entries []directory.Entry
	descriptors := make(map[link.Key]*directory.Descriptor)
	for _, n := range b.nodes {
		entries = append(entries, n.Entry)
		descriptors[n.Identity] = n.descriptor
	}
	return Sign(b.network, b.authorities[authority], b.now, b.survey, entries, descriptors, benchRoot.Charter(0, 0, nil))
}

// say has authorities tell the gateway.
func (b *bench) say(authorities ...int) {
	for _, i := range authorities {
		b.gateway.hear(b.now, b.book(i))
	}
	b.gateway.turn(b.now)
}

func (b *bench) wait(d time.Duration) {
	for end := b.now.Add(d); b.now.Before(end); b.gateway.turn(b.now) {
		b.now = b.gateway.next
		if b.now.After(end) {
			b.now = end
		}
	}
}

// A benchLink is a source's link to a gateway.
type benchLink struct {
	follower *directory.Follower
	gateway  link.Key
	updates  *update.Reader
	told     directory.Bulletin
	last     *Edition
}

func newBenchLink(f *directory.Follower, gateway link.Key) *benchLink {
	return &benchLink{follower: f, gateway: gateway, updates: update.NewReader(f.Network())}
}

func (l *benchLink) Apply(now time.Time, body []byte) (changed bool, err error) {
	l.told, err = l.updates.Read(body)
	if err != nil {
		return false, err
	}
	return l.follower.Hear(now, l.gateway, l.told)
}

func (l *benchLink) Behind() bool { return l.follower.Withheld(l.told) }

func (b *bench) source() (*directory.Follower, *benchLink, *benchLink) {
	f := directory.NewFollower(b.network)
	return f, newBenchLink(f, link.Key{1}), newBenchLink(f, link.Key{2})
}

// send brings l up to date, and returns how many bytes that took.
func (b *bench) send(l *benchLink) int {
	b.t.Helper()
	update := b.gateway.edition.Since(l.last)
	l.last = b.gateway.edition
	if len(update) > 0 {
		if _, err := l.Apply(b.now, update); err != nil {
			b.t.Fatal(err)
		}
	}
	return len(update)
}

func whole(books ...*Book) []byte {
	all := directory.Bulletin{Replacements: books[0].Replacements}
	for _, b := range books {
		all.Opinions[b.Opinion.Seat] = b.Opinion
	}
	return encode(all)
}

func encode(b directory.Bulletin) []byte { return update.Encode(b, directory.Bulletin{}) }

func withNotices(before []byte, notices ...*directory.Notice) []byte {
	return slices.Concat(before, encode(directory.Bulletin{Notices: notices}))
}

// delivers reports whether n can unwrap a packet made from v.
func delivers(v *directory.View, n *benchNode) bool {
	ref, ok := v.Ref(n.ID)
	return ok && slices.ContainsFunc(n.keys, func(k keyring.Key) bool {
		return k.ID == ref.Key && k.Private.Public().Bytes() == v.PublicKey(ref).Bytes() && unwraps(k.Private)
	})
}

func unwraps(key *sphinx.PrivateKey) bool {
	hop := sphinx.Hop{Key: key.Public()}
	packet, _ := sphinx.NewCover(sphinx.Path{hop, hop, hop, hop})
	_, err := sphinx.Unwrap(key, packet)
	return err == nil
}

func TestUpdatesAreFewAndSmall(t *testing.T) {
	b := newBench(t, 50, time.Hour)
	f, l, _ := b.source()
	size := func(what string, editions, limit int, change func()) {
		t.Helper()
		before := b.gateway.editions
		change()
		n := b.send(l)
		t.Logf("%s: %d bytes", what, n)
		if n > limit || b.gateway.editions-before != editions {
			t.Errorf("%s took %d editions and %d bytes", what, b.gateway.editions-before, n)
		}
	}
	set := func(nodes []*benchNode, status directory.Status) {
		for half := range slices.Chunk(nodes, 5) {
			for _, n := range half {
				n.Status = status
			}
			b.say(0)
			b.say(2, 1)
			b.wait(100 * time.Millisecond)
		}
		b.wait(time.Second)
	}
	size("joining", 0, 16_000, func() { b.wait(time.Second) })
	size("ten crashes", 1, 650, func() { set(b.nodes[50:60], directory.Absent) })
	if n := len(f.View().Nodes(1)); n != 40 {
		t.Errorf("the layer has %d relays", n)
	}
	size("ten probations", 0, 0, func() { set(b.nodes[50:60], directory.Probation) })
	size("ten returns", 1, 1600, func() { set(b.nodes[50:60], directory.Working) })
	size("a beacon", 1, 500, func() { b.say(0, 1, 2); b.wait(hoplimits.BeaconEvery) })
	size("a minute of flapping outages", 0, 0, func() {
		for range 60 {
			b.survey.Outage = !b.survey.Outage
			b.say(0, 1, 2)
			b.wait(time.Second)
		}
	})
	size("a minute of flapping loss", 2, 16_000, func() {
		for i := range 60 {
			b.survey.Loss = uint8(i % 50 * 2)
			b.say(0, 1, 2)
			b.wait(time.Second)
		}
	})
	size("an epoch", 1, 6600, func() {
		b.now = b.now.Add(time.Hour)
		b.say(0, 1, 2)
		b.wait(time.Second)
	})
	if f.View() != b.gateway.view {
		t.Error("the source and the gateway do not share one View")
	}
}

func TestReturnToAnEmptyLayerIsUrgent(t *testing.T) {
	b := newBench(t, 1, time.Hour)
	b.nodes[1].Status = directory.Absent
	b.say(0, 1, 2)
	b.wait(5 * time.Second)
	b.nodes[1].Status = directory.Working
	b.say(0, 1, 2)
	b.wait(Pulse)
	if len(b.gateway.published.Nodes(1)) == 0 {
		t.Error("sources were kept waiting")
	}
}

func TestGatewaysThatReturnOneByOneAreEachPublishedAtOnce(t *testing.T) {
	b := newBench(t, 10, time.Hour)
	gateways := b.nodes[30:33]
	for _, n := range gateways {
		n.Status = directory.Absent
	}
	b.say(0, 1, 2)
	b.wait(5 * time.Second)
	for i, n := range gateways {
		n.Status = directory.Working
		b.say(0, 1, 2)
		b.wait(Pulse)
		if got := len(b.gateway.published.Nodes(directory.GatewayTier)); got != i+1 {
			t.Errorf("%d gateways are published, of %d that are back", got, i+1)
		}
	}
}

func TestKeySchedule(t *testing.T) {
	b := newBench(t, 1, time.Hour)
	n := b.nodes[0]
	first := b.gateway.view
	ref := first.Nodes(0)[0]
	key := n.keys[0].Private
	for hour := range 60 {
		b.say(0, 1, 2)
		v := b.gateway.view
		if !delivers(v, n) || len(n.keys) > 3 {
			t.Fatalf("hour %d: the view's key is not among the node's %d", hour, len(n.keys))
		}
		if live := b.now.Before(first.Expiry()); live != (hour < 2) || unwraps(key) != live || hour < 15 && v.Accepts(ref) != live {
			t.Errorf("hour %d: the first key should be live for two epochs", hour)
		}
		if v.Digest() != first.Digest() {
			t.Errorf("hour %d: the digest changed", hour)
		}
		b.now = b.now.Add(time.Hour)
		for _, n := range b.nodes {
			old := n.descriptor
			n.turn(b.now)
			if !Follows(n.descriptor, old) || !n.descriptor.Verify(b.network) {
				t.Fatalf("hour %d: the new descriptor does not follow the last", hour)
			}
		}
	}
	live := slices.Clone(n.keys)
	n.turn(b.now.Add(-5 * time.Hour))
	if !slices.Equal(live, n.keys) {
		t.Error("a clock that went back changed the keys")
	}
}

func TestAuthoritiesDownForADay(t *testing.T) {
	for _, lifetime := range []time.Duration{time.Hour, 3 * time.Minute} {
		b := newBench(t, 1, lifetime)
		f, l, _ := b.source()
		b.send(l)
		relay := b.nodes[0]
		for range 6 {
			b.wait(4 * time.Hour)
			b.send(l)
			relay.turn(b.now)

			joiner, first, second := b.source()
			b.send(first)
			if joiner.View() != nil {
				t.Fatal("a joining source took an old view on one gateway's word")
			}
			b.send(second)
			if joiner.View() != f.View() || !delivers(f.View(), relay) || f.Current(b.now) {
				t.Fatalf("lifetime %v: no working view at %v", lifetime, b.now)
			}
		}
		b.wait(2 * lifetime)
		_, late, _ := b.source()
		if _, err := late.Apply(b.now, b.gateway.edition.Since(nil)); !errors.Is(err, directory.ErrClock) {
			t.Errorf("after more than a day: %v", err)
		}
	}
}

func TestOneLiarChangesNothing(t *testing.T) {
	for name, lie := range map[string]func(*bench){
		"evicts everyone": func(b *bench) {
			for _, n := range b.nodes {
				n.Status = directory.Ended
				n.Strikes = 9
			}
		},
		"forges keys": func(b *bench) {
			for _, n := range b.nodes {
				n.descriptor = b.gateway.descriptor
			}
		},
		"moves a node": func(b *bench) { b.nodes[0].Address = "198.51.100.1:1" },
		"adds a node": func(b *bench) {
			b.nodes = append(b.nodes, &benchNode{Entry: directory.Entry{Node: directory.Node{ID: 99, Identity: b.gateway.Identity}, Status: directory.Working}, descriptor: b.gateway.descriptor})
		},
		"lists nobody": func(b *bench) { b.nodes = nil },
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, 2, time.Hour)
			want := b.gateway.view
			b.now = want.Began().Add(time.Hour).Add(-time.Second)
			b.say(0, 1, 2)
			slow := b.book(1)
			b.now = b.now.Add(time.Second)
			fast := b.book(0)
			lie(b)
			f, l, _ := b.source()
			if _, err := l.Apply(b.now, whole(b.gateway.books[0], b.gateway.books[1])); err != nil {
				t.Fatal(err)
			}
			// The honest two are for a moment in different epochs, and the liar sides with either.
			for _, at := range []time.Time{b.now.Add(-time.Second), b.now} {
				b.now = at
				l.Apply(b.now, whole(fast, slow, b.book(2)))
				for _, node := range want.Roster() {
					e := want.Entry(node.ID)
					got := f.View().Entry(e.ID)
					got.Key = e.Key
					if got != e || len(f.View().Roster()) != len(want.Roster()) {
						t.Fatalf("node %d is now %+v", e.ID, got)
					}
					if key := f.View().Entry(e.ID).Key; key != (directory.MixingKey{}) && key != e.Key && key != fast.Opinion.Entries[e.ID].Key {
						t.Fatalf("node %d has a key that it never made", e.ID)
					}
				}
			}
		})
	}
}

func TestOldOpinionsDoNotCount(t *testing.T) {
	b := newBench(t, 2, time.Hour)
	old := []*Book{b.book(0), b.book(1), b.book(2)}
	f, honest, hostile := b.source()
	b.send(hostile)
	ref := f.View().Nodes(0)[0]

	b.nodes[0].Status = directory.Absent
	b.say(1, 2) // the first is down, or back with what it once said
	b.wait(time.Second)
	b.send(honest)
	if changed, err := hostile.Apply(b.now, whole(old...)); changed || err != nil || f.View().Accepts(ref) {
		t.Errorf("a replay took the view back (%v)", err)
	}

	// Once the first has long been down, a liar cannot lean on its last word.
	b.wait(13 * time.Minute)
	b.say(1)
	b.nodes[0].Status = directory.Working
	b.say(2)
	b.wait(hoplimits.BeaconEvery)
	b.send(honest)
	if f.View().Accepts(ref) || !f.Current(b.now) {
		t.Error("a liar and an old opinion made a majority")
	}
	if honest.Behind() || !hostile.Behind() {
		t.Error("the gateway that withholds is not the one found out")
	}

	joiner, first, second := b.source()
	first.Apply(b.now, whole(old...))
	if joiner.View() != nil {
		t.Error("a joining source took a replayed view")
	}
	b.send(second)
	if joiner.View() != f.View() {
		t.Error("the honest gateway did not prevail")
	}
}

func TestForgeriesAreRefused(t *testing.T) {
	b := newBench(t, 1, time.Hour)
	update := whole(b.book(0))
	for i := range update {
		forged := slices.Clone(update)
		forged[i] ^= 1
		if _, l, _ := b.source(); func() error { _, err := l.Apply(b.now, forged); return err }() == nil {
			t.Errorf("byte %d is covered by no signature", i)
		}
	}
	if f, l, _ := b.source(); func() bool { l.Apply(b.now, update); return f.View() != nil }() {
		t.Error("one authority made a view")
	}
	other := *b.network
	other.Hold /= 2
	if _, err := newBenchLink(directory.NewFollower(&other), link.Key{1}).Apply(b.now, update); !errors.Is(err, directory.ErrForged) {
		t.Errorf("an update for another network: %v", err)
	}
	other = *b.network
	other.Rates = []float64{0.1, 2, 12, 40}
	if _, err := newBenchLink(directory.NewFollower(&other), link.Key{1}).Apply(b.now, update); !errors.Is(err, directory.ErrForged) {
		t.Errorf("an update for a network with other rates: %v", err)
	}
}

func TestLeavingTheViewEndsTheGeneration(t *testing.T) {
	b := newBench(t, 1, time.Hour)
	n := b.nodes[0]
	tell := func(status directory.Status, authorities ...int) (renewed bool) {
		old := n.ring
		n.Status = status
		for _, i := range authorities {
			n.hear(b.now, b.book(i))
		}
		n.turn(b.now)
		return n.ring != old
	}
	key := n.keys[0].Private
	b.now = b.now.Add(time.Minute)
	if tell(directory.Working, 0, 1) || tell(directory.Ended, 2) {
		t.Fatal("one authority ended a generation")
	}
	if !tell(directory.Ended, 1) || unwraps(key) {
		t.Fatal("the generation outlived the majority's word")
	}
	if tell(directory.Absent, 0, 1) || tell(directory.Ended, 2) {
		t.Error("a liar was not made to wait")
	}
	b.now = n.next
	if !tell(directory.Absent) {
		t.Error("the node stays out, refused by one of the two authorities that are up")
	}
}

// An authority whose clock was ahead has signed at a time that is yet to come. Its later word
// must not have to wait for that time.
func TestOpinionsFromTheFutureGiveWay(t *testing.T) {
	for _, gatewayToo := range []bool{false, true} {
		b := newBench(t, 2, time.Hour)
		right := b.now
		b.now = right.Add(5 * time.Hour)
		for i := range b.authorities {
			b.gateway.hear(b.now, b.book(i))
		}
		if gatewayToo {
			b.gateway.turn(b.now)
		}
		b.now = right.Add(time.Second)
		b.nodes[0].Status = directory.Absent
		b.say(0, 1, 2)
		if b.gateway.view.Listed(0) || b.network.Epoch(b.gateway.view.Began()) != b.network.Epoch(b.now) {
			t.Errorf("the view stayed as it was; the gateway's clock had been ahead too: %v", gatewayToo)
		}
	}
}

// A gateway passes each opinion on to thousands of sources.
func TestALiarCannotBloatUpdates(t *testing.T) {
	b := newBench(t, 10, time.Hour)
	honest := len(b.gateway.edition.Since(nil))
	roster := b.nodes
	for id := len(roster); id < limits.Nodes; id++ {
		b.nodes = append(b.nodes, &benchNode{Entry: directory.Entry{Node: directory.Node{ID: sphinx.NodeID(id), Address: strings.Repeat("x", 255)}}})
	}
	b.say(2)
	b.nodes = roster
	b.nodes[0].Status = directory.Absent
	b.say(0, 1)
	b.wait(time.Second)
	if got := len(b.gateway.edition.Since(nil)); got > 2*honest || b.gateway.published.Listed(0) {
		t.Errorf("joining takes %d bytes, and took %d", got, honest)
	}
}

func FuzzUpdate(f *testing.F) {
	b := newBench(f, 1, time.Hour)
	before := b.gateway.edition
	first := before.Since(nil)
	b.nodes[0].Status = directory.Absent
	b.say(0, 1)
	b.wait(time.Second)
	f.Add(first)
	f.Add(b.gateway.edition.Since(before))
	f.Fuzz(func(t *testing.T, update []byte) {
		follower, l, _ := b.source()
		l.Apply(b.now, first)
		l.Apply(b.now, update)
		if len(follower.View().Roster()) != len(b.nodes) {
			t.Error("the roster changed")
		}
	})
}

func FuzzDescriptor(f *testing.F) {
	b := newBench(f, 1, 12*time.Hour)
	known := b.nodes[0].descriptor
	f.Add(known.Marshal())
	f.Fuzz(func(t *testing.T, text []byte) {
		if d, err := update.ParseDescriptor(text); err == nil {
			if Agree(d, known) != Agree(known, d) && !slices.Contains(d.Keys, directory.MixingKey{}) || !slices.Equal(d.Marshal(), text) {
				t.Errorf("%+v is not what was parsed", d)
			}
		}
	})
}

// BenchmarkUpdate is what a change costs each further source in a process.
func BenchmarkUpdate(b *testing.B) {
	bench := newBench(b, 50, time.Hour)
	_, l, _ := bench.source()
	bench.send(l)
	bench.nodes[0].Status = directory.Absent
	bench.say(0, 1, 2)
	bench.wait(time.Second)
	for b.Loop() {
		l.Apply(bench.now, bench.gateway.edition.Since(l.last))
	}
}

// BenchmarkSign has the longest chain: a day of three-minute epochs.
func BenchmarkSign(b *testing.B) {
	bench := newBench(b, 50, 3*time.Minute)
	for b.Loop() {
		bench.book(0)
	}
}

// A clock that runs ahead has the node erase the keys that senders are using. Nothing probes an
// intake node, so it would stay in the view, and swallow packets for as long as the clock had been out.
func TestAClockThatIsPutRightBringsNewKeys(t *testing.T) {
	b := newBench(t, 1, time.Hour)
	n := b.gateway
	n.turn(b.now.Add(5 * time.Hour))
	ahead := n.descriptor
	b.now = b.now.Add(time.Second)
	n.turn(b.now)
	b.say(0, 1, 2)
	if !delivers(b.gateway.view, n) {
		t.Error("the view's key is not among the node's")
	}
	if !n.descriptor.Made.After(ahead.Made) {
		t.Error("the authorities would take the old descriptor for the later")
	}
}

// A gateway with over 7,500 links takes longer to reach them all than it leaves between two editions,
// so in a flurry of changes most of its sources skip one. That must not cost each the whole directory.
func TestASourceThatSkipsAnEditionGetsOnlyTheChanges(t *testing.T) {
	b := newBench(t, 50, time.Hour)
	_, link, _ := b.source()
	whole := b.send(link)
	for _, n := range b.nodes[50:52] {
		n.Status = directory.Absent
		b.say(0, 1, 2)
		b.wait(2 * time.Second)
	}
	if size := b.send(link); size > whole/10 {
		t.Errorf("two crashes took %d bytes; the whole directory takes %d", size, whole)
	}
}

// Every node does this for every opinion.
func BenchmarkOpinionAtANode(b *testing.B) {
	bench := newBench(b, 50, time.Hour)
	_, l, _ := bench.source()
	bench.send(l)
	for b.Loop() {
		b.StopTimer()
		bench.nodes[0].Strikes++
		next := l.told
		next.Opinions[0] = bench.book(0).Opinion
		body := update.Encode(next, l.told)
		b.StartTimer()
		if _, err := l.Apply(bench.now, body); err != nil {
			b.Fatal(err)
		}
	}
}
