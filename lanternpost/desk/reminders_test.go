package desk

import (
	"context"
	"crypto/x509"
	"errors"
	"log/slog"
	"net/mail"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testmail"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost/newsroom"
	"example.org/wick/lanternpost/remind"
)

// A countingChannel is a channel that counts what it is given.
type countingChannel struct {
	sent   atomic.Int64
	latest atomic.Pointer[remind.Reminder]
	before func(context.Context) error // if set, it may fail the sending
}

func (*countingChannel) Name() string                { return "mail" }
func (*countingChannel) Check(context.Context) error { return nil }

func (c *countingChannel) Send(ctx context.Context, r remind.Reminder) (bool, error) {
	if c.before != nil {
		if err := c.before(ctx); err != nil {
			return false, err
		}
	}
	c.latest.Store(&r)
	c.sent.Add(1)
	return true, nil
}

func TestAReminderGoesOutOnceForTheWholeNewsroom(t *testing.T) {
	virtual.Test(t, testAReminderGoesOutOnceForTheWholeNewsroom)
}

func testAReminderGoesOutOnceForTheWholeNewsroom(t *testing.T) {
	c := openCells(t, 2, 3)
	schedule := must.Get(remind.ParseSchedule([]string{"08:00"}, ""))(t)
	for _, d := range c.all {
		d.cfg.Reminders.Schedule = schedule
	}
	channel := &countingChannel{}
	// look has all running nodes look at once.
	look := func() {
		var nodes sync.WaitGroup
		for i, d := range c.all {
			if c.Rooms[i] != nil {
				nodes.Go(func() { d.remind(t.Context(), channel) })
			}
		}
		nodes.Wait()
	}
	want := func(what string, sent int64) {
		t.Helper()
		testnet.Eventually(t, what, func() bool {
			look()
			return channel.sent.Load() >= sent
		})
		look()
		if channel.sent.Load() != sent {
			t.Fatalf("%s: %d have been sent, want %d", what, channel.sent.Load(), sent)
		}
	}
	nextDay := func() { c.clock.Store(schedule.Latest(c.now()).Add(24 * time.Hour).UnixNano()) }
	answering := func() bool { return len(must.Get(c.all[3].list(t.Context(), listRequest{Limit: 1}))(t).Silent) == 0 }

	nextDay()
	testnet.Eventually(t, "the cells answer each other", answering)
	want("at its time", 1)
	for range 3 {
		c.pass(reminderTurn)
		want("in later turns", 1)
	}

	// A failure is known in the other cell, which tries next.
	nextDay()
	ada := c.editor("ada", true)
	c.clock.Store(schedule.Latest(c.now()).UnixNano())
	channel.before = func(context.Context) error { return errors.New("the password is wrong") }
	metrics := prometheus.NewRegistry()
	metrics.MustRegister(c.all[4].reminderFailing)
	failing := func() bool { return must.Get(metrics.Gather())(t)[0].Metric[0].Gauge.GetValue() == 1 }
	testnet.Eventually(t, "the metric tells of the failure", func() bool {
		look()
		return failing()
	})
	c.at(4)
	c.all[4].cfg.Reminders.Channels = []remind.Channel{channel} // for its pages: it has long been running
	ada.want(200, "GET", "/", nil, "The last reminder by mail failed")
	ada.want(200, "GET", "/people", nil, "the password is wrong")
	channel.before = nil
	want("in the same turn", 1)
	c.pass(reminderTurn)
	want("in the next turn", 2)
	if failing() || strings.Contains(ada.want(200, "GET", "/people", nil, "was sent"), "is wrong") {
		t.Error("the failure is still shown")
	}

	// A node dies with the claim, and before it has sent anything.
	nextDay()
	dying, die := context.WithCancel(t.Context())
	doomed := &countingChannel{before: func(context.Context) error {
		c.Stop(0)
		die()
		return errors.New("dead")
	}}
	testnet.Eventually(t, "a node has the claim", func() bool {
		c.all[0].remind(dying, doomed)
		return dying.Err() != nil
	})
	c.pass(reminderTurn)
	want("after a node's death", 3)

	// A whole cell is down at the time, and does not send it again when it is back.
	c.Stop(1)
	c.Stop(2)
	nextDay()
	c.pass(reminderTurn)
	want("with a cell down", 4)
	var back sync.WaitGroup
	for node := range 3 {
		back.Go(func() { c.restart(node) })
	}
	back.Wait()
	for _, d := range c.all[:3] {
		d.cfg.Reminders.Schedule = schedule
		testnet.Eventually(t, "it reaches the other cell", func() bool { return len(must.Get(d.list(t.Context(), listRequest{Limit: 1}))(t).Silent) == 0 })
	}
	c.pass(reminderTurn)
	want("when the cell is back", 4)

	nextDay()
	c.pass(reminderTurns * reminderTurn)
	want("when its hour is over", 4)
}

func TestADeskThatCannotCheckItsClockSendsTheNextReminderOrSaysWhyNot(t *testing.T) {
	virtual.Test(t, testADeskThatCannotCheckItsClockSendsTheNextReminderOrSaysWhyNot)
}

func testADeskThatCannotCheckItsClockSendsTheNextReminderOrSaysWhyNot(t *testing.T) {
	o := open(t)
	channel := &countingChannel{}
	d := New(o.Rooms[0], Config{Key: Key{1}, Log: slog.New(slog.DiscardHandler)})
	o.setClock(d)
	schedule := must.Get(remind.ParseSchedule([]string{"08:00"}, ""))(t)
	d.cfg.Reminders = Reminders{Schedule: schedule, Channels: []remind.Channel{channel}}
	for _, step := range []struct {
		days    time.Duration
		checked bool
		sent    int64
		failing bool
	}{{1, true, 1, false}, {1, false, 2, false}, {365, false, 2, true}, {-364, true, 3, false}} {
		o.clock.Store(schedule.Latest(o.now()).Add(step.days * 24 * time.Hour).UnixNano())
		d.clockError = func() (time.Duration, bool) { return 0, step.checked }
		testnet.Eventually(t, "the reminder", func() bool {
			d.remind(t.Context(), channel)
			return channel.sent.Load() >= step.sent
		})
		if latest := d.dispatches(t.Context())[0]; channel.sent.Load() != step.sent || (latest.Failure != "") != step.failing {
			t.Fatalf("at %+v, %d have been sent, and the pages are given %+v", step, channel.sent.Load(), latest)
		}
	}
}

func TestARecipientWhomTheMailServerPutsOffIsTriedAgain(t *testing.T) {
	virtual.Test(t, testARecipientWhomTheMailServerPutsOffIsTriedAgain)
}

func testARecipientWhomTheMailServerPutsOffIsTriedAgain(t *testing.T) {
	c := startCells(t, 1, 1, newsroom.Config{})
	d := c.all[0]
	server := testmail.Start(t)
	channel := remind.Mail{Server: server.Address, User: testmail.User, Password: testmail.Password, Roots: x509.NewCertPool()}
	channel.From = &mail.Address{Address: "desk@example.org"}
	channel.To = []*mail.Address{{Address: "ada@example.org"}, {Address: "later@example.org"}}
	channel.Roots.AppendCertsFromPEM(server.CA)
	schedule := must.Get(remind.ParseSchedule([]string{"08:00"}, ""))(t)
	d.cfg.Reminders.Schedule = schedule
	c.clock.Store(schedule.Latest(c.now()).Add(24 * time.Hour).UnixNano())
	testnet.Eventually(t, "the first try", func() bool {
		d.remind(t.Context(), channel)
		return len(server.Reached()) > 0
	})
	for range 10 {
		c.pass(reminderTurn)
		d.remind(t.Context(), channel)
	}
	if got := server.Reached(); !slices.Equal(got, []string{"ada@example.org", "later@example.org"}) {
		t.Errorf("the reminder has reached %q", got)
	}
}
