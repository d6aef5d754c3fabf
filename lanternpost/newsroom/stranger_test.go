package newsroom

import (
	"testing"
	"time"

	"example.org/wick/intake"
	"example.org/wick/internal/must"
	"example.org/wick/internal/testnet"
	"example.org/wick/internal/testservice"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/format"
)

func TestStandingsAndQuotasFollowTheConversation(t *testing.T) {
	opened := time.Unix(1_800_000_000, 0)
	anHourLater := func() time.Time { return opened.Add(time.Hour) }
	const anHoursDocuments = format.StrangerDocuments + 3600*format.StrangerRate
	talking := func(s Summary) Summary {
		s.Opened = opened
		return s
	}
	answered := [lanternpost.Note + 1]int{lanternpost.FromEditor: 1}
	for name, c := range map[string]struct {
		head       head
		load       float64
		standing   intake.Standing
		chat, bulk bool
	}{
		"no hello":            {head{Stage: mute}, 0, intake.Idle, true, true},
		"a return to nothing": {head{Stage: stranger}, 0, intake.Idle, false, false},
		"a first tip":         {head{Stage: live}, 1.9, intake.Stranger, true, true},
		"a long tip":          {head{Stage: live, Summary: Summary{Filed: 1 << 20}}, 0.75, intake.Stranger, true, true},
		"the same, when full": {head{Stage: live, Summary: Summary{Filed: 1 << 20}}, 1, intake.Stranger, false, true},
		"endless chat":        {head{Stage: live, Summary: Summary{Filed: 5 << 20}}, 0, intake.Stranger, false, true},
		"answered":            {head{Stage: live, Summary: Summary{Filed: 5 << 20, Count: answered}, Stored: 1 << 30}, 1.9, intake.Known, true, true},
		"answered, but spam":  {head{Stage: live, Summary: Summary{Filed: 5 << 20, Count: answered, Spam: true}}, 0, intake.Stranger, false, true},
		"documents, slowly":   {head{Stage: live, Summary: talking(Summary{}), Stored: anHoursDocuments - 1}, 0, intake.Stranger, true, true},
		"documents, too fast": {head{Stage: live, Summary: talking(Summary{}), Stored: anHoursDocuments + 1}, 0, intake.Stranger, true, false},
		"only offered":        {head{Stage: live, Summary: talking(Summary{}), Stored: 1 << 30, Uploads: []upload{{Left: 1 << 30}}}, 0, intake.Stranger, true, true},
	} {
		allowed := intake.Allowance{Chat: 1, Bulk: true}
		if quota := c.head.quota(anHourLater); quota != nil {
			allowed = quota(c.load)
		}
		if standing := c.head.standing(); standing != c.standing || allowed.Chat > 0 != c.chat || allowed.Bulk != c.bulk {
			t.Errorf("%s: standing %d, and %+v", name, standing, allowed)
		}
	}
}

func TestAHeavyStrangersReturnsRestAndThenFail(t *testing.T) {
	t.Parallel()
	ctx := testservice.Context(t)
	service := testservice.New(t, testnet.Options{}, intake.Config{})
	n := must.Get(Open(ctx, Config{Intake: service.Configs[0]}))(t)
	defer n.Close()
	open := func(returning bool) *lanternpost.Conversation {
		c := must.Get(lanternpost.Open(ctx, service.Address, lanternpost.Config{Wick: service.Source(), Return: returning}))(t)
		t.Cleanup(func() { c.Close() })
		return c
	}
	first := open(false)
	for range 16 { // over a minute's rest
		must.Get(first.Send(ctx, "", make([]byte, lanternpost.MaxText)))(t)
	}
	must.Succeed(t, first.WaitSent(ctx))
	second := open(true)
	testnet.Eventually(t, "the first return is not made to wait", func() bool {
		v, err := n.Look(ctx, lanternpost.Secret{}.ID())
		return err == nil && v.Returns == 1
	})

	third := open(true).Session()
	var waiting *head
	testnet.Eventually(t, "the next has said hello", func() bool {
		r, _ := n.call(ctx, third.ID(), request{Op: opStage})
		waiting = r.Head
		return waiting != nil && waiting.Stage != mute
	})
	if err := n.join(ctx, third.ID(), waiting); err != errMoved {
		t.Fatalf("it is not made to wait: %v", err)
	}
	waiting.Opened = waiting.Opened.Add(-longestOutside)
	must.Succeed(t, n.join(ctx, third.ID(), waiting))
	testnet.Eventually(t, "it is failed", func() bool { return third.Err() != nil })
	if v := must.Get(n.Look(ctx, lanternpost.Secret{}.ID()))(t); v.Session != second.Session().ID() || v.Over {
		t.Errorf("the conversation has suffered: %+v", v.Summary)
	}
}
