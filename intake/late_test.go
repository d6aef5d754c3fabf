package intake_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
)

func TestALateCopyOfACallUndoesNoLaterOne(t *testing.T) {
	virtual.Test(t, testALateCopyOfACallUndoesNoLaterOne)
}

func testALateCopyOfACallUndoesNoLaterOne(t *testing.T) {
	const (
		set    intake.SessionMethod[string, bool] = "shop.set/1"
		tapped intake.SessionMethod[string, bool] = "shop.tapped/1"
	)
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{Cells: 2}, intake.Config{})
	id := must.Get(s.Dial(sourceFor(s, 1)))(t).ID()
	owner := s.Nodes[1]
	set.Serve(owner, func(tx *wick.Tx, value string) (bool, error) {
		tx.Put("editors", []byte(value))
		return true, nil
	})
	var copies sync.Map
	owner.Tap(string(tapped), string(set), func(deliver func()) { copies.Store(&deliver, nil) })
	for _, caller := range s.Nodes {
		must.Get(tapped.Ask(ctx, caller, id, "ann, bob"))(t)
		must.Get(set.Ask(ctx, owner, id, "ann"))(t)
		for deliver := range copies.Range {
			(*deliver.(*func()))()
		}
		if got := must.Get(owner.Record(ctx, id, "editors"))(t); string(got) != "ann" {
			t.Errorf("after a call from cell %d, the record has gone back to %q", caller.Cell(), got)
		}
	}
}

func TestASlowCallIsNotBegunAgainForItsSecondCopy(t *testing.T) {
	virtual.Test(t, testASlowCallIsNotBegunAgainForItsSecondCopy)
}

func testASlowCallIsNotBegunAgainForItsSecondCopy(t *testing.T) {
	const (
		set    intake.SessionMethod[string, bool] = "shop.set/1"
		hedged intake.SessionMethod[string, bool] = "shop.hedged/1"
	)
	ctx, giveUp := context.WithCancel(testservice.Context(t))
	defer giveUp()
	s := testservice.Start(t, testnet.Options{}, intake.Config{})
	id := must.Get(s.Dial(sourceFor(s, 0)))(t).ID()
	owner := s.Nodes[0]
	steps := make(chan struct{}, 100)
	set.Serve(owner, func(tx *wick.Tx, value string) (bool, error) {
		tx.Put("editors", []byte(value))
		steps <- struct{}{}
		return true, nil
	})
	var tries atomic.Int32
	owner.Hedge(string(hedged), string(set), func(ended <-chan struct{}) {
		if tries.Add(1) == 10 {
			giveUp()
		}
		select {
		case <-steps:
		case <-ended:
		}
	})
	if _, err := hedged.Ask(ctx, owner, id, "ann"); err != nil {
		t.Errorf("after %d tries: %v", tries.Load(), err)
	}
}

func TestACallThatWasGivenUpUndoesNoLaterOneOfItsNode(t *testing.T) {
	virtual.Test(t, testACallThatWasGivenUpUndoesNoLaterOneOfItsNode)
}

func testACallThatWasGivenUpUndoesNoLaterOneOfItsNode(t *testing.T) {
	const (
		set  intake.SessionMethod[string, bool] = "shop.set/1"
		held intake.SessionMethod[string, bool] = "shop.held/1"
	)
	ctx := testservice.Context(t)
	s := testservice.Start(t, testnet.Options{Cells: 2}, intake.Config{})
	id := must.Get(s.Dial(sourceFor(s, 1)))(t).ID()
	owner := s.Nodes[1]
	set.Serve(owner, func(tx *wick.Tx, value string) (bool, error) {
		tx.Put("editors", []byte(value))
		return true, nil
	})
	brief, giveUp := context.WithCancel(ctx)
	defer giveUp()
	late := make(chan func(), 1)
	owner.HoldUp(string(held), string(set), func(deliver func()) {
		select {
		case late <- deliver:
		default:
		}
		giveUp()
	})
	must.Get(set.Ask(ctx, s.Nodes[0], id, "all"))(t) // for the stamp
	if _, err := held.Ask(brief, s.Nodes[0], id, "ann, bob"); err == nil || len(late) == 0 {
		t.Fatalf("the call was not held up: %v", err)
	}
	must.Get(set.Ask(ctx, s.Nodes[0], id, "ann"))(t)
	(<-late)()
	if got := must.Get(owner.Record(ctx, id, "editors"))(t); string(got) != "ann" {
		t.Errorf("the record has gone back to %q", got)
	}
}
