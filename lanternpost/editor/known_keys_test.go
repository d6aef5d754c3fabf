//go:build slowbugs

package editor

import (
	"errors"
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
)

func TestASourceWithNoHistoryIsAskedOnceTheirTeamHasEnded(t *testing.T) {
	virtual.Test(t, testASourceWithNoHistoryIsAskedOnceTheirTeamHasEnded)
}

func testASourceWithNoHistoryIsAskedOnceTheirTeamHasEnded(t *testing.T) {
	w := inCells(t, 1)
	mara := w.enrolling()
	mara.hire("omar", true)
	mara.staff("Legal", "omar")
	s := w.Begin()
	must.Succeed(t, s.WithholdHistory(t.Context()))
	w.chooses(s, 1)
	w.say(s, "tip")
	mara.staff("Legal")
	s = w.returns(s, 1)
	_, err := s.Send(t.Context(), "", []byte("my name"))
	if err == nil {
		t.Fatal("the source writes to all editors, unasked")
	}
	if !errors.Is(err, lanternpost.ErrChooseTeam) {
		t.Error(err)
	}
}
