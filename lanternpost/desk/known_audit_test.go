package desk

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func TestTheLineOfAReplyThatIsCutShortOutlastsItsDesk(t *testing.T) {
	if known.Bug(t, "3701", "the reply has 0 lines") {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		c := openCells(t, 1, 3)
		ada := c.program("ada", true)
		reply := screens.Submission{Target: screens.Target{ID: c.Begin().ID}, Messages: []newsroom.Message{{ID: "a", Text: []byte("one")}}}
		ctx, hangUp := context.WithCancel(ada.context())
		defer hangUp()
		err := perform(ctx, c.all[0], editors, func(v *visit, s screens.Submission) error {
			c.Stop(1)
			c.Stop(2)
			time.Sleep(10 * time.Second) // until the last desk knows that it is alone
			hangUp()
			_, err := c.all[0].send(v, s)
			return err
		}, reply)
		if err == nil {
			t.Fatal("the reply was confirmed")
		}
		c.Stop(0)
		var back sync.WaitGroup
		for node := range c.all {
			back.Go(func() { c.restart(node) })
		}
		back.Wait()
		c.at(0)
		time.Sleep(10 * time.Second)
		if lines := strings.Count(ada.want(200, "GET", "/api/audit?action=wrote", nil), actionReply); lines != 1 {
			t.Errorf("the reply has %d lines", lines)
		}
	})
}

func TestAReplyWhoseLateLineIsInAnotherBundleStaysOneEvent(t *testing.T) {
	if known.Bug(t, "3862", "after two days the reply has 2 lines") {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		ctx := t.Context()
		o := &office{Rig: rig.Start(t, 1, 0, newsroom.Config{Archive: newsroom.Folder(t.TempDir())}), t: t}
		o.clock.Store(time.Now().Add(time.Hour).UnixNano())
		d := New(o.Rooms[0], Config{Log: slog.New(slog.DiscardHandler)})
		o.setClock(d)
		wantOne := func(when string) {
			events, _, err := d.events(ctx, "0")
			must.Succeed(t, err)
			if lines := strings.Count(string(encoded(events)), actionReply); lines != 1 {
				t.Errorf("%s the reply has %d lines", when, lines)
			}
		}
		must.Succeed(t, d.audit(ctx, event{Action: "tested"}))
		o.pass(time.Second)
		line := d.auditLine(event{Action: actionReply, result: result{Outcome: screens.OutcomeDone}})
		must.Succeed(t, d.saveLine(ctx, line))
		must.Get(d.foldAudit(ctx, o.now().Add(time.Second), 2))(t)
		d.saveOutcome(ctx, result{Outcome: screens.OutcomeUnknown}, line)
		must.Get(d.foldAudit(ctx, o.now().Add(time.Second), 1))(t)
		wantOne("at first")
		o.pass(48 * time.Hour)
		must.Succeed(t, d.redactAudit(ctx, o.now()))
		wantOne("after two days")
	})
}
