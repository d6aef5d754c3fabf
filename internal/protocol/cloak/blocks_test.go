package cloak

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/base/wire"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/protocol/supply"
	"example.org/wick/sphinx"
)

const gateways = supply.Layers // their tier

var start = time.Unix(1_800_000_000, 0)

// A network has four nodes in each tier, numbered from four times the tier.
type network struct {
	down     []sphinx.NodeID
	twoSites bool // the even nodes and the odd
}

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
func (n *network) Outage() bool                           { return false }
func (n *network) Digest() uint32                         { return uint32(len(n.down)) }
func (n *network) Spreads(r [supply.Layers]sphinx.NodeID) bool {
	return !n.twoSites || r[0]%2 != r[1]%2 || r[1]%2 != r[2]%2
}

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

// mailboxesAt takes places in the tier of the gateways.
func mailboxesAt(places ...int) (mailboxes []Mailbox) {
	for _, place := range places {
		mailboxes = append(mailboxes, Mailbox{Gateway: sphinx.Ref{Node: sphinx.NodeID(4*gateways + place)}})
	}
	return mailboxes
}

func (p *pair) open(n supply.Number) error {
	return p.Receive(p.now, p.specs[n].Label, p.specs[n].Seed[:])
}

// A pair is a source's blocks and their supplier, and a stock, with a clock and nothing between them.
type pair struct {
	*Cloak
	*supply.Supplier
	stock *supply.Stock
	now   time.Time
	specs []*sphinx.BlockSpec // by number
}

func newPair(capacity int) *pair { return newSeededPair(capacity, 0) }

func newSeededPair(capacity, seed int) *pair {
	p := &pair{stock: supply.NewStock(capacity), now: start}
	p.Cloak = New(start, Config{Mint: mint{}, Trace: p, Rand: rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)})})
	p.Supplier = supply.NewSupplier(p.Blocks, rand.New(rand.NewPCG(1, 1)))
	p.Cover(p)
	p.SetNetwork(start, new(network), mailboxesAt(0, 1))
	return p
}

func (p *pair) Issued(_ supply.Number, spec *sphinx.BlockSpec, _ time.Time) {
	p.specs = append(p.specs, spec)
}
func (*pair) Arrived(sphinx.Label, supply.Number, bool) {}
func (*pair) Gone([]supply.Number)                      {}
func (*pair) Take(time.Time, []byte) error              { return nil }
func (*pair) Fill(time.Time) []byte                     { return []byte("a message") }

func (p *pair) issue(count int) *supply.Supply {
	return p.Issue(p.now, count, sphinx.PayloadSize, supply.Prompt)
}

func (p *pair) take(fresh *supply.Supply) (stocked []supply.Number) {
	p.stock.Revoke(fresh, p.Blocks.net)
	_, stocked = p.stock.Take(fresh, p.Blocks.net)
	return stocked
}

func (p *pair) report() {
	snapshot := p.stock.Snapshot()
	p.Observe(p.now, &snapshot)
}

// wait passes time at a source that goes on planning.
func (p *pair) wait(d time.Duration) {
	for end := p.now.Add(d); p.now.Before(end); p.now = p.now.Add(time.Second) {
		p.Need(p.now, supply.Conditions{RoundTrip: time.Second})
	}
}

// upTo returns the numbers from first up to next.
func upTo(first, next supply.Number) (set supply.Set) {
	set.Add(first, next)
	return set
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
		p := newSeededPair(blocks, i)
		p.SetNetwork(start, new(network), mailboxesAt(r.Perm(4)[:2]...))
		p.issue(blocks)
		for _, spec := range p.specs {
			seen[spec.Path[gateways].Ref.Node%4][spec.Path[0].Ref.Node]++
		}
	}
	for gateway, hops := range seen {
		if slices.Max(hops[:]) >= 1.2*slices.Min(hops[:]) {
			t.Errorf("blocks for gateway %d begin at the four relays %v times", gateway, hops)
		}
	}
}

func TestBlockOpensOnceAndSurvivesForgery(t *testing.T) {
	p := newPair(8)
	p.issue(1)
	forged := p.Receive(p.now, p.specs[0].Label, []byte("forged"))
	unknown := p.Receive(p.now, sphinx.Label{}, nil)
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
	p.SetNetwork(p.now, &network{down: []sphinx.NodeID{5}}, p.Blocks.mailboxes)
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
		p.SetNetwork(p.now, p.Blocks.net, mailboxesAt(gateways...))
		kind := supply.Probe
		if i == 0 {
			kind = supply.Prompt
		}
		if fresh := p.Issue(p.now, 8, sphinx.PayloadSize, kind); i == 0 {
			p.take(fresh)
			p.report()
		}
		if need := p.Need(p.now, supply.Conditions{RoundTrip: time.Second}); (need.Blocks > 0) != (i >= 3) {
			t.Errorf("with the gateways %v, the source wants %d blocks", gateways, need.Blocks)
		}
	}
}

func TestLosingOneGatewayRenewsOnlyAStockThatHadNoOther(t *testing.T) {
	for _, mailboxes := range [][]Mailbox{mailboxesAt(0), mailboxesAt(0, 1)} {
		p := newPair(8)
		p.SetNetwork(p.now, p.Blocks.net, mailboxes)
		p.take(p.issue(8))
		p.report()
		p.SetNetwork(p.now, &network{down: []sphinx.NodeID{mailboxes[0].Gateway.Node}}, mailboxesAt(1))
		if need := p.Need(p.now, supply.Conditions{RoundTrip: time.Second}); (need.Blocks > 0) != (len(mailboxes) == 1) {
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
	p.Receive(p.now, p.specs[0].Label, []byte("damaged on the way"))
	p.SetNetwork(p.now, new(restarted), p.Blocks.mailboxes)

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
	if usable, _ := p.stock.Usable(); usable > len(late.Blocks) || supply.Passable(none) {
		t.Errorf("with no gateway, %d blocks would be spent", usable)
	}

	p.SetNetwork(p.now, &restarted{network{down: none.down[1:]}}, mailboxesAt(0))
	p.AwaitStragglers(p.now)
	p.wait(4 * time.Second)
	p.SetNetwork(p.now, new(restarted), mailboxesAt(0, 1))
	p.wait(2 * time.Minute)
	p.stock.Review(p.now, p.Blocks.net)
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
		p.wait(supply.Layers * sphinx.MaxHold)
		if p.open(0) != nil {
			t.Fatalf("a block spent after %d s lost its credential while its reply was held", phase)
		}
		p.wait(3 * linger)
		if p.open(1) == nil || p.open(2) != nil {
			t.Fatal("a lost block's credential was kept, or a held one's dropped")
		}
	}
}

func TestTimeInWhichTheSourceDidNotRunRetiresNoCredential(t *testing.T) {
	for phase := range 200 {
		p := newPair(8)
		p.take(p.issue(3))
		p.wait(time.Duration(phase) * time.Second)
		p.stock.Pick()
		p.report()
		p.wait(time.Second)
		p.now = p.now.Add(2 * linger)
		p.wait(10 * time.Second)
		if p.open(0) != nil {
			t.Fatalf("a block spent after %d s lost its credential while its reply waited to be read", phase)
		}
	}
}

// One old live block holds the credentials' window still, and at limits.MaxSpan the source can issue
// no more until that block expires.
func TestOneOldBlockDoesNotStopTheSupply(t *testing.T) {
	for name, prepare := range map[string]func(*pair){
		"a lost supply": func(p *pair) { p.issue(4) },
		"a block that is never picked": func(p *pair) {
			p.take(p.issue(1))
			p.stock.Take(new(supply.Supply), &network{down: []sphinx.NodeID{5}})
		},
	} {
		p := newPair(64)
		prepare(p)
		for ; p.Blocks.Next() < 2*limits.MaxSpan; p.now = p.now.Add(time.Second) {
			fresh := p.issue(16)
			if fresh == nil || len(fresh.Blocks) < 16 {
				t.Fatalf("%s: the supply stopped at block %d", name, p.Blocks.Next())
			}
			_, stocked := p.stock.Take(fresh, p.Blocks.net)
			for range stocked {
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
		p.Observe(p.now, &supply.Snapshot{Capacity: limits.MaxCapacity, Held: upTo(0, supply.MaxNumber)})
		if issued := len(p.specs); issued > min(Budget(p.now.Sub(start)), limits.MaxSpan) || p.CredentialBytes() > 16<<10 {
			t.Fatalf("%d blocks and %d bytes after %v", issued, p.CredentialBytes(), p.now.Sub(start))
		}
		p.now = p.now.Add(time.Second)
	}
	if err := p.open(0); err != nil {
		t.Errorf("the oldest live credential: %v", err)
	}
}

// FuzzSupplier gives a source any snapshots.
func FuzzSupplier(f *testing.F) {
	honest := supply.Snapshot{Capacity: 64, Spent: 2, Held: upTo(2, 17), Closed: upTo(0, 17)}
	f.Add(honest.Append(honest.Append(nil)))
	f.Fuzz(func(t *testing.T, script []byte) {
		p := newPair(0)
		p.issue(17)
		for r := wire.NewReader(script); ; p.now = p.now.Add(linger / 3) {
			snapshot := new(supply.Snapshot)
			snapshot.Parse(r)
			if r.Err() != nil {
				return
			}
			p.Observe(p.now, snapshot)
			p.issue(p.Need(p.now, supply.Conditions{RoundTrip: time.Second, Talking: true}).Blocks)
			if len(p.specs) > Budget(p.now.Sub(start)) || p.CredentialBytes() > 16<<10 {
				t.Fatalf("%d blocks and %d bytes", len(p.specs), p.CredentialBytes())
			}
		}
	})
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
	p.SetNetwork(p.now, new(restarted), p.Blocks.mailboxes)
	for _, n := range held {
		spec := p.specs[n]
		stubs := p.Stubs(spec.Path[gateways].Ref.Node)
		at := slices.IndexFunc(stubs, func(s mixnet.Stub) bool { return s.Label == spec.Label })
		if at < 0 || at >= mixnet.MaxStubs {
			t.Errorf("the stub of block %d is at %d", n, at)
		}
	}
}

func TestBlocksHaveUniformPathsAndExponentialHolds(t *testing.T) {
	p := newPair(64)
	for ; len(p.specs) < 4000; p.now = p.now.Add(time.Second) {
		p.issue(16)
	}
	var uses [4 * gateways]float64
	var long, firstOfPair float64
	for n, spec := range p.specs {
		for layer, hop := range spec.Path[:gateways] {
			uses[hop.Ref.Node]++
			if hop.Hold > time.Second {
				long++
			}
			if n > 1 && (hop.Ref == p.specs[n-1].Path[layer].Ref || hop.Ref == p.specs[n-2].Path[layer].Ref) {
				t.Fatalf("block %d shares a relay with one just before it", n)
			}
		}
		if gateway := spec.Path[gateways].Ref; gateway == p.specs[n^1].Path[gateways].Ref {
			t.Fatalf("block %d and its twin end at one gateway", n)
		} else if n%2 == 0 && gateway.Node%4 == 0 {
			firstOfPair++
		}
	}
	blocks := float64(len(p.specs))
	if !near(slices.Min(uses[:]), blocks/4) || !near(slices.Max(uses[:]), blocks/4) || !near(long, gateways*blocks/math.E) || !near(firstOfPair, blocks/4) {
		t.Errorf("of %v blocks: relays %v, %v long holds, and one gateway first %v times", blocks, uses, long, firstOfPair)
	}
}

func TestWithTwoRelaysInEachLayerBlocksTakeEveryPath(t *testing.T) {
	p := newPair(64)
	p.SetNetwork(p.now, &network{down: []sphinx.NodeID{0, 1, 4, 5, 8, 9}}, p.Blocks.mailboxes)
	for ; len(p.specs) < 400; p.now = p.now.Add(time.Second) {
		p.issue(7)
	}
	paths := map[[3]sphinx.Ref]bool{}
	for n, spec := range p.specs {
		paths[[3]sphinx.Ref{spec.Path[0].Ref, spec.Path[1].Ref, spec.Path[2].Ref}] = true
		for layer := range gateways {
			if n%2 == 1 && spec.Path[layer].Ref == p.specs[n-1].Path[layer].Ref {
				t.Fatalf("block %d shares a relay with its twin", n)
			}
		}
	}
	if len(paths) != 8 {
		t.Errorf("they take %d of the 8", len(paths))
	}
}

func TestNoBlockIsMadeBeyondTheBudgetOrWithNoGateway(t *testing.T) {
	p := newPair(64)
	if p.Blocks.Make(p.now, Budget(0)+1, 0, false) != nil || len(p.Blocks.Make(p.now, Budget(0), 0, false)) != Budget(0) {
		t.Error("the budget's burst is not what it states")
	}
	p.SetNetwork(p.now, p.Blocks.net, nil)
	if p.Blocks.Make(p.now.Add(time.Minute), 1, 0, false) != nil {
		t.Error("a block ends nowhere")
	}
}

func TestNoBlockKeepsToOneSite(t *testing.T) {
	net := &network{twoSites: true}
	paths := map[[supply.Layers]sphinx.NodeID]int{}
	for seed := range 200 {
		p := newSeededPair(64, seed)
		p.SetNetwork(start, net, mailboxesAt(0, 1))
		p.Blocks.Make(start, 16, 0, false)
		for _, spec := range p.specs {
			paths[[supply.Layers]sphinx.NodeID{spec.Path[0].Ref.Node, spec.Path[1].Ref.Node, spec.Path[2].Ref.Node}]++
		}
	}
	for relays := range paths {
		if !net.Spreads(relays) {
			t.Errorf("a block passes %v", relays)
		}
	}
	if len(paths) != 48 {
		t.Errorf("blocks take %d paths of the 48 that are allowed", len(paths))
	}
}

func TestMemoryHoldsAgainstALiarWhateverWasAgreedTo(t *testing.T) {
	p := newPair(64)
	p.Pacer.fast = true
	p.AllowDownload(1 << 40)
	for range 400 {
		for p.issue(17) != nil {
		}
		p.Observe(p.now, &supply.Snapshot{Capacity: limits.MaxCapacity, Held: upTo(0, supply.MaxNumber)})
		p.now = p.now.Add(time.Second)
	}
	if issued := len(p.specs); issued != limits.DownloadSpan || p.CredentialBytes() > 64<<10 {
		t.Errorf("%d blocks and %d bytes", issued, p.CredentialBytes())
	}
	if err := p.open(0); err != nil {
		t.Errorf("the oldest live credential: %v", err)
	}
}

func TestADownloadThatIsTakenBackAllowsNoMoreBlocks(t *testing.T) {
	p := newPair(64)
	p.Pacer.fast = true
	usual := p.Allowance(p.now)
	p.AllowDownload(100_000_000)
	agreed := p.Allowance(p.now)
	p.AllowDownload(-1 << 40)
	if left := p.Allowance(p.now); agreed <= usual || left != usual {
		t.Errorf("it allows %d blocks, then %d once agreed, and %d once taken back", usual, agreed, left)
	}
	p.AllowDownload(100_000_000)
	if again := p.Allowance(p.now); again != agreed {
		t.Errorf("the next download is allowed %d blocks, and not %d", again, agreed)
	}
}
