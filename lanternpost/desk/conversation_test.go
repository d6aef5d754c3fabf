package desk

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"example.org/wick"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/lanternpost/newsroom"
)

func TestOnlyASourceJustHeardFromIsConnected(t *testing.T) {
	for heard, want := range map[time.Time]string{
		time.Now():                       "connected",
		time.Now().Add(-2 * time.Minute): "quiet",
		{}:                               "quiet", // as after a restart
	} {
		view := &newsroom.View{Status: wick.Status{State: wick.Open, Heard: heard}}
		if got := (thread{View: view}).Source(); got != want {
			t.Errorf("last heard at %v: %s, want %s", heard, got, want)
		}
	}
}

// A tab may be left at a later page of a conversation that is then deleted, and begun again.
func TestAPagePastTheEndShowsWhatItMarksAsRead(t *testing.T) {
	o := open(t)
	c := o.editor("ada", true)
	s := o.Begin()
	s.Say("a new tip")
	must.Succeed(t, s.WaitSent(t.Context()))
	c.await("/?view=unread", "a new tip", true)
	c.want(200, "GET", "/c/"+s.ID.String()+"?from=100", nil, "a new tip")
}

func TestLinesThatEndInACarriageReturnStayApart(t *testing.T) {
	if got := clean("paid 10\r500\r\nlater"); got != "paid 10\n500\nlater" {
		t.Errorf("got %q", got)
	}
}

func TestATransferEndsOnlyIfItsBytesStopComing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, slow := io.Pipe()
		ctx, w, stop := whileMoving(t.Context(), slow, time.Minute)
		defer stop()
		go w.Write([]byte("."))
		time.Sleep(time.Hour)
		must.Get(r.Read(make([]byte, 1)))(t)
		must.Succeed(t, ctx.Err())
		time.Sleep(2 * time.Minute)
		if ctx.Err() == nil {
			t.Error("it waits on")
		}
	})
}
