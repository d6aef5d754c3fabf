//go:build slowbugs

package newsroom

import (
	"errors"
	"testing"

	"example.org/wick"
	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
)

func TestARestrictionOutlastsASalvageThatTakesBackEveryCopyOfIt(t *testing.T) {
	virtual.Test(t, testARestrictionOutlastsASalvageThatTakesBackEveryCopyOfIt)
}

func testARestrictionOutlastsASalvageThatTakesBackEveryCopyOfIt(t *testing.T) {
	if known.Bug(t, "K69", "the editor who was shut out is let in") {
		return
	}
	r := startSalvagedRoom(t)
	must.Succeed(t, r.Archive().Claim(r.ctx))
	c := r.tip(lanternpost.Secret{}, 0)
	r.awaitChecks()
	r.end(c)
	before := r.saved(c.box)
	must.Succeed(t, r.Change(r.ctx, c.ID(), Change{Editors: &[]string{"ada"}}))
	behind := records{}
	for _, key := range []string{conversation.HeadKey, conversation.OpenKey, editorsKey} {
		behind[key] = before[key]
	}
	r.damage = r.loseLog
	r.salvage(map[wick.SessionID]records{c.box: behind})
	r.awaitChecks()
	testnet.Eventually(t, "every memo is heeded", func() bool {
		wait, err := r.MemosWait(r.ctx)
		return err == nil && !wait
	})
	if must.Get(r.Look(r.ctx, c.ID()))(t).Admits("bob") {
		t.Error("the editor who was shut out is let in")
	}
}

func TestACodenameLeadsToAConversationThatLostItsHeadAndItsSpare(t *testing.T) {
	virtual.Test(t, testACodenameLeadsToAConversationThatLostItsHeadAndItsSpare)
}

func testACodenameLeadsToAConversationThatLostItsHeadAndItsSpare(t *testing.T) {
	if known.Bug(t, "K12", "the codename is called unknown") {
		return
	}
	r := startSalvagedRoom(t)
	c := r.tip(lanternpost.Secret{}, 0)
	r.end(c)
	r.damage = r.loseLog
	r.salvage(map[wick.SessionID]records{c.box: {conversation.HeadKey: nil, conversation.OpenKey: nil}})
	r.awaitChecks()
	err := r.dial(c.secret, true).WaitReady(r.ctx)
	if errors.Is(err, lanternpost.ErrUnknown) {
		t.Fatal("the codename is called unknown")
	}
	must.Succeed(t, err)
}
