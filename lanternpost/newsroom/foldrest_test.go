package newsroom

import (
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/conversation"
)

func TestAFoldThatAlwaysFailsEndsNoRound(t *testing.T) {
	virtual.Test(t, testAFoldThatAlwaysFailsEndsNoRound)
}

func testAFoldThatAlwaysFailsEndsNoRound(t *testing.T) {
	r, _ := startArchivingRoom(t)
	callGather.serve(r.Newsroom, func(*step, none) (g conversation.Gathering, _ error) { return g, lanternpost.ErrFull })
	box := boxOf(r.tip(lanternpost.Secret{}))
	b := backlog{waiting: map[wick.SessionID]*pending{box: {}}}
	if err := r.foldPending(box, b.waiting[box]); err != nil {
		t.Errorf("it ends the round, with %v", err)
	}
	if p := b.waiting[box]; !p.rests.After(p.due) {
		t.Error("it is due again at once")
	}
}

func TestAFoldFallsOverdueThoughItsConversationGoesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const patience = 5 * time.Minute
		var box wick.SessionID
		n := &Newsroom{backlog: backlog{waiting: map[wick.SessionID]*pending{}}}
		h := &head{Stage: conversation.Live, Unfolded: conversation.FullFold}
		h.Entries = 1
		for began := time.Now(); time.Since(began) < 2*patience; time.Sleep(time.Minute) {
			n.noteUnfolded(box, h)
			if n.overdue(n.backlog.waiting[box]) != (time.Since(began) > patience) {
				t.Error("it is misjudged after", time.Since(began))
			}
		}
	})
}
