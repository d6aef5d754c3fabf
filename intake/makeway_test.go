package intake_test

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

// A house is a service whose sessions have the standings that the test gives them.
type house struct {
	*testservice.Service
	t         *testing.T
	standings sync.Map
}

func newHouse(t *testing.T, nodes, seats int) *house { return newTracedHouse(t, nodes, seats, nil) }

func newTracedHouse(t *testing.T, nodes, seats int, trace *wick.Trace) *house {
	h := &house{t: t}
	stand := func(tx *wick.Tx) error {
		if standing, ok := h.standings.Load(tx.Session().ID()); ok {
			intake.SetStanding(tx, standing.(intake.Standing))
		}
		return nil
	}
	answer := func(tx *wick.Tx, _ []byte) ([]byte, error) { return nil, stand(tx) }
	h.Service = testservice.Start(t, testnet.Options{Intakes: nodes}, intake.Config{Admit: seats, Handle: stand, Answer: answer, Trace: trace})
	return h
}

// seat opens a session an hour ago, as it were, whose source has since been silent for so long.
func (h *house) seat(standing intake.Standing, silent time.Duration) wick.SessionID {
	session := must.Get(h.Dial(h.Source()))(h.t)
	h.leave(session)
	id := session.ID()
	h.standings.Store(id, standing)
	must.Get(h.Nodes[0].Call(h.t.Context(), id, nil))(h.t)
	if !slices.ContainsFunc(h.Nodes, func(n *intake.Node) bool { return n.Age(id, time.Hour, silent) }) {
		h.t.Fatal("no node has the session")
	}
	return id
}

func (h *house) leave(session *wick.Session) {
	session.Close()
	testnet.Eventually(h.t, "its last packets have arrived", func() bool {
		status, err := h.Nodes[0].Status(h.t.Context(), session.ID())
		return err == nil && time.Since(status.Heard) > time.Second
	})
}

func (h *house) isOpen(id wick.SessionID) bool {
	status, err := h.Nodes[0].Status(h.t.Context(), id)
	return err == nil && status.State == wick.Open
}

func TestTheWeakestClaimMakesWay(t *testing.T) {
	virtual.Test(t, testTheWeakestClaimMakesWay)
}

func testTheWeakestClaimMakesWay(t *testing.T) {
	h := newHouse(t, 1, 4)
	inOrder := []wick.SessionID{h.seat(intake.Idle, 0), h.seat(intake.Stranger, 10*time.Minute), h.seat(intake.Known, time.Hour)}
	talking := h.seat(intake.Stranger, 0)
	for i := range inOrder {
		must.Get(h.Dial(h.Source()))(t)
		for j, id := range inOrder {
			if h.isOpen(id) != (j > i) {
				t.Fatalf("after %d newcomers, session %d is open: %v", i+1, j, h.isOpen(id))
			}
		}
	}
	if _, err := h.Dial(h.Source()); !errors.Is(err, wick.ErrRefused) || !h.isOpen(talking) {
		t.Errorf("a newcomer to a house of live sessions gets %v", err)
	}
}

func TestASeatThatIsSlowToComeFreeCostsNoSecondSession(t *testing.T) {
	virtual.Test(t, testASeatThatIsSlowToComeFreeCostsNoSecondSession)
}

func testASeatThatIsSlowToComeFreeCostsNoSecondSession(t *testing.T) {
	// The pass that saves a session's end spends blocks on saying so, just before it frees the seat.
	var slow atomic.Bool
	stall := func(wick.SessionID, wick.BlockID, wick.Purpose) {
		if slow.Swap(false) {
			time.Sleep(2 * time.Second)
		}
	}
	h := newTracedHouse(t, 1, 2, &wick.Trace{Spent: stall})
	h.seat(intake.Idle, 0)
	stranger := h.seat(intake.Stranger, 10*time.Minute)
	slow.Store(true)
	if _, err := h.Dial(h.Source()); err != nil && !errors.Is(err, wick.ErrRefused) { // it waits only so long
		t.Fatal(err)
	}
	if !h.isOpen(stranger) {
		t.Error("two sessions made way for one newcomer")
	}
}

func TestAReturningSourceDisplacesAStrangerOnAnyNode(t *testing.T) {
	virtual.Test(t, testAReturningSourceDisplacesAStrangerOnAnyNode)
}

func testAReturningSourceDisplacesAStrangerOnAnyNode(t *testing.T) {
	h := newHouse(t, 3, 2)
	known := h.seat(intake.Known, 0)
	stranger := h.seat(intake.Stranger, 0)
	cfg := h.Source()
	cfg.Returning = true
	must.Get(h.Dial(cfg))(t)
	if !h.isOpen(known) || h.isOpen(stranger) {
		t.Errorf("the known session is open: %v; the stranger's: %v", h.isOpen(known), h.isOpen(stranger))
	}
	if !slices.ContainsFunc(h.Nodes, func(n *intake.Node) bool { return n.Demands() > 0 }) {
		t.Error("it was asked for no work")
	}
}

// Each node could end a session for it.
func TestOneReturnEndsOneSession(t *testing.T) {
	virtual.Test(t, testOneReturnEndsOneSession)
}

func testOneReturnEndsOneSession(t *testing.T) {
	const seats = 12
	h := newHouse(t, 3, seats)
	testnet.Eventually(t, "the shards to spread", func() bool { return h.Nodes[0].Shards() == 20 && h.Nodes[1].Shards() == 20 })
	ids := make([]wick.SessionID, seats)
	var seating sync.WaitGroup
	for i := range ids {
		seating.Go(func() { ids[i] = h.seat(intake.Stranger, 0) })
	}
	seating.Wait()
	cfg := h.Source()
	cfg.Returning = true
	must.Get(h.Dial(cfg))(t)
	time.Sleep(2 * time.Second) // for ends that must not come
	if left := slices.DeleteFunc(ids, h.isOpen); len(left) != 1 {
		t.Errorf("one return ended %d sessions", len(left))
	}
}

// A stranger that has only just had its standing, as after a takeover, makes way in half a minute.
func TestAReturnIsNotRefusedWhileAStrangerHasASeatOnAnotherNode(t *testing.T) {
	virtual.Test(t, testAReturnIsNotRefusedWhileAStrangerHasASeatOnAnotherNode)
}

func testAReturnIsNotRefusedWhileAStrangerHasASeatOnAnotherNode(t *testing.T) {
	h := newHouse(t, 3, 1)
	testnet.Eventually(t, "the shards to spread", func() bool { return h.Nodes[0].Shards() == 20 && h.Nodes[1].Shards() == 20 })
	id := must.Get(h.Dial(h.Source()))(t).ID()
	h.standings.Store(id, intake.Stranger)
	must.Get(h.Nodes[0].Call(t.Context(), id, nil))(t)
	other := h.Nodes[slices.IndexFunc(h.Nodes, func(n *intake.Node) bool { return !n.Owns(id) })]
	testnet.Eventually(t, "the stranger to be in the ledger", other.HasHeardOfWeak)
	var refusals func() int64
	testnet.Eventually(t, "a shard to ask at", func() bool {
		refusals = other.AskAsPaidReturn()
		return refusals != nil
	})
	testnet.Eventually(t, "a verdict", func() bool { return refusals() > 0 || other.Ignored() > 0 })
	if refusals() > 0 {
		t.Error("the return was refused for good")
	}
}

// With idle sessions coming and going, some always seem about to make way.
func TestANewcomerIsRefusedInTheEndThoughSeatsSeemAboutToComeFree(t *testing.T) {
	virtual.Test(t, testANewcomerIsRefusedInTheEndThoughSeatsSeemAboutToComeFree)
}

func testANewcomerIsRefusedInTheEndThoughSeatsSeemAboutToComeFree(t *testing.T) {
	h := newHouse(t, 1, 1)
	id := h.seat(intake.Idle, 0)
	h.Nodes[0].Age(id, -time.Hour, 0) // its grace does not end
	if _, err := h.Dial(h.Source()); !errors.Is(err, wick.ErrRefused) {
		t.Errorf("the newcomer gets %v", err)
	}
}
