package agent

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.org/wick/internal/network/directory"
	"example.org/wick/internal/rigs/known"
)

// The relay has the honest two differ on it, so that the liar has the casting vote.
func TestOneAuthorityAndARelayCannotSplitTheView(t *testing.T) {
	s := newSpread(t)
	s.intake = s.nodes[0] // the node that is voted on, and watched
	s.announce(0, s.signed(0, directory.Absent, 0))
	s.passes[liar] = false
	random := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		lie := s.signed(liar, []directory.Status{directory.Absent, directory.Working}[random.IntN(2)], 0)
		switch chosen := random.IntN(2); random.IntN(3) {
		case 0:
			s.gateways[chosen].hear(s.now, lie)
		case 1:
			s.gateways[chosen].overhear(s.now, lie.Bulletin()) // the relay carries it there
		case 2:
			s.tell(chosen, lie.Bulletin())
		}
		s.pass(step + time.Duration(random.Int64N(int64(2*Pulse))))
	}
	s.expectAlike()
}

func TestOneAuthorityEvictsNoNodeWhileAnotherIsDown(t *testing.T) {
	if known.Bug(t, "K81", "the liar has evicted") {
		return
	}
	b := newBench(t, 2, time.Hour)
	honest := b.book(0)
	b.nodes[0].Status = directory.Absent
	f, l, _ := b.source()
	if _, err := l.Apply(b.now, whole(honest, b.book(liar))); err != nil {
		t.Fatal(err)
	}
	if !f.View().Listed(b.nodes[0].ID) {
		t.Error("the liar has evicted a relay")
	}
}

// Both gateways show a new source only what was signed before the revocation, two hours ago.
func TestTwoGatewaysCannotHideARevocation(t *testing.T) {
	if known.Bug(t, "K78", "sends to the revoked node") {
		return
	}
	b := newBench(t, 2, 24*time.Hour)
	withheld := whole(b.book(0), b.book(1), b.book(2))
	revocation := benchRoot.Charter(1, 1, nil)
	b.now = b.now.Add(2 * time.Hour)
	if len(b.viewOf(t, revocation, revocation, revocation).Intakes(benchRoot.Address())) > 0 {
		t.Fatal("the authorities have not taken the revocation")
	}
	f, first, second := b.source()
	first.Apply(b.now, withheld)
	second.Apply(b.now, withheld)
	if v := f.View(); v != nil && len(v.Intakes(benchRoot.Address())) > 0 {
		t.Error("the source sends to the revoked node")
	}
}
