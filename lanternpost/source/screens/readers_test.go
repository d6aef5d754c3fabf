package screens

import (
	"slices"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/source"
)

func TestNothingGoesToOthersThanThoseOnTheScreen(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	r := rig.Start(t, 1, 0, newsroom.Config{})
	office := r.SealMessages(false)
	office.Publish(map[uint16][]string{0: {"ana", "cy"}, 5: {"cy"}, 6: {"ana"}})
	entrance := source.Entrance{Address: r.Address, NoHistory: true}.Draw()
	v := visit(t, r, t.TempDir(), "")
	must.Succeed(t, v.client.Enter(ctx, entrance))
	sent := func() bool { return v.client.CheckSent() == nil }

	v.want(v.settle(""), "Who is to read this?", `value="0" autocomplete="off" checked`, "All the editors", "team 5", "spare key")
	v.want(v.press("show", "team", "5"), `value="5" autocomplete="off" checked`)
	if page := v.press("send", "team", "5", "text", "for cy"); strings.Contains(page, `name="team"`) {
		t.Error("the choice is still offered")
	}
	v.want(v.Thread(ctx, ""), "for cy", "Sealed to team 5.")
	v.want(v.press("send", "team", "6", "text", "from another tab"), "already has its readers", "from another tab")
	testnet.Eventually(t, "it is sent", sent)

	v = visit(t, r, t.TempDir(), "")
	must.Succeed(t, v.client.Enter(ctx, source.Entrance{Address: r.Address, Codename: entrance.Codename, Return: true}))
	page := v.press("send", "text", "to whom?")
	v.want(page, "cannot tell whom you wrote to", `name="team"`, "to whom?")
	if strings.Contains(page, " checked") {
		t.Error("a new device assumes a team")
	}
	v.press("send", "team", "5", "text", "for cy again")
	testnet.Eventually(t, "it is sent", sent)
	if got := office.Editor("cy").Read(r.Find(entrance.Codename)); !slices.Equal(got, []string{"verified: for cy", "verified: for cy again"}) {
		t.Errorf("cy has %q", got)
	}
}
