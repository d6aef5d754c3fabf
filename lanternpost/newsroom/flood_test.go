package newsroom_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/filing"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func TestAFloodOfRepliesToOneConversationIsPushedBack(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const perSecond = 27
		ctx := t.Context()
		r := rig.StartAsDeployed(t, newsroom.Config{})
		s := r.Begin()
		s.Say("tip")
		must.Succeed(t, s.WaitSent(ctx))
		for i := range 75 * perSecond {
			reply := newsroom.Message{ID: fmt.Sprint(i), Text: bytes.Repeat([]byte("a"), 8000)}
			_, err := r.Rooms[0].Submit(ctx, s.ID, []newsroom.Message{reply}, intake.Entry{})
			if errors.As(err, new(filing.Busy)) {
				reply.ID = fmt.Sprint(i - 1) // as when a failover has a request served again
				if _, err := r.Rooms[0].Submit(ctx, s.ID, []newsroom.Message{reply}, intake.Entry{}); err != nil {
					t.Error("a reply that is saved is refused:", err)
				}
				return
			}
			must.Succeed(t, err)
			time.Sleep(time.Second / perSecond)
		}
		arrived := func(e lanternpost.Entry) bool {
			return e.Kind != lanternpost.FromEditor || e.Delivery == wick.DeliverySaved
		}
		if waiting := len(slices.DeleteFunc(must.Get(r.Rooms[0].History(ctx, s.ID))(t), arrived)); waiting > 30*perSecond {
			t.Errorf("%d replies are queueing, and none was refused", waiting)
		}
	})
}
