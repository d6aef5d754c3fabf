package newsroom_test

import (
	"fmt"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/sealing"
)

func TestAConversationStaysReadHoweverManyReadIt(t *testing.T) {
	virtual.Test(t, testAConversationStaysReadHoweverManyReadIt)
}

func testAConversationStaysReadHoweverManyReadIt(t *testing.T) {
	r := rig.Start(t, 1, 0, newsroom.Config{})
	s := r.Begin()
	s.Say("a tip")
	must.Succeed(t, s.WaitSent(t.Context()))
	const editors = sealing.MaxEditors
	for i := range editors {
		must.Succeed(t, r.Rooms[0].Change(newsroom.As(t.Context(), fmt.Sprint("editor", i)), s.ID, newsroom.Change{Read: new(1)}))
	}
	summary := must.Get(r.Rooms[0].Look(t.Context(), s.ID))(t)
	for i := range editors {
		if summary.Unread(fmt.Sprint("editor", i)) > 0 {
			t.Errorf("it is unread again for editor %d", i)
		}
	}
}
