package newsroom_test

import (
	"encoding/json"
	"testing"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/internal/conversation"
)

// Before the spool's level 5 a codename could begin in two cells. wick-convert has both compare, and neither is restored.
func TestCellsThatCompareLeaveACodenameToItsLaterConversation(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		r, old, _ := backUpAConversation(t)
		ctx := testservice.Context(t)
		old.Close()
		set := func(cell int, key string, change func([]byte) []byte) {
			node := r.Rooms[cell].Node()
			e := must.Get(node.Get(ctx, key))(t)
			must.Succeed(t, node.Swap(ctx, intake.Entry{Key: key, Value: change(e.Value), Version: e.Version}))
		}
		pointers := map[string][]byte{}
		for e, err := range r.Rooms[1].Node().Entries(ctx, conversation.PointerPrefix, "") {
			must.Succeed(t, err)
			pointers[e.Key] = e.Value
			set(1, e.Key, func([]byte) []byte { return nil })
		}
		inUse := openIn(r, 0, old.Config.Secret, false)
		inUse.Say("new")
		must.Succeed(t, inUse.WaitSent(ctx))
		for key, value := range pointers {
			set(1, key, func([]byte) []byte { return value })
		}
		for cell := range 2 {
			set(cell, conversation.RestoresKey, func(stored []byte) []byte {
				var last conversation.Restores
				must.Succeed(t, json.Unmarshal(stored, &last))
				last.Uncompared = true
				return must.Get(json.Marshal(last))(t)
			})
		}
		for cell := range 2 {
			r.Restart(cell)
			watch(t, r.Rooms[cell])
		}
		testnet.Eventually(t, "the cells have compared", func() bool { return r.Rooms[0].HasCompared() && r.Rooms[1].HasCompared() })
		earlier := must.Get(r.Rooms[1].Look(ctx, old.ID))(t)
		if later := must.Get(r.Rooms[1].Look(ctx, inUse.ID))(t); !earlier.Apart || later.Apart {
			t.Errorf("the earlier is apart: %t, and the later: %t", earlier.Apart, later.Apart)
		}
	})
}
