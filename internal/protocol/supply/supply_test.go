package supply

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/base/wire"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/sphinx"
)

var start = time.Unix(1_800_000_000, 0)

// A network has four nodes in each tier, numbered from four times the tier.
type network struct{ down []sphinx.NodeID }

func (n *network) Nodes(tier int) (refs []sphinx.Ref) {
	for i := range 4 {
		if ref := (sphinx.Ref{Node: sphinx.NodeID(4*tier + i)}); n.Accepts(ref) {
			refs = append(refs, ref)
		}
	}
	return refs
}
func (n *network) Accepts(ref sphinx.Ref) bool            { return !slices.Contains(n.down, ref.Node) }
func (n *network) PublicKey(sphinx.Ref) *sphinx.PublicKey { return nil }
func (n *network) Began() time.Time                       { return start }
func (n *network) Expiry() time.Time                      { return start.Add(24 * time.Hour) }
func (n *network) Loss() float64                          { return 0 }
func (n *network) Hold() time.Duration                    { return time.Second }
func (n *network) Digest() uint32                         { return uint32(len(n.down)) }

// A mint's blocks are only a first hop, and its replies only a seed.
type mint struct{}

func (mint) NewBlocks(specs []sphinx.BlockSpec) ([]sphinx.Block, []sphinx.Stub, error) {
	blocks := make([]sphinx.Block, len(specs))
	stubs := make([]sphinx.Stub, len(specs))
	for i := range specs {
		binary.BigEndian.PutUint16(blocks[i][:], uint16(specs[i].Path[0].Ref.Node))
		stubs[i] = sphinx.Stub(specs[i].Seed[:])
	}
	return blocks, stubs, nil
}

func (mint) Open(seed *sphinx.Seed, payload []byte) ([]byte, error) {
	if !bytes.Equal(payload, seed[:]) {
		return nil, errors.New("wrong seed")
	}
	return nil, nil
}

// A pair is the two ends, with a clock and nothing between them.
type pair struct {
	*Supplier
	stock *Stock
	now   time.Time
	specs []*sphinx.BlockSpec // by number

	state []byte // as last saved
	row   map[int]Placed
}

func newPair(capacity int) *pair {
	p := &pair{Supplier: NewSupplier(mint{}, rand.NewChaCha8([32]byte{})), stock: NewStock(capacity), now: start, row: map[int]Placed{}}
	p.SetNetwork(start, new(network), mailboxesAt(0, 1))
	return p
}

// mailboxesAt takes places in the tier of the gateways.
func mailboxesAt(places ...int) (mailboxes []Mailbox) {
	for _, place := range places {
		mailboxes = append(mailboxes, Mailbox{Gateway: sphinx.Ref{Node: sphinx.NodeID(4*gateways + place)}})
	}
	return mailboxes
}

func (p *pair) issue(count int) *Supply {
	supply, issued := p.Issue(p.now, count, sphinx.PayloadSize, Prompt)
	for _, block := range issued {
		p.specs = append(p.specs, block.Spec)
	}
	return supply
}

func (p *pair) take(supply *Supply) (stocked []Number) {
	p.stock.Revoke(supply, p.net)
	_, stocked = p.stock.Take(supply, p.net)
	return stocked
}

// report carries a snapshot to the source, by way of its encoding.
func (p *pair) report() {
	sent := p.stock.Snapshot()
	got := new(Snapshot)
	got.Parse(wire.NewReader(sent.Append(nil)))
	p.Observe(p.now, got)
}

// save saves the stock, with a lease of so many blocks, and returns how many it shelved.
func (p *pair) save(lease int) (shelved int) {
	p.stock.Lease(lease)
	for _, b := range p.stock.Place() {
		p.row[b.Place] = b
		shelved++
	}
	p.state = p.stock.AppendState(nil)
	return shelved
}

// takeOver replaces the stock with what was last saved, and returns its blocks.
func (p *pair) takeOver(t *testing.T) []Number {
	p.stock = NewStock(p.stock.capacity)
	state := wire.NewReader(p.state)
	stocked, whole := p.stock.Inherit(p.stock.Restore(state), slices.Collect(maps.Values(p.row)))
	if state.Err() != nil || !whole {
		t.Fatal(state.Err(), whole)
	}
	return slices.Sorted(slices.Values(stocked))
}

func (p *pair) open(n Number) error {
	_, _, err := p.Open(p.specs[n].Label, p.specs[n].Seed[:])
	return err
}

// wait passes time at a source that goes on planning.
func (p *pair) wait(d time.Duration) {
	for end := p.now.Add(d); p.now.Before(end); p.now = p.now.Add(time.Second) {
		p.Need(p.now, Conditions{RoundTrip: time.Second})
	}
}

func TestSetAgreesWithAMap(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		var set Set
		var want [70]bool
		for range 12 {
			from := r.IntN(64)
			length := r.IntN(5)
			set.add(Number(from), Number(from+length))
			copy(want[from:], slices.Repeat([]bool{true}, length))
		}
		coarse := slices.Clone(set)
		coarse.coarsen(3)
		for n, has := range want {
			if set.Has(Number(n)) != has || has && !coarse.Has(Number(n)) || len(coarse) > 3 {
				t.Fatalf("%v, or coarsely %v, is wrong at %d", set, coarse, n)
			}
		}
	}
}

// The service reads a block's first hop, so that must say nothing of its gateway.
func TestFirstHopIsIndependentOfTheGateway(t *testing.T) {
	const (
		sources = 2000
		blocks  = 8
	)
	r := rand.New(rand.NewPCG(1, 1))
	var seen [4][4]float64 // by gateway and first hop
	for i := range sources {
		s := NewSupplier(mint{}, rand.NewChaCha8([32]byte{byte(i), byte(i >> 8)}))
		s.SetNetwork(start, new(network), mailboxesAt(r.Perm(4)[:2]...))
		_, issued := s.Issue(start, blocks, sphinx.PayloadSize, Prompt)
		for _, block := range issued {
			seen[block.Spec.Path[layers].Ref.Node%4][block.Spec.Path[0].Ref.Node]++
		}
	}
	for gateway, hops := range seen {
		if slices.Max(hops[:]) >= 1.2*slices.Min(hops[:]) {
			t.Errorf("blocks for gateway %d begin at the four relays %v times", gateway, hops)
		}
	}
}

func TestNewestPushOutTheOldest(t *testing.T) {
	p := newPair(8)
	p.take(p.issue(6))
	if discarded, _ := p.stock.Take(p.issue(4), p.net); !slices.Equal(discarded, []Number{0, 1}) {
		t.Errorf("discarded %v", discarded)
	}
	p.take(p.issue(17))
	if p.stock.Len() != 8 || p.stock.Pick().Number != 10 {
		t.Errorf("an oversized supply left %v", p.stock.Snapshot().Held)
	}
}

func TestLateSupplyIsTakenButOnlyOnce(t *testing.T) {
	p := newPair(64)
	late := p.issue(4)
	p.take(p.issue(4))
	if len(p.take(late)) != 4 || p.stock.Pick().Number != 0 || len(p.take(late)) != 0 {
		t.Errorf("the stock is %+v", p.stock.Snapshot())
	}
}

func TestASuccessorInheritsAllButWhatWasSpentOrLeased(t *testing.T) {
	p := newPair(64)
	first := p.issue(10)
	second := p.issue(10)
	p.take(first)
	p.take(second)
	p.save(0)
	for range 6 {
		p.stock.Pick()
	}
	if shelved := p.save(2); shelved > 0 {
		t.Errorf("%d blocks were shelved again", shelved)
	}
	a := p.stock.Pick()
	b := p.stock.Pick()
	c := p.stock.Pick()
	if !a.Leased || !b.Leased || c.Leased {
		t.Error("the lease is not the next two blocks")
	}
	stocked := p.takeOver(t)
	if len(stocked) != 12 || stocked[0] != 8 || len(p.take(first))+len(p.take(second)) != 0 {
		t.Errorf("restored %v, and then held %v", stocked, p.stock.Snapshot().Held)
	}
}

// A source revokes all but one block of each supply, so that those that stay are scattered.
func TestAStockKeepsToItsRow(t *testing.T) {
	const size = 16
	p := newPair(64)
	var dead Set
	for range 48 {
		p.now = p.now.Add(time.Second)
		supply := p.issue(size)
		supply.Dead = dead
		p.take(supply)
		p.save(0)
		dead.add(supply.First+1, supply.First+size)
		if len(p.row) > 64 {
			t.Fatalf("%d places hold %d blocks", len(p.row), p.stock.Len())
		}
	}
	if held := p.stock.Len(); len(p.takeOver(t)) != held {
		t.Errorf("%d of %d blocks were inherited", p.stock.Len(), held)
	}
}

func TestBlockOpensOnceAndSurvivesForgery(t *testing.T) {
	p := newPair(8)
	p.issue(1)
	_, _, forged := p.Open(p.specs[0].Label, []byte("forged"))
	_, _, unknown := p.Open(sphinx.Label{}, nil)
	first := p.open(0)
	second := p.open(0)
	if forged == nil || unknown != ErrNoCredential || first != nil || second != ErrNoCredential {
		t.Errorf("forged: %v; unknown: %v; first: %v; second: %v", forged, unknown, first, second)
	}
}

func TestDeadBlocksAreRevoked(t *testing.T) {
	p := newPair(64)
	p.take(p.issue(16))
	p.report()
	p.SetNetwork(p.now, &network{down: []sphinx.NodeID{5}}, p.mailboxes)
	working := p.Stock()
	p.take(p.issue(1))
	if working == 16 || p.stock.Len() != working+1 {
		t.Fatalf("%d blocks work, and %d are held", working+1, p.stock.Len())
	}
	for p.stock.Len() > 0 {
		if pick := p.stock.Pick(); p.specs[pick.Number].Path[1].Ref.Node == 5 || pick.Worth != 1 {
			t.Errorf("block %d is dead, or doubted", pick.Number)
		}
	}
}

// A source may have to replace gateways that are still in the view. Renewing after the first would
// say too much, but after the second none of its blocks works, and nobody else knows.
func TestStockIsRenewedOnceAllItsGatewaysAreReplaced(t *testing.T) {
	p := newPair(8)
	for i, gateways := range [][]int{{0, 1}, {1}, {1, 2}, {2}, {2, 3}} {
		p.SetNetwork(p.now, p.net, mailboxesAt(gateways...))
		kind := Probe
		if i == 0 {
			kind = Prompt
		}
		if supply, _ := p.Issue(p.now, 8, sphinx.PayloadSize, kind); i == 0 {
			p.take(supply)
			p.report()
		}
		if need := p.Need(p.now, Conditions{RoundTrip: time.Second}); (need.Blocks > 0) != (i >= 3) {
			t.Errorf("with the gateways %v, the source wants %d blocks", gateways, need.Blocks)
		}
	}
}

func TestLosingOneGatewayRenewsOnlyAStockThatHadNoOther(t *testing.T) {
	for _, mailboxes := range [][]Mailbox{mailboxesAt(0), mailboxesAt(0, 1)} {
		p := newPair(8)
		p.SetNetwork(p.now, p.net, mailboxes)
		p.take(p.issue(8))
		p.report()
		p.SetNetwork(p.now, &network{down: []sphinx.NodeID{mailboxes[0].Gateway.Node}}, mailboxesAt(1))
		if need := p.Need(p.now, Conditions{RoundTrip: time.Second}); (need.Blocks > 0) != (len(mailboxes) == 1) {
			t.Errorf("having had %d gateways, the source wants %d blocks at once", len(mailboxes), need.Blocks)
		}
	}
}

// restarted is a network whose gateways all have new keys.
type restarted struct{ network }

func (r *restarted) Nodes(tier int) []sphinx.Ref {
	refs := r.network.Nodes(tier)
	for i := range refs {
		refs[i].Key = sphinx.KeyID(tier / gateways)
	}
	return refs
}

func (r *restarted) Accepts(ref sphinx.Ref) bool {
	return r.network.Accepts(ref) && ref.Key == sphinx.KeyID(ref.Node/(4*gateways))
}

func TestAGatewayGetsTheStubsOfItsOwnUnusedOldBlocks(t *testing.T) {
	p := newPair(64)
	p.take(p.issue(16))
	p.report()
	own := p.specs[0].Path[gateways].Ref.Node
	if stubs := p.Stubs(own); len(stubs) > 0 {
		t.Errorf("a gateway that has its keys is sent %d stubs", len(stubs))
	}
	p.Open(p.specs[0].Label, []byte("damaged on the way"))
	p.SetNetwork(p.now, new(restarted), p.mailboxes)

	var want []mixnet.Stub
	for _, spec := range p.specs[1:] {
		if spec.Path[gateways].Ref.Node == own {
			want = append(want, mixnet.Stub{Stub: sphinx.Stub(spec.Seed[:]), Label: spec.Label})
		}
	}
	slices.Reverse(want)
	if got := p.Stubs(own); !slices.Equal(got, want) {
		t.Errorf("got %d stubs, want %d others", len(got), len(want))
	}
}

func TestBothEndsCountAStockAgainWhenItsGatewaysReturn(t *testing.T) {
	p := newPair(64)
	p.take(p.issue(16))
	p.report()
	late := p.issue(4)
	none := &network{down: []sphinx.NodeID{12, 13, 14, 15}}
	p.SetNetwork(p.now, none, nil)
	p.stock.Review(p.now, none)
	p.take(late)
	if usable, _ := p.stock.Usable(); usable > len(late.Blocks) || Passable(none) {
		t.Errorf("with no gateway, %d blocks would be spent", usable)
	}

	p.SetNetwork(p.now, &restarted{network{down: none.down[1:]}}, mailboxesAt(0))
	p.AwaitStragglers(p.now)
	p.wait(stragglers - time.Second)
	p.SetNetwork(p.now, new(restarted), mailboxesAt(0, 1))
	p.wait(2 * gatewaySpread)
	p.stock.Review(p.now, p.net)
	if _, worth := p.stock.Usable(); worth != 20 || p.Stock() != 16 {
		t.Errorf("the intake counts %v blocks, and the source %d", worth, p.Stock())
	}
}

func TestCredentialOutlivesTheSlowestPath(t *testing.T) {
	for phase := range 200 {
		p := newPair(8)
		p.take(p.issue(3))
		p.wait(time.Duration(phase) * time.Second)
		p.stock.Pick()
		p.stock.Pick()
		p.report()
		p.wait(layers * sphinx.MaxHold)
		if p.open(0) != nil {
			t.Fatalf("a block spent after %d s lost its credential while its reply was held", phase)
		}
		p.wait(3 * linger)
		if p.open(1) == nil || p.open(2) != nil {
			t.Fatal("a lost block's credential was kept, or a held one's dropped")
		}
	}
}

// One old live block holds the credentials' window still, and at maxSpan the source can issue
// no more until that block expires.
func TestOneOldBlockDoesNotStopTheSupply(t *testing.T) {
	for name, prepare := range map[string]func(*pair){
		"a lost supply":                func(p *pair) { p.issue(4) },
		"a block that is never picked": func(p *pair) { p.take(p.issue(1)); p.stock.blocks[0].relays = 0.5 },
	} {
		p := newPair(64)
		prepare(p)
		for ; p.credentials.next < 2*maxSpan; p.now = p.now.Add(time.Second) {
			supply := p.issue(16)
			if supply == nil || len(supply.Blocks) < 16 {
				t.Fatalf("%s: the supply stopped at block %d", name, p.credentials.next)
			}
			for range p.take(supply) {
				p.stock.Pick()
			}
			p.report()
		}
	}
}

func TestBudgetAndMemoryHoldAgainstALiar(t *testing.T) {
	p := newPair(64)
	for range 3600 {
		for p.issue(17) != nil {
		}
		p.Observe(p.now, &Snapshot{Capacity: MaxCapacity, Held: Set{{0, maxNumber}}})
		if issued := len(p.specs); issued > min(Budget(p.now.Sub(start)), maxSpan) || p.CredentialBytes() > 16<<10 {
			t.Fatalf("%d blocks and %d bytes after %v", issued, p.CredentialBytes(), p.now.Sub(start))
		}
		p.now = p.now.Add(time.Second)
	}
	if err := p.open(0); err != nil {
		t.Errorf("the oldest live credential: %v", err)
	}
}

// FuzzStock gives a stock any supplies, with a byte after each that says how much to spend.
func FuzzStock(f *testing.F) {
	p := newPair(8)
	first := append(p.issue(2).Append(nil), 1)
	f.Add(slices.Concat(first, p.issue(1).Append(nil), []byte{2}, first))
	f.Fuzz(func(t *testing.T, script []byte) {
		p := newPair(3)
		spent := map[Number]bool{}
		for r := wire.NewReader(script); ; {
			var supply Supply
			supply.Parse(r)
			picks := r.Int(3)
			if r.Err() != nil {
				return
			}
			p.stock.Review(p.now, p.net)
			p.take(&supply)
			for range min(picks, p.stock.Len()) {
				n := p.stock.Pick().Number
				if spent[n] {
					t.Fatalf("block %d was spent twice", n)
				}
				spent[n] = true
			}
			p.save(picks % 2)
			if picks == 1 {
				p.takeOver(t)
			}
			if p.stock.Len() > 3 {
				t.Fatalf("the stock holds %d blocks", p.stock.Len())
			}
		}
	})
}

// FuzzSupplier gives a source any snapshots.
func FuzzSupplier(f *testing.F) {
	honest := Snapshot{Capacity: 64, Spent: 2, Held: Set{{2, 17}}, Closed: Set{{0, 17}}}
	f.Add(honest.Append(honest.Append(nil)))
	f.Fuzz(func(t *testing.T, script []byte) {
		p := newPair(0)
		p.issue(17)
		for r := wire.NewReader(script); ; p.now = p.now.Add(linger / 3) {
			snapshot := new(Snapshot)
			snapshot.Parse(r)
			if r.Err() != nil {
				return
			}
			p.Observe(p.now, snapshot)
			p.issue(p.Need(p.now, Conditions{RoundTrip: time.Second, Talking: true}).Blocks)
			if len(p.specs) > Budget(p.now.Sub(start)) || p.CredentialBytes() > 16<<10 {
				t.Fatalf("%d blocks and %d bytes", len(p.specs), p.CredentialBytes())
			}
		}
	})
}

// FuzzRestore restores a stock from damaged state.
func FuzzRestore(f *testing.F) {
	p := newPair(4)
	p.take(p.issue(2))
	p.save(0)
	f.Add(p.state, []byte{0, 1})
	f.Add(p.state, []byte{0, 1, 1, 0, 1})
	f.Fuzz(func(t *testing.T, state, numbers []byte) {
		var row []Placed
		for place, number := range numbers {
			row = append(row, Placed{Place: place, Number: Number(number), Expiry: p.net.Expiry().Unix()})
		}
		p := newPair(4)
		stocked, _ := p.stock.Inherit(p.stock.Restore(wire.NewReader(state)), row)
		slices.Sort(stocked)
		if len(stocked) > 4 || len(slices.Compact(stocked)) != p.stock.Len() {
			t.Fatalf("restored %v", stocked)
		}
		p.stock.Review(p.now, p.net)
		p.take(p.issue(3))
		p.report()
	})
}

// The views alone do not show that a block is dead if it arrived late, or was inherited.
func TestBlocksThatTheSourceHasWrittenOffGoLast(t *testing.T) {
	p := newPair(64)
	p.take(p.issue(8))
	p.Renew()
	p.wait(time.Second)
	p.take(p.issue(2))
	p.save(0)
	p.takeOver(t)
	first := p.stock.Pick()
	second := p.stock.Pick()
	third := p.stock.Pick()
	if first.Number != 8 || second.Number != 9 || third.Worth == 1 {
		t.Errorf("picked %d and %d, and then a block worth %v", first.Number, second.Number, third.Worth)
	}
}

func TestARouteTakesTheMemoryThatIsCounted(t *testing.T) {
	if size := reflect.TypeFor[route]().Size(); size != routeSize {
		t.Errorf("it takes %d bytes", size)
	}
}

// An opening in a jam leaves hundreds of blocks that never arrived, and a link has room for only so many stubs.
func TestLostSuppliesDoNotCrowdOutTheStubsOfAStock(t *testing.T) {
	p := newPair(64)
	lose := func(supplies int) {
		for range supplies {
			p.issue(16)
			p.now = p.now.Add(time.Second)
		}
	}
	lose(10)
	held := p.take(p.issue(16))
	p.report()
	lose(10)
	held = append(held, p.take(p.issue(16))...) // with no snapshot to say so
	p.SetNetwork(p.now, new(restarted), p.mailboxes)
	for _, n := range held {
		spec := p.specs[n]
		stubs := p.Stubs(spec.Path[gateways].Ref.Node)
		at := slices.IndexFunc(stubs, func(s mixnet.Stub) bool { return s.Label == spec.Label })
		if at < 0 || at >= mixnet.MaxStubs {
			t.Errorf("the stub of block %d is at %d", n, at)
		}
	}
}
