package newsroom

import (
	"context"
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/lanternpost"
)

func TestStandingsFollowTheConversation(t *testing.T) {
	answered := [lanternpost.Note + 1]int{lanternpost.FromEditor: 1}
	for name, c := range map[string]struct {
		head     head
		standing intake.Standing
	}{
		"no hello":            {head{Stage: mute}, intake.Idle},
		"a return to nothing": {head{Stage: turnedAway}, intake.Unwanted},
		"a first tip":         {head{Stage: live}, intake.Stranger},
		"answered":            {head{Stage: live, Summary: Summary{Count: answered}}, intake.Known},
		"answered, but spam":  {head{Stage: live, Summary: Summary{Count: answered, Spam: true}}, intake.Stranger},
	} {
		if standing := c.head.standing(); standing != c.standing {
			t.Errorf("%s: standing %d", name, standing)
		}
	}
}

// A restingLine is a stranger's conversation that has just been returned to.
type restingLine struct {
	*Newsroom
	t       *testing.T
	ctx     context.Context
	service *testservice.Service
	holder  wick.SessionID
}

// newRestingLine gives the conversation enough history to rest for about so long.
func newRestingLine(t *testing.T, rest time.Duration) *restingLine {
	l := &restingLine{t: t, ctx: testservice.Context(t), service: testservice.New(t, testnet.Options{}, intake.Config{})}
	l.Newsroom = must.Get(Open(l.ctx, Config{Intake: l.service.Configs[0]}))(t)
	t.Cleanup(func() { l.Close() })
	first := l.open(false)
	for range int(rest.Seconds()) * copyRate / lanternpost.MaxText {
		must.Get(first.Send(l.ctx, "", make([]byte, lanternpost.MaxText)))(t)
	}
	must.Succeed(t, first.WaitSent(l.ctx))
	l.holder = l.open(true).Session().ID()
	testnet.Eventually(t, "the first return is not made to wait", func() bool {
		v, err := l.Look(l.ctx, lanternpost.Secret{}.ID())
		return err == nil && v.Returns == 1
	})
	return l
}

func (l *restingLine) open(returning bool) *lanternpost.Conversation {
	c := must.Get(lanternpost.Open(l.ctx, l.service.Address, lanternpost.Config{Wick: l.service.Source(), Return: returning}))(l.t)
	l.t.Cleanup(func() { c.Close() })
	return c
}

// expectFailed waits for a later return to be failed, and sees that the conversation is unharmed.
func (l *restingLine) expectFailed(late *wick.Session) {
	testnet.Eventually(l.t, "it is failed", func() bool { return late.Err() != nil })
	if v := must.Get(l.Look(l.ctx, lanternpost.Secret{}.ID()))(l.t); v.Session != l.holder || v.Over {
		l.t.Errorf("the conversation has suffered: %+v", v.Summary)
	}
}

func TestAHeavyStrangersReturnsRestAndThenFail(t *testing.T) {
	t.Parallel()
	l := newRestingLine(t, longestOutside-time.Second)
	third := l.open(true).Session()
	var waiting *head
	testnet.Eventually(t, "the next has said hello", func() bool {
		r, _ := callStage.ask(l.ctx, l.Newsroom, third.ID(), none{})
		waiting = r
		return waiting != nil && waiting.Stage != mute
	})
	if err := l.join(l.ctx, third.ID(), waiting); err != errMoved {
		t.Fatalf("it is not made to wait: %v", err)
	}
	waiting.Opened = waiting.Opened.Add(-longestOutside)
	must.Succeed(t, l.join(l.ctx, third.ID(), waiting))
	l.expectFailed(third)
}

// A flood of such returns would otherwise keep the nodes asking for a minute after it had ended.
func TestAReturnDoesNotWaitForARestThatOutlastsIt(t *testing.T) {
	t.Parallel()
	l := newRestingLine(t, 2*longestOutside)
	third := l.open(true).Session()
	justArrived := &head{Summary: Summary{ID: lanternpost.Secret{}.ID(), Opened: l.now()}, Accepted: l.now(), Stage: joining, Return: true}
	if err := l.join(l.ctx, third.ID(), justArrived); err == errMoved {
		t.Fatal("it is made to wait")
	}
	l.expectFailed(third)
}

// Its source gave it up, as when its cell went down, and has since got in by another session.
func TestAReturnThatWasOvertakenEndsNoLiveSession(t *testing.T) {
	t.Parallel()
	l := newRestingLine(t, 0)
	line := must.Get(l.line(l.ctx, lanternpost.Secret{}.ID()))(t)
	for opened, wanted := range map[time.Time]bool{l.now().Add(-time.Minute): true, l.now(): false} {
		if busy, atLeast, err := l.lineIsBusy(l.ctx, line, opened); busy != wanted || busy && atLeast < longestOutside || err != nil {
			t.Errorf("for a return of %v ago it gives %v, %v, %v", l.now().Sub(opened), busy, atLeast, err)
		}
	}
}

func TestAStrangerWithNoHelloKeepsNothingInAStreamThatItHasReset(t *testing.T) {
	t.Parallel()
	ctx := testservice.Context(t)
	service := testservice.New(t, testnet.Options{}, intake.Config{})
	room := must.Get(Open(ctx, Config{Intake: service.Configs[0]}))(t)
	defer room.Close()
	session := must.Get(service.Dial(service.Source()))(t)
	stream := must.Get(session.OpenStream(ctx, wick.Bulk))(t)
	must.Get(stream.Write(make([]byte, 10<<10)))(t)
	must.Succeed(t, stream.WaitSaved(ctx))
	must.Succeed(t, stream.Reset())
	testnet.Eventually(t, "the desk to let go of the stream", func() bool {
		status, err := room.node.Status(ctx, session.ID())
		return err == nil && len(status.Streams) == 0
	})
}
