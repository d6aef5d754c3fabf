package screens

import (
	"fmt"
	"strings"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/source"
)

func TestTheRepliesThatConstantPacingLeavesOutCanBeShown(t *testing.T) {
	virtual.Test(t, testTheRepliesThatConstantPacingLeavesOutCanBeShown)
}

func testTheRepliesThatConstantPacingLeavesOutCanBeShown(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	v := visit(t, r, t.TempDir(), "")
	codename := lanternpost.NewCodename()
	must.Succeed(t, v.client.Enter(t.Context(), source.Entrance{Address: r.Address, Codename: codename, Constant: true}))
	id := r.Find(codename)
	for i := range 5 {
		reply := newsroom.Message{ID: fmt.Sprint(i), Text: fmt.Appendf(nil, "reply %d %s", i, strings.Repeat(".", 10_000))}
		testnet.Eventually(t, "the editor can write", func() bool {
			_, err := r.Rooms[0].Send(t.Context(), id, reply)
			return err == nil
		})
	}
	var thread string
	testnet.Eventually(t, "the last reply", func() bool {
		thread = v.Thread(t.Context(), "")
		return strings.Contains(thread, "reply 4")
	})
	if strings.Contains(thread, "reply 0") {
		t.Error("the thread has every reply")
	}
	v.want(thread, `name="screen" value="earlier"`, "reply 1")
	v.want(v.settle("earlier"), "reply 0", "reply 4")
}
