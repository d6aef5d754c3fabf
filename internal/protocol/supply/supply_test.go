package supply

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/base/wire"
	"example.org/wick/internal/protocol/limits"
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
func (n *network) Outage() bool                           { return false }
func (n *network) Digest() uint32                         { return uint32(len(n.down)) }
func (*network) Spreads([3]sphinx.NodeID) bool            { return true }

// counted blocks are only a number. Package cloak tests the supply with real ones.
type counted struct{ next Number }

func (c *counted) Next() Number                        { return c.next }
func (*counted) Allowance(time.Time) int               { return limits.MaxCapacity }
func (*counted) Observe(*Snapshot)                     {}
func (*counted) Count(_, _ Number) (working, held int) { return 0, 0 }
func (*counted) Dead() Set                             { return nil }
func (*counted) Stranded(Number) bool                  { return false }
func (c *counted) Make(_ time.Time, count, _ int, _ bool) []sphinx.Block {
	c.next += Number(count)
	return make([]sphinx.Block, count)
}

// A pair is the two ends, with a clock and nothing between them.
type pair struct {
	*Supplier
	stock *Stock
	now   time.Time

	state []byte // as last saved
	row   map[int]Placed
}

func newPair(capacity int) *pair {
	p := &pair{Supplier: NewSupplier(new(counted), rand.New(rand.NewPCG(1, 1))), stock: NewStock(capacity), now: start, row: map[int]Placed{}}
	p.SetView(start, new(network), true)
	return p
}

func (p *pair) issue(count int) *Supply { return p.Issue(p.now, count, sphinx.PayloadSize, Prompt) }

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
	p.stock.Restore(state)
	stocked := p.stock.Inherit(slices.Collect(maps.Values(p.row)))
	if state.Err() != nil || p.stock.Awaits() {
		t.Fatal(state.Err(), p.stock.awaited)
	}
	return slices.Sorted(slices.Values(stocked))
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
			set.Add(Number(from), Number(from+length))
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
		dead.Add(supply.First+1, supply.First+size)
		if len(p.row) > 64 {
			t.Fatalf("%d places hold %d blocks", len(p.row), p.stock.Len())
		}
	}
	if held := p.stock.Len(); len(p.takeOver(t)) != held {
		t.Errorf("%d of %d blocks were inherited", p.stock.Len(), held)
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
			row = append(row, Placed{Place: place, Number: Number(number), Expiry: p.net.Expiry().Unix(), Block: new(sphinx.Block)})
		}
		p := newPair(4)
		p.stock.Restore(wire.NewReader(state))
		stocked := p.stock.Inherit(row)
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
