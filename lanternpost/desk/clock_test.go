package desk

import (
	"archive/zip"
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"net/url"
	"slices"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/virtual"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/calendar"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

// tipAt opens a desk that goes by its node's clocks, and leaves a tip and a line of the audit log.
func tipAt(t *testing.T, r *rig.Rig) (d *Desk, id lanternpost.ID) {
	d = New(r.Rooms[0], Config{Keep: 24 * time.Hour, Log: slog.New(slog.DiscardHandler)})
	go d.Run(t.Context())
	s := r.Begin()
	s.Say("a tip")
	must.Succeed(t, s.WaitSent(t.Context()))
	must.Succeed(t, d.audit(t.Context(), event{Editor: "ada", Action: "replied"}))
	testnet.Eventually(t, "the desk lists it", func() bool { return d.catalogue.Card(s.ID) != nil })
	return d, s.ID
}

// setAuthorityBack returns once the node has taken the authority's time.
func setAuthorityBack(t *testing.T, r *rig.Rig, by time.Duration) {
	r.SetClockBack(by)
	testnet.Eventually(t, "the node hears the authority", func() bool {
		ahead, known := r.Rooms[0].Node().ClockError()
		return known && (ahead-by).Abs() < 5*time.Second
	})
}

func TestOneClockDeletesNothingAndDatesNothingWrongly(t *testing.T) {
	const years = 2 * 366 * 24 * time.Hour
	for name, c := range map[string]struct {
		behind   time.Duration
		restarts bool
	}{
		"the only authority goes ahead": {-years, false}, "it goes back": {years, false},
		// Years off, it would get no view, and never open.
		"the desk starts while it is ahead": {-10 * time.Minute, true}, "the desk starts while it is behind": {10 * time.Minute, true},
	} {
		virtual.Run(t, name, func(t *testing.T) {
			ctx := t.Context()
			r := rig.Start(t, 1, 0, newsroom.Config{})
			d, id := tipAt(t, r)
			testnet.Eventually(t, "the cell has saved the time", func() bool {
				return bytes.Contains(must.Get(d.node.Get(ctx, "calendar"))(t).Value, []byte("Agreed"))
			})
			setAuthorityBack(t, r, c.behind)
			if c.restarts {
				r.Restart(0)
				setAuthorityBack(t, r, c.behind)
				d = New(r.Rooms[0], d.cfg)
				go d.Run(ctx)
			}
			time.Sleep(1500 * time.Millisecond) // the calendar hears the clocks each second
			must.Succeed(t, d.audit(ctx, event{Editor: "ada", Action: "replied"}))
			must.Get(r.Rooms[0].Send(ctx, id, newsroom.Message{Text: []byte("a reply")}))(t)
			err := d.sweep(ctx) // it may refuse
			if c.restarts {
				if err != errNoDate {
					t.Errorf("with only a guess at the date, the sweep gives %v", err)
				}
				testnet.Eventually(t, "the cell has saved its doubt", func() bool {
					return bytes.Contains(must.Get(d.node.Get(ctx, "calendar"))(t).Value, []byte("Open"))
				})
			}
			setAuthorityBack(t, r, 0)
			testnet.Eventually(t, "a sweep", func() bool { return d.sweep(ctx) == nil })

			events, _, err := d.events(ctx, "")
			active := must.Get(r.Rooms[0].Look(ctx, id))(t).Active
			if err != nil || len(events) != 2 || time.Since(events[0].Time).Abs() > 5*time.Minute || time.Since(active).Abs() > 5*time.Minute {
				t.Errorf("the reply is dated %v, and the log has %+v, %v", active, events, err)
			}
			if guessed := must.Get(r.Rooms[0].Look(ctx, id))(t).Guessed; guessed != c.restarts {
				t.Errorf("its dates are called a guess: %v", guessed)
			}
		})
	}
}

// A cell that has just started cannot tell which of two clocks is right.
func TestWhatWasDatedInDoubtIsKeptFromTheDoubtsEnd(t *testing.T) {
	virtual.Test(t, testWhatWasDatedInDoubtIsKeptFromTheDoubtsEnd)
}

func testWhatWasDatedInDoubtIsKeptFromTheDoubtsEnd(t *testing.T) {
	const years = 2 * 366 * 24 * time.Hour
	c := openCells(t, 2, 1)
	ctx := t.Context()
	c.keep = 24 * time.Hour
	c.restart(0)
	c.restart(1)
	s := c.BeginIn(1)
	d := c.all[1]
	testnet.Eventually(t, "the desk lists it", func() bool { return d.catalogue.Card(s.ID) != nil })
	must.Succeed(t, c.all[0].audit(ctx, event{Editor: "ada", Action: "replied"})) // cell 1 may have dated it
	doubt := calendar.Doubt{From: time.Now().Add(-years), Until: time.Now()}
	testnet.Eventually(t, "the doubt is noted", func() bool {
		e := must.Get(d.node.Get(ctx, "calendar"))(t)
		e.Value = encoded(calendar.Record{Agreed: doubt.Until, Doubts: []calendar.Doubt{doubt}})
		return d.node.Swap(ctx, e) == nil
	})
	left := func() (conversation, line bool) {
		must.Succeed(t, errors.Join(d.sweep(ctx), c.all[0].sweep(ctx)))
		events, _, err := d.events(ctx, "")
		must.Succeed(t, err)
		return must.Get(c.Rooms[1].Holds(ctx, s.ID))(t), slices.ContainsFunc(events, func(e event) bool { return e.Action == "replied" })
	}
	c.pass(years)
	if conversation, line := left(); !conversation || !line {
		t.Errorf("at the doubt's end, the conversation is left: %t, and the line: %t", conversation, line)
	}
	c.pass(auditLifetime + time.Minute)
	if conversation, line := left(); conversation || line {
		t.Errorf("a year on, the conversation is left: %t, and the line: %t", conversation, line)
	}
}

func TestAGuessAtTheDateDeletesNothing(t *testing.T) {
	virtual.Test(t, testAGuessAtTheDateDeletesNothing)
}

func testAGuessAtTheDateDeletesNothing(t *testing.T) {
	o := open(t)
	running, id := tipAt(t, o.Rig)
	d := New(o.Rooms[0], running.cfg)
	d.date = func() (time.Time, bool) { return time.Now().AddDate(2, 0, 0), false }
	if err := d.sweep(t.Context()); err != errNoDate {
		t.Errorf("the sweep gives %v", err)
	}
	must.Get(o.Rooms[0].Look(t.Context(), id))(t)
	if events, _, _ := d.events(t.Context(), ""); len(events) == 0 {
		t.Error("the audit log is empty")
	}
}

func TestALineKeepsAConversationThatOpenedWhileTheTimeWasAhead(t *testing.T) {
	virtual.Test(t, testALineKeepsAConversationThatOpenedWhileTheTimeWasAhead)
}

func testALineKeepsAConversationThatOpenedWhileTheTimeWasAhead(t *testing.T) {
	o := open(t)
	d := o.desks[0]
	s := o.Begin()
	testnet.Eventually(t, "the desk lists it", func() bool { return d.catalogue.Card(s.ID) != nil })
	o.pass(-2 * time.Hour)
	must.Succeed(t, d.audit(t.Context(), event{Editor: "ada", Action: "read", Conversations: []lanternpost.ID{s.ID}}))
	must.Succeed(t, d.redactAudit(t.Context(), o.now()))
	if events, _, err := d.events(t.Context(), ""); len(events) != 1 || len(events[0].Conversations) != 1 {
		t.Errorf("the log has %+v, %v", events, err)
	}
}

func TestARemovalWhileTheNetworksTimeIsBehindVoidsInvitations(t *testing.T) {
	virtual.Test(t, testARemovalWhileTheNetworksTimeIsBehindVoidsInvitations)
}

func testARemovalWhileTheNetworksTimeIsBehindVoidsInvitations(t *testing.T) {
	o := open(t)
	ada := o.editor("ada", true)
	o.editor("bob", false)
	path := must.Get(Key{1}.Invite("bob", false, o.now().Add(time.Minute)))(t)
	d := New(o.Rooms[0], o.desks[0].cfg)
	o.setClock(d)
	d.date = func() (time.Time, bool) { return o.now().Add(time.Hour), true }
	go d.Run(t.Context())
	server := virtual.NewServer(d)
	defer server.Close()
	o.urls = [2]string{server.URL, server.URL}
	ada.want(200, "POST", "/people", url.Values{"remove": {"bob"}})
	o.pass(time.Hour)
	if _, err := d.invited(t.Context(), path[len("/join/"):]); err != error(errInvitation) {
		t.Errorf("an invitation from before the removal: %v", err)
	}
}

func TestAnInvitationFromTheFutureIsRefused(t *testing.T) {
	virtual.Test(t, testAnInvitationFromTheFutureIsRefused)
}

func testAnInvitationFromTheFutureIsRefused(t *testing.T) {
	o := open(t)
	path := must.Get(Key{1}.Invite("ada", true, o.now().Add(time.Hour)))(t)
	if _, err := o.desks[0].invited(t.Context(), path[len("/join/"):]); err != error(errEarlyInvitation) {
		t.Error(err)
	}
}

func TestLinesAboutAConversationThatOpenedAheadStayInOrder(t *testing.T) {
	virtual.Test(t, testLinesAboutAConversationThatOpenedAheadStayInOrder)
}

func testLinesAboutAConversationThatOpenedAheadStayInOrder(t *testing.T) {
	o := open(t)
	d := o.desks[0]
	s := o.Begin()
	testnet.Eventually(t, "the desk lists it", func() bool { return d.catalogue.Card(s.ID) != nil })
	o.pass(-2 * time.Hour)
	for i, name := range "abcdef" {
		o.pass(time.Second)
		must.Succeed(t, d.audit(t.Context(), event{Editor: string(name), Action: "read", Conversations: []lanternpost.ID{s.ID}[:1-i%2]}))
	}
	must.Succeed(t, d.redactAudit(t.Context(), o.now()))
	events, _, err := d.events(t.Context(), "")
	order := ""
	for _, e := range events {
		order += e.Editor
	}
	if order != "fedcba" {
		t.Errorf("the lines come as %q, %v", order, err)
	}
}

func TestANetworkTimeThatGoesBackBringsBackNoInvitationOrSignIn(t *testing.T) {
	virtual.Test(t, testANetworkTimeThatGoesBackBringsBackNoInvitationOrSignIn)
}

func testANetworkTimeThatGoesBackBringsBackNoInvitationOrSignIn(t *testing.T) {
	o := open(t)
	ada := o.editor("ada", true)
	path := must.Get(Key{1}.Invite("bob", true, o.now()))(t)
	d := New(o.Rooms[0], o.desks[0].cfg)
	o.setClock(d)
	d.date = func() (time.Time, bool) { return o.now().Add(inviteLifetime + loginLifetime), true }
	go d.Run(t.Context())
	if _, err := d.invited(t.Context(), path[len("/join/"):]); err != error(errInvitation) {
		t.Errorf("an invitation that has run out: %v", err)
	}
	server := virtual.NewServer(d)
	defer server.Close()
	ada.await("/people", "<title>Sign in", false)
	o.urls = [2]string{server.URL, server.URL}
	ada.await("/people", "<title>Sign in", true)
}

func TestClocksThatAgreeOnALaterYearDeleteNothing(t *testing.T) {
	virtual.Test(t, testClocksThatAgreeOnALaterYearDeleteNothing)
}

func testClocksThatAgreeOnALaterYearDeleteNothing(t *testing.T) {
	const years = 2 * 366 * 24 * time.Hour
	ctx := t.Context()
	r := rig.StartWithClocks(t, 3, newsroom.Config{})
	d, id := tipAt(t, r)
	testnet.Eventually(t, "a sweep", func() bool { return d.sweep(ctx) == nil })
	r.SetClockBack(-years)
	testnet.Eventually(t, "the desk believes them", func() bool {
		date, counted := d.date()
		return counted && time.Until(date) > years/2
	})
	must.Succeed(t, d.sweep(ctx))
	must.Get(r.Rooms[0].Look(ctx, id))(t)
	if events, _, err := d.events(ctx, ""); len(events) != 1 || events[0].Action != "replied" {
		t.Errorf("the audit log has %+v, %v", events, err)
	}
}

func TestOnlyADateThatWasGuessedIsCalledSo(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		c := openCells(t, 1, 1)
		ada := c.program("ada", true)
		s := c.Begin()
		page, api := c.tip(s, "the harbour")
		for _, behind := range []time.Duration{0, 10 * time.Minute} {
			setAuthorityBack(t, c.Rig, behind)
			c.restart(0)
			c.at(0)
			must.Get(c.Rooms[0].Send(t.Context(), s.ID, newsroom.Message{Text: []byte("Go on")}))(t)
			must.Succeed(t, New(c.Rooms[0], c.all[0].cfg).audit(t.Context(), event{Action: "looked"})) // by the node's own clock
			setAuthorityBack(t, c.Rig, 0)
			ada.await(page, "Go on", true)
			ada.await(page, "Dates may be wrong", behind > 0)
			ada.await(api, `"dates_guessed":true`, behind > 0)
			var export bytes.Buffer
			must.Succeed(t, c.all[0].pack(t.Context(), &export, must.Get(c.Rooms[0].Look(t.Context(), s.ID))(t), "ada"))
			transcript := must.Get(fs.ReadFile(must.Get(zip.NewReader(bytes.NewReader(export.Bytes()), int64(export.Len())))(t), "conversation.txt"))(t)
			if bytes.Contains(transcript, []byte("dates may be wrong")) != (behind > 0) {
				t.Errorf("with a clock %v behind, an export says: %s", behind, transcript)
			}
			ada.await("/audit", "Date may be wrong", behind > 0)
			ada.await("/api/audit", `"date_guessed":true`, behind > 0)
			s = c.Open(lanternpost.Config{Secret: s.Config.Secret, Return: true})
			must.Succeed(t, s.WaitReady(t.Context()))
			if tip := must.Get(s.History(t.Context()))(t)[0]; tip.Time.IsZero() != (behind > 0) {
				t.Errorf("with a clock %v behind, a returning source is told the date %v", behind, tip.Time)
			}
		}
	})
}
