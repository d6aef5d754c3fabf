package desk

import (
	"testing"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
)

// A tab may be left at a later page of a conversation that is then deleted, and begun again.
func TestAPagePastTheEndShowsWhatItMarksAsRead(t *testing.T) {
	virtual.Test(t, testAPagePastTheEndShowsWhatItMarksAsRead)
}

func testAPagePastTheEndShowsWhatItMarksAsRead(t *testing.T) {
	o := open(t)
	c := o.editor("ada", true)
	s := o.Begin()
	s.Say("a new tip")
	must.Succeed(t, s.WaitSent(t.Context()))
	c.await("/?view=unread", "a new tip", true)
	c.want(200, "GET", "/c/"+s.ID.String()+"?from=100", nil, "a new tip")
}
