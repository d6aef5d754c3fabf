package desk

import (
	"log/slog"
	"net/http/httptest"
	"net/url"
	"testing"
	"time"

	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/rig"
	"example.org/wick/lanternpost/newsroom"
)

func TestOneClockDeletesNothing(t *testing.T) {
	const year = 366 * 24 * time.Hour
	o := open(t)
	c := o.editor("ada", true)
	s := o.Begin()
	d := o.desks[0]
	s.Say("a tip")
	c.await("/", "a tip", true)
	o.pass(2 * year)
	for name, clockError := range map[string]func() (time.Duration, bool){
		"only the authorities say so":    func() (time.Duration, bool) { return -2 * year, true },
		"only this node's clock says so": func() (time.Duration, bool) { return 0, false },
	} {
		d.clockError = clockError
		must.Succeed(t, d.sweep(t.Context()))
		if _, err := o.Rooms[0].Look(t.Context(), s.ID); err != nil {
			t.Fatalf("two years have passed, but %s: %v", name, err)
		}
		if events, _, _ := d.events(t.Context(), ""); len(events) == 0 {
			t.Fatalf("two years have passed, but %s: the audit log is empty", name)
		}
	}
}

func TestATimeThatNoMajorityBearsOutDeletesNothing(t *testing.T) {
	const years = 2 * 366 * 24 * time.Hour
	o := open(t)
	c := o.editor("ada", true)
	s := o.Begin()
	d := o.desks[0]
	s.Say("a tip")
	c.await("/", "a tip", true)
	o.pass(years)
	d.clockDoubt = func() (earlier, later time.Duration) { return years, 0 }
	must.Succeed(t, d.sweep(t.Context()))
	if _, err := o.Rooms[0].Look(t.Context(), s.ID); err != nil {
		t.Error(err)
	}
	if events, _, _ := d.events(t.Context(), ""); len(events) == 0 {
		t.Error("the audit log is empty")
	}
}

func TestALineWrittenWhileTheNetworksTimeIsBehindIsKept(t *testing.T) {
	const years = 2 * 366 * 24 * time.Hour
	o := open(t)
	d := o.desks[0]
	d.clockDoubt = func() (earlier, later time.Duration) { return 0, years }
	must.Succeed(t, d.audit(t.Context(), event{Editor: "ada", Action: "replied"}))
	o.pass(years)
	d.clockDoubt = func() (earlier, later time.Duration) { return 0, 0 }
	d.clockError = func() (time.Duration, bool) { return 0, true }
	must.Succeed(t, d.sweep(t.Context()))
	if events, _, _ := d.events(t.Context(), ""); len(events) == 0 {
		t.Error("the audit log is empty")
	}
}

func TestADeskThatStartsInDoubtGoesByItsLog(t *testing.T) {
	t.Parallel()
	r := rig.Start(t, 1, 0, newsroom.Config{})
	cfg := Config{Key: Key{1}, Log: slog.New(slog.DiscardHandler)}
	must.Succeed(t, New(r.Rooms[0], cfg).audit(t.Context(), event{Editor: "ada", Action: "replied"}))
	r.SetClockBack(10 * time.Minute)
	r.Restart(0)
	d := New(r.Rooms[0], cfg)
	go d.Run(t.Context())
	testnet.Eventually(t, "the desk stamps later than its authority would", func() bool {
		_, heard := d.clockError()
		return heard && d.stamp().Sub(d.now()) > time.Minute
	})
}

func TestAFoldedLogStillShowsHowLateItIs(t *testing.T) {
	t.Parallel()
	r := rig.Start(t, 1, 0, newsroom.Config{Archive: newsroom.Folder(t.TempDir())})
	d := New(r.Rooms[0], Config{Log: slog.New(slog.DiscardHandler)})
	line := d.auditLine(event{Editor: "ada", Action: "replied"})
	must.Succeed(t, d.saveLine(t.Context(), line))
	written := timeOfKey(line.Key)
	if !must.Get(d.foldAudit(t.Context(), written.Add(time.Second), 1))(t) {
		t.Fatal("nothing was folded")
	}
	if latest := must.Get(d.lastAudited(t.Context()))(t); !latest.Equal(written) {
		t.Errorf("the last line is of %v, and not %v", written, latest)
	}
}

func TestALineKeepsAConversationThatOpenedWhileTheTimeWasAhead(t *testing.T) {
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
	o := open(t)
	ada := o.editor("ada", true)
	o.editor("bob", false)
	path := must.Get(Key{1}.Invite("bob", false, o.now().Add(time.Minute)))(t)
	d := New(o.Rooms[0], o.desks[0].cfg)
	d.now = o.now
	d.clockDoubt = func() (earlier, later time.Duration) { return 0, time.Hour }
	go d.Run(t.Context())
	server := httptest.NewServer(d)
	defer server.Close()
	o.urls = [2]string{server.URL, server.URL}
	ada.want(200, "POST", "/people", url.Values{"remove": {"bob"}})
	o.pass(time.Hour)
	if _, err := d.invited(t.Context(), path[len("/join/"):]); err != error(errInvitation) {
		t.Errorf("an invitation from before the removal: %v", err)
	}
}

func TestAnInvitationFromTheFutureIsRefused(t *testing.T) {
	o := open(t)
	path := must.Get(Key{1}.Invite("ada", true, o.now().Add(time.Hour)))(t)
	if _, err := o.desks[0].invited(t.Context(), path[len("/join/"):]); err != error(errEarlyInvitation) {
		t.Error(err)
	}
}

func TestLinesAboutAConversationThatOpenedAheadStayInOrder(t *testing.T) {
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
