//go:build slowbugs

package source

import (
	"strings"
	"testing"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func TestAVoidCodenameOpensNoCopyOnAnotherDevice(t *testing.T) {
	virtual.Test(t, testAVoidCodenameOpensNoCopyOnAnotherDevice)
}

func testAVoidCodenameOpensNoCopyOnAnotherDevice(t *testing.T) {
	if known.Bug(t, "K59", "the void codename opens the tip") {
		return
	}
	ctx := t.Context()
	r := rig.Start(t, 1, 0, newsroom.Config{})
	p := newPerson(t, r.Network, r.Address)
	dir := t.TempDir()
	c := p.enter(dir, Entrance{})
	must.Succeed(t, c.Send(ctx, "", "the harbour"))
	settle(t, c)
	must.Succeed(t, p.enter(t.TempDir(), Entrance{Return: true}).Void(ctx))
	awaitEnd(t, c)
	must.Succeed(t, c.Reconnect(ctx)) // which tells this device of the voiding
	c.Lock()
	if c.Stored() && strings.Contains(p.sees(p.unlock(dir)), "the harbour") {
		t.Error("the void codename opens the tip")
	}
}
