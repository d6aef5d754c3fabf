package desk

import (
	"bytes"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/newsroom"
)

func TestTheAuditLogForgetsWhatConversationsHave(t *testing.T) {
	virtual.Test(t, testTheAuditLogForgetsWhatConversationsHave)
}

func testTheAuditLogForgetsWhatConversationsHave(t *testing.T) {
	c := openCells(t, 2, 1)
	ada := c.program("ada", true)
	ctx := t.Context()
	kept := c.BeginIn(1)
	gone := c.BeginIn(1)
	for _, id := range []string{kept.ID.String(), gone.ID.String()} {
		ada.want(200, "POST", "/api/conversations/"+id+"/messages", map[string]string{"id": "1", "text": "hello"})
		ada.want(200, "GET", "/api/conversations/"+id, nil)
	}
	must.Succeed(t, c.Rooms[0].Delete(ctx, gone.ID))
	sweep := func() (events []event) {
		for _, d := range c.all {
			must.Succeed(t, d.sweep(ctx))
		}
		events, _, err := c.all[0].events(ctx, "")
		must.Succeed(t, err)
		return events
	}
	count := func(events []event, match func(event) bool) (n int) {
		for _, e := range events {
			if match(e) && e.Editor == "ada" && e.DayOnly == e.Time.Equal(newsroom.DayOf(e.Time)) {
				n++
			}
		}
		return n
	}

	testnet.Eventually(t, "its reply and its reading name no conversation", func() bool {
		return count(sweep(), func(e event) bool { return e.Deleted == 1 && e.DayOnly }) == 2
	})
	for _, d := range c.all {
		for line := range d.node.Entries(ctx, "", "") {
			if bytes.Contains(append(line.Value, line.Key...), []byte(gone.ID.String())) {
				t.Errorf("%s still names the conversation", line.Key)
			}
		}
	}
	if n := count(sweep(), func(e event) bool { return len(e.Conversations) == 1 && !e.DayOnly }); n != 2 {
		t.Errorf("%d lines about the other are whole, want 2", n)
	}

	c.pass(48 * time.Hour)
	events := sweep()
	for action, dayOnly := range map[string]bool{actionReply: true, "read": false} {
		if count(events, func(e event) bool { return e.Action == action && len(e.Conversations) == 1 && e.DayOnly == dayOnly }) != 1 {
			t.Errorf("after two days, %q: %+v", action, events)
		}
	}
	if e := must.Get(c.Rooms[0].History(ctx, kept.ID))(t)[0]; !e.DayOnly {
		t.Errorf("after two days the reply has the time %v", e.Time)
	}
}
