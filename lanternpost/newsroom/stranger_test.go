package newsroom

import (
	"testing"
	"time"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
)

func TestASourceIsAStrangerUntilItIsAnsweredAndAgainAsSpam(t *testing.T) {
	answered := [lanternpost.Note + 1]int{lanternpost.FromEditor: 1}
	for s, want := range map[*Summary]bool{{}: false, {Count: answered}: true, {Count: answered, Spam: true}: false} {
		if s.Answered() != want {
			t.Errorf("%+v counts as answered: %v", s, !want)
		}
	}
}

// restingFor returns a room with a stranger's conversation that has just been returned to, and so rests for about so long.
func restingFor(t *testing.T, rest time.Duration) (r *loneRoom, holder *lanternpost.Conversation) {
	const returnRate = 8 << 10
	r = startLoneRoom(t)
	first := r.open(lanternpost.Secret{}, false)
	for range int(rest.Seconds()) * returnRate / lanternpost.MaxText {
		must.Get(first.Send(r.ctx, "", make([]byte, lanternpost.MaxText)))(t)
	}
	must.Succeed(t, first.WaitSent(r.ctx))
	holder = r.dial(lanternpost.Secret{}, true)
	testnet.Eventually(t, "the first return is not made to wait", func() bool { return must.Get(r.Look(r.ctx, first.ID()))(t).Returns == 1 })
	return r, holder
}

func (r *loneRoom) expectHolder(holder *lanternpost.Conversation) {
	id := must.Get(r.Find(r.ctx, lanternpost.Secret{}.ID()))(r.t)
	if v := must.Get(r.Look(r.ctx, id))(r.t); v.Session != holder.Session().ID() || v.Over {
		r.t.Errorf("the conversation has suffered: %+v", v.Summary)
	}
}

func TestAHeavyStrangersReturnsRest(t *testing.T) {
	virtual.Test(t, testAHeavyStrangersReturnsRest)
}

func testAHeavyStrangersReturnsRest(t *testing.T) {
	r, holder := restingFor(t, longestRest-time.Second)
	third := r.dial(lanternpost.Secret{}, true).Session()
	r.awaitVisit(third.ID(), anyVisit)
	if err := r.admit(r.ctx, third.ID()); err != errNotNow {
		t.Fatalf("it is not made to wait: %v", err)
	}
	r.expectHolder(holder)
}

// A flood of such returns would otherwise keep the nodes asking for a minute after it had ended.
func TestAReturnDoesNotWaitForARestThatOutlastsIt(t *testing.T) {
	virtual.Test(t, testAReturnDoesNotWaitForARestThatOutlastsIt)
}

func testAReturnDoesNotWaitForARestThatOutlastsIt(t *testing.T) {
	r, holder := restingFor(t, 3*longestRest)
	defer r.holdJobs()()
	third := r.dial(lanternpost.Secret{}, true).Session()
	r.awaitVisit(third.ID(), anyVisit)
	must.Succeed(t, r.admit(r.ctx, third.ID()))
	testnet.Eventually(t, "it is failed", func() bool { return third.Err() != nil })
	r.expectHolder(holder)
}

func TestAStrangerWithNoHelloKeepsNothingInAStreamThatItHasReset(t *testing.T) {
	virtual.Test(t, testAStrangerWithNoHelloKeepsNothingInAStreamThatItHasReset)
}

func testAStrangerWithNoHelloKeepsNothingInAStreamThatItHasReset(t *testing.T) {
	ctx := testservice.Context(t)
	service := testservice.New(t, testnet.Options{}, intake.Config{})
	room := must.Get(Open(ctx, Config{Intake: service.Configs[0], Archive: Folder(t.TempDir())}))(t)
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
