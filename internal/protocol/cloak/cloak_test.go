package cloak

import (
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/protocol/supply"
	"example.org/wick/sphinx"
)

// A witness is a session and a trace that note what they are told.
type witness struct {
	pair
	linked []bool
	opened []bool
	gone   []supply.Number
}

func (w *witness) SetView(_ time.Time, _ supply.Network, linked bool) {
	w.linked = append(w.linked, linked)
}
func (w *witness) Arrived(_ sphinx.Label, _ supply.Number, opened bool) {
	w.opened = append(w.opened, opened)
}
func (w *witness) Gone(gone []supply.Number) { w.gone = append(w.gone, gone...) }

func witnessed() *witness {
	w := new(witness)
	w.now = start
	w.Cloak = New(start, Config{Mint: mint{}, Trace: w})
	w.Cover(w)
	w.SetNetwork(start, new(network), mailboxesAt(0, 1))
	return w
}

// fill makes so many blocks, at a pace that the budget allows.
func (w *witness) fill(count int, probe bool) {
	w.now = w.now.Add(time.Minute)
	w.Blocks.Make(w.now, count, 0, probe)
}

func TestWhatTheSessionAndTheTraceAreTold(t *testing.T) {
	w := witnessed()
	w.fill(3, false)
	w.open(1)
	w.open(1)
	w.Blocks.Observe(&supply.Snapshot{Held: upTo(2, 3), Closed: upTo(1, 3)})
	w.SetNetwork(w.now, w.Blocks.net, nil)
	working, held := w.Blocks.Count(0, 3)
	before, _ := w.Blocks.Count(0, 2)
	if !slices.Equal(w.linked, []bool{true, false}) || !slices.Equal(w.opened, []bool{true, false}) || !slices.Equal(w.gone, []supply.Number{1}) {
		t.Errorf("linked %v, opened %v, gone %v", w.linked, w.opened, w.gone)
	}
	w.Blocks.Observe(&supply.Snapshot{}) // from a backup
	if _, restored := w.Blocks.Count(0, 3); working != 2 || held != 1 || before != 1 || restored != 0 {
		t.Errorf("%d work, %d of them before the last; %d are held, and then %d", working, before, held, restored)
	}
}

func TestTwoCloaksShareNoSecret(t *testing.T) {
	a := witnessed()
	b := witnessed()
	a.fill(2, false)
	b.fill(1, false)
	for _, other := range []*sphinx.BlockSpec{a.specs[1], b.specs[0]} {
		if other.Seed == a.specs[0].Seed || other.Label == a.specs[0].Label || a.NextSlot().Equal(b.NextSlot()) {
			t.Error("two blocks, or two slots, are alike")
		}
	}
}

func TestAStolenSecretOpensNoEarlierReply(t *testing.T) {
	w := witnessed()
	for range 3 {
		w.fill(blocksPerSecret, false)
	}
	w.Blocks.Observe(&supply.Snapshot{Held: upTo(2*blocksPerSecret+70, 3*blocksPerSecret), Closed: upTo(0, 3*blocksPerSecret)})
	for range 3 {
		w.now = w.now.Add(linger)
		w.Blocks.Allowance(w.now)
	}
	stolen := w.Blocks.credentials.secret
	if sphinx.Seed(derive(&stolen, 's', 2*blocksPerSecret-1)) == w.specs[2*blocksPerSecret-1].Seed {
		t.Error("it gives the seed of a block that was done with")
	}
	if w.open(2*blocksPerSecret+69) == nil || w.open(2*blocksPerSecret+70) != nil || w.open(3*blocksPerSecret-1) != nil {
		t.Error("the wrong credentials are left")
	}
	if w.Receive(w.now, w.Blocks.credentials.label(w.Blocks.Next()), nil) != ErrNoCredential {
		t.Error("a block that is yet to be made has a credential")
	}
}

func TestThePathsOfHeldBlocksAreTheLastToBeForgotten(t *testing.T) {
	w := witnessed()
	w.fill(8, false)
	w.Blocks.Observe(&supply.Snapshot{Held: upTo(0, 8)})
	for range 3 {
		w.fill(200, false)
	}
	working, held := w.Blocks.Count(0, w.Blocks.Next())
	if newest, _ := w.Blocks.Count(w.Blocks.Next()-200, w.Blocks.Next()); working != supply.MaxRoutes || held != 8 || newest != 200 {
		t.Errorf("%d are remembered: %d that are held, and %d of the newest", working, held, newest)
	}
}

// It is the one thing that the session learns of the gateways, so it must not be true any sooner.
func TestOnlyAWholePairThatStillCountsStrandsAStock(t *testing.T) {
	w := witnessed()
	w.fill(64, false)
	w.SetNetwork(w.now, w.Blocks.net, mailboxesAt(1, 2))
	one := w.Blocks.Stranded(0)
	w.SetNetwork(w.now, w.Blocks.net, mailboxesAt(2, 3))
	if one || !w.Blocks.Stranded(62) || w.Blocks.Stranded(63) {
		t.Errorf("with one gateway replaced: %v; with both: %v, and %v for half a pair", one, w.Blocks.Stranded(62), w.Blocks.Stranded(63))
	}
}

func TestOnlyRecentProbesHaveStubs(t *testing.T) {
	w := witnessed()
	w.SetNetwork(w.now, w.Blocks.net, mailboxesAt(0))
	w.fill(5, false)
	w.fill(3*recentBlocks, true)
	w.SetNetwork(w.now, new(restarted), w.Blocks.mailboxes)
	if stubs := w.Stubs(4 * gateways); len(stubs) != 5+recentBlocks {
		t.Errorf("there are %d", len(stubs))
	}
}

func TestTheBudgetComesBackAtItsRate(t *testing.T) {
	w := witnessed()
	w.fill(limits.ShortBurst, false)
	if got := w.Blocks.Allowance(w.now.Add(2 * time.Second)); got != 2*limits.ShortRate || Budget(2*time.Second) != limits.ShortBurst+got {
		t.Errorf("two seconds allow %d", got)
	}
	if Budget(time.Hour) != limits.LongBurst+3600*limits.LongRate {
		t.Errorf("an hour allows %d", Budget(time.Hour))
	}
}
