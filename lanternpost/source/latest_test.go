package source

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func TestAPageLeavesOutOnlyWhatIsOldAndHasArrived(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const messages = 450
		r := rig.StartThin(t, newsroom.Config{})
		ctx := t.Context()
		c := New(t.TempDir(), r.Network)
		defer c.Lock()
		must.Succeed(t, c.Enter(ctx, Entrance{Address: r.Address}.Draw()))
		glance := func() *View { return must.Get(c.Glance(ctx, math.MaxInt))(t) }
		must.Get(r.Rooms[0].Send(ctx, glance().ID, newsroom.Message{ID: "a", Text: []byte("a reply")}))(t)
		testnet.Eventually(t, "the reply", func() bool { return glance().Replies() == 1 })
		restore := r.BackUp(0)
		r.Stop(0)
		for i := range messages {
			must.Succeed(t, c.Send(ctx, "", fmt.Sprint("tip ", i)))
		}
		if v := glance(); v.UnderWay() != messages || v.Omitted != 1 {
			t.Errorf("%d are shown as on their way, and %d are left out", v.UnderWay(), v.Omitted)
		}
		r.Restart(0)
		testnet.Eventually(t, "all is saved", func() bool { return glance().UnderWay() == 0 })
		v := glance()
		whole := must.Get(c.View(ctx))(t).Items
		if v.Omitted != 200 || !slices.Equal(v.Items, whole[200:]) || v.Replies() != 1 || v.Entries != len(whole) {
			t.Errorf("of %d it shows %d, leaves out %d, and counts %d replies", len(whole), len(v.Items), v.Omitted, v.Replies())
		}
		restore()
		testnet.Eventually(t, "the session ends", func() bool { return glance().Connection.Over })
		must.Succeed(t, c.Reconnect(ctx))
		if v := glance(); !v.Missing() || !slices.ContainsFunc(v.Items, func(item Item) bool { return item.Text == "tip 0" && item.Tone == Bad }) {
			t.Errorf("after a restore it shows %d items, and not the first that is lost", len(v.Items))
		}
	})
}
